//! The shard's own records, and the connection that writes them.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use gavel_sdk::{Vote, participant::Fence, shard::Receipts};
use mysql_async::Opts;
use tokio::{sync::Mutex, task::JoinSet};

use super::{
    Server, Settings, fence,
    runner::{Runner, SHORTEST_LOCK_SECONDS},
    session::{Session, bytes_literal, code, text_literal},
};
use crate::sql::{
    Error, Mode,
    book::{Checkpoint, Hold, Voted},
    call::Call,
    driver::{self, Blockage, Saved},
};

/// The first that detaches a transaction when it is prepared, and recovers it consistently with the binary log.
const OLDEST_MYSQL: (u16, u16, u16) = (8, 0, 30);
const OLDEST_MARIADB: (u16, u16, u16) = (10, 11, 0);
const SYSTEM_SCHEMAS: [&str; 4] = ["mysql", "sys", "information_schema", "performance_schema"];
/// The server has no setting for it. This is far below the undo slots that InnoDB has.
const MOST_PREPARED: usize = 4096;
/// The largest payload goes twice, in hex, in one message.
const LEAST_PACKET_BYTES: u64 = 8 << 20;
/// Votes beyond this many bytes of SQL go in a message of their own.
const VOTES_BYTES: usize = 1 << 20;

pub struct Database {
    session: Mutex<Session>,
    address: Opts,
    /// Starts the names of this shard's XA transactions and locks, which all of a server's databases share.
    prefix: String,
    is_mariadb: bool,
}

impl Database {
    pub async fn take_over(address: &Opts, settings: &Settings, token: i64, from_another: bool) -> Result<Self, Error> {
        let mut session = Session::connect(address).await?;
        let facts = "SELECT CONCAT('gavel:', LEFT(SHA2(DATABASE(), 256), 16), ':'), VERSION() LIKE '%MariaDB%',
            (SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = 'gavel_settled')";
        let (prefix, is_mariadb, is_installed): (String, bool, bool) = session.one(facts).await?;
        check(&mut session, &settings.schema, is_mariadb).await?;

        // A gap lock would hold up the runners' inserts.
        session.run("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED").await?;
        if !is_installed {
            session.run(include_str!("schema.sql")).await?;
        }
        let head =
            "INSERT IGNORE INTO gavel_shard (id, format, done) VALUES (1, 1, '[]'); SELECT format FROM gavel_shard";
        if session.one::<i32>(head).await? != 1 {
            return Err(Error::Setup("gavel_shard was made by another version of this shard; run that".into()));
        }
        fence::take_over(&mut session, &prefix, settings, token, from_another).await?;
        Ok(Self { session: Mutex::new(session), address: address.clone(), prefix, is_mariadb })
    }

    /// The parts that have a prepared transaction, and those that have voted on the strength of one.
    async fn prepared_and_voted(&self, session: &mut Session) -> Result<[BTreeSet<u64>; 2], Error> {
        let listed: Vec<(i64, i64, i64, Vec<u8>)> = session.all("XA RECOVER").await?;
        let part_of = |xid: &[u8]| str::from_utf8(xid).ok()?.strip_prefix(&self.prefix)?.parse().ok();
        let prepared = listed.iter().filter_map(|(.., xid)| part_of(xid)).collect();
        let voted = session.all("SELECT part FROM gavel_votes WHERE yes AND NOT reserved").await?;
        Ok([prepared, voted.into_iter().collect()])
    }
}

impl driver::Database for Database {
    type Server = Server;
    type Runner = Runner;
    const SHORTEST_LOCK_WAIT: Duration = Duration::from_secs(SHORTEST_LOCK_SECONDS as u64);

    fn most_prepared(&self) -> usize {
        MOST_PREPARED
    }

