//! A replica that has missed much copies a snapshot and the latest keys, although the log would do.

use std::{fs, ops::Range};

use gavel_sdk::{TransactionWait, proto::Role};
use tokio::task::JoinSet;

use crate::harness::*;

/// Enough to be worth a shortcut, wherever the last snapshot falls.
const MISSED: u64 = 65_000;
const CALLERS: u64 = 500;

async fn finish(cluster: &Cluster, keys: Range<u64>) {
    let client = cluster.client().deadline(PATIENCE);
    let caller = |nth| {
        let (client, keys) = (client.clone(), keys.clone());
        async move {
            for key in keys.filter(|key| key % CALLERS == nth) {
                let spec = movement(&format!("key-{key}"), &[(0, 1)]);
                assert!(client.submit_transaction(spec, TransactionWait::Applied).await.unwrap().applied);
            }
        }
    };
    (0..CALLERS).map(caller).collect::<JoinSet<_>>().join_all().await;
}

/// Brings a replica back when only one follower is left, so that no log can race the shortcut. That follower was
/// restarted after so many of the missed keys.
async fn comes_back_by_shortcut(source_restarts_after: u64) {
    let mut cluster = Cluster::start("--replicas 5 --shards 1 --workers 0 -- --snapshot-every-mib 1").await;
    let (_, followers) = cluster.roles().await;
    let (absent, source) = (&followers[0], &followers[1]);
    cluster.commit(movement("known", &[(0, 1)])).await;
    cluster.until_converged().await;
    cluster.kill(absent).await;

    finish(&cluster, 0..source_restarts_after).await;
    cluster.client_of(source).get_transaction("known").await.unwrap();
    cluster.kill(source).await;
    cluster.restart(source);
    cluster.until_serving(source).await;
    finish(&cluster, source_restarts_after..MISSED).await;
    cluster.client_of(source).get_transaction("known").await.unwrap();

    let others: Vec<_> = cluster.replicas().into_iter().filter(|name| name != absent && name != source).collect();
    for name in &others {
        cluster.kill(name).await;
    }
    cluster.until_status(source, "is alone", |it| it.unavailable.is_some() && it.role() != Role::Leader).await;
    cluster.restart(absent);
    let log = cluster.site.path(&format!("dev/logs/{absent}.log"));
    let has_fetched = async || fs::read_to_string(&log).unwrap().contains("continuing from a fetched snapshot");
    until("the shortcut is taken", has_fetched).await;

    // What it fetched must be on its disk.
    cluster.kill(absent).await;
    others.iter().chain([absent]).for_each(|name| cluster.restart(name));
    cluster.until_converged().await;
    assert_eq!(cluster.admin(absent).audit().await.unwrap().keys, MISSED + 1);
}

#[tokio::test]
async fn it_brings_every_key_even_those_that_its_source_had_to_replay() {
    comes_back_by_shortcut(10).await;
}

#[tokio::test]
async fn it_is_given_by_a_source_that_has_restarted_from_a_later_snapshot() {
    comes_back_by_shortcut(MISSED / 2).await;
}
