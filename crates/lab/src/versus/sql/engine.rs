//! What differs between PostgreSQL and MySQL.

use anyhow::Result;
use gavel_postgres_rig::{Database, Server, mysql};
use mysql_async::{Conn, prelude::Queryable};
use tokio_postgres::Client;

pub trait Engine: Database + 'static {
    /// Syncing stays on, as it is by default.
    const SETTINGS: &str;
    const COMMIT: &str;
    type Connection: Send;

    /// Makes the accounts afresh.
    async fn reset(&self, rows: u32) -> Result<()>;

    async fn open(&self) -> Result<Self::Connection>;

    /// The SQL that adds to a row, and prepares that under a client's number.
    fn prepare(number: u32, row: u32, amount: i64) -> String;

    fn execute(connection: &mut Self::Connection, statements: &str) -> impl Future<Output = Result<()>> + Send;
}

impl Engine for Server {
    const SETTINGS: &str =
        "max_connections = 600\nmax_prepared_transactions = 4096\nshared_buffers = 512MB\nmax_wal_size = 1GB";
    const COMMIT: &str = "COMMIT PREPARED";
    type Connection = Client;

    async fn reset(&self, rows: u32) -> Result<()> {
        let fill = format!("INSERT INTO api.accounts SELECT generate_series(0, {rows} - 1)");
        for statements in [include_str!("accounts.sql"), &fill, "VACUUM ANALYZE api.accounts", "CHECKPOINT"] {
            self.run(statements).await?;
        }
        Ok(())
    }

    async fn open(&self) -> Result<Client> {
        let client = self.connect("postgres").await?;
        client.batch_execute("PREPARE add(int, bigint) AS SELECT api.add($1, $2)").await?;
        Ok(client)
    }

    fn prepare(number: u32, row: u32, amount: i64) -> String {
        format!("BEGIN; EXECUTE add({row}, {amount}); PREPARE TRANSACTION '{number}'")
    }

    async fn execute(connection: &mut Client, statements: &str) -> Result<()> {
        Ok(connection.batch_execute(statements).await?)
    }
}

impl Engine for mysql::Server {
    const SETTINGS: &str = "max_connections = 600\ninnodb_buffer_pool_size = 512M\nloose_innodb_log_file_size = 512M";
    const COMMIT: &str = "XA COMMIT";
    type Connection = Conn;

    async fn reset(&self, rows: u32) -> Result<()> {
        let ids = Vec::from_iter((0..rows).map(|id| format!("({id})"))).join(",");
        self.run(&format!("{} INSERT INTO api.accounts (id) VALUES {ids}", include_str!("accounts.mysql.sql"))).await?;
        Ok(())
    }

    async fn open(&self) -> Result<Conn> {
        self.connect("shop").await
    }

    fn prepare(number: u32, row: u32, amount: i64) -> String {
        format!("XA START '{number}'; CALL api.add_directly({row}, {amount}); XA END '{number}'; XA PREPARE '{number}'")
    }

    async fn execute(connection: &mut Conn, statements: &str) -> Result<()> {
        Ok(connection.query_drop(statements).await?)
    }
}
