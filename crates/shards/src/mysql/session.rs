//! One connection, to a server that takes writes and keeps them.

use std::time::Duration;

use mysql_async::{
    Conn, Opts, Row,
    prelude::{FromRow, Queryable},
};
use tokio::time::timeout;

use crate::sql::Error;

/// How long a server may take over a login or a probe before it counts as silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub type Attempt<T> = Result<T, mysql_async::Error>;

/// The servers' error numbers.
pub mod code {
    pub const NO_SUCH_SESSION: u16 = 1094;
    pub const LOCK_TIMEOUT: u16 = 1205;
    pub const UNKNOWN_XID: u16 = 1397;
    /// A deadlock, in two forms, and a row that has changed since the snapshot.
    pub const CONFLICT: &[u16] = &[1213, 1614, 1020];
    /// An XA transaction has been rolled back: for no given reason, for a timeout, or for a deadlock.
    pub const ROLLED_BACK: &[u16] = &[1402, 1613, 1614];
    /// The server is shutting down, or has killed the connection.
    pub const DISCONNECTED: &[u16] = &[1053, 1152, 1927, 3169];
    /// A shortage of disk, memory, connections or locks; a read-only server; a failed commit; a cancellation or a timeout.
    pub const PASSING: &[u16] =
        &[1021, 1037, 1038, 1040, 1041, 1114, 1135, 1203, 1206, 1226, 1637, 1290, 1836, 1180, 1317, 1969, 3024];

    /// It is 0 for an error that is not the server's.
    pub fn of(error: &mysql_async::Error) -> u16 {
        if let mysql_async::Error::Server(refusal) = error { refusal.code } else { 0 }
    }
}

pub fn explain(error: &mysql_async::Error) -> String {
    match error {
        mysql_async::Error::Server(refusal) => format!("{} (error {})", refusal.message, refusal.code),
        other => other.to_string(),
    }
}

impl From<mysql_async::Error> for Error {
    fn from(error: mysql_async::Error) -> Self {
        let passing = [&[0, code::LOCK_TIMEOUT], code::CONFLICT, code::DISCONNECTED, code::PASSING];
        let text = format!("MySQL: {}", explain(&error));
        if passing.concat().contains(&code::of(&error)) { Self::Interrupted(text) } else { Self::Setup(text) }
    }
}

/// In hex, which means the same in every `sql_mode`.
pub fn bytes_literal(bytes: impl AsRef<[u8]>) -> String {
    format!("X'{}'", hex::encode(bytes))
}

pub fn text_literal(text: &str) -> String {
    format!("_utf8mb4 {}", bytes_literal(text))
}

pub fn identifier(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

pub async fn unless_silent<T>(address: &Opts, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let (host, port) = (address.ip_or_hostname(), address.tcp_port());
    let silent = |_| Error::Unresponsive(format!("MySQL at {host}, port {port} does not answer"));
    timeout(SILENCE_TIMEOUT, request).await.map_err(silent)?
}

pub struct Session(Conn);

impl Session {
    pub async fn connect(address: &Opts) -> Result<Self, Error> {
        let log_in = async {
            let mut session = Self(Conn::new(address.clone()).await?);
            // Whatever the server's own defaults.
            let settings = "SET NAMES utf8mb4; SET autocommit = 1, completion_type = 0, wait_timeout = 31536000,
                sql_safe_updates = 0, sql_select_limit = 18446744073709551615, sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION'";
            session.run(settings).await?;
            session.check().await?;
            Ok(session)
        };
        unless_silent(address, log_in).await
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn version(&self) -> (u16, u16, u16) {
        self.0.server_version()
    }

    /// Fails unless the server takes writes, and its commits are durable.
    pub async fn check(&mut self) -> Result<(), Error> {
        self.run_and_check("").await
    }

    /// The same, after some statements. No session can choose its own durability, and the server's can change at any time.
    pub async fn run_and_check(&mut self, statements: &str) -> Result<(), Error> {
        let facts = "SELECT CONNECTION_ID(), @@read_only + 0 <> 0,
            @@innodb_flush_log_at_trx_commit IN (1, 3) AND (@@sync_binlog = 1 OR NOT @@log_bin)";
        let (id, is_read_only, is_durable): (u64, bool, bool) = self.one(&format!("{statements} {facts}")).await?;
        if id as u32 != self.id() {
            let why = "--url leads to a proxy that may share server connections among its clients. The shard's fence \
                       needs connections of its own; give it the database's direct address";
            Err(Error::Setup(why.into()))
        } else if is_read_only {
            Err(Error::Unresponsive("MySQL is read-only".into()))
        } else if !is_durable {
            let why = "a crash could undo this server's commits; set innodb_flush_log_at_trx_commit = 1 and, if it \
                       has a binary log, sync_binlog = 1";
            Err(Error::Setup(why.into()))
        } else {
            Ok(())
        }
    }

    /// Sends statements as one message, of which the server skips the rest after an error. Gives the last row.
    pub async fn run(&mut self, statements: &str) -> Attempt<Option<Row>> {
        let (mut results, mut last) = (self.0.query_iter(statements).await?, None);
        loop {
            // An error in the last statement is raised only by asking once more.
            let was_over = results.is_empty();
            while let Some(row) = results.next().await? {
                last = Some(row);
            }
            if was_over {
                return Ok(last);
            }
        }
    }

    pub async fn one<T: FromRow>(&mut self, statements: &str) -> Result<T, Error> {
        read(self.run(statements).await?)
    }

    pub async fn all<T: FromRow>(&mut self, query: &str) -> Result<Vec<T>, Error> {
        self.0.query::<Row, _>(query).await?.into_iter().map(Some).map(read).collect()
    }
}

pub fn read<T: FromRow>(row: Option<Row>) -> Result<T, Error> {
    let changed = || Error::Setup("one of the shard's own tables has been changed; restore it".into());
    row.and_then(|row| T::from_row_opt(row).ok()).ok_or_else(changed)
}
