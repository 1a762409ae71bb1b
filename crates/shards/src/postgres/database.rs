//! The shard's own records, and the connection that writes them.

use std::{sync::Arc, time::Instant};

use gavel_sdk::{Connection, Vote, participant::Fence, proto::limits::DETAIL_BYTES, shard::Receipts};
use postgres_protocol::escape::escape_literal;
use tokio::task::JoinSet;
use tokio_postgres::{Row, types::Type};

use super::{
    Error, Mode, Settings,
    backend::{Backend, LOG_NO_PARAMETERS, SAFE_PATH},
    branches::{BranchTable, IS_INSTALLED},
    loading::{HAS_UNCOMMITTED_TABLES, IS_PG_RESTORE_HERE},
    runner::Runner,
    succession::Succession,
};
use crate::sql::{
    self, Database as _,
    book::{Checkpoint, Hold, Voted},
    branches::Branches,
    call::Call,
    database::{Blockage, Ended, Saved, check_cluster},
};

/// The first half of this shard's advisory locks: "gave" in ASCII. `functions.sql` has it too.
const LOCKS: i32 = 1_734_440_549;
/// The last is that of the tables in `schema.sql`, to which the others are upgraded.
const FORMATS: [i32; 4] = [3, 4, 5, 6];
/// The first with multiranges.
const OLDEST_VERSION: i32 = 14;
/// Whatever the role's settings, a checkpoint takes as long as it takes, and its warnings are seen.
const SESSION: &str = "SET statement_timeout = 0; SET lock_timeout = 0; SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed'";
/// Makes its transaction's commit wait for the disk, and for that of any synchronous standby. It is not done once for
/// the session, since a reload changes the setting.
pub const DURABLY: &str = "set_config('synchronous_commit',
    CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true)";
const HAS_STANDBYS: &str = "current_setting('synchronous_standby_names') <> ''";
/// A dump makes its indexes after all its rows, whichever program loads it.
const HAS_INDEX: &str = "EXISTS (SELECT FROM pg_indexes WHERE (schemaname, tablename) = ('gavel', 'votes'))";
const LOCKS_HERE: &str =
    "FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())";
/// A `search_path` of those schemas in `own_path` where no lesser role can plant anything, or has planted code.
const TRUSTED_PATH: &str = "
    SELECT concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY place), 'pg_temp')
    FROM unnest(own_path) WITH ORDINALITY AS listed(nspname, place) JOIN pg_namespace n USING (nspname)
    WHERE NOT EXISTS (
        SELECT FROM (
            SELECT nspowner UNION SELECT grantee FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE'
            UNION SELECT proowner FROM pg_proc WHERE pronamespace = n.oid
            UNION SELECT oprowner FROM pg_operator WHERE oprnamespace = n.oid
            UNION SELECT typowner FROM pg_type WHERE typnamespace = n.oid
        ) AS writers(writer) JOIN pg_database ON datname = current_database()
        WHERE NOT CASE writer
            WHEN 0 THEN false -- PUBLIC
            WHEN 'pg_database_owner'::regrole THEN pg_has_role(datdba, current_user, 'MEMBER')
            ELSE pg_has_role(writer, current_user, 'MEMBER') END)";

pub struct Database {
    cluster: Connection,
    backend: Arc<Backend>,
    /// Starts the names of this shard's prepared transactions, which all of a server's databases share.
    gid_prefix: String,
    /// That of the tables, as they were found.
    format: i32,
    most_prepared: usize,
    succession: Succession,
}