    async fn load(&self, token: i64) -> Result<Saved, Error> {
        let session = &mut *self.session.lock().await;
        fence::enter(session, &self.prefix, 0, token).await?;
        let head =
            "SELECT done, cluster, epoch, position, claim_session, claim_serial, delivery, issued_at FROM gavel_shard";
        let head: (String, _, _, _, _, _, _, _) = session.one(head).await?;
        let (done, cluster, epoch, position, claim_session, claim_serial, delivery, issued_at) = head;
        let done: Vec<Range<u64>> = serde_json::from_str(&done)
            .map_err(|why| Error::Setup(format!("the row of gavel_shard has been changed; restore it: {why}")))?;
        let votes = session.all("SELECT * FROM gavel_votes").await?;
        Ok(Saved {
            fence: Fence::new(cluster, epoch),
            done: done.into_iter().collect(),
            position,
            receipts: Receipts { claim: (claim_session, claim_serial), delivery: (delivery, issued_at) },
            votes: votes.into_iter().map(read_vote).collect::<Result<_, _>>()?,
        })
    }

    async fn runners(&self, settings: &Settings, token: i64) -> Result<Vec<Runner>, Error> {
        // Only the server that this connection has can know a lock of this name.
        let mark = format!("'{}{:016x}'", self.prefix, fastrand::u64(..));
        self.session.lock().await.run(&format!("DO GET_LOCK({mark}, 0)")).await?;
        let mut connecting = JoinSet::new();
        for slot in 1..=settings.connections {
            let (address, prefix, settings) = (self.address.clone(), self.prefix.clone(), settings.clone());
            let (is_elsewhere, is_mariadb) = (format!("SELECT IS_FREE_LOCK({mark})"), self.is_mariadb);
            connecting.spawn(async move {
                let mut session = Session::connect(&address).await?;
                if session.one(&is_elsewhere).await? {
                    return Err(Error::Interrupted("connections to MySQL have reached different servers".into()));
                }
                fence::enter(&mut session, &prefix, slot, token).await?;
                Runner::new(session, address, prefix, &settings, is_mariadb).await
            });
        }
        connecting.join_all().await.into_iter().collect()
    }

