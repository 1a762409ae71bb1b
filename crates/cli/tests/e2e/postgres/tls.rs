//! TLS between the adapter and its database.

use std::time::Duration;

use gavel_trust::{Authority, REPLICA_FILE};

use super::*;

async fn install_certificate(bank: &Bank, authority: &mut Authority, host: &str) {
    authority.issue_certificate("bank", &[host.into()], Duration::from_secs(86_400)).unwrap();
    let pem = std::fs::read_to_string(authority.folder_of("bank").join(REPLICA_FILE)).unwrap();
    bank.execute(&format!(
        "COPY (SELECT string_to_table('{pem}', E'\\n')) TO PROGRAM 'umask 077; tee server.key >server.crt'"
    ))
    .await;
    bank.execute("ALTER SYSTEM SET ssl = on").await;
    bank.execute("SELECT pg_reload_conf()").await;
}

#[tokio::test]
async fn sslmode_says_how_far_the_server_is_checked() {
    let cluster = Cluster::start(&format!("--secure {SMALL_CLUSTER}")).await;
    let token = cluster.site.arg("bank.token");
    cluster.cli(&format!("token create --role shard --name bank --out {token}")).await.exits(0);
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let start = |query: &str| {
        let url = format!("{}?{query}", bank.server.url("postgres"));
        let line = format!("shard postgres --name bank --schema api --token-file {token} --url {url}");
        Process::start(cluster.command(line.split(' ')), cluster.site.path(&gavel_sdk::new_key()))
    };
    let until_said =
        async |adapter: &Process, words: &str| until(words, async || adapter.output().contains(words)).await;
    until_said(&start("sslmode=require"), "does not support TLS").await;
    let only_ca = format!("sslrootcert={}", cluster.site.arg("dev/authority/ca.pem"));
    until_said(&start(&only_ca), "does not support TLS").await;
    until_said(&start("sslmode=verify-full"), "needs sslrootcert").await;

    // A certificate for some other host than the one in the URL, and then for that.
    let mut authority = Authority::create(&cluster.site.path("database"), "database").unwrap();
    let (right_ca, wrong_ca) = (authority.ca_file(), cluster.site.path("dev/authority/ca.pem"));
    let mut install = async |host: &str| install_certificate(&bank, &mut authority, host).await;
    let verifying = |mode: &str, ca: &std::path::Path| start(&format!("sslmode={mode}&sslrootcert={}", ca.display()));
    install("db.example").await;
    until_said(&verifying("verify-ca", &wrong_ca), "UnknownIssuer").await;
    until_said(&verifying("verify-full", &right_ca), "not valid for name").await;
    until_said(&verifying("verify-ca", &right_ca), "serving from").await;
    until_said(&start("sslmode=require"), "serving from").await;
    install("127.0.0.1").await;
    let adapter = verifying("verify-full", &right_ca);
    until_said(&adapter, "serving from").await;

    apply(&cluster, alone("t", add(1, 5))).await;
    let adapters = "pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'gavel bank'";
    assert!(bank.count(adapters).await > 0 && bank.count(&format!("{adapters} AND NOT ssl")).await == 0);
}

