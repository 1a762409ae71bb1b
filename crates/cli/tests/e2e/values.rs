//! What a caller sends and reads is what Gavel acts on and holds: no key, option or byte is dropped on the way.

use gavel_sdk::{Code, JobSpec, JobWait, TransactionSpec};
use reqwest::Method;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_key_that_is_given_but_empty_is_refused_on_every_route() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let part = r#"shard-0={"item":"sku","add":5}"#;
    for line in
        [&["job", "submit", ""][..], &["txn", "submit", "", "--part", part], &["job", "retry", "j", "--new-key", ""]]
    {
        run(cluster.command(line.iter().copied())).await.complains(2, &["empty"]);
    }

    let (client, keyless) = (cluster.client(), || JobSpec::new("default", ""));
    assert_eq!(client.enqueue(keyless().key("")).await.unwrap_err().code(), Code::Invalid);
    let transaction = || TransactionSpec::default().part("shard-0", "{}");
    for spec in [transaction().key(""), transaction().job(keyless().key(""))] {
        assert_eq!(client.transact(spec).await.unwrap_err().code(), Code::Invalid);
    }

    let http = cluster.http("replica-1");
    http.send(Method::POST, "/v1/jobs/j/retry?new_key=", "").await.is_problem(400, "invalid", &["empty"]);
    let mut body = movement_json(&[(0, 5)]);
    http.put("/v1/transactions/", &body).await.is_problem(400, "invalid", &["empty"]);
    body["jobs"] = json!([{"key": "", "queue": "default", "payload": 1}]);
    http.put("/v1/transactions/t", &body).await.is_problem(400, "invalid", &["empty"]);
    assert_eq!(cluster.until_serving("replica-1").await.applied_operations, 0);
}

#[tokio::test]
async fn every_result_can_be_read_exactly_from_one_line_of_json() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let cases: [(&[u8], _, _); 5] = [
        (b"\x89PNG\xff", json!("iVBOR/8="), json!("base64")),
        (b"iVBOR/8=", json!("iVBOR/8="), json!("text")),
        (b"\"iVBOR/8=\"", json!("iVBOR/8="), json!(null)),
        (b"{\r\n  \"a\": \"b\\nc\"\n}\n", json!({"a": "b\nc"}), json!(null)),
        (b"1\n2", json!("1\n2"), json!("text")),
    ];
    for (bytes, result, encoding) in cases {
        let key = cluster.client().submit_job(JobSpec::new("default", bytes), JobWait::Finished).await.unwrap().key;
        let printed = cluster.cli(&format!("job get {key} --json")).await;
        assert_eq!(printed.stdout.lines().count(), 1, "{printed:?}");
        for job in [printed.json(), cluster.http("replica-1").get(&format!("/v1/jobs/{key}")).await.with_status(200)] {
            assert_eq!((&job["result"], &job["result_encoding"]), (&result, &encoding));
        }
    }
}

#[test]
fn binary_votes_and_payloads_are_marked_in_json_too() {
    let vote = gavel_sdk::proto::PartStatus { vote: Some(gavel_sdk::Vote::yes(&b"\xff"[..])), ..Default::default() };
    let (vote, spec) = (json!(vote), json!(JobSpec::new("q", &b"\xff"[..])));
    assert_eq!([&vote["result"], &vote["result_encoding"]], ["/w==", "base64"]);
    assert_eq!([&spec["payload"], &spec["payload_encoding"]], ["/w==", "base64"]);
}

#[tokio::test]
async fn bytes_that_are_not_text_stay_distinct_in_a_sentence_or_a_table() {
    let vote = gavel_sdk::Vote { detail: b"caf\xe9 \xc3\xa9"[..].into(), ..Default::default() };
    let part = gavel_sdk::proto::PartStatus { written_off: false, shard: "s".into(), vote: Some(vote) };
    let refused = gavel_sdk::proto::AbortCause::Refused.into();
    let shown = json!(gavel_sdk::Transaction { parts: vec![part], abort_cause: refused, ..Default::default() });
    assert_eq!([&shown["parts"][0]["reason"], &shown["reason"]], [r"caf\xe9 é", r"s refused: caf\xe9 é"]);

    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let picture = JobSpec::new("default", &b"\x89PNG\xff"[..]).key("picture");
    cluster.client().submit_job(picture, JobWait::Finished).await.unwrap();
    assert_mentions(&cluster.cli("job get picture").await.stdout, &[r"\x89PNG\xff"]);
}

#[tokio::test]
async fn a_key_whose_slash_was_decoded_on_the_way_is_not_said_to_be_unsaved() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    cluster.client().enqueue(job("orders/42")).await.unwrap();
    for http in [cluster.http("replica-1"), cluster.http("gateway-1")] {
        http.get("/v1/jobs/orders%2F42").await.with_status(200);
        http.get("/v1/jobs/orders/42").await.is_problem(400, "invalid", &["%2F"]);
        http.send(Method::POST, "/v1/jobs/orders/42/cancel", "").await.is_problem(400, "invalid", &["%2F"]);
    }
}

#[tokio::test]
async fn a_path_that_may_mean_two_keys_is_refused_and_the_query_says_which() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let job = json!({"queue": "q", "payload": 1});
    for (kind, body) in [("jobs", job.clone()), ("transactions", json!({"jobs": [job]}))] {
        for key in ["a", "a/history", "b/history", "c", "/../d"] {
            let saved = cluster.http("gateway-1").put(&format!("/v1/{kind}/-?key={key}&wait=saved"), &body).await;
            assert_eq!(saved.with_status(200)["key"], key);
        }
        for http in [cluster.http("replica-1"), cluster.http("gateway-1")] {
            let get = async |rest| http.get(&format!("/v1/{kind}/{rest}")).await;
            get("a/history").await.is_problem(400, "invalid", &["key="]);
            get("b/history").await.is_problem(400, "invalid", &["key="]);
            get("a?key=c").await.is_problem(400, "invalid", &["different keys"]);
            get("-?key=a&key=c").await.with_status(400);
            get("-?key=a&unknown=1").await.with_status(400);
            get("neither/history").await.with_status(404);
            for rest in ["a%2Fhistory", "-?key=a%2Fhistory"] {
                assert_eq!(get(rest).await.with_status(200)["key"], "a/history");
            }
            for (rest, key) in [("c/history", "c"), ("-/history?key=a", "a"), ("a/history?key=a", "a")] {
                assert_eq!(get(rest).await.with_status(200)[kind.trim_end_matches('s')]["key"], key);
            }
        }
    }
}

#[tokio::test]
async fn a_transaction_named_after_a_job_is_a_repeat_in_either_case() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let put = async |uuid: &str, payload: u32| {
        let body = json!({"jobs": [{"queue": "q", "payload": payload}]});
        cluster.http("replica-1").put(&format!("/v1/transactions/{uuid}.job-0"), body).await
    };
    let uuid = "919108f7-52d1-4320-9bac-f847db4148a8";
    let first = put(uuid, 1).await.with_status(200);
    let repeat = put(&uuid.to_uppercase(), 1).await.with_status(200);
    assert!(repeat["duplicate"] == true && repeat["jobs"] == first["jobs"], "{repeat}");
    put(&uuid.to_uppercase(), 2).await.with_status(422);
}

#[tokio::test]
async fn a_list_that_has_no_filter_refuses_one() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    for list in ["workers", "queues", "shards", "epochs", "cluster", "jobs/a/history"] {
        cluster.http("replica-1").get(&format!("/v1/{list}?queue=q")).await.is_problem(400, "invalid", &["queue"]);
    }
}