    async fn roll_back_unvoted(&self) -> Result<(), Error> {
        let session = &mut *self.session.lock().await;
        let [prepared, voted] = self.prepared_and_voted(session).await?;
        for part in prepared.difference(&voted) {
            match session.run(&format!("XA ROLLBACK '{}{part}'", self.prefix)).await {
                Err(error) if !code::ROLLED_BACK.contains(&code::of(&error)) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    async fn ended_parts(&self) -> Result<Vec<u64>, Error> {
        let session = &mut *self.session.lock().await;
        let [prepared, voted] = self.prepared_and_voted(session).await?;
        let mut ended: Vec<u64> = session.all("SELECT part FROM gavel_settled").await?;
        ended.extend(voted.difference(&prepared));
        Ok(ended)
    }

    /// InnoDB's redo log is one sequence, so this commit covers all before it, rollbacks included.
    async fn save(&self, fence: &Fence, receipts: Receipts, checkpoint: &Checkpoint) -> Result<(), Error> {
        let Checkpoint { done, position, new_votes, finished, .. } = checkpoint;
        let session = &mut *self.session.lock().await;
        let (mut sql, mut rows) = (String::from("BEGIN;"), String::new());
        for new in new_votes {
            if rows.len() > VOTES_BYTES {
                session.run(&format!("{sql} {rows}")).await?;
                sql.clear();
                rows.clear();
            }
            rows += if rows.is_empty() { "INSERT INTO gavel_votes VALUES " } else { "," };
            rows += &vote_row(new);
        }
        if !rows.is_empty() {
            sql += &format!("{rows};");
        }

        if !finished.is_empty() {
            let parts = Vec::from_iter(finished.iter().map(u64::to_string)).join(",");
            // The join finds each row by its key. Given a list, the server may scan, even against FORCE INDEX, and then
            // waits for the rows that prepared transactions have locked.
            sql += &format!(
                "DELETE v, s FROM gavel_votes v LEFT JOIN gavel_settled s FORCE INDEX (PRIMARY) ON s.part = v.part
                WHERE v.part IN ({parts});"
            );
        }

        let Receipts { claim: (claim_session, claim_serial), delivery: (delivery, issued_at) } = receipts;
        let (cluster, epoch) = (fence.cluster().map_or("NULL".into(), bytes_literal), fence.epoch());
        let done = serde_json::to_string(&Vec::from_iter(done.iter())).expect("they are numbers");
        sql += &format!(
            "UPDATE gavel_shard SET cluster = {cluster}, epoch = GREATEST(epoch, {epoch}), done = '{done}',
                position = {position}, claim_session = {claim_session}, claim_serial = {claim_serial},
                delivery = {delivery}, issued_at = {issued_at} WHERE id = 1; COMMIT;"
        );
        session.run_and_check(&sql).await
    }

    async fn blockages(&self, waiters: &[i64]) -> Vec<Blockage> {
        let waits = "SELECT waiting_pid, COALESCE(blocking_pid, 0) FROM sys.innodb_lock_waits";
        let found = self.session.lock().await.all::<(i64, i64)>(waits).await;
        let found = found.inspect_err(|error| tracing::debug!(%error, "the holders of locks were not found"));
        let ours = found.into_iter().flatten().filter(|(waiter, _)| waiters.contains(waiter));
        let describe =
            |holder| if holder == 0 { "a prepared transaction".into() } else { format!("MySQL connection {holder}") };
        ours.map(|(waiter, holder)| Blockage { waiter, holder, prepared_part: None, description: describe(holder) })
            .collect()
    }
}

async fn check(session: &mut Session, schema: &str, is_mariadb: bool) -> Result<(), Error> {
    let facts = format!(
        "SELECT @@max_allowed_packet, COUNT(*) > 0 FROM information_schema.schemata WHERE CAST(schema_name AS BINARY) = {}",
        text_literal(schema)
    );
    let (packet_bytes, has_schema): (u64, bool) = session.one(&facts).await?;
    Err(Error::Setup(if session.version() < if is_mariadb { OLDEST_MARIADB } else { OLDEST_MYSQL } {
        "this server is too old; upgrade it to MySQL 8.0.30 or MariaDB 10.11, or later".into()
    } else if packet_bytes < LEAST_PACKET_BYTES {
        format!("a large payload would not fit in max_allowed_packet; raise that to {LEAST_PACKET_BYTES}")
    } else if SYSTEM_SCHEMAS.contains(&schema) {
        format!("clients could call every procedure in {schema:?}; give --schema one that is meant for them")
    } else if !has_schema {
        format!("there is no schema {schema:?} that this user can see; create it, or check --schema and its grants")
    } else {
        return Ok(());
    }))
}

fn vote_row(Voted { part, transaction, vote, hold, .. }: &Voted) -> String {
    let Vote { yes, detail, retryable, truncated } = vote;
    let (key, detail) = (bytes_literal(transaction), bytes_literal(detail));
    let payload = hold.as_ref().map_or("NULL".into(), |hold| bytes_literal(&hold.call.json));
    format!("({part}, {key}, {payload}, false, {yes}, {retryable}, {detail}, {truncated})")
}

type VoteRow = (u64, String, Option<Vec<u8>>, bool, bool, bool, Vec<u8>, bool);

fn read_vote(
    (part, transaction, payload, reserved, yes, retryable, detail, truncated): VoteRow,
) -> Result<Voted, Error> {
    let call = payload.as_deref().map(Call::parse).transpose();
    let call = call.map_err(|why| Error::Setup(format!("a row of gavel_votes has been changed; restore it: {why}")))?;
    let mode = if reserved { Mode::Reserve } else { Mode::Prepared };
    let hold = call.map(|call| Hold { call: Arc::new(call), mode });
    Ok(Voted {
        part,
        transaction,
        vote: Vote { yes, detail: detail.into(), retryable, truncated },
        hold,
        prepared_xid: None,
    })
}
