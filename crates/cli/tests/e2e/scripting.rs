//! What a script that runs the command relies on: any key, truthful exit codes, and no blame for a local fault.

use std::fs::{self, File};

use gavel_sdk::{JobSpec, JobState, JobWait};

use crate::{harness::*, workers::worker};

const SMALL: &str = "--replicas 1 --shards 2 --workers 0";
const COMPLETES: &str = r#"--completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN""#;
const ADD_ONE: &str = r#"{"add":1,"item":"sku"}"#;

#[tokio::test]
async fn a_key_may_begin_with_a_hyphen() {
    let cluster = Cluster::start(SMALL).await;
    for key in ["-hK3x9_Qw", "-Zt7", "-hh", "-help", "-help=1", "-V", "-1", "--K3x9_Qw"] {
        let submit = format!("job submit {key} --queue idle --concurrency-key {key} --json");
        assert_eq!(cluster.cli(&submit).await.exits(0).json()["key"], key);
        assert_eq!(cluster.cli(&format!("job get --json {key}")).await.exits(0).json()["state"], "waiting");
        let listed = cluster.cli(&format!("job list --state waiting --prefix {key} --json")).await.exits(0).json();
        assert_eq!(listed["jobs"][0]["key"], key);
        assert_eq!(cluster.cli(&format!("job cancel {key} --json")).await.exits(0).json()["state"], "cancelled");
    }
    assert_eq!(cluster.cli("job submit --queue idle --json -- --all").await.exits(0).json()["key"], "--all");

    let _worker = worker(&cluster, &format!("$GAVEL txn submit --part shard-0=@- --result -1 {COMPLETES}"));
    let keys = ["-hV8mN1cD", "-h", "--help", "--json", "--", "-"];
    for key in keys {
        let spec = JobSpec { max_attempts: Some(1), ..JobSpec::new("default", ADD_ONE).key(key) };
        let job = cluster.client().submit_job(spec, JobWait::Finished).await.unwrap();
        assert_eq!((job.state(), &job.result[..]), (JobState::Succeeded, &b"-1"[..]), "{job:?}");
    }
    until("each has had its effect", async || cluster.stock(0).await.0 == keys.len() as u64).await;
}

#[tokio::test]
async fn a_word_that_may_be_a_key_or_an_option_is_refused() {
    let cluster = Cluster::start(SMALL).await;
    for words in ["-h --queue q", "--help --queue q", "--at-most-onse", "-json", "--concurrency-key --at-most-once"] {
        cluster.cli(&format!("job submit {words}")).await.exits(2);
    }
    for line in ["job submit -h", "job submit --help", "help job submit", "worker --queue q --help"] {
        assert_mentions(&cluster.cli(line).await.exits(0).stdout, &["Usage"]);
    }
}

#[tokio::test]
async fn a_command_fails_if_its_output_cannot_be_written_unless_the_reader_has_left() {
    let cluster = Cluster::start(SMALL).await;
    fs::write(cluster.site.path("lines"), r#"{"queue": "q", "payload": 1}"#).unwrap();
    let lines = ["job submit j", "job get j", "job list", "job batch lines", "cluster init --data new --name a"];
    for line in lines.into_iter().chain(["help", "--version", "job --help"]) {
        let mut command = cluster.command(line.split(' '));
        command.current_dir(cluster.site.path("")).stdout(File::create("/dev/full").unwrap());
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{line}");
        assert_mentions(&String::from_utf8_lossy(&output.stderr), &["cannot write", "No space left"]);
    }

    let (_, abandoned) = std::io::pipe().unwrap();
    assert!(cluster.command(["job", "get", "j"]).stdout(abandoned).status().unwrap().success());
}

#[tokio::test]
async fn every_payload_from_standard_input_gets_all_of_it() {
    let cluster = Cluster::start(SMALL).await;
    fs::write(cluster.site.path("payload"), ADD_ONE).unwrap();
    let mut command = cluster.command("txn submit --raw --part shard-0=@- --part shard-1=@- --wait applied".split(' '));
    command.stdin(File::open(cluster.site.path("payload")).unwrap());
    run(command).await.exits(0);
    assert_eq!([cluster.stock(0).await.0, cluster.stock(1).await.0], [1, 1]);
}

#[tokio::test]
async fn a_fault_of_the_workers_machine_does_not_fail_a_job_for_good() {
    let cluster = Cluster::start(SMALL).await;
    let script = format!("[ $GAVEL_ATTEMPT = 1 ] && fault=$(cat); $GAVEL txn submit $fault {COMPLETES}");
    let _worker = worker(&cluster, &script);
    for fault in
        ["--ca-file missing --retry-for 0s", "--part shard-0=@missing", "--endpoints nowhere", "--cluster another"]
    {
        let spec = JobSpec { backoff_ms: Some(1), ..JobSpec::new("default", fault) };
        let job = cluster.client().submit_job(spec, JobWait::Finished).await.unwrap();
        assert_eq!((job.state(), job.attempts), (JobState::Succeeded, 2), "{fault}: {}", job.error);
    }
}

#[tokio::test]
async fn completing_a_job_outlasts_an_empty_token_file() {
    let cluster = Cluster::start(&format!("{SMALL} --secure")).await;
    let submit = format!("$GAVEL txn submit --token-file copy {COMPLETES} 2>said");
    let script =
        format!(": >copy; {submit} & until [ -s said ]; do sleep 0.1; done; cp $GAVEL_TOKEN_FILE copy; wait $!");
    let token = cluster.site.arg("token");
    cluster.cli(&format!("token create --role worker --name * --out {token}")).await.exits(0);
    let mut command = cluster.command(["worker", "--token-file", &token, "--", "sh", "-c", &script]);
    command.current_dir(cluster.site.path("")).env("GAVEL", env!("CARGO_BIN_EXE_gavel"));
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    cluster.cli("job submit --at-most-once --wait finished").await.exits(0);
}

#[tokio::test]
async fn completing_a_job_outlasts_an_outage() {
    complete_through_an_outage(&format!("$GAVEL txn submit {COMPLETES}")).await;
}

#[tokio::test]
async fn completing_a_job_from_a_batch_outlasts_an_outage() {
    let line = r#"{"parts": [], "completes": {"job_key": "j", "token": %s}}"#;
    complete_through_an_outage(&format!("printf '{line}' $GAVEL_FENCING_TOKEN | $GAVEL txn batch -")).await;
}

async fn complete_through_an_outage(command: &str) {
    let mut cluster = Cluster::start(SMALL).await;
    let script = format!("touch began; until [ -e go ]; do sleep 0.1; done; {command}");
    let _worker = worker(&cluster, &script);
    cluster.cli("job submit j --at-most-once").await.exits(0);
    until("it has begun", async || cluster.site.path("began").exists()).await;

    cluster.kill("replica-1").await;
    fs::write(cluster.site.path("go"), "").unwrap();
    // Twice as long as other commands keep trying.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    cluster.restart("replica-1");
    cluster.cli("job get j --wait finished --retry-for 30s").await.exits(0);
}
