//! `gavel worker -- COMMAND`.

use std::{fs, process::Command, time::Duration};

use gavel_sdk::{Job, JobSpec, JobState, JobWait};
use nix::{
    sys::signal::{
        Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM},
        kill,
    },
    unistd::Pid,
};

use crate::harness::*;

const NO_WORKERS: &str = "--replicas 1 --shards 0 --workers 0";
/// Starts a grandchild, records its id, and waits.
const LINGERS: &str = "sleep 600 & echo $! > grandchild-$GAVEL_ATTEMPT; wait";

pub fn worker(cluster: &Cluster, script: &str) -> Process {
    let mut command = cluster.command(["worker", "--queue", "default", "--queue", "other", "--", "sh", "-c", script]);
    command.current_dir(cluster.site.path("")).env("GAVEL", env!("CARGO_BIN_EXE_gavel"));
    Process::start(command, cluster.site.path("worker.log"))
}

async fn run_once(cluster: &Cluster, spec: JobSpec) -> Job {
    cluster.client().submit_job(spec.retries(1, Duration::from_millis(1)), JobWait::Finished).await.unwrap()
}

pub async fn grandchild(cluster: &Cluster, attempt: u32) -> i32 {
    let path = cluster.site.path(&format!("grandchild-{attempt}"));
    until_some("the program has started", async || fs::read_to_string(&path).ok()?.trim().parse().ok()).await
}

#[tokio::test]
async fn the_program_gets_the_payload_and_the_attempt_and_prints_the_result() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let script = "echo $(cat) $GAVEL_JOB_KEY $GAVEL_QUEUE $GAVEL_ATTEMPT $GAVEL_EPOCH $((GAVEL_FENCING_TOKEN > 0))";
    let _worker = worker(&cluster, script);
    let result = run_once(&cluster, JobSpec::new("other", "hello").key("k")).await.result;
    assert_eq!(result, format!("hello k other 1 {} 1\n", cluster.until_serving("replica-1").await.epoch));
}

#[tokio::test]
async fn a_program_can_call_the_cluster_when_newcomers_are_refused() {
    let cluster = Cluster::start(&format!("{NO_WORKERS} -- --max-embedded-streams 2")).await;
    let _worker = worker(&cluster, "$GAVEL job submit next --queue unserved && unset GAVEL_CLUSTER && $GAVEL job list");
    let job = run_once(&cluster, JobSpec::new("default", "")).await;
    assert_eq!(job.state(), JobState::Succeeded, "{}", job.error);
}

#[tokio::test]
async fn failures_carry_the_end_of_stderr_and_all_output_is_bounded() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, r#"eval "$GAVEL_JOB_KEY""#);
    let shell = async |script| run_once(&cluster, JobSpec::new("default", vec![b'x'; 500_000]).key(script)).await;

    let noisy = shell("cat >&2; echo the last words >&2; exit 3").await;
    assert_eq!(noisy.state(), JobState::Failed);
    assert!(noisy.error.starts_with("exit status: 3") && noisy.error.ends_with("the last words"), "{}", noisy.error);
    assert_mentions(&shell("kill -s KILL $$").await.error, &["SIGKILL"]);
    let long = shell("cat").await;
    assert_eq!(long.state(), JobState::Succeeded);
    assert_eq!(long.result, "gavel: result dropped: the program printed over 65536 bytes");
    assert_eq!(long.result_dropped, "the program printed over 65536 bytes");
    assert_eq!(shell("head -c 65536").await.result.len(), 65536);

    let left_behind = shell("sleep 600 >/dev/null 2>&1 & printf $!").await.result;
    let left_behind = str::from_utf8(&left_behind).unwrap().parse().unwrap();
    until("the stray process is gone", async || !is_running(left_behind)).await;
}

