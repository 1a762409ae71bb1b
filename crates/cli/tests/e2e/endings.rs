//! How the attempts of `gavel worker` end, and which endings count against the job.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    time::{Duration, Instant},
};

use gavel_sdk::{Job, JobSpec, JobState, JobWait};
use nix::{
    sys::signal::{
        Signal::{SIGABRT, SIGCONT, SIGKILL, SIGTERM},
        kill,
    },
    unistd::Pid,
};

use crate::{
    harness::*,
    workers::{grandchild, worker},
};

const NO_WORKERS: &str = "--replicas 1 --shards 0 --workers 0";
const SLEEPS: &str = "echo $$ > grandchild-$GAVEL_ATTEMPT; exec sleep 100";

fn one_attempt(key: &str) -> JobSpec {
    job(key).retries(1, Duration::from_millis(1))
}

async fn finished(cluster: &Cluster, spec: JobSpec) -> Job {
    cluster.client().submit_job(spec, JobWait::Finished).await.unwrap()
}

#[tokio::test]
async fn an_at_most_once_job_waits_while_its_program_is_being_replaced() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let (program, aside) = (cluster.site.path("program"), cluster.site.path("aside"));
    fs::write(&program, "#!/bin/sh\necho ran\n").unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    let command = cluster.command(["worker", "--", program.to_str().unwrap()]);
    let worker = Process::start(command, cluster.site.path("worker.log"));
    finished(&cluster, job("first")).await;

    let being_written = fs::File::options().append(true).open(&program).unwrap();
    cluster.client().enqueue(job("j").at_most_once()).await.unwrap();
    until("it has found the program busy", async || worker.output().contains("Text file busy")).await;
    fs::rename(&program, &aside).unwrap();
    drop(being_written);
    until("it has missed the program", async || worker.output().contains("No such file")).await;
    fs::rename(&aside, &program).unwrap();
    assert_eq!(finished(&cluster, job("j").at_most_once()).await.result, "ran\n");
}

#[tokio::test]
async fn an_at_most_once_job_is_lost_if_its_program_or_its_supervisor_is_killed() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, r#"eval "$(cat)""#);
    for script in ["kill -s KILL $$", "kill -s KILL $PPID; sleep 100", "sh -c 'kill -s TERM $$'; exit $?"] {
        assert_eq!(finished(&cluster, job(script).at_most_once()).await.state(), JobState::Lost, "{script}");
    }
    assert_eq!(finished(&cluster, job("exit 1").at_most_once()).await.state(), JobState::Failed);
}

#[tokio::test]
async fn however_a_worker_is_stopped_early_its_job_goes_back_at_no_cost() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    client.enqueue(one_attempt("j")).await.unwrap();
    for (attempt, how) in (1..).zip(["a second signal", "the grace", "a signal to the program too"]) {
        let grace = if how == "the grace" { "100ms" } else { "1h" };
        let mut command = cluster.command(["worker", "--grace", grace, "--", "sh", "-c", SLEEPS]);
        command.current_dir(cluster.site.path(""));
        let mut worker = Process::start(command, cluster.site.path(&format!("worker-{attempt}.log")));
        let program = grandchild(&cluster, attempt).await;
        worker.signal(SIGTERM);
        until("it is winding down", async || worker.output().contains("finishing")).await;
        match how {
            "a second signal" => worker.signal(SIGTERM),
            "the grace" => {}
            _ => kill(Pid::from_raw(program), SIGKILL).unwrap(),
        }
        assert_eq!(worker.exit().await.success(), how != "a second signal", "{how}");
        assert!(!is_running(program), "{how}");
        assert_eq!(client.get_job("j").await.unwrap().state(), JobState::Waiting, "{how}");
    }
    let _heir = worker(&cluster, "true");
    assert_eq!(finished(&cluster, one_attempt("j")).await.state(), JobState::Succeeded);
}

#[tokio::test]
async fn a_program_that_crashes_while_its_worker_is_stopping_is_charged() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut worker = worker(&cluster, &format!("ulimit -c 0; {SLEEPS}"));
    cluster.client().enqueue(one_attempt("j")).await.unwrap();
    let program = grandchild(&cluster, 1).await;
    worker.signal(SIGTERM);
    until("it is winding down", async || worker.output().contains("finishing")).await;
    kill(Pid::from_raw(program), SIGABRT).unwrap();
    assert!(worker.exit().await.success());
    assert_eq!(cluster.client().get_job("j").await.unwrap().state(), JobState::Failed);
}

