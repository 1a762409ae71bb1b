//! Asks the cluster which rows have jobs of their own, as after a restore. That depends on no clock.

use std::collections::{HashMap, HashSet};

use gavel_sdk::{Call, Client, Code, JobWait, Problem, TransactionWait};

use super::{send::NO_LINEAGE, table::Row};

/// The rows whose keys the cluster does not know, or knows as other jobs'.
pub async fn find_missing<'a>(client: &Client, rows: &'a [Row]) -> Result<Vec<&'a Row>, Problem> {
    // Only a submission compares the job. Reads come first, since a full cluster puts off a key that it does not know.
    let (known, mut missing) = ask(client, rows, |row| Call::GetJob(row.key.clone(), JobWait::Saved)).await?;
    let (equal, replaced) = ask(&client.clone().only_in_lineage(NO_LINEAGE), known, |row| row.job().into()).await?;
    missing.extend(replaced);

    let unproven = outside_their_batches(client, equal.into_iter().filter(|row| row.proof_key().is_some())).await?;
    let read_own = |row: &Row| {
        Call::GetTransaction(row.proof_key().expect("the others were left out").into(), TransactionWait::Saved)
    };
    let (_, of_others) = ask(client, unproven, read_own).await?;
    missing.extend(of_others);
    Ok(missing)
}

/// The rows whose jobs were not made by their batches' transactions.
pub async fn outside_their_batches<'a>(
    client: &Client,
    rows: impl IntoIterator<Item = &'a Row>,
) -> Result<Vec<&'a Row>, Problem> {
    let mut batches = HashMap::<_, Vec<&Row>>::new();
    for row in rows {
        batches.entry(row.batch_key().expect("only a row with a send key needs proof")).or_default().push(row);
    }
    let read = |key: &str| Call::GetTransaction(key.into(), TransactionWait::Saved);
    let mut calls = client.batch();
    calls.extend(batches.into_iter().map(|(key, rows)| (rows, read(key))));

    let mut outside = Vec::new();
    while let Some((rows, answer)) = calls.next().await {
        let enqueued = match answer {
            Ok(gavel_sdk::Answer::Transaction(batch)) => HashSet::from_iter(batch.jobs),
            Ok(other) => unreachable!("a transaction was read, and the answer is {other:?}"),
            Err(error) if matches!(error.code(), Code::NotFound | Code::KeyExpired) => HashSet::<String>::new(),
            Err(error) => return Err(error.problem),
        };
        outside.extend(rows.into_iter().filter(|row| !enqueued.contains(&row.key)));
    }
    Ok(outside)
}

/// Gives the rows whose calls succeed, and those whose calls are refused for good.
async fn ask<'a>(
    client: &Client,
    rows: impl IntoIterator<Item = &'a Row>,
    call: fn(&Row) -> Call,
) -> Result<(Vec<&'a Row>, Vec<&'a Row>), Problem> {
    let mut calls = client.batch();
    calls.extend(rows.into_iter().map(|row| (row, call(row))));
    let (mut found, mut missing) = (Vec::new(), Vec::new());
    while let Some((row, answer)) = calls.next().await {
        let Err(error) = answer else {
            found.push(row);
            continue;
        };
        match error.code() {
            _ if error.problem.holds_everywhere => return Err(error.problem),
            // With the last two, as for a queue that the token no longer covers, the row cannot be shown to be safe.
            Code::NotFound | Code::KeyExpired | Code::KeyReused | Code::Forbidden | Code::Invalid => missing.push(row),
            _ => return Err(error.problem),
        }
    }
    Ok((found, missing))
}
