//! The cluster is lost, while the database lives on.

use super::{super::restores::kill_replicas, *};
use crate::disaster::{restore, restore_closed};

impl Bank {
    /// Has a relay send a new row, and fail before it can mark that.
    pub(super) async fn send_without_marking(&self, cluster: &Cluster, key: &str) {
        self.execute(&format!(
            "ALTER TABLE gavel.outbox ADD CONSTRAINT stop CHECK (state = 'waiting') NOT VALID;
            UPDATE gavel.outbox_relay SET holder = NULL; SELECT gavel.enqueue('q', '1', '{key}')"
        ))
        .await;
        self.relay(cluster, "").exit().await;
        cluster.client().get_job(key).await.unwrap();
        self.execute("ALTER TABLE gavel.outbox DROP CONSTRAINT stop").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_sent_after_the_backup_is_in_doubt_and_is_not_resent() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (bank, backup) = (Bank::with_outbox(&cluster).await, cluster.site.arg("backup"));
    // This database's relay lives through it all.
    let steady = Bank::create(&cluster, "steady", 1, "").await;
    let mut steady_relay = steady.relay(&cluster, "");
    until("it is installed", async || steady_relay.output().contains("relaying from")).await;
    let enqueue =
        |name: &str| format!("SELECT gavel.enqueue('q', '1', '{name}-' || n) FROM generate_series(1, 2500) n");

    steady.execute(&enqueue("kept")).await;
    steady.until_waiting(0, &mut steady_relay).await;
    bank.send_without_marking(&cluster, "unmarked-kept").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    steady.execute(&enqueue("lost")).await;
    steady.until_waiting(0, &mut steady_relay).await;
    bank.send_without_marking(&cluster, "unmarked-lost").await;
    let before: i32 = steady.rows("SELECT generation FROM gavel.outbox_relay").await[0].get(0);

    kill_replicas(&cluster).await;
    until("the relay has noticed", async || steady_relay.output().contains("still trying")).await;
    steady.execute("SELECT gavel.enqueue('q', '1', 'in-outage')").await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'unsent')").await;
    restore_closed(&mut cluster, &backup).await;
    let mut relay = bank.relay(&cluster, "");
    let checked = &format!("gavel.outbox_relay WHERE generation <> {before} AND unchecked_at IS NULL");
    until("the rows are listed before the reopening", async || steady.count(checked).await == 1).await;
    assert_eq!(steady.keys("in_doubt").await, Vec::from_iter((1..=2500).map(|n| format!("lost-{n}"))));
    bank.until_waiting(1, &mut relay).await;

    cluster.cli("cluster reopen").await.exits(0);
    steady.execute(&enqueue("lost")).await;
    steady.until_waiting(0, &mut steady_relay).await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(bank.keys("in_doubt").await, ["unmarked-lost"]);
    assert_eq!(bank.keys("relayed").await, ["unmarked-kept", "unsent"]);
    let mut keys = job_keys(&cluster).await;
    keys.sort();
    assert_eq!(keys, ["in-outage", "unsent"]);

    bank.execute("SELECT gavel.resend('unmarked-lost')").await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await[2..], ["unmarked-lost"]);
}

#[tokio::test]
async fn an_outbox_keeps_to_its_cluster_until_a_person_moves_it() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("UPDATE gavel.outbox_relay SET cluster = 'other', lineage = 1; SELECT gavel.enqueue('q', '1', 'a')")
        .await;
    let mut relay = bank.relay(&cluster, "");
    assert_eq!(relay.exit().await.code(), Some(1));
    assert_mentions(&relay.output(), &["belongs to the cluster other", "SET cluster = NULL"]);

    bank.execute("UPDATE gavel.outbox_relay SET cluster = NULL").await;
    let mut relay = bank.relay(&cluster, "");
    bank.until_waiting(0, &mut relay).await;

    // As if another relay had met a restored copy.
    bank.execute("UPDATE gavel.outbox_relay SET lineage = lineage + 1").await;
    until("it refuses the old one", async || relay.output().contains("a restore has replaced")).await;
    assert_eq!(job_keys(&cluster).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_row_is_in_doubt_although_another_job_has_taken_its_key() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (bank, backup) = (Bank::with_outbox(&cluster).await, cluster.site.arg("backup"));
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    bank.execute("SELECT gavel.enqueue('q', '1', key) FROM unnest(ARRAY['taken', 'redone']) key").await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    kill_replicas(&cluster).await;
    restore(&mut cluster, &backup).await;
    for (key, payload) in [("taken", "2"), ("redone", "1")] {
        cluster.client().enqueue(gavel_sdk::JobSpec::new("q", payload).key(key)).await.unwrap();
    }

    // Nor does a transaction that has the row hide it, or hold up another.
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; DELETE FROM gavel.outbox WHERE key = 'taken'").await.unwrap();
    let mut relay = bank.relay(&cluster, "");
    until("the check has met it", async || relay.output().contains("has locked a row")).await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'new')").await;
    bank.until_waiting(0, &mut relay).await;
    open.batch_execute("ROLLBACK").await.unwrap();
    until("the check is over", async || relay.output().contains("checked every relayed row")).await;
    assert_eq!(bank.keys("in_doubt").await, ["taken", "redone"]);
}

#[tokio::test]
async fn an_outbox_refuses_a_new_cluster_of_the_same_name() {
    let site = Site::claim();
    let bank = Bank { name: "bank", server: Server::create(site.first_port + 60, "").await.unwrap() };
    bank.execute(&run(gavel(["outbox", "schema"])).await.exits(0).stdout).await;
    let start = |line: String, log: &str| Process::start(gavel(line.split_whitespace()), site.path(log));
    for life in ["first", "second"] {
        let (place, address) = (format!("--data {} --name a --cluster shop", site.arg(life)), site.address(0));
        run(gavel(format!("cluster init {place} --alone").split_whitespace())).await.exits(0);
        let _replica = start(
            format!(
                "server {place} --listen {address} --peers a={} --witness {}.witness",
                site.address(1),
                site.arg(life)
            ),
            "replica.log",
        );
        bank.execute(&format!("SELECT gavel.enqueue('q', '1', '{life}')")).await;
        let mut relay =
            start(format!("outbox relay --url {} --endpoints {address}", bank.server.url("postgres")), "relay.log");
        if life == "first" {
            bank.until_waiting(0, &mut relay).await;
        } else {
            assert_eq!(relay.exit().await.code(), Some(1));
            assert_mentions(&relay.output(), &["another cluster named shop", "SET cluster = NULL"]);
        }
    }
    assert_eq!(bank.keys("waiting").await, ["second"]);
}
