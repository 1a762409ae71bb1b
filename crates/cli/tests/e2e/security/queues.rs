//! Tokens that are limited to some queues.

use gavel_sdk::{
    BulkAction, Error, JobFilter, JobSpec, JobState, JobWait, TransactionSpec,
    participant::Stopped,
    proto::{CancelJobRequest, Completion, UnaryCall, reply, request::Body},
    worker::{Failure, Worker},
};

use super::{
    roles::{first_answer, is_forbidden},
    *,
};

impl Cluster {
    fn team_token(&self, role: Role) -> String {
        self.authority().sign_token_for_queues(role, "*", &["mail".into(), "ours-*".into()], None).unwrap().text
    }
}

#[track_caller]
fn assert_forbidden<T: std::fmt::Debug>(answer: Result<T, Error>) {
    let problem = answer.unwrap_err().problem;
    assert_problem(&problem, Code::Forbidden, &["mail, ours-*"]);
    assert!(!problem.detail.contains("payroll"), "{problem}");
}

#[tokio::test]
async fn a_limited_token_can_do_nothing_to_another_queues_jobs() {
    let cluster = Cluster::start("--secure --replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let (owner, mut worker) = (
        cluster.client(),
        ManualWorker::start(&cluster.connect_with(&cluster.token(Role::Worker, "*")), &["payroll"], 1),
    );
    for key in ["failed", "running", "waiting"] {
        owner.enqueue(JobSpec::new("payroll", "secret").key(key)).await.unwrap();
    }
    worker.next().await.fail(Failure::permanent("secret"));
    let running = worker.next().await;

    let token = cluster.team_token(Role::Admin);
    for node in ["replica-1", "gateway-1"] {
        let team = Client::new(cluster.connect_at(node, &token));
        assert_forbidden(team.enqueue(JobSpec::new("payroll", "")).await);
        let mixed = TransactionSpec::default().job(JobSpec::new("mail", "").key("half")).job(JobSpec::new("mail2", ""));
        assert_forbidden(team.transact(mixed).await);
        assert_forbidden(team.pause_queue("payroll").await);
        assert_forbidden(team.get_queue("payroll").await);
        assert!(team.pause_queue("mail").await.unwrap().paused);
        for (action, state) in [
            (BulkAction::Cancel, JobState::Waiting),
            (BulkAction::Cancel, JobState::Running),
            (BulkAction::Dismiss, JobState::Failed),
        ] {
            let (named, all) = (JobFilter::new(state).queue("payroll"), JobFilter::new(state).all());
            assert_forbidden(team.list_jobs(&named, 10, "").await);
            assert_forbidden(team.change_jobs(action, &named, |_| {}).await);
            assert_eq!(team.list_jobs(&all, 10, "").await.unwrap().jobs, []);
            assert_eq!(team.change_jobs(action, &all, |_| {}).await.unwrap().matched, 0);
        }
        for key in ["failed", "running", "waiting"] {
            assert_forbidden(team.get_job(key).await);
            assert_forbidden(team.cancel_job(key).await);
            assert_forbidden(team.retry_job(key, None).await);
            assert_forbidden(team.dismiss_job(key).await);
        }
    }
    // The SDKs read before they cancel, and a program that speaks the protocol itself need not.
    let cancel = Body::CancelJob(CancelJobRequest { key: "waiting".into() });
    assert!(is_forbidden(&first_answer(&cluster, &token, vec![cancel]).await));
    let shards = Body::Unary(UnaryCall { method: "ListShards".into(), ..Default::default() });
    assert!(is_forbidden(&first_answer(&cluster, &token, vec![shards]).await));

    let as_worker = cluster.connect_with(&cluster.team_token(Role::Worker));
    let guessed = Completion { job_key: "waiting".into(), token: running.attempt.token + 1, result: "done".into() };
    for completion in [running.attempt.completion("done"), guessed] {
        let completing = TransactionSpec::default().completes(completion);
        assert_forbidden(Client::new(as_worker.clone()).transact(completing).await);
    }
    let stopped = Worker::new(&as_worker, ["mail", "payroll"]).run(async |_| Ok("".into())).await;
    assert!(matches!(&stopped, Err(Stopped::Refused(why)) if why.code() == Code::Forbidden), "{stopped:?}");

    for path in ["/v1/jobs?state=failed", "/v1/queues", "/v1/workers"] {
        let (status, answer) = cluster.curl("GET", path, Some(&token), "").await;
        assert!(status == 200 && !answer.contains("payroll") && !answer.contains("secret"), "{answer}");
    }
    for path in ["/v1/jobs/failed/history", "/v1/jobs/waiting", "/metrics", "/v1/transactions", "/v1/cluster"] {
        assert_eq!(cluster.curl("GET", path, Some(&token), "").await.0, 403, "{path}");
    }
    let backup = cluster.admin_at("replica-1", &token).backup(false).await;
    assert_eq!(backup.unwrap_err().code(), Code::Forbidden);

    assert_eq!(owner.get_job("half").await.unwrap_err().code(), Code::NotFound);
    assert_eq!(owner.get_job("waiting").await.unwrap().state(), JobState::Waiting);
    assert_eq!(owner.get_job("running").await.unwrap().state(), JobState::Running);
    assert_mentions(&cluster.cli("job list --state failed").await.exits(0).stdout, &["payroll"]);
}

