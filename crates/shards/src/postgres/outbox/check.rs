//! After a restore, asks the cluster which relayed rows it lacks. Unlike the backup's time, that depends on no clock.

use gavel_sdk::{Call, Client, Code, JobWait, Problem};

use super::{send::NO_LINEAGE, table::Row};

/// The rows whose keys the cluster does not know, or knows as other jobs'.
pub async fn find_missing<'a>(client: &Client, rows: &'a [Row]) -> Result<Vec<&'a Row>, Problem> {
    // Only a submission compares the job. Reads come first, since a full cluster puts off a key that it does not know.
    let (known, mut missing) = ask(client, rows, |row| Call::GetJob(row.key.clone(), JobWait::Saved)).await?;
    let (_, replaced) = ask(&client.clone().only_in_lineage(NO_LINEAGE), known, |row| row.job().into()).await?;
    missing.extend(replaced);
    Ok(missing)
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
