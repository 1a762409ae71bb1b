//! Missing tables are installed in a new database, and awaited where a dump may be bringing them.

use super::*;

async fn start(cluster: &Cluster, url: &str, program: &str, options: &str) -> Process {
    let line = format!("{program} --url {url} {options}");
    let mut process =
        Process::start(cluster.command(line.split_whitespace()), cluster.site.path(&gavel_sdk::new_key()));
    let has_spoken =
        |output: String| ["is loading", "serving from", "relaying from"].iter().any(|it| output.contains(it));
    until("it waits, works or stops", async || process.has_exited() || has_spoken(process.output())).await;
    process
}

const ADAPTER: &str = "shard postgres --name bank --schema api";
const RELAY: &str = "outbox relay";

#[tokio::test]
async fn nothing_is_installed_at_any_point_of_a_load_through_psql() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let url = bank.server.url("postgres");
    drop((start(&cluster, &url, ADAPTER, "").await, start(&cluster, &url, RELAY, "").await));
    let mut dump = Command::new(gavel_postgres_rig::programs().unwrap().join("pg_dump"));
    dump.args(["--inserts", &url]);
    let dump = run(dump).await.exits(0).stdout;
    // Without the commands that are for psql itself.
    let dump = String::from_iter(dump.split_inclusive('\n').filter(|line| !line.starts_with('\\')));

    bank.execute("CREATE DATABASE copy").await;
    let load = bank.server.connect("copy").await.unwrap();
    load.batch_execute("SET application_name = psql").await.unwrap();
    let mut rest = &dump[..];
    for next in ["CREATE SCHEMA gavel;", "CREATE FUNCTION api.", "CREATE FUNCTION gavel.", "CREATE TABLE gavel."] {
        let loaded;
        (loaded, rest) = rest.split_at(rest.find(next).unwrap());
        load.batch_execute(loaded).await.unwrap();
        for program in [ADAPTER, RELAY] {
            assert_mentions(&start(&cluster, &bank.server.url("copy"), program, "").await.output(), &["is loading"]);
        }
        // From here on the catalog shows the load, whatever its program is called.
        load.batch_execute("RESET application_name").await.unwrap();
    }
    let _adapter = start(&cluster, &bank.server.url("copy"), ADAPTER, "").await;
    load.batch_execute(rest).await.unwrap();
    cluster.commit(alone("after", add(0, 1))).await;
}

#[tokio::test]
async fn an_open_psql_holds_up_no_first_start_once_there_are_tables_or_a_person_has_asked() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute("CREATE DATABASE empty").await;
    bank.execute("CREATE DATABASE schemas").await;
    bank.server
        .connect("schemas")
        .await
        .unwrap()
        .batch_execute("CREATE SCHEMA api; CREATE SCHEMA gavel")
        .await
        .unwrap();
    for (database, program) in [("postgres", ADAPTER), ("postgres", RELAY), ("empty", RELAY), ("schemas", ADAPTER)] {
        let (psql, url) = (bank.server.connect(database).await.unwrap(), bank.server.url(database));
        psql.batch_execute("SET application_name = psql").await.unwrap();
        if database != "postgres" {
            // It exits, so that nobody leaves it in a unit file, where it would also answer for a later load.
            let mut installing = start(&cluster, &url, program, "--install").await;
            assert!(installing.has_exited() && installing.exit().await.success(), "{}", installing.output());
        }
        assert_mentions(&start(&cluster, &url, program, "").await.output(), &["ing from"]);
    }
}

#[tokio::test]
async fn an_adapter_waits_for_a_load_that_has_yet_to_show_its_schema() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    for (database, before) in [("empty", "SET application_name = psql"), ("shared", "CREATE TABLE other ()")] {
        bank.execute(&format!("CREATE DATABASE {database}")).await;
        let load = bank.server.connect(database).await.unwrap();
        load.batch_execute(before).await.unwrap();
        load.batch_execute("BEGIN; CREATE SCHEMA api; CREATE TABLE accounts ()").await.unwrap();
        let adapter = start(&cluster, &bank.server.url(database), ADAPTER, "").await;
        assert_mentions(&adapter.output(), &["is loading"]);
        load.batch_execute("COMMIT").await.unwrap();
        until("it serves", async || adapter.output().contains("serving from")).await;
    }
}

#[tokio::test]
async fn tables_that_go_under_a_running_relay_are_not_installed_again() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let relay = start(&cluster, &bank.server.url("postgres"), RELAY, "").await;
    relay.signal(nix::sys::signal::Signal::SIGSTOP);
    bank.recreate_in("UTF8").await;
    relay.signal(nix::sys::signal::Signal::SIGCONT);
    let has_installed = async || bank.count("pg_namespace WHERE nspname = 'gavel'").await > 0;
    until("it waits or installs", async || relay.output().contains("have gone") || has_installed().await).await;
    assert!(!has_installed().await);
}
