//! The connection that reads markers and ends prepared branches. It is behind the shard's fence, like a runner.
//! `schema.sql` has its tables, and `joins.sql` is what applications call.

use std::{collections::BTreeMap, time::Duration};

use gavel_sdk::Connection;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio::sync::Mutex;
use tokio_postgres::{error::SqlState, types::Type};

use super::{
    Error,
    backend::{Attempt, Backend, SAFE_PATH},
    database::{DURABLY, install_if},
    error::{explain, must_start_over},
};
use crate::sql::branches::{Heard, Name, Outcome, Table};

/// Whatever wants one of these tables to itself waits for the prepared branches, so ending those must not wait for it.
/// The next checkpoint makes these writes durable, before anything is answered on the strength of them.
const SESSION: &str = "SET lock_timeout = '100ms'; SET statement_timeout = 0; SET synchronous_commit = off;
    SET default_transaction_isolation = 'read committed'";
/// A prepared transaction is called `gavel-branch:PLACE:NAME`. The place tells apart two shards on one server.
const GID_PREFIX: &str = "gavel-branch:";
pub const IS_INSTALLED: &str = "to_regclass('gavel.branch_settings') IS NOT NULL";
/// By the newest function in `joins.sql`.
const ARE_JOINS_CURRENT: &str = "to_regprocedure('gavel.await_standbys()') IS NOT NULL";
const PREPARED_HERE: &str = "FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, $1)";
/// How many rows one round of pruning looks at.
const PRUNED_AT_ONCE: i32 = 20_000;

pub struct Prepared {
    gid: String,
    /// The role that prepared it, unless that is the adapter's own.
    other_owner: Option<String>,
}

/// Ending a branch changes the session's role for a moment, so the connection does one thing at a time.
pub struct BranchTable(Mutex<Backend>);

impl BranchTable {
    pub async fn open(backend: Backend) -> Attempt<Self> {
        backend.execute(&format!("SET {SAFE_PATH}")).await?;
        let tables = install_if(&format!("NOT {IS_INSTALLED}"), include_str!("schema.sql"));
        let joins = install_if(&format!("NOT {ARE_JOINS_CURRENT}"), include_str!("joins.sql"));
        backend.execute(&format!("{tables}; {joins}")).await?;
        backend.execute(SESSION).await?;
        Ok(Self(Mutex::new(backend)))
    }

    async fn read_outcome(&self, query: &str, name: &Name, flag: bool) -> Result<Outcome, Error> {
        let rows = self.0.lock().await.query(query, &[(&name.text, Type::TEXT), (&flag, Type::BOOL)]).await?;
        let word: Option<&str> = rows[0].get(0);
        Ok(word.and_then(|word| Outcome::of_word(word.as_bytes())).unwrap_or(Outcome::Unknown))
    }
}

impl Table for BranchTable {
    type Prepared = Prepared;

    const ENDINGS: &str = "COMMIT PREPARED or ROLLBACK PREPARED";

    fn repair(name: &Name) -> String {
        format!("SELECT gavel.mark_branch_repaired({})", escape_literal(&name.text))
    }

    fn is_lock_timeout(error: &Error) -> bool {
        matches!(error, Error::Postgres(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE))
    }

    fn explain(error: Error) -> Result<String, Error> {
        match error {
            Error::Postgres(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                Ok(format!("{}; GRANT the role that prepared it TO the adapter's", explain(&error)))
            }
            Error::Postgres(error) if error.as_db_error().is_some() && !must_start_over(&error) => Ok(explain(&error)),
            fatal => Err(fatal),
        }
    }

    async fn publish(&self, shard: &str, cluster: &Connection, is_open: bool) -> Result<(), Error> {
        let (shard, name) = (escape_literal(shard), escape_literal(cluster.cluster().unwrap_or_default()));
        let row = format!("{shard}, {name}, {}, session_user, {is_open}", cluster.identity());
        let replace = format!("DELETE FROM gavel.branch_settings; INSERT INTO gavel.branch_settings VALUES ({row})");
        // Applications act on the row as soon as they see it, and no checkpoint comes between.
        Ok(self.0.lock().await.execute(&format!("SELECT {DURABLY}; {replace}")).await?)
    }

