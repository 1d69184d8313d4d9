//! The flags that tune a node. `up` takes the same ones, remembers them and passes them on.

use std::{env, path::PathBuf, time::Duration};

use bytesize::ByteSize;
use halocline_core::{error, limits};
use halocline_outside::Locations;
use halocline_transport::Certificate;
use serde::{Deserialize, Serialize};

/// The most that a node takes with no work and nothing stored.
pub(super) const EMPTY_NODE_BYTES: u64 = 100 << 20;
/// With this much for each thread, jobs seldom wait for memory.
const THREAD_MEMORY_BYTES: u64 = 1 << 30;
const LEAST_DEFAULT_MEMORY_BYTES: u64 = 64 << 20;

/// The `--memory` of a node that has `own_bytes` to itself. With the program, it takes half. The rest
/// is for the catalog and the page cache.
pub(crate) fn default_memory(own_bytes: u64, threads: usize) -> u64 {
    let most = threads as u64 * THREAD_MEMORY_BYTES;
    (own_bytes / 2).saturating_sub(EMPTY_NODE_BYTES).clamp(LEAST_DEFAULT_MEMORY_BYTES, most)
}

/// How a node is tuned. What is left out takes its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Node settings")]
pub struct Settings {
    /// Memory for cells on each node, such as 2GiB [default: half of what the node has, up to 1GiB a thread]
    #[arg(long, value_name = "SIZE", value_parser = memory)]
    pub memory: Option<u64>,
    /// Threads that compute on each node [default: one a core; `up` shares the cores out]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Store new arrays in bricks of this size [default: chosen for each array]
    #[arg(long, value_name = "SIZE", value_parser = brick_size)]
    pub brick_bytes: Option<u64>,
    // It saves the codec's CPU. It is off because jobs were slower with it, even on one core. Turn it
    // on only for cells that do not compress: see journal/compression.md.
    /// Store new cells uncompressed
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true")]
    pub no_compress: Option<bool>,
    /// Copies of every brick: 3, or 1 on a workstation, where no loss is survived [default: 3]
    #[arg(long, value_name = "N", value_parser = copies)]
    pub copies: Option<u32>,
    /// Nodes that must be present before a new cluster starts
    #[arg(long, hide = true, value_parser = clap::value_parser!(u32).range(1..=5))]
    pub founders: Option<u32>,
    /// Which outputs get parity unasked. It is only for tests
    #[arg(long, hide = true, value_parser = ["never", "when-faster", "always"])]
    pub striping: Option<String>,
    /// When a brick's workers share the reading of it, for benchmarks and fault tests
    #[arg(long, hide = true, value_parser = ["never", "when-useful", "always"])]
    pub sharing: Option<String>,
    /// Which bricks get a stored rim, for benchmarks and fault tests
    #[arg(long, hide = true, value_parser = ["never", "when-thin", "always"])]
    pub rims: Option<String>,
    /// How long a replaced or removed version stays readable, such as 30m [default: 24h]
    #[arg(long, value_name = "TIME", value_parser = period)]
    pub retention: Option<Duration>,
    /// How long a node may be silent before its bricks are copied elsewhere [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = pause)]
    pub dead_after: Option<Duration>,
    /// How often each node reads and checks all that it keeps [default: 7days]
    #[arg(long, value_name = "TIME", value_parser = pause)]
    pub scrub_interval: Option<Duration>,
    /// Let appends and reruns share tiles unread if they were written or checked so lately [default: 0]
    #[arg(long, value_name = "TIME", value_parser = period)]
    pub trust_checks_within: Option<Duration>,
    /// Requests a second that one user may put to one node. A change counts as ten [default: 10000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub request_rate: Option<u32>,
    /// A PEM certificate, with its chain, to show to browsers and Zarr clients [default: the cluster's own]
    #[arg(long, value_name = "FILE", requires = "tls_key", value_parser = absolute)]
    pub tls_cert: Option<PathBuf>,
    /// The PEM private key of that certificate
    #[arg(long, value_name = "FILE", requires = "tls_cert", value_parser = absolute)]
    pub tls_key: Option<PathBuf>,
    // It keeps scripts that use `http://` working. It is off because another user could take their
    // tokens. Turn it on only on a machine that nobody else uses: see
    // journal/bugs/60-plain-http-and-a-stopped-nodes-port.md.
    /// Accept tokens without TLS on loopback. A program on a stopped node's port can then hear them
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true")]
    pub plain_http: Option<bool>,
    /// A TOML file of the folders and buckets that nodes may import from and export to [default: none]
    #[arg(long, value_name = "FILE", value_parser = locations)]
    pub locations: Option<PathBuf>,
}