#[tokio::test]
async fn a_program_that_times_out_is_gone_before_its_keys_next_job_starts() {
    // Timed: the program has 1 s to begin, and the wait must be answered within its 3 s.
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut command = cluster.command(["worker", "--slots", "2", "--", "sh", "-c", r#"eval "$(cat)""#]);
    command.current_dir(cluster.site.path(""));
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    finished(&cluster, job("true")).await;
    // A supervisor that is paused cannot kill its program.
    let slow = one_attempt("kill -s STOP $PPID; echo $$ > grandchild-1; echo $PPID > grandchild-0; sleep 100");
    let next = "! kill -s 0 $(cat grandchild-1)";
    client.enqueue(JobSpec { timeout_ms: Some(1000), ..slow }.concurrency("key", 1)).await.unwrap();
    client.enqueue(job(next).at_most_once().concurrency("key", 1)).await.unwrap();

    let supervisor = Pid::from_raw(grandchild(&cluster, 0).await);
    let held = client.clone().deadline(Duration::from_secs(3)).wait_for_job(next, JobWait::Started).await.unwrap();
    kill(supervisor, SIGCONT).unwrap();
    assert_eq!(held.state(), JobState::Waiting);
    assert_eq!(client.wait_for_job(next, JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn a_programs_timeout_waits_while_it_may_be_completing_its_job_through_an_outage() {
    let mut cluster = Cluster::start(NO_WORKERS).await;
    let completes = r#""$GAVEL" txn submit --completes j --token $GAVEL_FENCING_TOKEN"#;
    let _worker =
        worker(&cluster, &format!("echo $$ > grandchild-1; until [ -e go ]; do sleep 0.1; done; {completes}"));
    cluster.client().enqueue(JobSpec { timeout_ms: Some(4000), ..job("j").at_most_once() }).await.unwrap();
    grandchild(&cluster, 1).await;

    cluster.kill("replica-1").await;
    fs::write(cluster.site.path("go"), "").unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.restart("replica-1");
    cluster.cli("job get j --wait finished --retry-for 30s").await.exits(0);
}

#[tokio::test]
async fn a_program_can_snooze_or_give_up() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, r#"eval "$(cat)""#);
    let began = Instant::now();
    let snoozes = "[ $GAVEL_ATTEMPT = 3 ] || { echo gavel: snooze 400ms >&2; exit 1; }";
    assert_eq!(finished(&cluster, one_attempt(snoozes)).await.state(), JobState::Succeeded);
    assert!(began.elapsed() >= Duration::from_millis(800));

    let hopeless = r#""$GAVEL" txn submit --job =1 --completes "$GAVEL_JOB_KEY" --token $GAVEL_FENCING_TOKEN"#;
    for script in ["echo gavel: give up >&2; exit 1", hopeless] {
        let job = finished(&cluster, job(script).retries(5, Duration::ZERO)).await;
        assert_eq!((job.state(), job.attempts), (JobState::Failed, 1), "{}", job.error);
    }
}

#[tokio::test]
async fn a_retried_job_keeps_its_key_and_can_be_completed_by_a_transaction() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let script = r#"[ -e mended ] && "$GAVEL" txn submit --part 'shard-0={"item": "sku", "add": 1}' \
        --result "\"$GAVEL_JOB_KEY\"" --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN""#;
    let _worker = worker(&cluster, script);
    assert_eq!(finished(&cluster, one_attempt("j")).await.state(), JobState::Failed);
    fs::write(cluster.site.path("mended"), "").unwrap();
    let retry = cluster.cli("job retry j --json").await.exits(0).json()["key"].as_str().unwrap().to_owned();
    assert_eq!(cluster.client().wait_for_job(&retry, JobWait::Finished).await.unwrap().result, r#""j""#);
}

#[test]
fn the_workers_unit_signals_only_the_worker_and_outlasts_its_grace() {
    let unit = include_str!("../../../../deploy/gavel-worker.service");
    let time_after = |prefix| {
        let rest = unit.split_once(prefix).unwrap().1;
        humantime::parse_duration(rest.split_whitespace().next().unwrap()).unwrap()
    };
    assert!(time_after("\nTimeoutStopSec=") > time_after("4 --grace "));
    assert_mentions(unit, &["\nKillMode=mixed\n", "\nOOMPolicy=continue\n"]);
}
