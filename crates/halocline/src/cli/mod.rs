//! The command line: its grammar, and the way from a command to an exit code.

mod access;
mod arrays;
mod backups;
mod bookmark;
mod cluster;
mod config;
mod datasets;
mod demo;
mod explain;
mod export;
mod import;
mod jobs;
mod nodes;
mod operations;
mod placing;
mod plot;
mod recover;
mod run;
mod seal;
mod selection;
mod space;
mod status;
mod totals;
mod usage;
pub(crate) mod values;

use std::{
    path::{self, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand, parser::ValueSource};
use halocline_core::{ErrorKind, error};
use rustix::process::{Resource, getrlimit, setrlimit};
use serde_json::json;

use crate::{
    bench,
    client::Client,
    interrupt::Interrupted,
    local, node,
    output::{Output, complain},
};

/// Scans and stencils on chunked arrays too large for one machine
#[derive(Parser)]
#[command(name = "halocline", version = node::version())]
struct Arguments {
    /// A local cluster's folder, or URLs with commas between. URLs need HALOCLINE_TOKEN
    #[arg(long, global = true, env = "HALOCLINE_CLUSTER", value_name = "DIR_OR_URL")]
    #[arg(help_heading = "Every command")]
    cluster: Option<String>,
    /// Print the result, or the error, as one JSON value
    #[arg(long, global = true, help_heading = "Every command")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

impl Arguments {
    /// Refuses a `--cluster` that was typed for a command which would not use it.
    fn checked(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let arguments = Self::from_arg_matches(matches)?;
        let is_typed = matches.value_source("cluster") == Some(ValueSource::CommandLine);
        let Some(cluster) = arguments.cluster.as_ref().filter(|_| is_typed) else {
            return Ok(arguments);
        };
        let resolved = |it: &path::Path| it.canonicalize().or_else(|_| path::absolute(it)).ok();
        let complaint = match &arguments.command {
            Command::Demo | Command::Init { .. } => {
                "this command makes a new cluster, so it takes no --cluster"
            }
            Command::Node(nodes::Arguments { options: Some(_), .. }) => {
                "a node takes no --cluster; it finds the others by --join"
            }
            Command::Up { dir: Some(dir), .. } | Command::Down { dir: Some(dir) }
                if resolved(dir) != resolved(cluster.as_ref()) =>
            {
                "--cluster and --dir name different folders; give one"
            }
            _ => return Ok(arguments),
        };
        Err(Self::command().error(clap::error::ErrorKind::ArgumentConflict, complaint))
    }
}

#[derive(Subcommand)]
enum Command {
    /// Start a throwaway cluster, run four jobs, check every cell and clean up
    Demo,
    /// Start a cluster on this machine, or its nodes that are not running
    Up {
        /// The cluster's folder [default: that of --cluster]
        #[arg(long)]
        dir: Option<PathBuf>,
        #[command(flatten)]
        asked: local::Up,
    },
    /// Stop a cluster on this machine. Its data stays
    Down {
        /// The cluster's folder [default: that of --cluster]
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Make the keys for a cluster of real machines
    Init {
        /// The folder to make, to be copied to every machine
        #[arg(long)]
        dir: PathBuf,
        /// Keep the keys that are there, and let empty nodes found one cluster with them in the next hour
        #[arg(long)]
        allow_founding: bool,
    },
    /// Run one node until it is stopped, or ask about, drain or remove one
    Node(nodes::Arguments),
    /// Copy one variable of NetCDF files or Zarr stores into the cluster, decoded as xarray would
    Import(import::Arguments),
    /// Write one version to a Zarr v3 store or a NetCDF file, with its coordinates and attributes
    Export(export::Arguments),
    /// Draw a colour map of two dimensions as a PNG, at the last time and the first of any other
    Plot(plot::Arguments),
    #[command(flatten)]
    Operation(operations::Command),
    #[command(flatten)]
    Arrays(arrays::Command),
    #[command(flatten)]
    Usage(usage::Command),
    #[command(flatten)]
    Space(space::Command),
    #[command(flatten)]
    Jobs(jobs::Command),
    /// Show the nodes, and how many more losses the data can take
    Status(status::Arguments),
    /// Copy every array's versions to a folder or a bucket, while the cluster runs
    Backup(backups::Save),
    /// Check a backup, and bring its arrays back with their versions and owners. It replaces nothing
    RestoreBackup(backups::Restore),
    /// Rebuild the catalog after most of its voters are lost. With no flag, say what that would do
    Recover(recover::Arguments),
    /// Stop the cluster serving, so that its nodes' folders can be copied to other machines
    Seal(recover::Keys),
    /// Start a sealed cluster again: on the new machines, or on the old ones to give up the move
    Resume(seal::Resume),
    /// Manage users' tokens
    #[command(subcommand)]
    Token(access::TokenCommand),
    /// List the Zarr URLs made by you or of your arrays, or revoke some. An administrator sees all
    Urls(access::Urls),
    /// Print the certificate of the cluster's authority, for other programs to trust
    Ca,
    /// Print a link that opens the dashboard as you. It only reads, and ends when its node stops
    Dashboard,
    /// Time whole-array jobs against the disks' limit, and check their answers
    Bench(bench::Arguments),
    /// Print the script that completes these commands in a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// An error whose JSON form is on standard output already, inside the command's result.
#[derive(Debug)]
struct Shown(halocline_core::Error);

impl std::fmt::Display for Shown {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Shown {}

/// Runs the command that this process was given.
pub fn main() -> ExitCode {
    let matches = config::parse(Arguments::command(), std::env::args_os().collect());
    let arguments = matches.and_then(|it| Arguments::checked(&it)).unwrap_or_else(|wrong| {
        if wrong.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
            show_error(ErrorKind::Invalid, wrong.to_string().trim_start_matches("error: ").trim());
        }
        wrong.exit()
    });
    let json = arguments.json;
    // An append that seemed to have failed would be made again.
    let may_append = matches!(arguments.command, Command::Import(_));
    let Err(failure) = run(arguments) else {
        let Some(cause) = crate::output::LOST.get() else { return ExitCode::SUCCESS };
        complain(format_args!("the command was carried out, but its output is lost: {cause}"));
        return ExitCode::from(u8::from(!may_append));
    };
    let message = explain(&failure);
    if json && !failure.is::<Shown>() {
        let kind = failure.downcast_ref::<halocline_core::Error>().map(|error| error.kind);
        show_error(kind.unwrap_or(ErrorKind::Invalid), &message);
    }
    complain(format_args!("error: {message}"));
    ExitCode::from(if failure.is::<Interrupted>() { 130 } else { 1 })
}

/// A failure and its causes, down to the first [`halocline_core::Error`], whose message is complete.
fn explain(failure: &anyhow::Error) -> String {
    let mut parts = Vec::new();
    for cause in failure.chain() {
        parts.push(cause.to_string());
        if cause.is::<halocline_core::Error>() {
            break;
        }
    }
    parts.join(": ")
}

fn show_error(kind: ErrorKind, message: &str) {
    Output { json: true }.show(&json!({"error": {"kind": kind, "message": message}}), "");
}

fn run(Arguments { cluster, json, command }: Arguments) -> Result<()> {
    raise_open_file_limit();
    if let Command::Node(nodes::Arguments { options: Some(options), .. }) = &command {
        return node::run(options);
    }
    let threads = node::cores().min(4);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(dispatch(command, cluster, Output { json }));
    // An interrupted import may still be reading its file.
    runtime.shutdown_background();
    result
}

async fn dispatch(command: Command, cluster: Option<String>, out: Output) -> Result<()> {
    let cluster = cluster.filter(|text| !text.is_empty());
    let named = || {
        cluster.as_deref().ok_or_else(|| {
            error!(Invalid, "name a cluster with --cluster DIR_OR_URL, or set HALOCLINE_CLUSTER")
        })
    };
    let client = || Client::connect(named()?);
    let folder = |dir: Option<PathBuf>| {
        let named = cluster.as_ref().filter(|cluster| !cluster.contains("://")).map(PathBuf::from);
        dir.or(named).ok_or_else(|| error!(Invalid, "name the cluster's folder with --dir"))
    };
    match command {
        Command::Demo => demo::run(out).await,
        Command::Up { dir, asked } => cluster::up(&folder(dir)?, &asked, out).await,
        Command::Down { dir } => cluster::down(&folder(dir)?, out),
        Command::Init { dir, allow_founding: false } => cluster::init(&dir, out),
        Command::Init { dir, .. } => cluster::allow_founding(&dir, out),
        Command::Node(arguments) => {
            arguments.command.expect("a node has its own runtime").run(&client()?, out).await
        }
        Command::Import(command) => command.run(&client()?, out).await,
        Command::Export(command) => command.run(&client()?, out).await,
        Command::Plot(command) => command.run(&client()?, out).await,
        Command::Operation(command) => command.run(&client()?, out).await,
        Command::Arrays(command) => command.run(&client()?, out).await,
        Command::Usage(command) => command.run(&client()?, out).await,
        Command::Space(command) => command.run(&client()?, out).await,
        Command::Jobs(command) => command.run(&client()?, out).await,
        Command::Status(command) => command.run(&client()?, out).await,
        Command::Backup(command) => command.run(&client()?, out).await,
        Command::RestoreBackup(command) => command.run(&client()?, out).await,
        Command::Recover(command) => command.run(named()?, out).await,
        Command::Seal(keys) => seal::seal(keys, named()?, out).await,
        Command::Resume(command) => command.run(named()?, out).await,
        Command::Token(command) => command.run(cluster.as_deref(), client, out).await,
        Command::Urls(command) => command.run(&client()?, out).await,
        Command::Ca => access::ca(&client()?, out).await,
        Command::Dashboard => access::dashboard(&client()?, out).await,
        Command::Bench(arguments) => arguments.run(&client()?, out).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "halocline", &mut script);
            let script = String::from_utf8(script)?;
            out.show(&script, script.trim_end());
            Ok(())
        }
    }
}

/// The usual soft limit of 1,024 is too low for a connection to each of many nodes.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // If this is refused, a small cluster still fits, and a large one says what it ran out of.
    setrlimit(Resource::Nofile, limit).ok();
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_grammar_is_consistent() {
        super::Arguments::command().debug_assert();
    }
}
