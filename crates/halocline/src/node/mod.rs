//! One node: the real disk, threads and network, wired to the engine and the HTTP API.

mod format;
mod idle;
mod log;
pub(crate) mod origin;
mod permit;
mod settings;

use std::{
    cell::OnceCell,
    fs, io,
    num::NonZero,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
pub(crate) use format::version;
use futures::future::join;
use halocline_catalog::{ARBITER, Catalog};
use halocline_core::{Digest, ErrorKind, check_name, limits};
use halocline_engine::{Engine, Rims, Sharing, Striping};
use halocline_outside::{Gateway, Locations};
use halocline_platform::real::{CATALOG_THREAD, memory_bytes};
use halocline_transport::{Secrets, Transport};
pub(crate) use permit::Permit;
pub use settings::Settings;
pub(crate) use settings::{default_memory, duration};
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::{Builder, Handle, Runtime},
    time::timeout,
};

use crate::interrupt::Interrupt;

/// Where a node keeps its data, and how it finds the others.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A TOML file whose keys are the names of these flags. A flag overrides it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// A folder for this node's data, and nothing else. Give one on each disk
    // Clap learns from this group that the options were given, and leaves it empty by itself.
    #[arg(long, group = "Options", required = true)]
    pub dir: Vec<PathBuf>,
    /// A copy of the folder that `halocline init` made
    #[arg(long, value_name = "DIR")]
    pub secrets: PathBuf,
    /// The address to listen on, for nodes and clients alike
    #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7400", value_parser = address)]
    pub listen: String,
    /// The address at which others reach this node [default: that of --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub advertise: Option<String>,
    /// Some nodes' advertised addresses. Give every node of a new cluster the same list
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = address)]
    pub join: Vec<String>,
    /// What this node may fail together with. Copies and voters are kept in different racks
    #[arg(long, value_name = "NAME", value_parser = rack)]
    pub rack: Option<String>,
    /// The cluster's folders all go together, as those of `up` do, so another machine is no sign of a clone
    #[arg(long, hide = true)]
    pub portable: bool,
    /// How it is tuned.
    #[command(flatten)]
    pub settings: Settings,
}

/// The file that a removed node leaves in its folder, so that `up` does not start it again.
pub(crate) const REMOVED: &str = "removed";

/// How long a node that is told to stop may take to hand over its work and finish its requests.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs a node until the process is told to stop. A second signal stops it at once.
pub fn run(options: &Options) -> Result<()> {
    log::start()?;
    let threads = options.settings.threads.map_or_else(cores, |threads| threads as usize);
    // These threads only pass messages. Cells are computed on the platform's workers.
    let runtime = start_runtime("messages", (threads / 2).max(1))?;
    let catalog_runtime = start_runtime(CATALOG_THREAD, (threads / 2).clamp(1, 4))?;
    let result = runtime.block_on(async {
        let (mut interrupt, catalog) = (Interrupt::catch()?, OnceCell::new());
        let mut serving = pin!(serve(options, threads, catalog_runtime.handle(), &catalog));
        if let Ok(ended) = interrupt.or(&mut serving).await {
            return ended;
        }
        let Some(catalog) = catalog.get() else { return Ok(()) };
        tracing::info!("stopping");
        let shutdown = timeout(SHUTDOWN_TIMEOUT, join(catalog.prepare_to_stop(), serving));
        let clean = matches!(interrupt.or(shutdown).await, Ok(Ok(_)));
        tracing::info!(clean, "stopped");
        Ok(())
    });
    // A node survives a crash at any moment, so there is nothing to flush.
    runtime.shutdown_background();
    catalog_runtime.shutdown_background();
    result
}

fn start_runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).on_thread_park(idle::trim_thread);
    builder.enable_all().build()
}

async fn serve(
    options: &Options,
    threads: usize,
    catalog_runtime: &Handle,
    started: &OnceCell<Catalog>,
) -> Result<()> {
    let secrets = Arc::new(Secrets::load(&options.secrets)?);
    let (mut catalog, engine) = (options.catalog(&secrets)?, options.engine(threads));
    let plain_http = options.settings.allows_plain_http()?;
    let (advertise, certificate) = (&catalog.advertise, options.settings.certificate()?);
    let transport = Transport::new(&secrets, advertise, certificate, catalog_runtime.clone())?;
    let mut folders = format::MarkedFolders::default();
    let prepare = |dir: &Path| match prepare(dir) {
        Ok(folder) => {
            folders.add(folder);
            Ok(Ok(()))
        }
        Err(cause) if options.dir.len() > 1 && cause.is::<io::Error>() => {
            Ok(Err(io::Error::other(format!("{cause:#}"))))
        }
        Err(refusal) => Err(refusal),
    };
    let platform = halocline_platform::real::platform(
        &options.dir,
        threads,
        transport.clone(),
        ARBITER,
        prepare,
    )?;
    let folders = Arc::new(folders.level()?);
    catalog.format_mark = folders.clone();
    let socket = listen(&options.listen).await.with_context(|| {
        format!("cannot listen on {}; stop what is using it, or choose another", options.listen)
    })?;
    let locations = options.settings.locations.as_deref().map(Locations::load).transpose()?;
    let gateway = Gateway::new(&locations.unwrap_or_default(), threads)?;
    tokio::spawn(folders.scrub(engine.scrub_interval));
    let memory = engine.memory_bytes;
    let engine = Engine::start(platform, Arc::new(gateway.clone()), catalog, engine).await?;
    let clients = transport.serve(socket, Arc::new(engine.clone()));
    let (dir, simd) = (
        crate::output::join(options.dir.iter().map(|it| it.display()), ", "),
        halocline_kernels::Width::current(),
    );
    tracing::info!(release = version(), listen = options.listen, %dir, threads, memory, ?simd, "node started");
    tokio::spawn(idle::watch(engine.clone(), memory));
    let catalog = started.get_or_init(|| engine.catalog().clone());
    let rate = options.settings.request_rate.unwrap_or(limits::REQUEST_RATE);
    tokio::select! {
        served = halocline_api::serve(engine, gateway, secrets, rate, plain_http, clients) => Ok(served?),
        refusal = catalog.refused() => {
            if refusal.kind == ErrorKind::Gone {
                let mark = |dir: &PathBuf| fs::write(dir.join(REMOVED), &refusal.message);
                options.dir.iter().map(mark).reduce(io::Result::or).transpose()?;
            }
            Err(refusal.into())
        }
    }
}

