//! A group that spans zones, as its operator sees it.

use gavel_sdk::{Connection, Options};

use crate::harness::*;

async fn move_to(cluster: &mut Cluster, node: &str, zone: &str) {
    let preference: &[&str] = if node.starts_with("replica") { &["--leader-zones", "north,east"] } else { &[] };
    cluster.kill(node).await;
    cluster.restart_with(node, &[&["--zone", zone], preference].concat());
    cluster.until_serving(node).await;
}

async fn until_led_by(cluster: &Cluster, replica: &str) {
    until(&format!("{replica} leads"), async || cluster.roles().await.0 == replica).await;
}

#[tokio::test]
async fn the_leader_homes_and_streams_keep_to_their_zones_and_a_lopsided_group_is_warned_of() {
    let mut cluster = Cluster::start("--replicas 3 --gateways 1 --shards 1 --workers 0").await;
    for (node, zone) in [("replica-1", "west"), ("replica-2", "east"), ("replica-3", "north"), ("gateway-1", "west")] {
        move_to(&mut cluster, node, zone).await;
    }
    let options = Options { zone: Some("north".into()), ..Options::new([cluster.http("replica-1").0]) };
    let connection = Connection::with_options(options).unwrap();
    let is_in_its_zone = async || connection.gateway().as_deref() == Some("replica-3");
    until_led_by(&cluster, "replica-3").await;
    until("the stream is in its zone", is_in_its_zone).await;
    cluster.until_status("gateway-1", "has its home in its zone", |home| home.name == "replica-1").await;

    let status = cluster.cli("cluster status").await.exits(0).stdout;
    for (first, last) in [("REPLICA", "ZONE"), ("replica-3", "north"), ("gateway-1", "west")] {
        assert!(status.lines().any(|row| row.starts_with(first) && row.ends_with(last)), "{status}");
    }
    assert!(!status.contains("Losing one zone"), "{status}");
    let metrics = cluster.http("gateway-1").get("/metrics").await.text;
    assert_mentions(&metrics, &["gavel_zone_info{zone=\"west\"} 1\n"]);

    cluster.kill("replica-3").await;
    until_led_by(&cluster, "replica-2").await;
    cluster.commit(movement("meanwhile", &[(0, 1)])).await;
    until("the stream has left", async || connection.gateway().is_some_and(|name| name != "replica-3")).await;
    cluster.restart_with("replica-3", &["--zone", "north", "--leader-zones", "north,east"]);
    until_led_by(&cluster, "replica-3").await;
    until("the stream is back in its zone", is_in_its_zone).await;

    move_to(&mut cluster, "replica-2", "west").await;
    let is_warned_of = async || cluster.cli("cluster status").await.stdout.contains("zone west has 2 of the 3 voters");
    until("the status warns", is_warned_of).await;
    let metrics = async || cluster.http("replica-1").get("/metrics").await.text;
    until("the metrics warn", async || metrics().await.contains("gavel_critical_zones 1\n")).await;
    assert_mentions(&metrics().await, &["gavel_zone_voters{zone=\"west\"} 2\n"]);
}

#[tokio::test]
async fn a_mistaken_zone_is_refused_before_anything_starts() {
    let server = "server --check --name a --cluster c --data /nonexistent --peers a=127.0.0.1:7501";
    for (flags, words) in [(["--zone", "a b"], "letters, digits"), (["--leader-zones", "a"], "needs --zone")] {
        assert_mentions(&run(gavel(server.split(' ').chain(flags))).await.stderr, &[words]);
    }
}