#[tokio::test]
async fn certificates_that_psql_takes_are_taken_and_still_checked() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let script =
        "set -e; key='-newkey rsa:2048 -nodes'; sign='x509 -req -in server.csr -CA ca.crt -CAkey ca.key -set_serial 1'
        openssl req -x509 $key -subj /CN=root -keyout ca.key -out ca.crt
        openssl req -new $key -subj /CN=localhost -keyout server.key -out server.csr
        openssl req -x509 -key server.key -subj /CN=localhost -out self.crt
        openssl $sign -out old.crt
        openssl $sign -extfile <(echo basicConstraints=CA:FALSE) -out common.crt
        openssl $sign -extfile <(echo subjectAltName=DNS:elsewhere) -out renamed.crt";
    let mut make = Command::new("bash");
    make.args(["-c", script]).current_dir(cluster.site.path(""));
    run(make).await.exits(0);

    for (certificate, version, host, root, expected) in [
        ("old", "TLSv1.2", "localhost", None, "serving from"),
        ("old", "TLSv1.3", "localhost", None, "serving from"),
        ("common", "TLSv1.2", "localhost", Some("ca"), "serving from"),
        ("common", "TLSv1.3", "127.0.0.1", Some("ca"), "not valid for name"),
        ("renamed", "TLSv1.3", "localhost", Some("ca"), "not valid for name"),
        ("self", "TLSv1.3", "localhost", Some("self"), "serving from"),
        ("self", "TLSv1.3", "localhost", Some("ca"), "invalid peer certificate"),
    ] {
        let read = |name: &str| std::fs::read_to_string(cluster.site.path(name)).unwrap();
        let pem = read("server.key") + &read(&format!("{certificate}.crt"));
        let install = "TO PROGRAM 'umask 077; tee server.key >server.crt'";
        bank.execute(&format!("COPY (SELECT string_to_table('{pem}', E'\\n')) {install}")).await;
        bank.reload("ssl", "on").await;
        bank.reload("ssl_max_protocol_version", version).await;

        let verify = |root| format!("verify-full&sslrootcert={}", cluster.site.arg(&format!("{root}.crt")));
        let mode = root.map_or("require".into(), verify);
        let url = format!("postgres://postgres@{host}:{}/postgres?sslmode={mode}", bank.server.port);
        let adapter = Process::start(bank.command_at(&cluster, &url, ""), cluster.site.path(&gavel_sdk::new_key()));
        until(&format!("{certificate}: {expected}"), async || adapter.output().contains(expected)).await;
    }
}

#[tokio::test]
async fn a_server_is_checked_whenever_psql_would_check_it() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let [mut own, other] = ["own", "other"].map(|name| Authority::create(&cluster.site.path(name), name).unwrap());
    install_certificate(&bank, &mut own, "db.example").await;
    std::fs::create_dir(cluster.site.path(".postgresql")).unwrap();
    std::fs::copy(other.ca_file(), cluster.site.path(".postgresql/root.crt")).unwrap();
    for (mode, variable, value, expected) in [
        ("require", "HOME", cluster.site.path(""), "UnknownIssuer"),
        ("verify-full", "PGSSLROOTCERT", own.ca_file(), "not valid for name"),
        ("verify-ca", "PGSSLROOTCERT", own.ca_file(), "serving from"),
    ] {
        let mut command = bank.command(&cluster, "");
        command.env("PGSSLMODE", mode).env(variable, value);
        let adapter = Process::start(command, cluster.site.path(mode));
        until(expected, async || [expected, "serving from"].iter().any(|it| adapter.output().contains(it))).await;
        assert_mentions(&adapter.output(), &[expected]);
    }
}

#[tokio::test]
async fn the_systems_roots_vouch_for_a_server_only_under_its_own_name() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let [mut own, other] = ["own", "other"].map(|name| Authority::create(&cluster.site.path(name), name).unwrap());
    install_certificate(&bank, &mut own, "db.example").await;
    for (query, roots, expected) in [
        ("host=db.example&hostaddr=127.0.0.1", other.ca_file(), "UnknownIssuer"),
        ("", own.ca_file(), "not valid for name"),
        ("sslmode=verify-ca", own.ca_file(), "needs sslmode=verify-full"),
        ("host=db.example&hostaddr=127.0.0.1", own.ca_file(), "serving from"),
    ] {
        let url = bank.server.url(&format!("postgres?sslrootcert=system&{query}"));
        let mut command = bank.command_at(&cluster, &url, "");
        command.env("SSL_CERT_FILE", roots).env_remove("SSL_CERT_DIR");
        let adapter = Process::start(command, cluster.site.path(&gavel_sdk::new_key()));
        let has_said = |words: &str| adapter.output().contains(words);
        until(expected, async || [expected, "serving from", "cannot use"].into_iter().any(has_said)).await;
        assert_mentions(&adapter.output(), &[expected]);
    }
}