    /// The database's encoding may lack a letter of some first shard's name. No such branch is here, and it must not keep
    /// the others from being matched.
    async fn match_markers(&self, names: &[String], parts: &[i64]) -> Result<Vec<(u64, String)>, Error> {
        let mut by_first: BTreeMap<_, (Vec<&String>, Vec<&i64>)> = BTreeMap::new();
        for (name, part) in names.iter().zip(parts) {
            by_first.entry(name.splitn(3, '.').nth(2).filter(|it| !it.is_ascii())).or_default().extend([(name, part)]);
        }
        let (backend, mut matched) = (self.0.lock().await, Vec::new());
        for (names, parts) in by_first.values() {
            let parameters = [(names as _, Type::TEXT_ARRAY), (parts as _, Type::INT8_ARRAY)];
            match backend.query("SELECT * FROM gavel.match_markers($1, $2)", &parameters).await {
                Err(error) if error.code() == Some(&SqlState::UNTRANSLATABLE_CHARACTER) => {}
                rows => matched.extend(rows?.iter().map(|row| (row.get::<_, i64>(0).cast_unsigned(), row.get(1)))),
            }
        }
        Ok(matched)
    }

    /// With those from before the server's clock was set back.
    async fn prepared_before(&self, age: Duration) -> Result<Vec<Name>, Error> {
        let query = format!(
            "SELECT gid {PREPARED_HERE} AND prepared NOT BETWEEN now() - make_interval(secs => $2) AND now() + interval '1 s'"
        );
        let seconds = age.as_secs_f64();
        let rows = self.0.lock().await.query(&query, &[(&GID_PREFIX, Type::TEXT), (&seconds, Type::FLOAT8)]).await?;
        Ok(rows.iter().filter_map(|row| name_in(row.get(0))).collect())
    }

    async fn find_prepared(&self, name: &Name) -> Result<Option<Prepared>, Error> {
        let query = format!(
            "SELECT gid, nullif(owner, current_user)::text {PREPARED_HERE} AND regexp_replace(gid, '^[^:]*:[^:]*:', '') = $2"
        );
        let rows = self.0.lock().await.query(&query, &[(&GID_PREFIX, Type::TEXT), (&name.text, Type::TEXT)]).await?;
        Ok(rows.first().map(|row| Prepared { gid: row.get(0), other_owner: row.get(1) }))
    }

    async fn end(&self, branch: &Prepared, commit: bool) -> Result<(), Error> {
        let backend = self.0.lock().await;
        // PostgreSQL lets no member of the owner end it, unless that has become the owner.
        if let Some(owner) = &branch.other_owner {
            backend.execute(&format!("SET ROLE {}", escape_identifier(owner))).await?;
        }
        let verb = if commit { "COMMIT" } else { "ROLLBACK" };
        let ended = backend.execute_unchecked(&format!("{verb} PREPARED {}", escape_literal(&branch.gid))).await;
        if branch.other_owner.is_some() {
            backend.execute_unchecked("RESET ROLE").await?;
        }
        match ended {
            Err(error) if error.code() != Some(&SqlState::UNDEFINED_OBJECT) => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn outcome(&self, name: &Name, bury: bool) -> Result<Outcome, Error> {
        self.read_outcome("SELECT gavel.branch_outcome($1, $2)", name, bury).await
    }

    async fn explain_absence(&self, name: &Name, may_be_pruned: bool) -> Result<Outcome, Error> {
        self.read_outcome("SELECT gavel.explain_absence($1, $2)", name, may_be_pruned).await
    }

    async fn prune(&self, heard: Heard, after: &str) -> Result<String, Error> {
        let backend = self.0.lock().await;
        let (lineage, silent_for) = (format!("{:016x}", heard.lineage), heard.at.elapsed().as_secs_f64());
        let query = format!("SELECT gavel.prune_branches($1, make_interval(secs => $2), $3, {PRUNED_AT_ONCE})");
        let rows =
            backend.query(&query, &[(&lineage, Type::TEXT), (&silent_for, Type::FLOAT8), (&after, Type::TEXT)]).await?;
        Ok(rows[0].get::<_, Option<String>>(0).unwrap_or_default())
    }
}

fn name_in(gid: &str) -> Option<Name> {
    Name::parse(gid.strip_prefix(GID_PREFIX)?.split_once(':')?.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_shard_may_have_any_name() {
        let text = "01900000-0000-7000-8000-000000000000.00000000000000ff.eu:orders.1";
        let name = name_in(&format!("gavel-branch:12:{text}")).unwrap();
        assert_eq!((&*name.text, name.lineage, &*name.first), (text, 255, "eu:orders.1"));
        for other in ["gavel:5:17", "gavel-branch:0:a.b.c", &format!("gavel-branch:{}", &text[..54])] {
            assert_eq!(name_in(other), None, "{other}");
        }
    }
}
