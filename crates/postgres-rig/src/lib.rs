//! Throwaway PostgreSQL and MySQL servers, for tests and benchmarks. Each dies with the thread that started it.

pub mod mysql;

use std::{
    env,
    fs::{self, File},
    os::unix::fs::chown,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, Uid},
};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

const READY_WITHIN: Duration = Duration::from_secs(60);
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// The folder of PostgreSQL's server programs: `GAVEL_POSTGRES_BIN`, Debian's newest, or one on the `PATH`.
pub fn programs() -> Result<PathBuf> {
    let debian = (14..40).rev().map(|version| PathBuf::from(format!("/usr/lib/postgresql/{version}/bin")));
    let folders: Vec<PathBuf> = match env::var_os("GAVEL_POSTGRES_BIN") {
        Some(chosen) => vec![chosen.into()],
        None => debian.chain(env::split_paths(&env::var_os("PATH").unwrap_or_default())).collect(),
    };
    let found = folders.into_iter().find(|folder| folder.join("initdb").exists());
    found.context("there is no PostgreSQL server; run `apt install postgresql`, or set GAVEL_POSTGRES_BIN")
}

/// What tests and benchmarks do with a server of either kind.
#[expect(async_fn_in_trait, reason = "a server stays on the thread that started it")]
pub trait Database: Sized {
    /// Its word in `gavel shard`.
    const KIND: &str;

    /// Creates and starts one. `settings` are lines of its configuration file.
    async fn create(port: u16, settings: &str) -> Result<Self>;

    /// Returns once it has recovered and takes connections.
    async fn start(&mut self) -> Result<()>;

    /// Ends all its processes at once. What they had not written is lost, and the next start must recover.
    fn crash(&mut self);

    /// The URL of the database that it starts with.
    fn first_url(&self) -> String;

    /// Runs statements on a new connection to that database, and gives all their rows as text. Null is empty.
    async fn run(&self, statements: &str) -> Result<Vec<Vec<String>>>;

    /// The names of its prepared transactions.
    async fn prepared(&self) -> Result<Vec<String>>;

    /// The folder that has its `data` and its `log`.
    fn home(&self) -> &Path;

    /// Copies the data of a server that is down, for [`Database::restore`].
    fn back_up(&self) -> Result<()> {
        let status = Command::new("cp").args(["-a", "data", "backup"]).current_dir(self.home()).status()?;
        ensure!(status.success(), "cp ended with {status}");
        Ok(())
    }

    fn restore(&self) -> Result<()> {
        fs::remove_dir_all(self.home().join("data"))?;
        Ok(fs::rename(self.home().join("backup"), self.home().join("data"))?)
    }

    fn log(&self) -> String {
        fs::read_to_string(self.home().join("log")).unwrap_or_default()
    }
}

/// A PostgreSQL server on loopback, with its data in the temporary directory.
pub struct Server {
    pub port: u16,
    process: Option<Child>,
    home: TempDir,
}

impl Database for Server {
    const KIND: &str = "postgres";

    async fn create(port: u16, settings: &str) -> Result<Self> {
        let mut server = Self::without_data(port)?;
        let options = "-D data -U postgres -A trust -E UTF8 --no-locale --no-sync".split(' ');
        let status = server.command("initdb")?.args(options).status().context("cannot run setpriv, from util-linux")?;
        ensure!(status.success(), "initdb failed: {}", server.log());
        let place = format!("port = {port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''");
        fs::write(server.home.path().join("data/postgresql.conf"), format!("{place}\n{settings}\n"))?;
        server.start().await?;
        Ok(server)
    }

    async fn start(&mut self) -> Result<()> {
        self.process = Some(self.command("postgres")?.args(["-D", "data"]).spawn()?);
        let started = Instant::now();
        while self.connect("postgres").await.is_err() {
            let has_ended = self.process.as_mut().is_some_and(|process| !matches!(process.try_wait(), Ok(None)));
            ensure!(!has_ended && started.elapsed() < READY_WITHIN, "PostgreSQL did not start: {}", self.log());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    fn crash(&mut self) {
        if let Some(mut process) = self.process.take()
            && matches!(process.try_wait(), Ok(None))
        {
            let _ = kill(Pid::from_raw(process.id().cast_signed()), Signal::SIGQUIT);
            let _ = process.wait();
        }
    }

    fn first_url(&self) -> String {
        self.url("postgres")
    }

    async fn run(&self, statements: &str) -> Result<Vec<Vec<String>>> {
        let messages = self.connect("postgres").await?.simple_query(statements).await?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).unwrap_or_default().into()).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }

    async fn prepared(&self) -> Result<Vec<String>> {
        Ok(self.run("SELECT gid FROM pg_prepared_xacts").await?.concat())
    }

    fn home(&self) -> &Path {
        self.home.path()
    }
}

impl Server {
    fn without_data(port: u16) -> Result<Self> {
        let home = TempDir::with_prefix("gavel-postgres-")?;
        if Uid::effective().is_root() {
            chown(home.path(), Some(NOBODY), Some(NOBODY))?;
        }
        Ok(Self { port, process: None, home })
    }

    /// Starts a copy that follows this server.
    pub async fn standby(&self, port: u16) -> Result<Self> {
        let mut standby = Self::without_data(port)?;
        let options = "-D data -R -c fast --no-sync -d".split(' ');
        let status = standby.command("pg_basebackup")?.args(options).arg(self.url("postgres")).status()?;
        ensure!(status.success(), "pg_basebackup failed: {}", standby.log());
        let settings = standby.home.path().join("data/postgresql.conf");
        fs::write(&settings, format!("{}port = {port}\n", fs::read_to_string(&settings)?))?;
        standby.start().await?;
        Ok(standby)
    }

    /// The command for a PgBouncer in front of this server. `settings` are lines of its own section.
    pub fn pooler(&self, port: u16, settings: &str) -> Result<Command> {
        let file = self.home.path().join(format!("pooler-{port}.ini"));
        let databases = format!("[databases]\npostgres = host=127.0.0.1 port={} user=postgres", self.port);
        let place = format!("listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = any");
        fs::write(&file, format!("{databases}\n[pgbouncer]\n{place}\n{settings}\n"))?;
        let debian = PathBuf::from("/usr/sbin/pgbouncer");
        let mut command = self.unprivileged(if debian.exists() { debian } else { "pgbouncer".into() })?;
        command.arg(file);
        Ok(command)
    }

    /// Sends a signal to the server and to every process that it has started.
    pub fn signal_all(&self, signal: Signal) {
        let Some(pid) = self.process.as_ref().map(Child::id) else { return };
        let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
        for child in children.split_whitespace().filter_map(|child| child.parse().ok()) {
            let _ = kill(Pid::from_raw(child), signal);
        }
    }

    fn command(&self, program: &str) -> Result<Command> {
        self.unprivileged(programs()?.join(program))
    }

    fn unprivileged(&self, program: PathBuf) -> Result<Command> {
        let mut command = Command::new("setpriv");
        if Uid::effective().is_root() {
            command.args([format!("--reuid={NOBODY}"), format!("--regid={NOBODY}"), "--clear-groups".into()]);
        }
        let log = File::options().create(true).append(true).open(self.home.path().join("log"))?;
        command.arg("--pdeathsig=QUIT").arg(program);
        command.current_dir(self.home.path()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    pub fn url(&self, database: &str) -> String {
        format!("postgres://postgres@127.0.0.1:{}/{database}", self.port)
    }

    pub async fn connect(&self, database: &str) -> Result<Client> {
        let (client, connection) = tokio_postgres::connect(&self.url(database), NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.crash();
    }
}
