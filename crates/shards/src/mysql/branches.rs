//! Reads markers, and ends prepared XA transactions.
//!
//! A branch's XID is `'UUIDV7.LINEAGE.TAG', 'FIRST', 1734440549`. The tag is its database's, since a server lists the XA
//! transactions of all its databases together. So the first half fills the 64 bytes that MySQL allows.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use gavel_sdk::Connection;
use tokio::sync::Mutex;

use super::{
    database::saved_deliveries,
    error::{self, LOCKED, MAY_NOT_RECOVER, UNKNOWN_XID},
    procedures,
    session::{Session, literal},
};
use crate::sql::{
    Error, Health,
    branches::{Heard, Name, Outcome, Table},
};

/// "gave" in ASCII.
const FORMAT_ID: i64 = 1_734_440_549;
/// How many rows one round of pruning looks at.
const PRUNED_AT_ONCE: usize = 10_000;
const KEPT_FOR: Duration = Duration::from_mins(10);
/// After a restore, the lost lineage's rows are the only record of how its branches are to end on shards that are down.
const KEPT_AFTER_RESTORE_FOR: Duration = Duration::from_hours(7 * 24);

/// When this process first saw each prepared branch, since MySQL does not say how old one is.
pub type Sightings = Arc<Mutex<HashMap<Name, Instant>>>;

pub struct BranchTable {
    session: Arc<Mutex<Session>>,
    sightings: Sightings,
    health: Option<Health>,
}

impl BranchTable {
    pub fn new(session: Arc<Mutex<Session>>, sightings: Sightings, health: Option<Health>) -> Self {
        Self { session, sightings, health }
    }

    /// If the name has no row, `row` is told whether it is at or below the horizon, and may give one its `committed`.
    async fn outcome_or(&self, name: &Name, row: impl FnOnce(bool) -> Option<&'static str>) -> Result<Outcome, Error> {
        let session = &mut *self.session.lock().await;
        if let Some(outcome) = read_outcome(session, name).await? {
            return Ok(outcome);
        }
        let (text, lineage) = (literal(&name.text), name.lineage);
        let horizon =
            format!("SELECT COUNT(*) FROM gavel_branch_horizons WHERE lineage = {lineage} AND name >= {text}");
        let Some(committed) = row(session.one(&horizon).await?) else { return Ok(Outcome::Unknown) };
        let insert = format!("INSERT INTO gavel_branches (name, committed) VALUES ({text}, {committed})");
        session.run(&format!("{insert} ON DUPLICATE KEY UPDATE name = name")).await?;
        Ok(read_outcome(session, name).await?.unwrap_or(Outcome::Unknown))
    }
}

impl Table for BranchTable {
    /// Its XID, as SQL.
    type Prepared = String;

    const ENDINGS: &str = "XA COMMIT or XA ROLLBACK, with its XID from XA RECOVER CONVERT XID,";

    fn repair(name: &Name) -> String {
        format!("REPLACE INTO gavel_branches (name) VALUES ({})", literal(&name.text))
    }

    fn is_lock_timeout(failure: &Error) -> bool {
        error::is_one_of(failure, &LOCKED)
    }

    fn explain(failure: Error) -> Result<String, Error> {
        if Self::is_lock_timeout(&failure) {
            Ok("its marker is locked, as by a session that is preparing or ending it".into())
        } else if error::code(&failure).is_some() {
            Ok(failure.to_string())
        } else {
            Err(failure)
        }
    }

    async fn publish(&self, shard: &str, cluster: &Connection, _is_open: bool) -> Result<(), Error> {
        procedures::install(&mut *self.session.lock().await, shard, cluster).await
    }

    async fn match_markers(&self, names: &[String], parts: &[i64]) -> Result<Vec<(u64, String)>, Error> {
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let session = &mut *self.session.lock().await;
        let delivered = |index: usize| format!("ROW({}, {})", literal(&names[index]), parts[index]);
        let rows = joined_with_markers((0..names.len()).map(delivered), "name, part");
        let matched: Vec<(u64, String)> =
            session.all(&format!("SELECT given.part, given.name FROM {rows} WHERE committed")).await?;
        if !matched.is_empty() {
            let rows = matched.iter().map(|(part, name)| format!("ROW({}, {part})", literal(name)));
            session
                .run(&format!("UPDATE {} SET marker.part = given.part", joined_with_markers(rows, "name, part")))
                .await?;
        }
        Ok(matched)
    }

    async fn prepared_before(&self, age: Duration) -> Result<Vec<Name>, Error> {
        let session = &mut *self.session.lock().await;
        session.check().await?;
        self.health.iter().for_each(Health::note_answer);

        let prepared = list_prepared(session).await?;
        let mut sightings = self.sightings.lock().await;
        let first_seen =
            |name| sightings.get(&name).map_or_else(|| (name.clone(), Instant::now()), |&at| (name.clone(), at));
        *sightings = prepared.into_iter().map(first_seen).collect();
        Ok(sightings.iter().filter(|(_, at)| at.elapsed() >= age).map(|(name, _)| name.clone()).collect())
    }

    async fn find_prepared(&self, name: &Name) -> Result<Option<String>, Error> {
        let session = &mut *self.session.lock().await;
        let is_prepared = list_prepared(session).await?.contains(name);
        let attempt = &name.text[..name.text.len() - name.first.len()];
        Ok(is_prepared.then(|| format!("'{attempt}{}', {}, {FORMAT_ID}", session.tag, literal(&name.first))))
    }