impl Database {
    /// Checks the server, and installs the shard's tables if they are missing.
    pub async fn open(backend: Arc<Backend>, settings: &Settings, cluster: Connection) -> Result<Self, Error> {
        backend.check_for_pooler(settings).await?;
        backend.execute_unchecked(&format!("SET {SAFE_PATH}; {SESSION}")).await?;
        let facts = "SELECT current_setting('server_version_num')::int / 10000,
                current_setting('max_prepared_transactions')::int, current_setting('fsync')::bool,
                format('gavel:%s:', (SELECT oid FROM pg_database WHERE datname = current_database()))";
        let facts = &backend.query_unchecked(facts, &[]).await?[0];
        let (version, most_prepared): (i32, i32) = (facts.get(0), facts.get(1));
        check(settings, version, most_prepared).map_err(Error::Setup)?;
        if !facts.get::<_, bool>(2) {
            tracing::warn!("fsync is off in PostgreSQL, so a power cut can lose what this shard has voted for");
        }

        let is_missing = "NOT EXISTS (SELECT FROM pg_tables WHERE (schemaname, tablename) = ('gavel', 'shard'))";
        let must_wait = settings.install.must_wait();
        let load = format!(
            "SELECT {IS_PG_RESTORE_HERE}, {is_missing}, NOT ({is_missing} OR {HAS_INDEX}), {must_wait},
                $1 IS NULL OR EXISTS (SELECT FROM pg_namespace WHERE nspname = $1), {HAS_UNCOMMITTED_TABLES}"
        );
        let load = &backend.query_unchecked(&load, &[(&settings.schema, Type::TEXT)]).await?[0];
        let is_incomplete = if load.get(1) { load.get(3) } else { load.get(0) && !has_own_row(&backend).await? };
        if is_incomplete {
            return Err(settings.install.reason_to_wait(load.get(0)));
        }
        if load.get(2) {
            return Err(Error::StartOver("a program is loading a dump here, and has yet to index gavel.votes"));
        }
        if !load.get::<_, bool>(4) {
            let schema = settings.schema.as_deref().unwrap_or_default();
            return Err(if load.get(5) {
                Error::StartOver(
                    "--schema is missing, and it looks as if a program is loading a dump in one transaction",
                )
            } else {
                Error::Setup(format!(
                    "there is no schema {schema:?} in this database; create it, or check --schema and --url"
                ))
            });
        }
        if load.get(1) {
            backend.execute_unchecked(&install(is_missing, include_str!("schema.sql"))).await?;
        }
        let format = backend.query_unchecked("SELECT format FROM gavel.shard", &[]).await?;
        let Some(format) = format.first().map(|row| row.get(0)).filter(|format| FORMATS.contains(format)) else {
            return Err(Error::Setup("the schema gavel was made by another version of this shard; run that".into()));
        };
        let (gid_prefix, succession) = (facts.get(3), Succession::new(&backend, settings).await);
        Ok(Self { gid_prefix, format, most_prepared: most_prepared as usize, succession, backend, cluster })
    }

    /// Fails if the database may belong to a cluster of another name, or is being served for a namesake.
    pub async fn check_cluster(&self) -> Result<(), Error> {
        let head = format!(
            "SELECT cluster, (to_jsonb(s) ->> 'identity')::bigint, EXISTS ({}) FROM gavel.shard s",
            holders_connections()
        );
        let head = self.backend.query_unchecked(&head, &[]).await?;
        let head = head.first().ok_or(Error::StartOver("the row of gavel.shard has gone"))?;
        check_cluster(&self.cluster, head.get(0), head.get::<_, Option<i64>>(1).map(i64::cast_unsigned), head.get(2))
    }

    /// Fails if no branch could join. It comes before the takeover, so that an earlier release's adapter serves on.
    pub async fn check_standbys_are_seen(&self) -> Result<(), Error> {
        let blind = format!(
            "SELECT quote_ident(current_user) WHERE {HAS_STANDBYS} AND NOT pg_has_role('pg_read_all_stats', 'USAGE')"
        );
        let Some(role) = self.backend.value(&blind).await? else { return Ok(()) };
        Err(Error::Setup(format!(
            "a branch must be seen to have reached the synchronous standbys; run `GRANT pg_read_all_stats TO {role}`"
        )))
    }

    /// An upgrade would end the old adapter's connections, and then wait for as long as a dump takes.
    async fn check_for_readers(&self) -> Result<(), Error> {
        let readers = format!(
            "SELECT pid {LOCKS_HERE} AND mode = 'AccessShareLock' AND pid <> pg_backend_pid()
                AND relation = ANY ('{{gavel.shard, gavel.votes, gavel.settled}}'::regclass[]) EXCEPT {}",
            holders_connections()
        );
        if self.backend.query_unchecked(&readers, &[]).await?.is_empty() {
            return Ok(());
        }
        Err(Error::StartOver("the shard's tables cannot be upgraded while another program reads them, as pg_dump does"))
    }