#[tokio::test]
async fn cancelling_a_job_kills_everything_its_program_started() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, LINGERS);
    cluster.cli("job submit j").await.exits(0);
    let grandchild = grandchild(&cluster, 1).await;
    cluster.cli("job cancel j").await.exits(0);
    until("the grandchild is gone", async || !is_running(grandchild)).await;
}

#[tokio::test]
async fn a_killed_worker_takes_its_programs_with_it_and_the_job_moves_on() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let doomed = worker(&cluster, LINGERS);
    cluster.cli("job submit j").await.exits(0);
    let grandchild = grandchild(&cluster, 1).await;
    doomed.signal(SIGKILL);
    until("the grandchild is gone", async || !is_running(grandchild)).await;

    let _heir = worker(&cluster, "echo $GAVEL_ATTEMPT");
    assert_eq!(cluster.cli("job get j --wait finished --json").await.exits(0).json()["result"], 2);
}

#[tokio::test]
async fn a_worker_that_slept_through_its_lease_drops_the_old_attempt_and_carries_on() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let sleeper = worker(&cluster, LINGERS);
    cluster.cli("job submit j").await.exits(0);
    let first = grandchild(&cluster, 1).await;
    sleeper.signal(SIGSTOP);
    cluster.until_status("replica-1", "has given up on the worker", |status| status.workers == 0).await;

    // A later attempt begins elsewhere, and fails.
    let mut other = ManualWorker::start(&cluster.connect(), &["default"], 1);
    other.next().await.fail("not here");
    until("that has failed", async || cluster.client().get_job("j").await.unwrap().error == "not here").await;
    drop(other);

    sleeper.signal(SIGCONT);
    grandchild(&cluster, 3).await;
    until("the first attempt is gone", async || !is_running(first)).await;
}

#[tokio::test]
async fn the_first_sigterm_finishes_running_jobs_and_takes_no_more() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut leaving = worker(&cluster, "echo $$ > grandchild-1; until [ -e go ]; do sleep 0.05; done");
    client.submit_job(job("running"), JobWait::Started).await.unwrap();
    grandchild(&cluster, 1).await;
    client.enqueue(job("next")).await.unwrap();
    leaving.signal(SIGTERM);
    until("it is winding down", async || leaving.output().contains("finishing")).await;

    fs::write(cluster.site.path("go"), "").unwrap();
    assert!(leaving.exit().await.success());
    assert_eq!(client.get_job("running").await.unwrap().state(), JobState::Succeeded);
    assert_eq!(client.get_job("next").await.unwrap().attempts, 0);
    assert_eq!(cluster.until_serving("replica-1").await.workers, 0);
}

#[tokio::test]
async fn the_second_sigterm_does_not_wait() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut leaving = worker(&cluster, LINGERS);
    cluster.cli("job submit j").await.exits(0);
    let grandchild = grandchild(&cluster, 1).await;
    leaving.signal(SIGTERM);
    until("it is winding down", async || leaving.output().contains("finishing")).await;
    leaving.signal(SIGTERM);
    assert_eq!(leaving.exit().await.code(), Some(1));
    until("the grandchild is gone", async || !is_running(grandchild)).await;
}

