//! The `gavel` command. `nodes` are the long-running processes, `client` holds the commands that ask a cluster
//! something, `trust` those that make its certificates and tokens, and `dev` starts a whole cluster on one
//! machine.

mod arguments;
mod client;
mod dev;
mod endpoints;
mod exit;
mod logging;
mod nodes;
mod output;
mod process;
mod settings;
mod stderr;
mod trust;

use std::{env, process::ExitCode, time::Duration};

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tokio::runtime;

use exit::Exit;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated coordinator that decides transactions across shards and dispatches jobs.
#[derive(Parser)]
#[command(name = "gavel", version, max_term_width = 120, after_help = "New here? Run `gavel dev`.")]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// How to write the log, which goes to standard error
    #[arg(
        long,
        global = true,
        env = "GAVEL_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text",
        display_order = 900
    )]
    log_format: logging::Format,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, to try things and to break them
    Dev(dev::Args),
    /// Run one replica
    Server(Box<nodes::server::Args>),
    /// Run a gateway, which holds the connections of clients, shards and workers for the replicas
    Gateway(Box<nodes::gateway::Args>),
    /// Keep a backup that is about a second old, in another region than the replicas
    Standby(Box<nodes::standby::Args>),
    /// Run a shard that counts stock, or make a PostgreSQL database a shard
    Shard(Box<nodes::shard::Command>),
    /// Enqueue jobs from your own PostgreSQL transactions
    #[command(subcommand)]
    Outbox(nodes::outbox::Command),
    /// Run a program for each job
    Worker(nodes::worker::Args),
    /// Submit and read transactions
    #[command(subcommand, after_help = exit::HELP)]
    Txn(client::txn::Command),
    /// Submit, read, cancel, retry and list jobs
    #[command(subcommand, after_help = exit::HELP)]
    Job(client::job::Command),
    /// Look at the job queues
    #[command(subcommand)]
    Queue(client::queue::Command),
    /// Put, read, list and delete cron schedules
    #[command(subcommand, after_help = exit::HELP)]
    Schedule(client::schedule::Command),
    /// Create, inspect and repair a cluster
    #[command(subcommand)]
    Cluster(client::cluster::Command),
    /// Make, renew and rotate the certificates of replicas and gateways
    #[command(subcommand)]
    Certs(trust::certs::Command),
    /// Make, list and revoke the tokens of clients, shards, workers, gateways and people
    #[command(subcommand)]
    Token(trust::token::Command),
    /// Print a script that completes these commands in your shell
    #[command(after_help = "For example: source <(gavel completions bash)")]
    Completions {
        /// The shell that will read it
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// Whether it is a part of a cluster, which runs until it is stopped.
    fn is_node(&self) -> bool {
        matches!(
            self,
            Self::Server(_) | Self::Gateway(_) | Self::Standby(_) | Self::Shard(_) | Self::Outbox(_) | Self::Worker(_)
        )
    }

    async fn run(self) -> anyhow::Result<Exit> {
        if self.is_node() {
            process::survive_hangups()?;
        }
        match self {
            Self::Dev(args) => dev::run(args).await?,
            Self::Server(args) => nodes::server::run(*args).await?,
            Self::Gateway(args) => nodes::gateway::run(*args).await?,
            Self::Standby(args) => nodes::standby::run(*args).await?,
            Self::Shard(command) => command.run().await?,
            Self::Outbox(command) => command.run().await?,
            Self::Worker(args) => nodes::worker::run(args).await?,
            Self::Txn(command) => return command.run().await,
            Self::Job(command) => return command.run().await,
            Self::Queue(command) => return command.run().await,
            Self::Schedule(command) => return command.run().await,
            Self::Cluster(command) => return command.run().await,
            Self::Certs(command) => command.run()?,
            Self::Token(command) => return command.run().await,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut grammar(), "gavel", &mut script);
                output::say(String::from_utf8(script)?.trim_end());
            }
        }
        Ok(Exit::Success)
    }
}

/// The commands that take `--config`.
const CONFIGURABLE: [&str; 2] = ["server", "gateway"];

fn grammar() -> clap::Command {
    // One by one, so that they keep their order.
    Cli::command()
        .mut_subcommands(|it| if CONFIGURABLE.contains(&it.get_name()) { settings::with_variables(it) } else { it })
}

