//! A connection that is known to be one server process, which PostgreSQL calls a backend.
//!
//! The fence, the timeouts and the prepared statements all belong to a backend, and a pooler in transaction mode gives
//! each transaction whichever is free. So a connection marks its backend with a random setting. Two connections are
//! compared before anything is changed, which finds such a pooler, and each transaction after that checks the mark.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use tokio::time::timeout;
use tokio_postgres::{
    Client, Row, SimpleQueryMessage, SimpleQueryRow,
    types::{ToSql, Type},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Error, Settings,
    address::{Address, silence_timeout},
};

/// What `gavel.is_backend` raises.
pub const OTHER_BACKEND: &str = "GV001";

/// On the role's own path, a function that another role has planted can fit a call better than PostgreSQL's does.
pub const SAFE_PATH: &str = "search_path = pg_catalog, pg_temp";

/// Payloads are bound as parameters. Only a privileged role can keep those out of the log of slow statements, and an
/// administrator who has chosen a limit for that is obeyed.
pub const LOG_NO_PARAMETERS: &str = "SET log_parameter_max_length_on_error = 0; DO $$ BEGIN
    PERFORM pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings
    WHERE name OPERATOR(pg_catalog.=) 'log_parameter_max_length' AND source OPERATOR(pg_catalog.=) 'default';
    EXCEPTION WHEN insufficient_privilege THEN NULL; END $$";

pub type Attempt<T> = Result<T, tokio_postgres::Error>;

/// How many requests of the connections that share it await their answers.
#[derive(Clone, Default)]
pub struct InFlight(Arc<AtomicUsize>);

impl InFlight {
    pub fn is_empty(&self) -> bool {
        self.0.load(Ordering::Relaxed) == 0
    }

    /// A request that is dropped stays counted, which costs only probes.
    async fn count<T>(&self, request: impl Future<Output = T>) -> T {
        self.0.fetch_add(1, Ordering::Relaxed);
        let answer = request.await;
        self.0.fetch_sub(1, Ordering::Relaxed);
        answer
    }
}

pub struct Backend {
    client: Client,
    _connection: AbortOnDropHandle<()>,
    pub address: Address,
    /// Tells one run of one server from another.
    pub server_started: String,
    pub pid: i32,
    /// Hex digits.
    pub mark: String,
    pub in_flight: InFlight,
}

impl Backend {
    pub async fn connect(address: &Address, settings: &Settings) -> Result<Self, Error> {
        let (client, connection) = address.log_in(&settings.server).await?;
        let mark = format!("{:016x}", fastrand::u64(..));
        // In this order, so that the earlier mark is read before it is replaced.
        let introduce = format!(
            "SELECT coalesce(pg_catalog.current_setting('gavel.backend', true), ''), pg_catalog.pg_backend_pid(),
                extract(epoch FROM pg_catalog.pg_postmaster_start_time())::pg_catalog.text,
                pg_catalog.set_config('gavel.backend', '{mark}', false)"
        );
        let answer = timeout(silence_timeout(&settings.server), client.query_typed_one(&introduce, &[])).await;
        let row = answer.map_err(|_| Error::Silent(address.to_string()))??;
        if !row.get::<_, &str>(0).is_empty() {
            return Err(Error::Pooler);
        }
        let (address, in_flight) = (address.clone(), InFlight::default());
        Ok(Self {
            client,
            _connection: connection,
            address,
            server_started: row.get(2),
            pid: row.get(1),
            mark,
            in_flight,
        })
    }

    /// Fails on a pooler that lends backends by the transaction. One that lends the most recently used gives the
    /// second connection the first one's backend. One that lends them in turn gives the first connection another.
    pub async fn check_for_pooler(&self, settings: &Settings) -> Result<(), Error> {
        let other = Self::connect(&self.address, settings).await?;
        for backend in [self, self, &other] {
            if backend.value("SELECT current_setting('gavel.backend', true)").await?.as_ref() != Some(&backend.mark) {
                return Err(Error::Pooler);
            }
        }
        Ok(())
    }

    /// An SQL condition that is true on this backend, and an error on any other.
    pub fn condition(&self) -> String {
        format!("gavel.is_backend('{}')", self.mark)
    }

    /// Runs statements as one transaction, on this backend or not at all.
    pub async fn execute(&self, statements: &str) -> Attempt<()> {
        self.execute_unchecked(&format!("SELECT {}; {statements}", self.condition())).await.map(drop)
    }

    /// Runs a query on this backend or not at all.
    pub async fn query(&self, query: &str, parameters: &[(&(dyn ToSql + Sync), Type)]) -> Attempt<Vec<Row>> {
        self.query_unchecked(&format!("SELECT * FROM ({query}) checked WHERE {}", self.condition()), parameters).await
    }

    /// The first column of a query's last row. It is run on the [`SAFE_PATH`], and leaves the session alone.
    pub async fn value(&self, query: &str) -> Attempt<Option<String>> {
        let answer = self.execute_unchecked(&format!("SET LOCAL {SAFE_PATH}; {query}")).await?;
        Ok(last_row(&answer).and_then(|row| row.get(0)).map(String::from))
    }

    /// For what holds its own check, means the same on any backend, or can share a transaction with nothing.
    pub async fn execute_unchecked(&self, statements: &str) -> Attempt<Vec<SimpleQueryMessage>> {
        self.in_flight.count(self.client.simple_query(statements)).await
    }

    /// As [`Backend::execute_unchecked`]. It is one exchange with the server, and leaves no named statement there.
    pub async fn query_unchecked(&self, query: &str, parameters: &[(&(dyn ToSql + Sync), Type)]) -> Attempt<Vec<Row>> {
        self.in_flight.count(self.client.query_typed(query, parameters)).await
    }
}

pub fn last_row(answer: &[SimpleQueryMessage]) -> Option<&SimpleQueryRow> {
    answer.iter().rev().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row),
        _ => None,
    })
}