    /// After this, no earlier connection of any adapter can change anything. Old tables are then upgraded.
    pub async fn take_over(&self, name: &str, token: i64, from_another: bool, started: Instant) -> Result<(), Error> {
        let name = escape_literal(name);
        let take_over =
            |more: &str| format!("SELECT {DURABLY}, gavel.take_over({name}, {token}, {from_another}{more})");
        let age = format!(", make_interval(secs => {})", started.elapsed().as_secs_f64());
        let is_unchanged = format!("(SELECT format = {} FROM gavel.shard)", self.format);
        let from_5 = install("(SELECT format = 5 FROM gavel.shard)", include_str!("from_format_5.sql"));
        // Each upgrade is one transaction, so that the old adapter carries on if it fails.
        let sql = match self.format {
            3 | 4 => {
                self.check_for_readers().await?;
                let from_3 = if self.format == 3 { include_str!("from_format_3.sql") } else { "" };
                let upgrade = install(&is_unchanged, &[from_3, include_str!("from_format_4.sql")].concat());
                format!("{}; {upgrade}; {from_5}; {}", take_over(""), take_over(&age))
            }
            // The functions come first, since the new ones can end connections that the old ones cannot.
            5 => {
                self.check_for_readers().await?;
                format!("{}; {}; {from_5}", install(&is_unchanged, ""), take_over(&age))
            }
            _ => take_over(&age),
        };
        self.backend.execute_unchecked(&sql).await?;
        Ok(())
    }

    /// Puts this connection behind the fence, and reads what no other can now change.
    pub async fn load(&self, token: i64) -> Result<Saved, Error> {
        // Again, now that it can be checked which backend gets them.
        self.backend.execute(&format!("SET {SAFE_PATH}; {SESSION}; {LOG_NO_PARAMETERS}")).await?;
        // Before anything is read, so that no restore can fall between that and the first checkpoint unnoticed.
        self.backend.execute("SELECT gavel.watch_row()").await?;
        enter(&self.backend, token).await?;
        let head = "SELECT cluster, epoch, position, receipts, is_behind, origin IS DISTINCT FROM gavel.origin(xmin)
            FROM gavel.shard";
        let head = self.backend.query(head, &[]).await?;
        let head = head.first().ok_or(Error::StartOver("the row of gavel.shard has gone"))?;
        let done = self.backend.query("SELECT lower(run), upper(run) FROM gavel.shard, unnest(done) run", &[]).await?;
        let votes = "SELECT part, yes, detail, payload, reserved, prepared, key, retryable, truncated, context FROM gavel.votes";
        let votes = self.backend.query(votes, &[]).await?;
        let Ok(receipts) = <[i64; 4]>::try_from(head.get::<_, Vec<i64>>(3)) else {
            return Err(Error::Setup("the row of gavel.shard has been changed; restore it".into()));
        };
        let [session, serial, delivery, issued_at] = receipts.map(i64::cast_unsigned);
        let ended = self.ended_parts().await?;
        let mut votes: Vec<_> = votes.iter().map(read_vote).collect::<Result<_, _>>()?;
        let missing = votes.extract_if(.., |voted| ended.missing.contains(&voted.part)).collect();
        for voted in votes.iter_mut().filter(|voted| ended.rolled_back.contains(&voted.part)) {
            (voted.vote, voted.hold) = (Vote::not_now("its prepared transaction has been rolled back"), None);
        }
        Ok(Saved {
            fence: Fence::new(head.get(0), number(head, 1)),
            position: number(head, 2),
            receipts: Receipts { claim: (session, serial), delivery: (delivery, issued_at) },
            done: done.iter().map(|run| number(run, 0)..number(run, 1)).collect(),
            votes,
            missing,
            is_behind: head.get(4),
            is_copy: head.get(5),
        })
    }

    /// They must reach the very server that this connection has: a checkpoint makes only that one's work durable.
    pub async fn runners(&self, settings: &Settings, token: i64) -> Result<Vec<Runner>, Error> {
        let mut connecting = JoinSet::new();
        for _ in 0..settings.connections {
            let (first, settings, gid_prefix) = (self.backend.clone(), settings.clone(), self.gid_prefix.clone());
            connecting.spawn(async move {
                Runner::new(connect_beside(&first, &settings, token).await?, &settings, gid_prefix).await
            });
        }
        connecting.join_all().await.into_iter().collect()
    }

    /// A database that has once taken branches may hold some, so they are ended with or without `--branches`.
    pub async fn branches(&self, settings: &Settings, token: i64) -> Result<Option<Branches<BranchTable>>, Error> {
        let is_installed = self.backend.query(&format!("SELECT {IS_INSTALLED}"), &[]).await?[0].get::<_, bool>(0);
        if !settings.shard.takes_branches && !is_installed {
            return Ok(None);
        }
        let backend = connect_beside(&self.backend, settings, token).await?;
        Ok(Some(Branches::new(BranchTable::open(backend).await?, &settings.shard, &self.cluster)))
    }
}

impl sql::Database for Database {
    type Runner = Runner;
    type Table = BranchTable;

    fn cluster(&self) -> &Connection {
        &self.cluster
    }

    fn most_prepared(&self) -> usize {
        self.most_prepared
    }