#[tokio::test]
async fn a_script_can_complete_its_job_atomically_with_a_transaction() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let script = r#""$GAVEL" txn submit --part shard-0=@- --result 7 \
        --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"; exit 1"#;
    let _worker = worker(&cluster, script);
    let done = run_once(&cluster, JobSpec::new("default", r#"{"item": "sku", "add": 4}"#)).await;
    assert_eq!((done.state(), done.result), (JobState::Succeeded, "7".into()));
    until("the stock has arrived", async || cluster.stock(0).await == (4, 0)).await;
}

#[tokio::test]
async fn a_program_is_done_when_it_has_exited_and_both_of_its_outputs_have_ended() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut command = cluster.command(["worker", "--slots", "5", "--", "bash", "-c", r#"eval "$GAVEL_JOB_KEY""#]);
    command.current_dir(cluster.site.path("")).env("HOLD", "until [ -e go ]; do sleep 0.05; done");
    let worker = Process::start(command, cluster.site.path("worker.log"));
    let cases = [
        (r#"exec > >(eval "$HOLD"; cat); echo done"#, "done\n"),
        (r#"echo first; (eval "$HOLD"; echo second) 2>&- &"#, "first\nsecond\n"),
        (r#"seq 3 > >(exec >export; eval "$HOLD"; cat); echo exported"#, "exported\n"),
        (r#"(eval "$HOLD"; wc -c) <&0 &"#, "500000\n"),
        (r#"exec 2> >(eval "$HOLD"; cat >&2); echo boom >&2; exit 1"#, ""),
    ];
    let client = cluster.client();
    for (script, _) in cases {
        let spec = JobSpec::new("default", vec![b'x'; 500_000]).key(script).at_most_once();
        client.enqueue(spec).await.unwrap();
    }
    until("each is held", async || worker.output().matches("has its output open").count() == cases.len()).await;

    fs::write(cluster.site.path("go"), "").unwrap();
    for (script, result) in cases {
        let job = client.wait_for_job(script, JobWait::Finished).await.unwrap();
        let error = if result.is_empty() { "exit status: 1: boom" } else { "" };
        assert_eq!((&job.result[..], &job.error[..]), (result.as_bytes(), error), "{script}");
    }
    assert_eq!(fs::read_to_string(cluster.site.path("export")).unwrap(), "1\n2\n3\n");
}

#[tokio::test]
async fn only_the_timeout_ends_the_wait_for_a_programs_output_and_that_is_no_success() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, "sleep 600 & echo $! > grandchild-1; echo half");
    let job = run_once(&cluster, JobSpec { timeout_ms: Some(2000), ..job("j") }).await;
    assert_eq!((job.state(), job.result), (JobState::Failed, "".into()));
    let holder = grandchild(&cluster, 1).await;
    until("the holder is gone", async || !is_running(holder)).await;
}

#[tokio::test]
async fn a_filter_is_waited_for_though_it_reads_a_socket_or_has_closed_its_input() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let command = cluster.command(["worker", "--slots", "2", "--", "bash", "-c", r#"eval "$(cat)""#]);
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    // Node.js and ksh join processes with sockets.
    let through_a_socket = r#"perl -MSocket -e 'socketpair(IN, OUT, AF_UNIX, SOCK_STREAM, 0);
        if (fork) { print OUT "done\n" } else { open(STDIN, "<&IN"); exec "sleep 2; cat" }'"#;
    let (socket, closed) = tokio::join!(
        run_once(&cluster, JobSpec::new("default", through_a_socket)),
        run_once(&cluster, JobSpec::new("default", "exec > >(read -r all; exec <&-; sleep 2; echo $all); echo done")),
    );
    assert_eq!([socket.result, closed.result], ["done\n"; 2], "{} {}", socket.error, closed.error);
}

#[tokio::test]
async fn a_worker_runs_programs_where_there_is_no_shell() {
    let cluster = Cluster::start(NO_WORKERS).await;
    // This worker alone sees a /bin that has nothing but `cat`.
    let hide = r#"mkdir upper && mount -t tmpfs none upper && bin=$(realpath /bin) && cp $bin/cat upper &&
        mount --bind upper $bin && exec "$0" worker -- /bin/cat"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", hide, env!("CARGO_BIN_EXE_gavel")]);
    command.current_dir(cluster.site.path("")).env("GAVEL_ENDPOINTS", cluster.endpoints().join(","));
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    for payload in ["first", "second"] {
        let job = run_once(&cluster, JobSpec::new("default", payload)).await;
        assert_eq!(job.result, payload, "{}", job.error);
    }
}

#[tokio::test]
async fn a_worker_says_that_a_comma_does_not_separate_queues() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let command = cluster.command(["worker", "--queue", "mail,sms", "--echo"]);
    let worker = Process::start(command, cluster.site.path("worker.log"));
    until("it says so", async || worker.output().contains("write --queue mail --queue sms")).await;
}

/// The units restart a node after any exit code but 2.
#[tokio::test]
async fn a_node_whose_credentials_have_yet_to_come_exits_with_1() {
    let cluster = Cluster::start(&format!("{NO_WORKERS} --secure")).await;
    let (missing, empty) = (cluster.site.arg("missing"), cluster.site.arg("empty"));
    fs::write(&empty, "").unwrap();
    for node in ["worker --echo".into(), format!("shard --name a --data {}", cluster.site.arg("shard"))] {
        for file in [&missing, &empty] {
            cluster.cli(&format!("{node} --ca-file {file}")).await.complains(1, &["CA file"]);
            cluster.cli(&format!("{node} --token-file {file}")).await.complains(1, &["token file"]);
        }
    }
}

#[tokio::test]
async fn a_signal_that_comes_twice_at_once_lets_jobs_finish() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut worker = worker(&cluster, "echo $$ > grandchild-0; until [ -e go ]; do sleep 0.05; done; sleep 0.5");
    cluster.client().enqueue(job("j")).await.unwrap();
    grandchild(&cluster, 0).await;
    // While it is stopped, so that they arrive together however busy the machine is.
    for signal in [SIGSTOP, SIGTERM, nix::sys::signal::SIGINT, nix::sys::signal::SIGCONT] {
        worker.signal(signal);
    }
    until("it winds down", async || worker.output().contains("finishing the running jobs")).await;
    fs::write(cluster.site.path("go"), "").unwrap();
    assert!(worker.exit().await.success(), "{}", worker.output());
    assert_eq!(cluster.client().get_job("j").await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn a_process_that_leaves_the_group_or_the_session_ends_with_its_attempt() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let escapes = "sleeper='echo $$ > grandchild-$0; exec sleep 100'; read -r first; exec >/dev/null 2>&1
        timeout 100 sh -c \"$sleeper\" $first &
        (setsid sh -c \"$sleeper\" $((first + 1)) &)
        until [ -e exit-$first ]; do sleep 0.05; done";
    let worker = worker(&cluster, escapes);
    for (first, ending) in [(10, "cancelled"), (20, "exited"), (30, "worker killed")] {
        cluster.client().enqueue(JobSpec::new("default", format!("{first}\n")).key(ending)).await.unwrap();
        let escaped = [grandchild(&cluster, first).await, grandchild(&cluster, first + 1).await];
        match ending {
            "cancelled" => _ = cluster.cli("job cancel cancelled").await.exits(0),
            "exited" => fs::write(cluster.site.path("exit-20"), "").unwrap(),
            _ => worker.signal(SIGKILL),
        }
        until(&format!("both are gone: {ending}"), async || !escaped.into_iter().any(is_running)).await;
    }
}

#[tokio::test]
async fn a_program_does_not_outlive_its_supervisor() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, &format!("echo $PPID > grandchild-0; {LINGERS}"));
    let kill_supervisor = async {
        let program = grandchild(&cluster, 1).await;
        kill(Pid::from_raw(grandchild(&cluster, 0).await), SIGKILL).unwrap();
        until("the grandchild is gone", async || !is_running(program)).await;
    };
    let (job, ()) = tokio::join!(run_once(&cluster, job("j")), kill_supervisor);
    assert_mentions(&job.error, &["supervisor", "SIGKILL"]);
}

/// Records the ids of its supervisor, as 0, and of a process in another session, as 1.
const ESCAPES: &str = "echo $PPID > grandchild-0; setsid sh -c 'echo $$ > grandchild-1; exec sleep 100' & wait";

#[tokio::test]
async fn what_a_killed_supervisor_leaves_ends_before_its_attempt_does_and_nothing_else() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut command = Command::new("sh");
    let start = r#"sleep 100 & echo $! > grandchild-2; exec "$0" worker --slots 2 -- sh -c 'eval "$(cat)"'"#;
    command.args(["-c", start, env!("CARGO_BIN_EXE_gavel")]).current_dir(cluster.site.path(""));
    command.env("GAVEL_ENDPOINTS", cluster.endpoints().join(","));
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    cluster.client().enqueue(JobSpec::new("default", "echo $$ > grandchild-3; exec sleep 100")).await.unwrap();
    let (sidecar, neighbour) = (grandchild(&cluster, 2).await, grandchild(&cluster, 3).await);

    let kill_supervisor = async {
        let escaped = grandchild(&cluster, 1).await;
        kill(Pid::from_raw(grandchild(&cluster, 0).await), SIGKILL).unwrap();
        escaped
    };
    let (_, escaped) = tokio::join!(run_once(&cluster, JobSpec::new("default", ESCAPES)), kill_supervisor);
    let running = [escaped, sidecar, neighbour].map(is_running);
    let _ = kill(Pid::from_raw(sidecar), SIGKILL);
    assert_eq!(running, [false, true, true]);
}

#[tokio::test]
async fn a_process_outside_the_group_ends_with_a_worker_and_a_supervisor_that_are_killed_together() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _neighbour = {
        let script = "echo $$ > grandchild-2; exec sleep 100";
        let mut command = cluster.command(["worker", "--queue", "next-door", "--", "sh", "-c", script]);
        command.current_dir(cluster.site.path(""));
        Process::start(command, cluster.site.path("neighbour.log"))
    };
    cluster.client().enqueue(JobSpec::new("next-door", "")).await.unwrap();
    let bystander = grandchild(&cluster, 2).await;

    let without = |prefix, n| format!("{prefix} setsid sh -c 'echo $$ > grandchild-{n}; exec sleep 100' &");
    let script = [without("env -i", 3), without("prlimit --locks=100", 4), ESCAPES.into()].join(" ");
    let doomed = worker(&cluster, &script);
    cluster.client().enqueue(job("j")).await.unwrap();
    let escaped = [grandchild(&cluster, 1).await, grandchild(&cluster, 3).await, grandchild(&cluster, 4).await];
    let supervisor = Pid::from_raw(grandchild(&cluster, 0).await);
    doomed.signal(SIGSTOP);
    kill(supervisor, SIGKILL).unwrap();
    doomed.signal(SIGKILL);
    until("they are gone", async || !escaped.into_iter().any(is_running)).await;
    assert!(is_running(bystander));
}