#[tokio::test]
async fn a_limited_token_runs_its_own_queues() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let file = cluster.site.path("team.token");
    let create = format!("token create --name team --out {} --queue mail --queue ours-*", file.display());
    assert_mentions(&cluster.cli(&format!("{create} --role shard")).await.stderr, &["uses no queues"]);
    cluster.cli(&format!("{create} --role client")).await.exits(0);
    assert_mentions(&cluster.cli("token list").await.exits(0).stdout, &["mail,ours-*"]);
    let token = fs::read_to_string(file).unwrap().trim().to_owned();
    let team = cluster.client_with(&token);

    team.enqueue(JobSpec::new("mail", "").key("unwanted")).await.unwrap();
    let cancel = Body::CancelJob(CancelJobRequest { key: "unwanted".into() });
    for _ in 0..2 {
        let answer = first_answer(&cluster, &token, vec![cancel.clone()]).await;
        assert!(matches!(&answer, reply::Body::Job(job) if job.state() == JobState::Cancelled), "{answer:?}");
    }

    let as_worker = cluster.connect_with(&cluster.team_token(Role::Worker));
    let mut worker = ManualWorker::start(&as_worker, &["ours-1"], 1);
    team.enqueue(JobSpec::new("ours-1", "").key("j")).await.unwrap();
    worker.next().await.fail(Failure::permanent("broken"));
    team.wait_for_job("j", JobWait::Finished).await.unwrap();
    team.dismiss_job("j").await.unwrap();
    let retry = team.retry_job("j", None).await.unwrap();
    let running = worker.next().await;
    Client::new(as_worker)
        .transact(TransactionSpec::default().completes(running.attempt.completion("1")))
        .await
        .unwrap();
    assert_eq!(team.wait_for_job(&retry.key, JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn a_worker_over_http_is_held_to_its_tokens_names_and_queues() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    cluster.client().enqueue(JobSpec::new("payroll", "1").key("j")).await.unwrap();
    let own = cluster.token(Role::Worker, "w-*");
    let calls = [
        ("/v1/queues/payroll/take", r#"{"worker": "w-1", "request": "r", "lease_ms": 60000}"#),
        ("/v1/jobs/j/heartbeat", r#"{"token": 1}"#),
        ("/v1/jobs/j/complete", r#"{"token": 1}"#),
        ("/v1/jobs/j/fail", r#"{"token": 1, "error": "late"}"#),
    ];
    for (path, body) in calls {
        for stranger in [cluster.team_token(Role::Worker), cluster.token(Role::Worker, "other")] {
            let (status, answer) = cluster.curl("POST", path, Some(&stranger), body).await;
            assert!(status == 403 && !answer.contains("payroll"), "{path}: {answer}");
        }
        assert_eq!(cluster.curl("POST", path, Some(&own), body).await.0, 200, "{path}");
    }
}
