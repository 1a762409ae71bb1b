//! `gavel worker`: takes jobs, and hands each to a program.

use std::{ffi::OsString, sync::Arc};

use anyhow::bail;
use gavel_sdk::{
    proto::limits,
    worker::{Attempt, Worker},
};

use super::program::Program;
use crate::{endpoints::Endpoints, process::StopSignals};

const HELP: &str = "\
COMMAND gets the payload on standard input, and GAVEL_JOB_KEY, GAVEL_QUEUE, GAVEL_ATTEMPT, GAVEL_FENCING_TOKEN and \
GAVEL_EPOCH in its environment, with TRACEPARENT if the job has one. What it prints is the job's result. \
Any exit code but 0 fails the attempt.

The first SIGTERM or Ctrl-C lets running jobs finish. A second kills them.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
#[group(skip)]
pub struct Args {
    /// A queue to serve; repeat it for more
    #[arg(long = "queue", value_name = "NAME", default_value = "default", value_delimiter = ',')]
    queues: Vec<String>,

    /// How many jobs to run at once
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::WORKER_SLOTS)))]
    slots: u32,

    /// A worker that restarts under the same name gives up its old jobs at once [default: a random one]
    #[arg(long)]
    name: Option<String>,

    /// Run no program: each job's result is its payload
    #[arg(long, conflicts_with = "command")]
    echo: bool,

    /// The program to run for each job, and its arguments
    #[arg(last = true, required_unless_present = "echo")]
    command: Vec<OsString>,

    #[command(flatten)]
    endpoints: Endpoints,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (mut first_signal, mut both_signals) = (StopSignals::catch()?, StopSignals::catch()?);
    let program = match args.command.split_first() {
        Some((name, arguments)) => Some(Arc::new(Program::find(name, arguments, args.slots, &args.endpoints)?)),
        None => None,
    };
    let connection = super::join(&args.endpoints)?;
    let mut worker = Worker::new(&connection, &args.queues).slots(args.slots);
    if let Some(name) = args.name {
        worker = worker.name(name);
    }
    tracing::info!(slots = args.slots, "serving {}", args.queues.join(", "));

    let handler = |attempt: Attempt| {
        let (program, connection) = (program.clone(), connection.clone());
        async move {
            match program {
                Some(program) => program.run(attempt, &connection.endpoints()).await,
                None => Ok(attempt.payload),
            }
        }
    };
    let wind_down = async {
        first_signal.next().await;
        tracing::info!("finishing the running jobs; signal again to kill them");
    };
    let stop_now = async {
        both_signals.next().await;
        both_signals.next().await;
    };
    tokio::select! {
        stopped = worker.run_until(wind_down, handler) => Ok(stopped?),
        () = stop_now => bail!("stopped without waiting; the running jobs move on when the lease runs out"),
    }
}
