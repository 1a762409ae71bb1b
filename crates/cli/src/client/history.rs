//! `gavel txn history` and `gavel job history`: what has happened to one key.

use gavel_sdk::proto::{Event, History};

use super::Common;
use crate::{
    exit::Exit,
    output::{cell, moment, one_line, or_dash, titled},
};

pub async fn of_transaction(key: &str, common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.ask(async |admin| admin.transaction_history(key).await).await?, tell);
    Ok(Exit::Success)
}

pub async fn of_job(key: &str, common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.ask(async |admin| admin.job_history(key).await).await?, tell);
    Ok(Exit::Success)
}

fn tell(history: &History) -> String {
    let row = |Event { text, at_ms, epoch, job, .. }: &Event| {
        let job = job.as_deref().unwrap_or_default();
        format!("{}\t{}\t{} {job}", or_dash(at_ms.map(moment)), or_dash(*epoch), cell(text))
    };
    let now = history.waiting.iter().map(|waiting| format!("now\t-\t{waiting}"));
    let causes = history.causes.iter().map(|cause| format!("now\t-\t{}", one_line(cause)));
    titled("TIME\tEPOCH\tEVENT", history.events.iter().map(row).chain(now).chain(causes), "")
}