/// Returns the process that the program started.
async fn kill_with_its_supervisor(cluster: &Cluster, doomed: &Process) -> i32 {
    let (escaped, supervisor) = (grandchild(cluster, 1).await, Pid::from_raw(grandchild(cluster, 0).await));
    send_signal(supervisor.as_raw(), SIGSTOP);
    doomed.signal(SIGSTOP);
    cluster.until_status("replica-1", "has given up on the worker", |status| status.workers == 0).await;
    kill(supervisor, SIGKILL).unwrap();
    doomed.signal(SIGKILL);
    escaped
}

/// Nothing can end every process, so this is the limit that docs/reference/fault-model.md states.
#[tokio::test]
async fn a_process_that_outlives_its_attempt_cannot_complete_the_job_or_change_a_shard() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let late = r#"echo $$ > grandchild-1; for _ in $(seq 1200); do [ -e go ] || sleep 0.05; done
        "$GAVEL" txn submit --part "shard-0={\"item\": \"sku\", \"add\": 1}" \
            --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"; echo $? > grandchild-2"#;
    let unmarked = "env -u GAVEL_SUPERVISOR prlimit --locks=100 setsid";
    let doomed =
        worker(&cluster, &format!("echo $PPID > grandchild-0; {unmarked} sh -c '{late}' >late.log 2>&1 & wait"));
    cluster.client().enqueue(job("j")).await.unwrap();
    let escaped = kill_with_its_supervisor(&cluster, &doomed).await;

    let _heir = worker(&cluster, "echo $$ > grandchild-3; until [ -e grandchild-2 ]; do sleep 0.05; done; echo heir");
    grandchild(&cluster, 3).await;
    assert!(is_running(escaped));
    fs::write(cluster.site.path("go"), "").unwrap();
    assert_eq!(grandchild(&cluster, 2).await, 3, "the late transaction must abort");
    assert_eq!(cluster.client().wait_for_job("j", JobWait::Finished).await.unwrap().result, "heir\n");
    assert_eq!(cluster.stock(0).await, (0, 0));
}

