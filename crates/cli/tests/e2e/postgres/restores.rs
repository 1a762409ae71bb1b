//! The cluster is lost and restored while the databases live on.

use std::{collections::BTreeMap, fs, time::Duration};

use gavel_sdk::{
    Client,
    proto::{Evidence, ListDoubtsResponse},
};
use nix::sys::signal::Signal::SIGKILL;
use tokio::task::JoinSet;

use super::{transfers::*, *};
use crate::disaster::restore;

/// It ends at its first failure, with all that it sent.
async fn load(client: Client, seed: u64) -> Vec<(String, Sides)> {
    let (mut random, mut sent) = (fastrand::Rng::with_seed(seed), Vec::new());
    loop {
        let (key, amount) = (format!("{seed}-é-{}", sent.len()), random.i64(-60..=60));
        let sides = [amount, -amount].map(|amount| (random.i32(0..ACCOUNTS), amount));
        let outcome = client.transact(transfer(&key, sides)).await;
        sent.push((key, sides));
        if outcome.is_err() {
            return sent;
        }
    }
}

impl Bank {
    /// What each transfer has left in `entries`.
    async fn steps(&self) -> BTreeMap<String, String> {
        let rows = self.rows("SELECT tag, string_agg(step, ' ' ORDER BY step DESC) FROM entries GROUP BY tag").await;
        rows.iter().map(|row| (row.get(0), row.get(1))).collect()
    }

    async fn until_further(&self, by: i64) {
        let goal = self.count("entries").await + by;
        until("the load goes on", async || self.count("entries").await >= goal).await;
    }
}

pub(super) async fn kill_replicas(cluster: &Cluster) {
    cluster.replicas().iter().for_each(|name| cluster.signal(name, SIGKILL));
    for name in cluster.replicas() {
        cluster.until_gone(&name).await;
    }
}

async fn until_all_have_reported(cluster: &Cluster) -> ListDoubtsResponse {
    cluster.until_converged().await;
    let admin = cluster.admin("replica-1");
    until_some("every shard has reported", async || admin.doubts().await.ok().filter(|it| it.silent_shards.is_empty()))
        .await
}

async fn until_finished(cluster: &Cluster) {
    cluster.until_status("replica-1", "has finished everything", |status| status.open_transactions == 0).await;
}

