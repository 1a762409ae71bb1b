//! Transfers between two servers while everything fails in turn. Every row must then agree with what clients were told.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use gavel_sdk::{Client, TransactionState};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use tokio::task::JoinSet;

use super::{transfers::*, *};

/// How many transfers must finish after a fault before the next.
const BETWEEN_FAULTS: usize = 200;

struct Transfer {
    key: String,
    sides: Sides,
    committed: bool,
}

#[derive(Default)]
struct Load {
    finished: AtomicUsize,
    must_stop: AtomicBool,
}

impl Load {
    async fn client(self: Arc<Self>, client: Client, seed: u64) -> Vec<Transfer> {
        let (mut random, mut transfers) = (fastrand::Rng::with_seed(seed), Vec::new());
        while !self.must_stop.load(Relaxed) {
            let (key, amount) = (format!("{seed}-{}", transfers.len()), random.i64(-60..=60));
            let sides = [amount, -amount].map(|amount| (random.i32(0..ACCOUNTS), amount));
            let outcome = client.submit_transaction(transfer(&key, sides), TransactionWait::Applied).await.unwrap();
            assert!(outcome.applied, "{outcome:?}");
            // No fault may abort anything. Only an overdraft does.
            assert!(outcome.reason().is_none_or(|why| why.contains("accounts_check")), "{outcome:?}");
            transfers.push(Transfer { key, sides, committed: outcome.state() == TransactionState::Committed });
            self.finished.fetch_add(1, Relaxed);
        }
        transfers
    }

    async fn goes_on(&self, after: &str) {
        let goal = self.finished.load(Relaxed) + BETWEEN_FAULTS;
        until(&format!("the load goes on after {after}"), async || self.finished.load(Relaxed) >= goal).await;
    }
}

async fn survives_every_fault<S: Dialect>(mode: &str, steps_of_a_commit: &str, steps_of_an_abort: &[&str]) {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut banks = two_banks::<S>(&cluster).await;
    let options = format!("--mode {mode} --connections 8 --lock-timeout 20s");
    let mut adapters = [banks[0].adapter(&cluster, &options).await, banks[1].adapter(&cluster, &options).await];
    let (load, client) = (Arc::new(Load::default()), cluster.client());
    let clients = JoinSet::from_iter((0..CLIENTS).map(|seed| load.clone().client(client.clone(), seed)));
    load.goes_on("starting").await;

    for (bank, adapter) in banks.iter_mut().zip(&mut adapters) {
        bank.server.crash();
        bank.server.start().await.unwrap();
        load.goes_on("a crash of the database").await;

        bank.execute(S::END_ONE_CONNECTION).await;
        load.goes_on("the loss of one connection").await;

        adapter.signal(SIGKILL);
        *adapter = bank.adapter(&cluster, &options).await;
        load.goes_on("killing an adapter").await;

        for is_paused in [true, false] {
            if is_paused {
                adapter.signal(SIGSTOP);
            }
            let mut replaced = std::mem::replace(adapter, bank.adapter(&cluster, &options).await);
            load.goes_on("replacing an adapter").await;
            replaced.signal(SIGCONT);
            assert_eq!(replaced.exit().await.code(), Some(1));
            load.goes_on("its predecessor stops").await;
        }

        let (leader, _) = cluster.roles().await;
        cluster.signal(&leader, SIGSTOP);
        load.goes_on("pausing the leader").await;
        cluster.signal(&leader, SIGCONT);
        cluster.until_serving(&leader).await;

        let (leader, _) = cluster.roles().await;
        cluster.kill(&leader).await;
        adapter.signal(SIGKILL);
        bank.server.crash();
        bank.server.start().await.unwrap();
        *adapter = bank.adapter(&cluster, &options).await;
        load.goes_on("losing the leader, an adapter and its server at once").await;
        cluster.restart(&leader);
        cluster.until_serving(&leader).await;
    }
    load.must_stop.store(true, Relaxed);
    let transfers = Vec::from_iter(clients.join_all().await.into_iter().flatten());
    assert!(
        transfers.iter().any(|transfer| transfer.committed) && transfers.iter().any(|transfer| !transfer.committed)
    );

    for (side, bank) in banks.iter_mut().enumerate() {
        // All that was reported as applied must be durable.
        bank.server.crash();
        bank.server.start().await.unwrap();
        let mut steps = bank.steps().await;
        let mut balances = vec![100; ACCOUNTS as usize];
        for Transfer { key, sides, committed } in &transfers {
            let (found, (account, amount)) = (steps.remove(key).unwrap_or_default(), sides[side]);
            let allowed = if *committed { &[steps_of_a_commit] } else { steps_of_an_abort };
            assert!(
                allowed.contains(&found.as_str()),
                "{key} (committed: {committed}) left {found:?} on {}",
                bank.name
            );
            balances[account as usize] += if *committed { amount } else { 0 };
        }
        assert_eq!(steps, BTreeMap::new(), "nobody asked for these");
        assert_eq!(bank.numbers("SELECT balance FROM accounts ORDER BY id").await, balances);
        bank.assert_holds_nothing().await;
    }
}

on_both!(prepared_mode_survives_every_fault_under_load);
async fn prepared_mode_survives_every_fault_under_load<S: Dialect>() {
    survives_every_fault::<S>("prepared", "add", &[""]).await;
}

on_both!(reserve_mode_survives_every_fault_under_load);
async fn reserve_mode_survives_every_fault_under_load<S: Dialect>() {
    survives_every_fault::<S>("reserve", "try confirm", &["", "try cancel"]).await;
}