impl Settings {
    /// The number of copies, given or default.
    pub fn copy_count(&self) -> u32 {
        self.copies.unwrap_or(3)
    }

    /// The operator's certificate, if one is given.
    pub(crate) fn certificate(&self) -> halocline_core::Result<Option<Certificate>> {
        let files = self.tls_cert.as_ref().zip(self.tls_key.as_ref());
        files.map(|(chain, key)| Certificate::load(chain, key)).transpose()
    }

    /// Whether tokens need no TLS on loopback, by the flag or else by the environment. The variable
    /// is read here and not by the parser, so that `up` does not remember it.
    pub(crate) fn allows_plain_http(&self) -> halocline_core::Result<bool> {
        let variable = env::var_os("HALOCLINE_PLAIN_HTTP").unwrap_or_default();
        match (self.plain_http, variable.to_str()) {
            (Some(flag), _) => Ok(flag),
            (None, Some("1" | "true")) => Ok(true),
            (None, Some("" | "0" | "false")) => Ok(false),
            _ => Err(error!(
                Invalid,
                "HALOCLINE_PLAIN_HTTP cannot be {variable:?}; set it to 1 or 0"
            )),
        }
    }

    /// These settings, with `earlier` filling in what is left out.
    pub(crate) fn or(&self, earlier: &Self) -> Self {
        Self {
            memory: self.memory.or(earlier.memory),
            threads: self.threads.or(earlier.threads),
            brick_bytes: self.brick_bytes.or(earlier.brick_bytes),
            no_compress: self.no_compress.or(earlier.no_compress),
            copies: self.copies.or(earlier.copies),
            founders: self.founders.or(earlier.founders),
            striping: self.striping.clone().or_else(|| earlier.striping.clone()),
            sharing: self.sharing.clone().or_else(|| earlier.sharing.clone()),
            rims: self.rims.clone().or_else(|| earlier.rims.clone()),
            retention: self.retention.or(earlier.retention),
            dead_after: self.dead_after.or(earlier.dead_after),
            request_rate: self.request_rate.or(earlier.request_rate),
            tls_cert: self.tls_cert.clone().or_else(|| earlier.tls_cert.clone()),
            tls_key: self.tls_key.clone().or_else(|| earlier.tls_key.clone()),
            plain_http: self.plain_http.or(earlier.plain_http),
            locations: self.locations.clone().or_else(|| earlier.locations.clone()),
            scrub_interval: self.scrub_interval.or(earlier.scrub_interval),
            trust_checks_within: self.trust_checks_within.or(earlier.trust_checks_within),
        }
    }