async fn survives_a_restore(mode: &str, steps_of_a_commit: &str, steps_of_an_abort: &[&str]) {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut banks = two_banks(&cluster).await;
    let options = format!("--mode {mode} --connections 8 --lock-timeout 20s");
    let mut adapters = [banks[0].adapter(&cluster, &options).await, banks[1].adapter(&cluster, &options).await];
    let client = cluster.client().deadline(Duration::from_secs(10)).retry_for(Duration::from_secs(1));
    let clients = JoinSet::from_iter((0..CLIENTS).map(|seed| load(client.clone(), seed)));
    let backup = cluster.site.arg("backup");
    banks[0].until_further(200).await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    banks[0].until_further(200).await;

    // East's adapter lives through it. West's dies in mid-stride, with its server.
    adapters[1].signal(SIGKILL);
    kill_replicas(&cluster).await;
    banks[1].server.crash();
    banks[1].server.start().await.unwrap();
    let mut sent = clients.join_all().await.concat();
    restore(&mut cluster, &backup).await;
    adapters[1] = banks[1].adapter(&cluster, &options).await;

    let listed = until_all_have_reported(&cluster).await;
    assert!(listed.total > 0 && listed.lost_deliveries > 0, "{listed:?}");
    let steps = [banks[0].steps().await, banks[1].steps().await];
    let verdicts = listed.doubts.iter().map(|doubt| {
        let is_committed = steps.iter().any(|steps| steps.get(&doubt.key).is_some_and(|it| it == steps_of_a_commit));
        format!("{} {}\n", if is_committed { "commit" } else { "abort" }, doubt.key)
    });
    fs::write(cluster.site.path("verdicts"), String::from_iter(verdicts)).unwrap();
    cluster.cli(&format!("cluster settle --from {}", cluster.site.arg("verdicts"))).await.exits(0);

    // Every account can be used again, and a new session finds each position as it should be.
    for (bank, adapter) in banks.iter().zip(&mut adapters) {
        *adapter = bank.adapter(&cluster, &options).await;
    }
    let after = Vec::from_iter((0..ACCOUNTS).map(|account| (format!("after-{account}"), [(account, 1); 2])));
    for (key, sides) in &after {
        cluster.commit(transfer(key, *sides)).await;
    }
    sent.extend(after);
    until_finished(&cluster).await;

    let committed = banks[0].steps().await;
    for (side, bank) in banks.iter().enumerate() {
        let (mut steps, mut balances) = (bank.steps().await, vec![100; ACCOUNTS as usize]);
        for (key, sides) in &sent {
            let (found, (account, amount)) = (steps.remove(key).unwrap_or_default(), sides[side]);
            let is_committed = committed.get(key).is_some_and(|steps| steps == steps_of_a_commit);
            let allowed = if is_committed { &[steps_of_a_commit] } else { steps_of_an_abort };
            assert!(allowed.contains(&found.as_str()), "{key} left {found:?} on {}", bank.name);
            balances[account as usize] += if is_committed { amount } else { 0 };
        }
        assert_eq!(steps, BTreeMap::new(), "nobody asked for these");
        let found = bank.rows("SELECT balance FROM accounts ORDER BY id").await;
        assert_eq!(Vec::from_iter(found.iter().map(|row| row.get::<_, i64>(0))), balances);
        bank.assert_holds_nothing().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prepared_mode_survives_a_restore_under_load() {
    survives_a_restore("prepared", "add", &[""]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reserve_mode_survives_a_restore_under_load() {
    survives_a_restore("reserve", "try confirm", &["", "try cancel"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decision_that_no_checkpoint_covered_is_not_listed_as_held() {
    for mode in ["--mode prepared", "--mode reserve"] {
        let mut cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
        let (bank, backup) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("backup"));
        let mut adapter = bank.adapter(&cluster, mode).await;
        cluster.kill("shard-0").await;
        begin_undecided(&cluster, "t", add(0, 1)).await;
        let client = cluster.client();
        until("it has voted", async || client.get_transaction("t").await.unwrap().parts[1].vote.is_some()).await;
        cluster.cli(&format!("cluster backup {backup}")).await.exits(0);

        let blocker = bank.server.connect("postgres").await.unwrap();
        blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
        cluster.restart("shard-0");
        until("it is committed", async || bank.balance(0).await == 101).await;
        adapter.signal(SIGKILL);
        adapter.exit().await;
        let checkpoint = "FROM pg_stat_activity WHERE application_name = 'gavel bank'";
        bank.execute(&format!("SELECT pg_terminate_backend(pid, 10000) {checkpoint}")).await;
        blocker.batch_execute("ROLLBACK").await.unwrap();
        assert_eq!(bank.count("gavel.votes").await, 1);
        kill_replicas(&cluster).await;

        restore(&mut cluster, &backup).await;
        let _adapter = bank.adapter(&cluster, mode).await;
        assert_eq!(until_all_have_reported(&cluster).await.doubts[0].parts[1].evidence(), Evidence::Finished, "{mode}");
        cluster.cli("cluster settle t commit").await.exits(0);
        until_finished(&cluster).await;
        assert_eq!(bank.balance(0).await, 101);
        bank.assert_holds_nothing().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confirm_that_keeps_failing_is_listed_and_stops_no_other_part() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (bank, backup) = (Bank::create(&cluster, "bank", 0, "").await, cluster.site.arg("backup"));
    let adapter = bank.adapter(&cluster, "--mode reserve").await;
    bank.execute("ALTER TABLE accounts ADD CONSTRAINT ceiling CHECK (balance < 200)").await;
    cluster.client().transact(alone("large", add(0, 500))).await.unwrap();
    until("it complains", async || adapter.output().contains("ceiling")).await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    kill_replicas(&cluster).await;
    restore(&mut cluster, &backup).await;

    until_all_have_reported(&cluster).await;
    cluster.commit(alone("unrelated", add(1, 1))).await;
    bank.execute("ALTER TABLE accounts DROP CONSTRAINT ceiling").await;
    until_finished(&cluster).await;
    assert_eq!(bank.balance(0).await, 600);
}
