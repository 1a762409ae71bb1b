//! One connection, to a server that takes writes and keeps them.

use std::{mem, time::Duration};

use mysql_async::{
    Conn, Row,
    prelude::{FromRow, Queryable},
};
use tokio::time::timeout;

use super::{
    Server,
    durability::{self, AWAITS_REPLICA, Hazard, NEVER_FALLS_BACK, UNREPLICATED},
    error,
};
use crate::sql::Error;

/// How long a login or a statement may take before the server is left. No wait for a lock is longer than a second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Well within the server's `max_allowed_packet`.
const MESSAGE_BYTES: usize = 1 << 20;
const SILENT: &str = "MySQL does not answer";
/// Whatever the server's own defaults. Read committed takes no gap locks, which would hold up applications' markers.
const SETTINGS: &str = "SET NAMES utf8mb4; SET autocommit = 1, completion_type = 0, time_zone = '+00:00',
    transaction_isolation = 'READ-COMMITTED', innodb_lock_wait_timeout = 1, lock_wait_timeout = 1, wait_timeout = 28800,
    sql_safe_updates = 0, sql_select_limit = 18446744073709551615, sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION'";

pub struct Session {
    /// Absent once a statement has been left unfinished.
    connection: Option<Conn>,
    id: u32,
    /// Ten hex digits that tell this database's XA transactions and locks from others on its server.
    pub tag: String,
    pub hazards: Vec<Hazard>,
    /// Whether any check has found that commits wait for a replica.
    pub awaits_replica: bool,
}

impl Session {
    pub async fn connect(server: &Server) -> Result<Self, Error> {
        let log_in = timeout(SILENCE_TIMEOUT, Conn::new(server.options.clone()));
        let connection = log_in.await.map_err(|_| Error::StartOver(SILENT))??;
        let number = connection.server_version();
        let (id, hazards) = (connection.id(), durability::hazards(number));
        let mut session = Self { id, connection: Some(connection), tag: String::new(), hazards, awaits_replica: false };

        let facts = "SELECT VERSION(), @@log_bin, LEFT(SHA2(DATABASE(), 256), 10)";
        let (version, has_binary_log, tag): (String, bool, String) = session.one(facts).await?;
        check_version(&version, number, has_binary_log).map_err(|why| Error::Setup(why.into()))?;
        session.run(SETTINGS).await?;
        Ok(Self { tag, ..session })
    }

    /// Fails unless this is still the same session of a server that takes writes, and whose commits until now are durable.
    /// A source that shuts down answers OK to commits that no replica has.
    pub async fn check(&mut self) -> Result<(), Error> {
        let hazards = self.hazards.iter().enumerate().map(|(at, (holds, _))| format!("WHEN {holds} THEN {at} "));
        let hazards = String::from_iter(hazards);
        let facts = format!("SELECT CONNECTION_ID(), @@read_only, CASE {hazards} END, {AWAITS_REPLICA}");
        let (id, is_read_only, hazard, awaits_replica): (u64, bool, Option<usize>, Option<bool>) =
            self.one(&facts).await?;
        let has_given_up = awaits_replica == Some(false)
            && (self.awaits_replica || self.one(&format!("SELECT {NEVER_FALLS_BACK}")).await?);
        self.awaits_replica |= awaits_replica == Some(true);
        if id as u32 != self.id {
            let why = "--url leads to a proxy that may share server connections among its clients. The shard's fence \
                       needs a connection of its own; give it the database's direct address";
            Err(Error::Setup(why.into()))
        } else if is_read_only {
            Err(Error::StartOver("MySQL is read-only"))
        } else if let Some(at) = hazard {
            Err(Error::Unsafe(self.hazards[at].1))
        } else if has_given_up {
            Err(Error::StartOver(UNREPLICATED))
        } else {
            Ok(())
        }
    }

    /// Sends statements as one message, of which the server skips the rest after an error. Gives the rows of all.
    async fn rows(&mut self, statements: &str) -> Result<Vec<Row>, Error> {
        let mut connection = self.connection.take().ok_or(Error::StartOver("the connection to MySQL is lost"))?;
        let read = async {
            let (mut results, mut rows) = (connection.query_iter(statements).await?, Vec::new());
            loop {
                // An error in the last statement is raised only by asking once more.
                let was_over = results.is_empty();
                while let Some(row) = results.next().await? {
                    rows.push(row);
                }
                if was_over {
                    return Ok::<_, mysql_async::Error>(rows);
                }
            }
        };
        let rows = timeout(SILENCE_TIMEOUT, read).await.map_err(|_| Error::StartOver(SILENT))?;
        if !rows.as_ref().is_err_and(mysql_async::Error::is_fatal) {
            self.connection = Some(connection);
        }
        Ok(rows?)
    }

    pub async fn run(&mut self, statements: &str) -> Result<(), Error> {
        self.rows(statements).await.map(drop)
    }

    /// Runs statements as one transaction. They are one message, unless that would be large.
    pub async fn transact(&mut self, statements: impl IntoIterator<Item = String>) -> Result<(), Error> {
        let mut message = String::from("BEGIN;");
        let send = async {
            for statement in statements {
                if message.len() > MESSAGE_BYTES {
                    self.run(&mem::take(&mut message)).await?;
                }
                message += &statement;
                message.push(';');
            }
            self.run(&(message + "COMMIT")).await
        };
        let result = send.await;
        if result.as_ref().is_err_and(|failure| error::code(failure).is_some()) {
            self.run("ROLLBACK").await?;
        }
        result
    }

    pub async fn all<T: FromRow>(&mut self, query: &str) -> Result<Vec<T>, Error> {
        let changed = |_| Error::Setup("one of the shard's own tables has been changed; restore it".into());
        self.rows(query).await?.into_iter().map(|row| T::from_row_opt(row).map_err(changed)).collect()
    }

    /// For a query that lacks its row only if `gavel_shard` does.
    pub async fn one<T: FromRow>(&mut self, query: &str) -> Result<T, Error> {
        self.all(query)
            .await?
            .pop()
            .ok_or(Error::StartOver("the row of gavel_shard has gone, as while a dump is loaded"))
    }
}

fn check_version(text: &str, number: (u16, u16, u16), has_binary_log: bool) -> Result<(), &'static str> {
    if text.contains("MariaDB") {
        Err("this is MariaDB, where XA COMMIT can succeed and commit nothing; branches need MySQL 8.0.29 or later")
    } else if number < (8, 0, 29) {
        Err("this MySQL keeps a prepared transaction attached to its session; upgrade it to 8.0.29 or later")
    } else if number == (8, 0, 29) && has_binary_log {
        Err(
            "a crash of MySQL 8.0.29 can leave XA transactions at odds with its binary log; upgrade it to 8.0.30 or later",
        )
    } else {
        Ok(())
    }
}

/// In hex, which needs no escapes.
pub fn literal(bytes: impl AsRef<[u8]>) -> String {
    let digits = bytes.as_ref().iter().flat_map(|byte| [byte >> 4, byte & 15]);
    format!("X'{}'", String::from_iter(digits.filter_map(|digit| char::from_digit(digit.into(), 16))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_whose_xa_is_unsafe_is_refused_by_name() {
        assert!(check_version("11.4.2-MariaDB-log", (11, 4, 2), false).unwrap_err().starts_with("this is MariaDB"));
        assert!(
            check_version("8.0.28", (8, 0, 28), false).is_err() && check_version("8.0.29", (8, 0, 29), true).is_err()
        );
        assert!(
            check_version("8.0.29", (8, 0, 29), false).is_ok() && check_version("8.0.30", (8, 0, 30), true).is_ok()
        );
    }
}