/// Waits until the worker has let its idle supervisors go, and reaped them.
async fn until_childless(worker: &Process) {
    let has_none = |thread: fs::DirEntry| fs::read(thread.path().join("children")).is_ok_and(|list| list.is_empty());
    let threads = || fs::read_dir(format!("/proc/{}/task", worker.pid())).unwrap().flatten();
    until("it has no supervisor", async || threads().all(has_none)).await;
}

#[tokio::test]
async fn a_supervisor_takes_another_attempt_only_if_the_last_left_nothing_and_passes_nothing_on() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let scripts = [":", ":", "sleep 600 >/dev/null 2>&1 &", ":", "trap '' USR1; kill -s USR1 0; sleep 1", ":"];
    for (number, script) in scripts.into_iter().enumerate() {
        let trace = if number == 0 { traceparent(1) } else { String::new() };
        let spec = JobSpec::new("default", script).key(number.to_string()).traceparent(trace);
        cluster.client().enqueue(spec).await.unwrap();
    }
    let _worker = worker(&cluster, r#"eval "$(cat)"; echo "$PPID $TRACEPARENT""#);
    let mut supervisors = Vec::new();
    for number in 0..scripts.len() {
        let job = cluster.client().wait_for_job(&number.to_string(), JobWait::Finished).await.unwrap();
        let (supervisor, trace) = str::from_utf8(&job.result).unwrap().split_once(' ').unwrap();
        assert_eq!((job.attempts, trace == "\n"), (1, number != 0));
        supervisors.push(supervisor.to_owned());
    }
    let is_kept = supervisors.windows(2).map(|pair| pair[0] == pair[1]);
    assert_eq!(Vec::from_iter(is_kept), [true, true, false, true, false]);
}

