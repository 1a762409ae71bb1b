//! A replica's settings from flags, the environment and a file; the example in `deploy/`; and shell completions.

use std::{fs, process::Command};

use gavel_sdk::{Client, Connection};
use gavel_trust::Authority;

use crate::harness::*;

const EXAMPLE: &str = include_str!("../../../../deploy/gavel.toml");

fn server(site: &Site, file: &str, flags: &str) -> Command {
    fs::write(site.path("gavel.toml"), file).unwrap();
    if !site.path("certs").exists() {
        let mut authority = Authority::create(&site.path("authority"), "c").unwrap();
        authority.issue_certificate("a", &[], PATIENCE * 10).unwrap();
        fs::rename(authority.folder_of("a"), site.path("certs")).unwrap();
    }
    gavel(["server", "--config", &site.arg("gavel.toml")].into_iter().chain(flags.split_whitespace()))
}

/// What `--check` prints, with single spaces.
async fn rows(command: Command) -> Vec<String> {
    let printed = run(command).await.exits(0).stdout;
    printed.lines().map(|row| Vec::from_iter(row.split_whitespace()).join(" ")).collect()
}

#[tokio::test]
async fn a_replica_serves_from_a_file_whose_paths_start_beside_it() {
    let site = Site::claim();
    run(gavel(["cluster", "init", "--data", &site.arg("data"), "--name", "a", "--cluster", "c", "--alone"]))
        .await
        .exits(0);
    let (listen, peer) = (site.address(0), site.address(1));
    let file =
        format!("name = 'a'\ncluster = 'c'\ndata = 'data'\nwitness = 'w'\nlisten = '{listen}'\npeers = ['a={peer}']");
    run(server(&site, &file, "--check")).await.exits(0);
    assert!(!site.path("w").exists());

    let _server = Process::start(server(&site, &file, ""), site.path("log"));
    Client::new(Connection::open([listen]).unwrap()).enqueue(job("j")).await.unwrap();
    assert!(site.path("w").exists());
    run(server(&site, &file, "--check")).await.exits(0);
}

#[tokio::test]
async fn flags_overrule_the_environment_and_that_the_file() {
    let site = Site::claim();
    let file = format!("{EXAMPLE}backlog-mib = 1\nshard-backlog = 1\nsnapshot-every-mib = 1_000\ntrust-disk = true");
    let mut command = server(&site, &file, "--check --backlog-mib 3 --trust-disk=false --peers a=h:1");
    command.env("GAVEL_BACKLOG_MIB", "2").env("GAVEL_SHARD_BACKLOG", "2");
    let expected = [
        "backlog-mib flag 3",
        "shard-backlog environment 2",
        "snapshot-every-mib file 1000",
        "log-mib default 2048",
        "trust-disk flag false",
        "peers flag a=h:1",
    ];
    let printed = rows(command).await;
    assert!(expected.iter().all(|row| printed.iter().any(|line| line == row)), "{printed:#?}");
    assert!(rows(server(&site, &file, "--check")).await.contains(&"trust-disk file true".into()));
    assert!(rows(server(&site, EXAMPLE, "--check --trust-disk")).await.contains(&"trust-disk flag true".into()));
}

#[tokio::test]
async fn a_mistake_in_the_file_is_refused_with_its_line() {
    let site = Site::claim();
    let line = format!("gavel.toml, line {}:", EXAMPLE.lines().count() + 1);
    let mistakes = [
        ("log_mib = 1", "did you mean log-mib?"),
        ("[tuning]", "no sections"),
        ("check = true", "no setting"),
        ("log-mib = 0", "1..="),
        ("log-mib = [1]", "one value"),
        ("worker-lease = 5", "write it like 4s"),
        ("worker-lease = 5s", "in quotes"),
        ("trust-disk = 'maybe'", "true or false"),
        ("advertise = 'no-port'", "HOST:PORT"),
        ("name = 'b'", "duplicate"),
    ];
    for (mistake, advice) in mistakes {
        run(server(&site, &format!("{EXAMPLE}{mistake}"), "--log-mib 1")).await.complains(2, &[&line, advice]);
    }
    let peer = 1 + EXAMPLE.lines().position(|line| line.contains("b=10")).unwrap();
    let nameless = EXAMPLE.replace("b=10", "10");
    run(server(&site, &nameless, "")).await.complains(2, &[&format!("line {peer}:"), "NAME=HOST:PORT"]);
    run(server(&site, "", "")).await.complains(2, &["--name", "--data"]);
    run(server(&site, EXAMPLE, "--check --name z")).await.complains(1, &["add z=HOST:PORT"]);
    run(gavel(["server", "--config", &site.arg("absent")])).await.complains(2, &["cannot read", "absent"]);
}

#[tokio::test]
async fn the_examples_spare_lines_are_valid_too() {
    let uncommented =
        EXAMPLE.lines().map(|line| line.strip_prefix('#').filter(|rest| !rest.starts_with(' ')).unwrap_or(line));
    let printed = rows(server(&Site::claim(), &Vec::from_iter(uncommented).join("\n"), "--check")).await;
    assert!(printed.contains(&"log-mib file 2048".into()), "{printed:#?}");
}

#[tokio::test]
async fn bash_completes_a_flag() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(gavel server --conf) COMP_CWORD=2
        _gavel gavel --conf server; echo "${COMPREPLY[@]}""#;
    let mut bash = Command::new("bash");
    bash.args(["-c", script, env!("CARGO_BIN_EXE_gavel")]);
    assert_eq!(run(bash).await.exits(0).stdout, "--config\n");
}
