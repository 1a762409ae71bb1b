//! `gavel worker`: takes jobs, and hands each to a program.

use std::{ffi::OsString, sync::Arc, time::Duration};

use anyhow::{bail, ensure};
use gavel_sdk::{
    proto::limits,
    worker::{Attempt, Worker},
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::program::{Phase, Program};
use crate::{endpoints::Endpoints, process::StopSignals};

const HELP: &str = "\
COMMAND gets the payload on standard input, and GAVEL_JOB_KEY, GAVEL_QUEUE, GAVEL_ATTEMPT, GAVEL_FENCING_TOKEN and \
GAVEL_EPOCH in its environment, with TRACEPARENT if the job has one. What it prints is the job's result, and it is done when \
it has exited and both of its outputs have ended. \
Any exit code but 0 fails the attempt, unless the last line of its standard error is `gavel: snooze 30s`, which runs it \
again that much later and costs no attempt, or `gavel: give up`, which fails the job.

The first SIGTERM or Ctrl-C lets running jobs finish. A second kills them, and hands them back at no cost.";

/// How long a worker that has been told not to wait still does, once its programs are gone, for the cluster to hear of it.
const HAND_BACK_WITHIN: Duration = Duration::from_secs(3);
/// Signals this close together are one: `timeout` sends its own to the process, and then to the process's group.
const ECHO_WITHIN: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = HELP)]
#[group(skip)]
pub struct Args {
    /// A queue to serve; repeat it for more
    #[arg(long = "queue", value_name = "NAME", default_value = "default")]
    queues: Vec<String>,

    /// How many jobs to run at once
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::WORKER_SLOTS)))]
    slots: u32,

    /// A worker that restarts under the same name gives up its old jobs at once [default: a random one]
    #[arg(long)]
    name: Option<String>,

    /// How long the running jobs may take after the first signal, before they are handed back [default: no limit]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    grace: Option<Duration>,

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
    let mut signals = StopSignals::catch()?;
    let program = match args.command.split_first() {
        Some((name, arguments)) => Some(Arc::new(Program::find(name, arguments, args.slots, &args.endpoints)?)),
        None => None,
    };
    let connection = super::join(&args.endpoints)?;
    let grace_ends = Arc::<Notify>::default();
    let mut worker =
        Worker::new(&connection, &args.queues).slots(args.slots).beginning_nothing_after(grace_ends.clone());
    if let Some(name) = args.name {
        worker = worker.name(name);
    }
    if program.is_some() {
        worker = worker.running_programs();
    }
    tracing::info!(slots = args.slots, "serving {}", args.queues.join(", "));
    for name in args.queues.iter().filter(|name| name.contains(',')) {
        let flags = Vec::from_iter(name.split(',').map(|part| format!("--queue {}", part.trim())));
        tracing::warn!("{name:?} is one queue with a comma in its name; to serve several, write {}", flags.join(" "));
    }

    let phase = watch::Sender::new(Phase::Serving);
    let handler = |attempt: Attempt| {
        let (program, connection, phase) = (program.clone(), connection.clone(), phase.subscribe());
        async move {
            match program {
                Some(program) => program.run(attempt, connection, phase).await,
                None => Ok(attempt.payload),
            }
        }
    };
    let shutdown = async { _ = phase.subscribe().wait_for(|&phase| phase != Phase::Serving).await };
    let mut is_forced = false;
    let stop = async {
        signals.next().await;
        phase.send_replace(Phase::Draining);
        let echoes_end = Instant::now() + ECHO_WITHIN;
        while timeout_at(echoes_end, signals.next()).await.is_ok() {}
        tracing::info!("finishing the running jobs; signal again to kill them and hand them back");
        is_forced = timeout(args.grace.unwrap_or(Duration::MAX), signals.next()).await.is_ok();
        phase.send_replace(Phase::HandingBack);
        grace_ends.notify_one();
        // Each handler has a receiver until its program is gone, and keeps the lease until then.
        phase.closed().await;
        sleep(HAND_BACK_WITHIN).await;
    };
    tokio::select! {
        stopped = worker.run_until(shutdown, handler) => stopped?,
        () = stop => bail!("stopped before the cluster had taken the running jobs back; they move on when the lease runs out"),
    }
    ensure!(!is_forced, "stopped without waiting; the running jobs were handed back");
    Ok(())
}