#[tokio::test]
async fn a_supervisor_that_is_killed_while_idle_costs_the_next_job_nothing() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let _worker = worker(&cluster, "printf $PPID");
    for _ in 0..5 {
        let job = cluster.client().submit_job(job("").at_most_once(), JobWait::Finished).await.unwrap();
        assert_eq!((job.state(), job.attempts), (JobState::Succeeded, 1), "{}", job.error);
        let supervisor = str::from_utf8(&job.result).unwrap().parse().unwrap();
        let _ = kill(Pid::from_raw(supervisor), SIGKILL);
    }
}

/// A broken library ends it in the loader, as a machine with no file to spare does.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test]
async fn a_job_waits_while_its_supervisor_cannot_start() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut command = cluster.command(["worker", "--", "echo", "ran"]);
    command.env("LD_LIBRARY_PATH", cluster.site.path(""));
    let worker = Process::start(command, cluster.site.path("worker.log"));
    run_once(&cluster, job("first")).await;
    until_childless(&worker).await;
    let library = cluster.site.path("libc.so.6");
    fs::write(&library, "").unwrap();
    let relieve = async {
        until("it has tried", async || worker.output().contains("exit status: 127")).await;
        fs::remove_file(&library).unwrap();
    };
    let (second, ()) = tokio::join!(run_once(&cluster, job("second")), relieve);
    assert_eq!(second.result, "ran\n", "{}", second.error);
}