    /// The flags that parse to these settings.
    pub fn flags(&self) -> Vec<String> {
        fn flag(name: &str, value: Option<impl ToString>) -> Option<String> {
            value.map(|value| format!("--{name}={}", value.to_string()))
        }
        let time = |value: Option<Duration>| value.map(humantime::format_duration);
        let flags = [
            flag("memory", self.memory.map(|bytes| format!("{bytes}B"))),
            flag("threads", self.threads),
            flag("brick-bytes", self.brick_bytes),
            flag("no-compress", self.no_compress),
            flag("copies", self.copies),
            flag("founders", self.founders),
            flag("striping", self.striping.as_ref()),
            flag("sharing", self.sharing.as_ref()),
            flag("rims", self.rims.as_ref()),
            flag("retention", time(self.retention)),
            flag("dead-after", time(self.dead_after)),
            flag("scrub-interval", time(self.scrub_interval)),
            flag("trust-checks-within", time(self.trust_checks_within)),
            flag("request-rate", self.request_rate),
            flag("tls-cert", self.tls_cert.as_ref().map(|path| path.display())),
            flag("tls-key", self.tls_key.as_ref().map(|path| path.display())),
            flag("plain-http", self.plain_http),
            flag("locations", self.locations.as_ref().map(|path| path.display())),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// A small number with no unit was not meant as bytes.
fn memory(text: &str) -> Result<u64, &'static str> {
    let is_slip = |bytes: &u64| *bytes < 1 << 20 && text.trim().parse::<f64>().is_ok();
    Some(size(text)?).filter(|it| !is_slip(it)).ok_or("give a size with its unit, such as 2GiB")
}

fn size(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse::<ByteSize>().ok().map(|size| size.as_u64());
    bytes.filter(|&bytes| bytes > 0).ok_or("give a size above 0, such as 65536, 64KiB or 2GiB")
}

/// Only the file's path is remembered, so its keys stay in one place.
fn locations(text: &str) -> Result<PathBuf, String> {
    Locations::load(text.as_ref()).map_err(|cause| cause.message)?;
    absolute(text)
}

fn absolute(text: &str) -> Result<PathBuf, String> {
    std::path::absolute(text).map_err(|cause| cause.to_string())
}

fn brick_size(text: &str) -> Result<u64, String> {
    let most = limits::BRICK_BYTES;
    let bytes = Some(size(text)?).filter(|&bytes| bytes <= most);
    bytes.ok_or_else(|| format!("a brick has at most {}", ByteSize(most)))
}

/// A time with its unit. A bare number could be meant as days, and taken as seconds would end
/// versions early.
fn period(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(text).or(Err("give a time with its unit, such as 30s, 5m, 24h or 3d"))
}

fn pause(text: &str) -> Result<Duration, &'static str> {
    Some(period(text)?).filter(|pause| !pause.is_zero()).ok_or("give a time above 0, such as 5m")
}

/// A bare number is seconds.
pub(crate) fn duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds
        .or_else(|| humantime::parse_duration(text).ok())
        .ok_or("give a time, such as 500ms, 30s, 5m or 24h")
}

fn copies(text: &str) -> Result<u32, &'static str> {
    text.parse().ok().filter(|copies| [1, 3].contains(copies)).ok_or("give 3, or 1")
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        settings: Settings,
    }

    fn parse<'a>(flags: impl IntoIterator<Item = &'a str>) -> Settings {
        Flags::parse_from(["node"].into_iter().chain(flags)).settings
    }

    #[test]
    fn a_number_that_lacks_its_unit_is_refused() {
        let slips = "--retention=3 --dead-after=5 --scrub-interval=7 --scrub-interval=0 \
                     --memory=8 --memory=512";
        for slip in slips.split_whitespace() {
            assert!(Flags::try_parse_from(["node", slip]).is_err(), "{slip}");
        }
    }

    #[test]
    fn the_default_memory_fits_the_machine_and_its_threads() {
        let mib = |own_mib: u64, threads| default_memory(own_mib << 20, threads) >> 20;
        assert_eq!([mib(512, 32), mib(8192, 2), mib(8192, 64), mib(128, 1)], [156, 2048, 3996, 64]);
    }

    #[test]
    fn settings_survive_being_passed_on() {
        let typed = "--memory 1GiB --threads 2 --brick-bytes 4096 --no-compress --copies 1 \
                     --founders 1 --retention 0 --dead-after 1500ms --scrub-interval 2h \
                     --plain-http --sharing always --rims never";
        let settings = parse(typed.split_whitespace());
        assert_eq!(settings.memory, Some(1 << 30));
        assert_eq!(settings.dead_after, Some(Duration::from_millis(1500)));
        assert_eq!(parse(settings.flags().iter().map(String::as_str)), settings);
        assert_eq!(Settings::default().or(&settings), settings);
    }
}
