//! Neither a drill nor a new cluster of the same name is taken for the live cluster.

use gavel_sdk::{Client, Code, Options, proto::GetStatusRequest};
use serde_json::json;

use super::now;
use crate::harness::*;

fn cluster_id(cluster: &Cluster) -> String {
    let argv = &cluster.node("replica-1").argv;
    argv[argv.iter().position(|word| word == "--cluster").unwrap() + 1].clone()
}

/// The options for a group of one, on a spare machine.
fn spare(cluster: &Cluster) -> String {
    let [data, witness] = ["spare", "spare.witness"].map(|name| cluster.site.arg(name));
    format!("--name spare --data {data} --witness {witness} --peers spare={}", cluster.site.address(90))
}

async fn start_spare(cluster: &Cluster, address: &str) -> Process {
    let line = format!("server --cluster {} --listen {address} {}", cluster_id(cluster), spare(cluster));
    let process = Process::start(gavel(line.split(' ')), cluster.site.path("spare.log"));
    let status = format!("cluster status --endpoints {address}");
    until("the spare serves", async || cluster.cli(&status).await.code == Some(0)).await;
    process
}

pub async fn start_drill(cluster: &Cluster, backup: &str, address: &str) -> Process {
    cluster.cli(&format!("cluster restore {backup} --drill {} --now {}", spare(cluster), now())).await.exits(0);
    start_spare(cluster, address).await
}

fn address_of(cluster: &Cluster, name: &str) -> String {
    cluster.http(name).0.trim_start_matches("http://").into()
}

fn gateway_has_said(cluster: &Cluster, words: &str) -> bool {
    std::fs::read_to_string(cluster.site.path("dev/logs/gateway-1.log")).unwrap().contains(words)
}

#[tokio::test]
async fn a_drill_at_a_replicas_address_serves_only_those_who_were_given_no_other() {
    let mut cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (backup, address) = (cluster.site.arg("backup"), address_of(&cluster, "replica-3"));
    let veteran = cluster.client_of("replica-3");
    veteran.enqueue(job("before")).await.unwrap();
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    cluster.kill("replica-3").await;
    let _drill = start_drill(&cluster, &backup, &address).await;

    let rehearsal = Client::new(connect_only_to([address.clone()]));
    rehearsal.get_job("before").await.unwrap();
    let [live, drill] = [&veteran, &rehearsal].map(|it| (it.connection().identity(), it.connection().is_drill()));
    assert!(live.0 != 0 && live.0 != drill.0 && (live.1, drill.1) == (false, true), "{live:?} {drill:?}");
    until("it is turned away", async || veteran.connection().trouble().detail.contains("drill")).await;

    // The drill is closed, so only the live cluster takes these keys.
    until("the gateway has met it", async || gateway_has_said(&cluster, "in drill")).await;
    cluster.client_of("gateway-1").enqueue(job("through-a-running-gateway")).await.unwrap();
    cluster.kill("gateway-1").await;
    cluster.kill("replica-2").await;
    cluster.until_status("replica-1", "has no majority", |status| status.unavailable.is_some()).await;
    cluster.restart("gateway-1");
    until("the new gateway has met it", async || gateway_has_said(&cluster, "not every address")).await;
    let is_down = async || {
        let status = cluster.cli("cluster status").await;
        assert!(!status.stdout.contains("spare"), "the drill answered for the live cluster: {}", status.stdout);
        status.code != Some(0)
    };
    until("the live cluster is down", is_down).await;
    for command in ["job submit --queue q".into(), format!("cluster backup {backup}")] {
        cluster.cli(&format!("{command} --retry-for 1s")).await.exits(6);
    }
    cluster.restart("replica-2");
    cluster.client_of("gateway-1").retry_for(PATIENCE).enqueue(job("through-a-new-gateway")).await.unwrap();
}

#[tokio::test]
async fn a_drill_says_what_it_is() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (backup, address) = (cluster.site.arg("backup"), cluster.site.address(91).to_string());
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    let _drill = start_drill(&cluster, &backup, &address).await;

    for (address, is_drill) in [(address, true), (address_of(&cluster, "replica-1"), false)] {
        let mut grpc = Options::new([address.clone()]).grpc(&address, PATIENCE).unwrap();
        assert_eq!(grpc.get_status(GetStatusRequest::default()).await.unwrap().into_inner().is_drill, is_drill);
        let status = cluster.cli(&format!("cluster status --endpoints {address}")).await.exits(0);
        assert_eq!(status.stdout.contains("DRILL"), is_drill, "{}", status.stdout);
    }
}

#[tokio::test]
async fn a_drill_takes_no_live_replicas_name_and_address_even_while_that_is_down() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let [backup, data, witness] = ["backup", "spare", "spare.witness"].map(|name| cluster.site.arg(name));
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    cluster.kill("replica-1").await;

    let argv = &cluster.node("replica-1").argv;
    let (live, own) = (&argv[argv.iter().position(|word| word == "--peers").unwrap() + 1], cluster.site.address(90));
    let place = format!("--name spare --data {data} --witness {witness} --peers spare={own},{live}");
    let restore = format!("cluster restore {backup} --drill {place} --now {}", now());
    cluster.cli(&restore).await.complains(1, &["replica-1", "new addresses"]);
    cluster.cli(&format!("{restore} --ignore-address {}", live.split_once('=').unwrap().1)).await.exits(0);
}

#[tokio::test]
async fn a_new_cluster_of_the_same_name_serves_neither_the_old_ones_gateway_nor_its_clients() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let veteran = cluster.client_of("replica-1");
    veteran.enqueue(job("once")).await.unwrap();
    cluster.client_of("gateway-1").get_job("once").await.unwrap();
    cluster.kill("replica-1").await;
    let (id, data) = (cluster_id(&cluster), cluster.site.arg("spare"));
    cluster.cli(&format!("cluster init --cluster {id} --name spare --data {data} --alone")).await.exits(0);
    let _namesake = start_spare(&cluster, &address_of(&cluster, "replica-1")).await;
    cluster.client_of("replica-1").enqueue(job("first")).await.unwrap();

    let refusal = veteran.enqueue(job("once")).await.unwrap_err();
    assert!(refusal.code() == Code::Invalid && refusal.to_string().contains("identity"), "{refusal}");
    until("the gateway has met it", async || gateway_has_said(&cluster, "until it is restarted")).await;
    cluster.http("gateway-1").put("/v1/jobs/once", json!({"queue": "q", "payload": 1})).await.with_status(503);
}