fn parse() -> Result<Cli, clap::Error> {
    let words = arguments::disambiguate(grammar(), env::args_os())?;
    // Leniently at first, since what is missing may be in the file.
    let lenient = grammar().ignore_errors(true).try_get_matches_from(&words)?;
    let Some((name, given)) = lenient.subcommand().filter(|(name, _)| CONFIGURABLE.contains(name)) else {
        return Cli::from_arg_matches(&grammar().try_get_matches_from(&words)?);
    };
    let mut grammar = grammar();
    grammar.build();
    let command = grammar.find_subcommand(name).expect("it has matched").clone();
    let matches = grammar.try_get_matches_from(words.into_iter().chain(settings::flags_from_file(&command, given)?))?;
    let all = matches.subcommand_matches(name).expect("it has matched before");
    let mut cli = Cli::from_arg_matches(&matches)?;
    let file = match &mut cli.command {
        Command::Server(args) => &mut args.file,
        Command::Gateway(args) => &mut args.file,
        _ => unreachable!("no other command takes --config"),
    };
    file.sources = settings::describe(&command, given, all);
    Ok(cli)
}

fn run(command: Command, log_format: logging::Format) -> anyhow::Result<Exit> {
    process::abort_on_panic();
    process::die_with_parent_if_asked()?;
    // These store payloads. A worker does not, and its programs would inherit the mask.
    if matches!(
        command,
        Command::Server(_) | Command::Standby(_) | Command::Shard(_) | Command::Cluster(_) | Command::Dev(_)
    ) {
        process::keep_files_private();
    }
    logging::start(log_format, matches!(command, Command::Server(_) | Command::Gateway(_)))?;
    let mut runtime = match command {
        Command::Server(_) | Command::Gateway(_) => runtime::Builder::new_multi_thread(),
        Command::Shard(ref shard) if shard.is_concurrent() => runtime::Builder::new_multi_thread(),
        _ => runtime::Builder::new_current_thread(),
    };
    // More threads than this only wake each other up, and each keeps a heap of its own.
    runtime.worker_threads(std::thread::available_parallelism().map_or(1, usize::from).min(4));
    if matches!(command, Command::Server(_)) {
        // Or it starts another whenever work arrives just before the last one is idle.
        runtime.max_blocking_threads(16);
    }
    if matches!(command, Command::Server(_) | Command::Gateway(_)) {
        // Every caller waits for these threads, and callers that share the machine retry when they are late.
        gavel_server::hurry();
    }
    let runtime = runtime.enable_all().build()?;
    let exit = runtime.block_on(command.run());
    // A thread that is stuck on a disk must not keep a finished process alive.
    runtime.shutdown_background();
    match exit? {
        Exit::Success => output::check().map(|()| Exit::Success),
        other => Ok(other),
    }
}

/// Prints the help or the version. Clap's own way to do that ignores a failure to write.
fn show(help: &clap::Error) -> ExitCode {
    output::note_write(help.print());
    output::check().map_or_else(
        |error| {
            output::warn(format_args!("error: {error}"));
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn main() -> ExitCode {
    // The mask is inherited, and a blocked SIGCHLD or SIGTERM would never be seen.
    nix::sys::signal::SigSet::empty().thread_set_mask().expect("the mask is valid");
    if let Some(code) = nodes::program::supervisor::run_if_asked() {
        return code;
    }
    let Cli { command, log_format } = match parse() {
        Ok(cli) => cli,
        Err(mistake) if mistake.use_stderr() => mistake.exit(),
        Err(help) => return show(&help),
    };
    if let Err(error) = stderr::start() {
        output::warn(format_args!("error: cannot start a thread: {error}"));
        return ExitCode::FAILURE;
    }
    // A node that has failed must end, so that it is restarted, even if nobody reads why.
    let last_lines_within = if command.is_node() { stderr::LAST_LINES_WITHIN } else { Duration::MAX };
    let exit = run(command, log_format).unwrap_or_else(|error| {
        if log_format == logging::Format::Json && tracing::enabled!(tracing::Level::ERROR) {
            tracing::error!("{error:#}");
        } else {
            stderr::last_words(format!("error: {error:#}"));
        }
        Exit::of_error(&error)
    });
    stderr::flush(last_lines_within);
    ExitCode::from(exit as u8)
}

#[test]
fn the_arguments_are_consistent() {
    grammar().debug_assert();
}