    async fn end(&self, xid: &String, commit: bool) -> Result<(), Error> {
        let verb = if commit { "COMMIT" } else { "ROLLBACK" };
        match self.session.lock().await.run(&format!("XA {verb} {xid}")).await {
            Err(failure) if error::code(&failure) == Some(UNKNOWN_XID) => Ok(()),
            other => other,
        }
    }

    async fn outcome(&self, name: &Name, bury: bool) -> Result<Outcome, Error> {
        self.outcome_or(name, |is_below_horizon| (bury && !is_below_horizon).then_some("FALSE")).await
    }

    async fn explain_absence(&self, name: &Name, may_be_pruned: bool) -> Result<Outcome, Error> {
        self.outcome_or(name, |is_below_horizon| Some(if may_be_pruned && is_below_horizon { "TRUE" } else { "NULL" }))
            .await
    }

    /// A marker stays until a checkpoint has its part. No row ages while the cluster is silent, since it may be lost.
    async fn prune(&self, heard: Heard, after: &str) -> Result<String, Error> {
        let session = &mut *self.session.lock().await;
        let now = Duration::from_secs(session.one("SELECT UNIX_TIMESTAMP()").await?).saturating_sub(heard.at.elapsed());
        let [old, very_old] = [KEPT_FOR, KEPT_AFTER_RESTORE_FOR].map(|age| name_at(now.saturating_sub(age)));
        let candidates = format!(
            "SELECT name, committed, part FROM gavel_branches WHERE name > {} AND name < '{old}' ORDER BY name LIMIT {PRUNED_AT_ONCE}",
            literal(after)
        );
        let candidates: Vec<(Vec<u8>, Option<bool>, Option<u64>)> = session.all(&candidates).await?;
        let Some((last, ..)) = candidates.last() else { return Ok(String::new()) };

        let saved = saved_deliveries(session).await?;
        let expired = candidates.iter().filter_map(|(name, committed, part)| {
            let (name, committed) = (Name::parse(str::from_utf8(name).ok()?)?, (*committed)?);
            let is_saved = part.map(|part| saved.contains(&part));
            let is_expired = if name.lineage == heard.lineage {
                !committed || is_saved == Some(true)
            } else {
                name.text < very_old && is_saved != Some(false)
            };
            is_expired.then_some(name)
        });
        delete(session, &Vec::from_iter(expired)).await?;
        Ok(if candidates.len() == PRUNED_AT_ONCE { String::from_utf8_lossy(last).into() } else { String::new() })
    }
}

pub async fn list_prepared(session: &mut Session) -> Result<Vec<Name>, Error> {
    let listed: Vec<(i64, usize, usize, Vec<u8>)> = match session.all("XA RECOVER").await {
        Err(failure) if error::is_one_of(&failure, &MAY_NOT_RECOVER) => {
            let why = "this user may not list prepared transactions; run `GRANT XA_RECOVER_ADMIN ON *.* TO USER`";
            return Err(Error::Setup(why.into()));
        }
        listed => listed?,
    };
    let own = listed.iter().filter(|(format, ..)| *format == FORMAT_ID).filter_map(|(_, length, _, halves)| {
        let (global, first) = str::from_utf8(halves).ok()?.split_at_checked(*length)?;
        let attempt = global.strip_suffix(&session.tag)?;
        Name::parse(&format!("{attempt}{first}")).filter(|name| name.first == first)
    });
    Ok(own.collect())
}

/// The read takes a lock, so it fails while the branch is in flight, whatever `XA RECOVER` has said.
async fn read_outcome(session: &mut Session, name: &Name) -> Result<Option<Outcome>, Error> {
    let read = format!("SELECT committed FROM gavel_branches WHERE name = {} FOR SHARE NOWAIT", literal(&name.text));
    Ok(session.all(&read).await?.pop().map(|committed: Option<bool>| match committed {
        Some(true) => Outcome::Committed,
        Some(false) => Outcome::RolledBack,
        None => Outcome::Unknown,
    }))
}

/// The join finds each marker by its key. Given a list, the server may scan, and wait for those of prepared branches.
fn joined_with_markers(rows: impl Iterator<Item = String>, columns: &str) -> String {
    format!(
        "(VALUES {}) AS given ({columns}) STRAIGHT_JOIN gavel_branches AS marker FORCE INDEX (PRIMARY) ON marker.name = given.name",
        Vec::from_iter(rows).join(",")
    )
}

/// Raises the horizons over them in the same transaction. The names are in order.
async fn delete(session: &mut Session, names: &[Name]) -> Result<(), Error> {
    if names.is_empty() {
        return Ok(());
    }
    let rows = joined_with_markers(names.iter().map(|name| format!("ROW({})", literal(&name.text))), "name");
    let horizons = BTreeMap::from_iter(names.iter().map(|name| (name.lineage, &name.text)));
    let mut statements = vec![format!("DELETE marker FROM {rows}")];
    for (lineage, name) in horizons {
        let name = literal(name);
        statements.push(format!(
            "INSERT INTO gavel_branch_horizons VALUES ({lineage}, {name}) ON DUPLICATE KEY UPDATE name = GREATEST(name, {name})"
        ));
    }
    session.transact(statements).await
}

/// What the names of branches that began that long after 1970 start with.
fn name_at(time: Duration) -> String {
    let mut digits = format!("{:012x}", time.as_millis());
    digits.insert(8, '-');
    digits
}
