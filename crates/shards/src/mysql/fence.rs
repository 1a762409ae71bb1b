//! Shuts other adapters out of the database.
//!
//! `XA COMMIT` cannot share a transaction with a check, so the connection is fenced rather than its statements. It holds a
//! named lock for as long as it lives. A new holder ends whichever connection has the lock, and MySQL frees that only once
//! all that the connection did is over, one way or the other.

use std::time::Duration;

use tokio::time::sleep;

use super::{
    database::FORMAT,
    error::{self, NO_SUCH_SESSION, SESSION_OF_ANOTHER_USER},
    session::{Session, literal},
};
use crate::sql::{Adapter, Error, database::check_cluster};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// A connection that waits for a replica or a disk can be slow to end.
const MOST_LOOKS: usize = 300;

pub async fn take_over(session: &mut Session, name: &str, adapter: &Adapter<'_>) -> Result<(), Error> {
    let lock = format!("'gavel:{}'", session.tag);
    for _ in 0..MOST_LOOKS {
        let (has_lock, holder): (bool, Option<u64>) =
            session.one(&format!("SELECT GET_LOCK({lock}, 0) <=> 1, IS_USED_LOCK({lock})")).await?;
        // After the lock, so that no other adapter can write between this check and the claim.
        check_right(session, name, adapter, !has_lock).await?;
        if has_lock {
            let (name, token, started) = (literal(name), adapter.token, started(adapter));
            return session
                .run(&format!("UPDATE gavel_shard SET name = {name}, holder = {token}, holder_started = {started}"))
                .await;
        }
        if let Some(holder) = holder {
            end_connection(session, holder).await?;
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
    Err(Error::StartOver("an earlier adapter's connection to MySQL has yet to end"))
}

/// When the process started, by the server's clock.
fn started(adapter: &Adapter<'_>) -> String {
    format!("NOW(6) - INTERVAL {} MICROSECOND", adapter.started.elapsed().as_micros())
}

async fn check_right(session: &mut Session, name: &str, adapter: &Adapter<'_>, is_served: bool) -> Result<(), Error> {
    if session.one::<u32>("SELECT format FROM gavel_shard").await? != FORMAT {
        return Err(Error::Setup("gavel_shard was made by another version of this shard; run that".into()));
    }
    // A holder that started later is this one's replacement, unless the clock has been set back since.
    let head = format!(
        "SELECT name, cluster, identity, holder, (holder_started BETWEEN {} AND NOW(6)) IS TRUE FROM gavel_shard",
        started(adapter)
    );
    let (owner, cluster, identity, holder, is_later): (Option<String>, Option<String>, _, Option<i64>, bool) =
        session.one(&head).await?;

    check_cluster(adapter.connection, cluster.as_deref(), identity, is_served)?;
    if let Some(owner) = owner.filter(|owner| owner != name) {
        return Err(Error::Setup(format!("this database belongs to shard {owner:?}; give {name:?} its own")));
    }
    if (adapter.is_holder || is_later) && holder.is_some_and(|holder| holder != adapter.token) {
        let why = "another adapter has taken this database, or it was restored from before this one started";
        return Err(Error::Setup(why.into()));
    }
    Ok(())
}

async fn end_connection(session: &mut Session, id: u64) -> Result<(), Error> {
    match session.run(&format!("KILL CONNECTION {id}")).await {
        Err(failure) if error::code(&failure) == Some(NO_SUCH_SESSION) => Ok(()),
        Err(failure) if error::code(&failure) == Some(SESSION_OF_ANOTHER_USER) => Err(Error::Setup(
            "an adapter is serving this database as another user; use that user, or stop that adapter first".into(),
        )),
        other => other,
    }
}