impl Options {
    fn catalog(&self, secrets: &Secrets) -> Result<halocline_catalog::Config> {
        let advertise = self.advertise.as_ref().unwrap_or(&self.listen).clone();
        ensure!(
            !advertise.starts_with("0.0.0.0:") && !advertise.starts_with("[::]:"),
            "other nodes cannot reach {advertise}; give --advertise HOST:PORT"
        );
        let seeds = if self.join.is_empty() { vec![advertise.clone()] } else { self.join.clone() };
        let token = Digest::of(secrets.admin_token().as_bytes());
        let mut config = halocline_catalog::Config::new(advertise, seeds, token);
        let settings = &self.settings;
        config.permit = Some(Arc::new(Permit::of(&self.secrets)));
        config.mounts =
            self.dir.iter().map(|dir| halocline_platform::real::mount_of(dir)).collect();
        (config.machine, config.is_portable) =
            (halocline_platform::real::machine_id(), self.portable);
        config.rack.clone_from(&self.rack);
        config.copies = settings.copy_count();
        let founders = if config.copies == 1 { 1 } else { config.founders };
        config.founders = settings.founders.unwrap_or(founders);
        config.retention = settings.retention.unwrap_or(config.retention);
        config.dead_after = settings.dead_after.unwrap_or(config.dead_after);
        Ok(config)
    }

    fn engine(&self, threads: usize) -> halocline_engine::Settings {
        let (settings, default) = (&self.settings, halocline_engine::Settings::default());
        halocline_engine::Settings {
            memory_bytes: settings
                .memory
                .unwrap_or_else(|| default_memory(memory_bytes(), threads)),
            brick_bytes: settings.brick_bytes,
            compress: settings.no_compress != Some(true),
            scrub_interval: settings.scrub_interval.unwrap_or(default.scrub_interval),
            trust_checks_within: settings
                .trust_checks_within
                .unwrap_or(default.trust_checks_within),
            striping: match settings.striping.as_deref() {
                Some("always") => Striping::Always,
                Some("when-faster") => Striping::WhenFaster,
                Some(_) => Striping::Never,
                None => default.striping,
            },
            sharing: match settings.sharing.as_deref() {
                Some("never") => Sharing::Never,
                Some("always") => Sharing::Always,
                Some(_) => Sharing::WhenUseful,
                None => default.sharing,
            },
            rims: match settings.rims.as_deref() {
                Some("never") => Rims::Never,
                Some("always") => Rims::Always,
                _ => default.rims,
            },
            ..default
        }
    }
}

/// Checks what a locked folder holds, before the node uses it.
fn prepare(dir: &Path) -> Result<format::MarkedFolder> {
    let mut folder = format::MarkedFolder::open(dir)?;
    folder.lock()?;
    keep_private(dir);
    origin::check(dir)?;
    Ok(folder)
}

/// Closes the data folder to the machine's other users, who could otherwise read every array with no
/// token. Only its owner can do that, and a container's volume often has another.
fn keep_private(dir: &Path) {
    let closed = fs::metadata(dir).and_then(|found| {
        fs::set_permissions(dir, fs::Permissions::from_mode(found.permissions().mode() & !0o077))
    });
    if let Err(cause) = closed {
        tracing::warn!(%cause, "cannot close the data folder to other users; run `chmod 700` on it");
    }
}

/// Binds the address, waiting a moment for a predecessor that is still exiting.
async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // A thousand nodes may call at once.
        socket.listen(4096)
    };
    for _ in 0..20 {
        match bind() {
            Err(cause) if cause.kind() == io::ErrorKind::AddrInUse => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
    bind()
}

fn address(text: &str) -> Result<String, &'static str> {
    let is_valid = |(host, port): (&str, &str)| {
        !host.is_empty() && !host.contains('/') && port.parse::<NonZero<u16>>().is_ok()
    };
    let valid = text.rsplit_once(':').is_some_and(is_valid);
    valid.then(|| text.to_owned()).ok_or("give HOST:PORT, such as tide:7400")
}

fn rack(text: &str) -> Result<String, String> {
    check_name(text).map(|()| text.to_owned()).map_err(|cause| cause.message)
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}
