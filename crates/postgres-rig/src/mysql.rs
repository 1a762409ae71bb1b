//! Throwaway servers of Debian's MariaDB, or of the MySQL whose `mysqld` is named by `GAVEL_MYSQLD`.

use std::{
    env,
    ffi::OsString,
    fs::{self, File},
    path::Path,
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use mysql_async::{Conn, Row, prelude::Queryable};
use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, Uid},
};
use tempfile::TempDir;

use crate::{Database, READY_WITHIN};

pub struct Server {
    pub port: u16,
    process: Option<Child>,
    home: TempDir,
}

impl Server {
    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &self.process {
            let _ = kill(Pid::from_raw(process.id().cast_signed()), signal);
        }
    }

    fn command(&self, program: OsString) -> Result<Command> {
        let mut command = Command::new("setpriv");
        let log = File::options().create(true).append(true).open(self.home().join("log"))?;
        command.arg("--pdeathsig=KILL").arg(program).arg(format!("--defaults-file={}/my.cnf", self.home().display()));
        command.args(Uid::effective().is_root().then_some("--user=root")).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    pub async fn connect(&self, database: &str) -> Result<Conn> {
        Ok(Conn::from_url(format!("mysql://root@127.0.0.1:{}/{database}?prefer_socket=false", self.port)).await?)
    }
}

impl Database for Server {
    const KIND: &str = "mysql";

    async fn create(port: u16, settings: &str) -> Result<Self> {
        let mut server = Self { port, process: None, home: TempDir::with_prefix("gavel-mysql-")? };
        let home = server.home().display();
        let place = format!("datadir = {home}/data\ntmpdir = {home}\nsocket = {home}/socket\nport = {port}");
        let rest = "bind_address = 127.0.0.1\nloose_mysqlx = 0\ncharacter_set_server = utf8mb4\nloose_innodb_log_file_size = 8M";
        fs::write(server.home().join("my.cnf"), format!("[mysqld]\n{place}\n{rest}\n{settings}\n"))?;

        let (program, options) = match env::var_os("GAVEL_MYSQLD") {
            Some(mysqld) => (mysqld, "--initialize-insecure"),
            None => ("mariadb-install-db".into(), "--auth-root-authentication-method=normal --skip-test-db"),
        };
        let status = server.command(program)?.args(options.split(' ')).status()?;
        ensure!(status.success(), "no server was made; run `apt install mariadb-server`: {}", server.log());
        server.start().await?;
        server.connect("mysql").await?.query_drop("CREATE DATABASE shop").await?;
        Ok(server)
    }

    async fn start(&mut self) -> Result<()> {
        self.process = Some(self.command(env::var_os("GAVEL_MYSQLD").unwrap_or("/usr/sbin/mariadbd".into()))?.spawn()?);
        let started = Instant::now();
        while self.connect("mysql").await.is_err() {
            let has_ended = self.process.as_mut().is_some_and(|process| !matches!(process.try_wait(), Ok(None)));
            ensure!(!has_ended && started.elapsed() < READY_WITHIN, "MySQL did not start: {}", self.log());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    fn crash(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    fn first_url(&self) -> String {
        format!("mysql://root@127.0.0.1:{}/shop", self.port)
    }

    async fn run(&self, statements: &str) -> Result<Vec<Vec<String>>> {
        let mut connection = self.connect("shop").await?;
        let (mut results, mut rows) = (connection.query_iter(statements).await?, Vec::<Row>::new());
        while !results.is_empty() {
            rows.extend(results.collect().await?);
        }
        results.drop_result().await?;
        connection.disconnect().await?;
        let texts = |row: &Row| {
            (0..row.len()).map(|at| row.get::<Option<String>, _>(at).flatten().unwrap_or_default()).collect()
        };
        Ok(rows.iter().map(texts).collect())
    }

    async fn prepared(&self) -> Result<Vec<String>> {
        Ok(self.run("XA RECOVER").await?.into_iter().filter_map(|mut row| row.pop()).collect())
    }

    fn home(&self) -> &Path {
        self.home.path()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.crash();
    }
}
