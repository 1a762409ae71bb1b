//! What can stand between the adapter and its database: a pooler, a silent server, and a choice of copies.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::net::{TcpListener, TcpStream};

use super::*;

impl Bank {
    /// PgBouncer, and the URL that leads through it.
    pub(super) async fn pooler(&self, cluster: &Cluster, nth: u16, settings: &str) -> (Process, String) {
        let port = cluster.site.first_port + 65 + nth;
        let process = Process::start(self.server.pooler(port, settings).unwrap(), cluster.site.path("pooler.log"));
        until("the pooler listens", async || TcpStream::connect(("127.0.0.1", port)).await.is_ok()).await;
        (process, format!("postgres://postgres@127.0.0.1:{port}/postgres"))
    }

    /// A synchronous standby, and a URL that lists both.
    pub(super) async fn standby(&self, cluster: &Cluster) -> (Self, String) {
        let standby = Self { name: self.name, server: self.server.standby(self.server.port + 1).await.unwrap() };
        self.execute("ALTER SYSTEM SET synchronous_standby_names = '*'").await;
        self.execute("SELECT pg_reload_conf()").await;
        until("it is synchronous", async || self.count("pg_stat_replication WHERE sync_state = 'sync'").await == 1)
            .await;
        let hosts = [60, 61].map(|nth| cluster.site.address(nth)).join(",");
        (standby, format!("postgres://postgres@{hosts}/postgres?connect_timeout=1"))
    }
}

#[tokio::test]
async fn a_pooler_that_shares_backends_is_refused_before_it_disturbs_anything() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let (_pooler, url) = bank.pooler(&cluster, 0, "pool_mode = session").await;
    let _adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, "--connections 4")).await;
    let sharing =
        ["pool_mode = transaction", "pool_mode = transaction\nserver_round_robin = 1", "pool_mode = statement"];
    for (nth, settings) in (1..).zip(sharing) {
        let (_pooler, url) = bank.pooler(&cluster, nth, settings).await;
        // Other clients have left it with backends to choose from.
        let busy = async || {
            let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
            tokio::spawn(connection);
            client.batch_execute("SELECT pg_sleep(0.3)").await.unwrap();
        };
        tokio::join!(busy(), busy(), busy(), busy(), busy());
        run(bank.command_at(&cluster, &url, "")).await.complains(1, &["pooler", "direct"]);
        cluster.commit(alone(&format!("beside-{nth}"), add(0, 1))).await;
    }
    assert_eq!(bank.balance(0).await, 103);
}

#[tokio::test]
async fn nothing_runs_on_a_backend_that_has_lost_its_session() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute("CREATE FUNCTION api.forget() RETURNS text RETURN set_config('gavel.backend', 'other', false)").await;
    let adapter = bank.adapter(&cluster, "--connections 2").await;
    cluster.commit(alone("before", add(0, 1))).await;
    cluster.commit(alone("forget", json!({"function": "forget"}))).await;
    cluster.commit(alone("after", add(0, 1))).await;
    assert_mentions(&adapter.output(), &["a pooler has moved it"]);
    assert_eq!(bank.balance(0).await, 102);
}

#[tokio::test]
async fn a_host_that_accepts_and_says_nothing_is_passed_over() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let _silent = TcpListener::bind(cluster.site.address(64)).await.unwrap();
    let hosts = [64, 60].map(|nth| cluster.site.address(nth)).join(",");
    let url = format!("postgres://postgres@{hosts}/postgres?connect_timeout=1");
    let _adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, "")).await;
    cluster.commit(alone("works", add(0, 1))).await;
}

#[tokio::test]
async fn a_primary_that_is_frozen_or_has_lost_its_standby_is_left_for_the_promoted_one() {
    for (is_frozen, complaint) in [(true, "does not answer"), (false, "has been promoted")] {
        let cluster = Cluster::start(SMALL_CLUSTER).await;
        let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
        let (standby, url) = bank.standby(&cluster).await;
        let adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, "--connections 2")).await;
        cluster.commit(alone("before", add(0, 1))).await;
        if is_frozen {
            bank.server.signal_all(SIGSTOP);
        }
        standby.execute("SELECT pg_promote()").await;
        let outcome = cluster.client().submit_transaction(alone("after", add(0, 10)), TransactionWait::Applied).await;
        bank.server.signal_all(SIGCONT);
        assert!(outcome.unwrap().applied, "{}", adapter.output());
        assert_eq!(standby.balance(0).await, 111);
        assert_mentions(&adapter.output(), &[complaint]);
    }
}

#[tokio::test]
async fn a_primary_that_has_lost_its_standby_is_left_although_it_refuses_new_connections() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, &format!("{SETTINGS}\nmax_connections = 12")).await;
    let (standby, url) = bank.standby(&cluster).await;
    let adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, "--connections 2")).await;
    cluster.commit(alone("before", add(0, 1))).await;
    standby.execute("SELECT pg_promote()").await;
    // As other programs' do, once none of their commits returns.
    let mut hung = Vec::new();
    for _ in 0..20 {
        hung.extend(bank.server.connect("postgres").await);
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    assert!(hung.len() < 12);
    let outcome = cluster.client().submit_transaction(alone("after", add(0, 10)), TransactionWait::Applied).await;
    assert!(outcome.is_ok_and(|outcome| outcome.applied), "{}", adapter.output());
    assert_eq!(standby.balance(0).await, 111);
    assert_mentions(&adapter.output(), &["too many clients", "has been promoted"]);
}

#[tokio::test]
async fn a_slow_server_is_waited_for() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let url = format!("{}?connect_timeout=2", bank.server.url("postgres"));
    let adapter = bank.serve(&cluster, bank.command_at(&cluster, &url, "--connections 2")).await;
    let blocker = bank.server.connect("postgres").await.unwrap();
    blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
    cluster.client().submit_transaction(alone("slow", add(0, 1)), TransactionWait::Saved).await.unwrap();
    until("it says what it waits for", async || adapter.output().contains("waiting for PostgreSQL")).await;
    blocker.batch_execute("ROLLBACK").await.unwrap();
    cluster.commit(alone("slow", add(0, 1))).await;
    assert!(!adapter.output().contains("still trying"), "{}", adapter.output());
}

#[tokio::test]
async fn a_port_in_the_query_takes_the_place_of_the_hosts() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (meant, other) =
        (Bank::create(&cluster, "bank", 0, SETTINGS).await, Bank::create(&cluster, "bank", 1, SETTINGS).await);
    let url = format!("{}?port={}", other.server.url("postgres"), meant.server.port);
    let _adapter = meant.serve(&cluster, meant.command_at(&cluster, &url, "")).await;
    cluster.commit(alone("t", add(0, 1))).await;
    assert_eq!([meant.balance(0).await, other.balance(0).await], [101, 100]);
}