    async fn has_synchronous_standbys(&self) -> Result<bool, Error> {
        Ok(self.backend.query(&format!("SELECT {HAS_STANDBYS}"), &[]).await?[0].get(0))
    }

    async fn check_not_replaced(&self) -> Result<(), Error> {
        self.succession.check().await
    }

    async fn blockages(&self, waiters: &[i32]) -> Vec<Blockage> {
        let found = super::locks::blockages(&self.backend, &self.gid_prefix, waiters).await;
        found.inspect_err(|error| tracing::debug!(%error, "the holders of locks were not found")).unwrap_or_default()
    }

    async fn roll_back_unvoted(&self) -> Result<(), Error> {
        let unvoted = "SELECT gid FROM pg_prepared_xacts
            WHERE database = current_database() AND gid ~ ('^' || $1 || '[0-9]+$')
            EXCEPT SELECT $1 || part FROM gavel.votes";
        for row in self.backend.query(unvoted, &[(&self.gid_prefix, Type::TEXT)]).await? {
            self.backend.execute_unchecked(&format!("ROLLBACK PREPARED '{}'", row.get::<_, &str>(0))).await?;
        }
        // A restored cluster may give such a part's number to another.
        self.backend
            .execute("DELETE FROM gavel.settled s WHERE NOT EXISTS (SELECT FROM gavel.votes WHERE part = s.part)")
            .await?;
        Ok(())
    }

    async fn ended_parts(&self) -> Result<Ended, Error> {
        let rows = self.backend.query("SELECT * FROM gavel.ended_parts()", &[]).await?;
        let parts = |ending: &'static str| {
            rows.iter().filter(move |row| row.get::<_, &str>(1) == ending).map(|row| number(row, 0))
        };
        Ok(Ended {
            settled: parts("settled").collect(),
            rolled_back: parts("rolled back").collect(),
            missing: parts("missing").collect(),
        })
    }

    /// The write-ahead log is one sequence, so this also makes durable all that the runners have done until now.
    async fn save(
        &self,
        fence: &Fence,
        receipts: Receipts,
        checkpoint: &Checkpoint,
        is_behind: bool,
    ) -> Result<(), Error> {
        let Checkpoint { done, position, new_votes, finished, .. } = checkpoint;
        let done = Vec::from_iter(done.iter().map(|run| format!("[{},{})", run.start, run.end))).join(",");
        let parts = Vec::from_iter(new_votes.iter().map(|new| new.part as i64));
        let yeses = Vec::from_iter(new_votes.iter().map(|new| new.vote.yes));
        let details = Vec::from_iter(new_votes.iter().map(|new| &new.vote.detail[..]));
        let payloads = Vec::from_iter(new_votes.iter().map(|new| Some(new.hold.as_ref()?.call.json.as_bytes())));
        let keys = Vec::from_iter(new_votes.iter().map(|new| new.transaction.as_bytes()));
        let transactions = Vec::from_iter(new_votes.iter().map(|new| new.prepared_xid));
        let finished = Vec::from_iter(finished.iter().map(|&part| part as i64));
        let retryables = Vec::from_iter(new_votes.iter().map(|new| new.vote.retryable));
        let truncations = Vec::from_iter(new_votes.iter().map(|new| new.vote.truncated));
        let contexts = Vec::from_iter(new_votes.iter().map(|new| &new.context[..]));
        let Receipts { claim: (session, serial), delivery: (delivery, issued_at) } = receipts;
        let receipts = [session, serial, delivery, issued_at].map(u64::cast_signed).to_vec();
        self.backend
            .query(
                &format!(
                    "SELECT {DURABLY},
                        gavel.checkpoint($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17)"
                ),
                &[
                    (&fence.cluster(), Type::TEXT),
                    (&(fence.epoch() as i64), Type::INT8),
                    (&format!("{{{done}}}"), Type::TEXT),
                    (&(*position as i64), Type::INT8),
                    (&parts, Type::INT8_ARRAY),
                    (&yeses, Type::BOOL_ARRAY),
                    (&details, Type::BYTEA_ARRAY),
                    (&payloads, Type::BYTEA_ARRAY),
                    (&keys, Type::BYTEA_ARRAY),
                    (&transactions, Type::INT8_ARRAY),
                    (&finished, Type::INT8_ARRAY),
                    (&retryables, Type::BOOL_ARRAY),
                    (&truncations, Type::BOOL_ARRAY),
                    (&receipts, Type::INT8_ARRAY),
                    (&is_behind, Type::BOOL),
                    (&self.cluster.identity().cast_signed(), Type::INT8),
                    (&contexts, Type::BYTEA_ARRAY),
                ],
            )
            .await?;
        Ok(())
    }
}

