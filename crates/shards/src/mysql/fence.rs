//! Shuts earlier adapters out of the database.
//!
//! `XA COMMIT` cannot share a transaction with a check, so connections are fenced rather than statements. Each holds a
//! named lock, its *slot*, for as long as it lives, and checks who holds the database once it has that. A new holder
//! ends whichever connections have slots.

use std::time::Duration;

use tokio::time::sleep;

use super::{
    Settings,
    session::{Session, bytes_literal, code},
};
use crate::sql::Error;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(2);

/// `prefix` starts the names of the locks, which all of a server's databases share.
pub async fn take_over(
    session: &mut Session,
    prefix: &str,
    settings: &Settings,
    token: i64,
    from_another: bool,
) -> Result<(), Error> {
    let name = bytes_literal(&settings.name);
    let claim = format!(
        "UPDATE gavel_shard SET name = {name}, holder = {token}, slots = GREATEST(slots, {})
        WHERE COALESCE(name = {name}, TRUE) AND ({from_another} OR holder = {token})",
        settings.connections + 1
    );
    // First, so that no connection of an adapter that has been replaced is still at work. Then again, for any that
    // entered in between.
    if from_another {
        end_connections(session, prefix, &settings.name, None).await?;
    }
    session.run(&claim).await?;
    end_connections(session, prefix, &settings.name, Some(token)).await
}

/// With a `token`, it stops if that loses the database meanwhile.
async fn end_connections(session: &mut Session, prefix: &str, name: &str, token: Option<i64>) -> Result<(), Error> {
    let (owner, slots): (Option<String>, usize) = session.one("SELECT name, slots FROM gavel_shard").await?;
    if let Some(owner) = owner.filter(|owner| owner != name) {
        return Err(Error::Setup(format!("this database belongs to shard {owner:?}; give {name:?} its own")));
    }

    for slot in 0..slots {
        // A connection gives up its locks only after its transaction has ended or been detached.
        while let Some(user) = session.one::<Option<u64>>(&format!("SELECT IS_USED_LOCK('{prefix}{slot}')")).await? {
            if let Some(token) = token {
                check_holder(session, token).await?;
            }
            match session.run(&format!("KILL CONNECTION {user}")).await {
                Err(error) if code::of(&error) != code::NO_SUCH_SESSION => return Err(error.into()),
                _ => sleep(LOOK_AGAIN_AFTER).await,
            }
        }
    }
    Ok(())
}

pub async fn enter(session: &mut Session, prefix: &str, slot: usize, token: i64) -> Result<(), Error> {
    let has_slot: bool = session.one(&format!("SELECT GET_LOCK('{prefix}{slot}', 0) <=> 1")).await?;
    check_holder(session, token).await?;
    if has_slot { Ok(()) } else { Err(Error::Interrupted("an earlier connection is still open".into())) }
}

async fn check_holder(session: &mut Session, token: i64) -> Result<(), Error> {
    if session.one(&format!("SELECT holder <=> {token} FROM gavel_shard")).await? {
        return Ok(());
    }
    Err(Error::Setup("another adapter has taken this database, or it was restored from before this one started".into()))
}
