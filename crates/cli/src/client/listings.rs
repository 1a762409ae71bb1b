//! The commands that list what a cluster holds, or tell one key's history.

use gavel_sdk::proto::{
    Event, History, ListTransactionsRequest, OpenTransaction, Reign, TransactionState, WorkerView,
    limits::STUCK_AFTER_MS, list_shards_response::Shard,
};
use serde_json::json;

use super::{Common, millis};
use crate::{
    exit::Exit,
    output::{cell, moment, span, table},
};

fn titled(headings: &str, rows: impl Iterator<Item = String>, if_none: &str) -> String {
    let rows: Vec<_> = [headings.to_owned()].into_iter().chain(rows).collect();
    if rows.len() == 1 { if_none.into() } else { table(rows) }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

#[derive(clap::Args)]
pub struct OpenFilter {
    /// Only those that have been open for 5 s or more
    #[arg(long, conflicts_with = "older_than")]
    stuck: bool,

    /// Only those that have been open for this long
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    older_than: Option<std::time::Duration>,

    /// Only those that this shard has not applied
    #[arg(long, value_name = "NAME")]
    shard: Option<String>,

    /// The most to list, up to 1000 [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
}

pub async fn transactions(filter: OpenFilter, common: &Common) -> anyhow::Result<Exit> {
    let older_than_ms = if filter.stuck { STUCK_AFTER_MS } else { filter.older_than.map_or(0, millis) };
    let request =
        ListTransactionsRequest { older_than_ms, shard: filter.shard.unwrap_or_default(), limit: filter.limit };
    let row = |open: &OpenTransaction| {
        let (shards, to) = match open.state() {
            _ if open.in_doubt => ("you".into(), "see `gavel cluster doubts`"),
            TransactionState::Pending => (open.waits_for.join(", "), "vote"),
            _ => (open.waits_for.join(", "), "apply it"),
        };
        let (since, waited) = (moment(open.waits_since_at_ms), span(open.waited_ms));
        format!("{}\t{}\t{shards}\t{to}\t{since}\t{waited}", cell(&open.key), open.state().name())
    };
    common.format.print(&common.admin().await?.list_transactions(request).await?, |list| {
        let none = if older_than_ms == 0 { "no transaction is open" } else { "no transaction has been open that long" };
        let more = if list.more { "\nthese are the oldest; there are more (see --limit and --shard)" } else { "" };
        titled("KEY\tSTATE\tWAITS FOR\tTO\tSINCE\tWAITED", list.transactions.iter().map(row), none) + more
    });
    Ok(Exit::Success)
}

pub async fn shards(common: &Common) -> anyhow::Result<Exit> {
    let shards = common.admin().await?.shards().await?;
    let row = |shard @ Shard { name, backlog, .. }: &Shard| {
        let (replica, fence) = (or_dash(shard.replica.as_ref()), or_dash(shard.fence));
        let (waited, quarantined) =
            (or_dash(shard.owed_for_ms.map(span)), if shard.quarantined { "YES" } else { "no" });
        format!("{name}\t{replica}\t{fence}\t{backlog}\t{waited}\t{quarantined}")
    };
    common.format.print(&json!({"shards": shards}), |_| {
        let headings = "SHARD\tATTACHED TO\tFENCE\tBACKLOG\tOLDEST\tQUARANTINED";
        titled(headings, shards.iter().map(row), "no shard has joined; start one with `gavel shard`")
    });
    Ok(Exit::Success)
}

pub async fn workers(common: &Common) -> anyhow::Result<Exit> {
    let row = |WorkerView { name, queues, slots, running, replica, .. }: &WorkerView| {
        format!("{name}\t{}\t{running}\t{slots}\t{}", or_dash(replica.as_ref()), cell(queues.join(", ")))
    };
    common.format.print(&common.admin().await?.workers().await?, |list| {
        let none = "no worker is in session; start one with `gavel worker`";
        titled("WORKER\tATTACHED TO\tRUNNING\tSLOTS\tQUEUES", list.workers.iter().map(row), none)
    });
    Ok(Exit::Success)
}

pub async fn epochs(common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.admin().await?.epochs().await?, |list| {
        let row = |(at, Reign { epoch, leader, first_at_ms, last_at_ms }): (usize, &Reign)| {
            let pause = list.epochs.get(at + 1).map(|previous| span(first_at_ms.saturating_sub(previous.last_at_ms)));
            let led = span(last_at_ms.saturating_sub(*first_at_ms));
            format!("{epoch}\t{leader}\t{}\t{}\t{led}", moment(*first_at_ms), or_dash(pause))
        };
        titled(
            "EPOCH\tLEADER\tOPENED\tAFTER A PAUSE OF\tLED FOR",
            list.epochs.iter().enumerate().map(row),
            "no epoch yet",
        )
    });
    Ok(Exit::Success)
}

pub async fn transaction_history(key: &str, common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.admin().await?.transaction_history(key).await?, tell);
    Ok(Exit::Success)
}

pub async fn job_history(key: &str, common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.admin().await?.job_history(key).await?, tell);
    Ok(Exit::Success)
}

fn tell(history: &History) -> String {
    let row = |Event { text, at_ms, epoch, job, .. }: &Event| {
        let job = job.as_deref().unwrap_or_default();
        format!("{}\t{}\t{} {job}", or_dash(at_ms.map(moment)), or_dash(*epoch), cell(text))
    };
    let now = history.waiting.iter().map(|waiting| format!("now\t-\t{waiting}"));
    titled("TIME\tEPOCH\tEVENT", history.events.iter().map(row).chain(now), "")
}