/// Opens another connection to the same run of the same server, behind the fence.
async fn connect_beside(first: &Backend, settings: &Settings, token: i64) -> Result<Backend, Error> {
    let mut backend = Backend::connect(&first.address, settings).await?;
    if backend.server_started != first.server_started {
        return Err(Error::Scattered(first.address.to_string()));
    }
    backend.in_flight = first.in_flight.clone();
    enter(&backend, token).await?;
    Ok(backend)
}

/// Whether an adapter wrote the row of `gavel.shard`, and not a load. The table may be of any format.
async fn has_own_row(backend: &Backend) -> Result<bool, Error> {
    let own = "SELECT FROM gavel.shard s WHERE split_part(to_jsonb(s) ->> 'origin', '/', 2) = xmin::text";
    Ok(!backend.query_unchecked(own, &[]).await?.is_empty())
}

/// A query for the server processes of the adapter that holds the database.
fn holders_connections() -> String {
    format!("SELECT pid {LOCKS_HERE} AND (locktype, classid, objid, objsubid) = ('advisory', {LOCKS}, 1, 2)")
}

fn check(settings: &Settings, version: i32, most_prepared: i32) -> Result<(), String> {
    let schema = settings.schema.as_deref().unwrap_or_default();
    Err(if version < OLDEST_VERSION {
        format!("this is PostgreSQL {version}; upgrade it to {OLDEST_VERSION} or later")
    } else if most_prepared == 0 && (settings.shard.mode == Mode::Prepared || settings.shard.takes_branches) {
        let otherwise = if settings.shard.takes_branches { "" } else { ". Or use --mode reserve" };
        format!(
            "max_prepared_transactions is 0; run `ALTER SYSTEM SET max_prepared_transactions = 1000` and restart \
             PostgreSQL, on every standby first, since one with a lower setting stops following{otherwise}"
        )
    } else if schema == "gavel" || schema.starts_with("pg_") {
        format!("clients could call every function in {schema:?}; give --schema one that is meant for them")
    } else {
        return Ok(());
    })
}

fn install(condition: &str, tables: &str) -> String {
    install_if(condition, &[tables, include_str!("functions.sql")].concat())
}

/// One statement, so that a process which pauses here holds no lock. The user's event triggers inherit the path, so
/// they get as much of the role's own as is safe.
pub fn install_if(condition: &str, sql: &str) -> String {
    let sql = escape_literal(sql);
    format!(
        "DO $install$ DECLARE own_path name[]; BEGIN
            PERFORM pg_advisory_xact_lock({LOCKS}, 0);
            IF {condition} THEN
                SET LOCAL search_path TO DEFAULT;
                own_path := pg_catalog.current_schemas(false);
                SET LOCAL {SAFE_PATH};
                PERFORM set_config('search_path', ({TRUSTED_PATH}), true);
                EXECUTE {sql};
                SET LOCAL {SAFE_PATH};
            END IF;
        END $install$"
    )
}

/// Two transactions, so that the check sees whatever takeover the lock had to wait for.
async fn enter(backend: &Backend, token: i64) -> Result<(), Error> {
    backend.execute(&format!("SELECT pg_catalog.pg_advisory_lock_shared({LOCKS}, 1)")).await?;
    Ok(backend.execute(&format!("SELECT gavel.check_holder({token})")).await?)
}

fn number(row: &Row, column: usize) -> u64 {
    row.get::<_, i64>(column) as u64
}

fn read_vote(row: &Row) -> Result<Voted, Error> {
    let call = row.get::<_, Option<&[u8]>>(3).map(Call::parse).transpose();
    let call = call.map_err(|why| Error::Setup(format!("a row of gavel.votes has been changed; restore it: {why}")))?;
    let mode = if row.get(4) { Mode::Reserve } else { Mode::Prepared };
    let detail: Vec<u8> = row.get(2);
    // In a row that does not say, a detail that fills the limit was almost certainly longer.
    let truncated = row.get::<_, Option<bool>>(8).unwrap_or(detail.len() == DETAIL_BYTES);
    let vote = Vote { yes: row.get(1), detail: detail.into(), retryable: row.get(7), truncated };
    let hold = call.map(|call| Hold { call: Arc::new(call), mode });
    let transaction = String::from_utf8_lossy(row.get(6)).into_owned();
    let context = row.get::<_, Option<Vec<u8>>>(9).unwrap_or_default();
    Ok(Voted { part: number(row, 0), transaction, context, vote, hold, prepared_xid: row.get(5) })
}