/// A worker with 40 slots, under `prlimit --nofile=LIMITS`. Each program waits until all 40 have started.
fn worker_with_file_limits(cluster: &Cluster, limits: &str) -> Process {
    let script = "touch started-$GAVEL_JOB_KEY; until set -- started-*; [ $# = 40 ]; do sleep 0.2; done; ulimit -n";
    let mut command = Command::new("prlimit");
    command.arg(format!("--nofile={limits}")).arg(env!("CARGO_BIN_EXE_gavel"));
    command.args(["worker", "--slots", "40", "--", "sh", "-c", script]).current_dir(cluster.site.path(""));
    command.env("GAVEL_ENDPOINTS", cluster.endpoints().join(","));
    Process::start(command, cluster.site.path("worker.log"))
}

#[tokio::test]
async fn a_low_soft_limit_on_open_files_fails_no_job_and_is_passed_on_to_the_program() {
    let cluster = Cluster::start(NO_WORKERS).await;
    for n in 0..40 {
        cluster.client().enqueue(job(&n.to_string()).retries(1, Duration::from_millis(1))).await.unwrap();
    }
    let _worker = worker_with_file_limits(&cluster, "64:");
    for n in (0..40).rev() {
        let job = run_once(&cluster, job(&n.to_string())).await;
        assert_eq!((job.state(), job.result), (JobState::Succeeded, "64\n".into()), "{}", job.error);
    }
}

#[tokio::test]
async fn a_worker_whose_hard_limit_on_open_files_is_too_low_does_not_start() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut worker = worker_with_file_limits(&cluster, "64:64");
    assert!(!worker.exit().await.success());
    assert_mentions(&worker.output(), &["open files", "--slots"]);
}

#[tokio::test]
async fn a_job_waits_while_the_worker_has_no_file_to_spare() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let worker = worker(&cluster, "echo ran");
    run_once(&cluster, job("first")).await;
    until_childless(&worker).await;
    let limit_files = async |soft: u32| {
        let mut prlimit = Command::new("prlimit");
        prlimit.args([format!("--pid={}", worker.pid()), format!("--nofile={soft}:")]);
        run(prlimit).await.exits(0);
    };
    limit_files(3).await;
    let relieve = async {
        until("it has run short", async || worker.output().contains("Too many open files")).await;
        limit_files(256).await;
    };
    let (second, ()) = tokio::join!(run_once(&cluster, job("second")), relieve);
    assert_eq!(second.result, "ran\n", "{}", second.error);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_for_which_there_is_no_room_stops_and_says_why() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let connection = cluster.connect();
    let mut others = tokio::task::JoinSet::new();
    for number in 0..128 {
        let worker = gavel_sdk::worker::Worker::new(&connection, (0..1024).map(|queue| format!("{number}-{queue}")));
        others.spawn(worker.run(|_| std::future::pending()));
    }
    cluster.until_status("replica-1", "has every worker", |status| status.workers == 128).await;
    cluster.cli("worker --echo").await.complains(1, &["131072 queues", "stop some workers"]);
}

#[tokio::test]
#[should_panic(expected = "it has outlived its attempt")]
async fn known_issue_a_process_with_no_group_or_mark_outlives_a_worker_and_a_supervisor() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let doomed = worker(&cluster, &ESCAPES.replace("setsid", "env -i prlimit --locks=100 setsid"));
    cluster.client().enqueue(job("j")).await.unwrap();
    let escaped = kill_with_its_supervisor(&cluster, &doomed).await;

    let _heir = worker(&cluster, "sleep 1");
    cluster.cli("job get j --wait finished").await.exits(0);
    let has_outlived = is_running(escaped) && kill(Pid::from_raw(escaped), SIGKILL).is_ok();
    assert!(!has_outlived, "it has outlived its attempt");
}
