//! Runs the commands in `docs/guides/postgres.md`.

use std::{env, path::Path};

use super::*;

pub const GUIDE: &str = include_str!("../../../../../docs/guides/postgres.md");

#[tokio::test]
async fn the_guide_works_as_written_after_the_readme() {
    assert!(snippets(GUIDE)[0].lines().count() < 20);
    let cluster = Cluster::start("").await;
    crate::readme::follow_readme(&cluster).await;
    follow(&cluster, GUIDE, SETTINGS).await;
}

fn snippets(guide: &str) -> Vec<&str> {
    guide.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

pub async fn follow(cluster: &Cluster, guide: &str, settings: &str) {
    let snippets = snippets(guide);
    let server = Server::create(cluster.site.first_port + 60, settings).await.unwrap();
    // A reader is unlikely to be a superuser.
    let administrator = server.connect("postgres").await.unwrap();
    administrator.batch_execute("CREATE USER me").await.unwrap();
    administrator.batch_execute("CREATE DATABASE shop OWNER me").await.unwrap();
    let url = format!("postgres://me@127.0.0.1:{}/shop", server.port);

    let ours =
        [Path::new(env!("CARGO_BIN_EXE_gavel")).parent().unwrap().into(), gavel_postgres_rig::programs().unwrap()];
    let path = env::join_paths(ours.into_iter().chain(env::split_paths(&env::var_os("PATH").unwrap()))).unwrap();
    let mut shell = Command::new("bash");
    // Without the `exit`, bash would become its last command, and no longer be that command's parent.
    shell.arg("-ec").arg(format!("export GAVEL_DIE_WITH_PARENT=$$\n{}exit", snippets.concat()));
    shell.env("PATH", path).env("DB", url).env("GAVEL_ENDPOINTS", cluster.endpoints().join(","));
    let ran = run(shell).await.exits(0);

    let promised =
        guide.lines().filter_map(|line| line.split_once("# prints ")).flat_map(|(_, it)| it.split(", then "));
    let promised = Vec::from_iter(promised);
    assert!(promised.len() >= snippets.len());
    assert_mentions(&ran.stdout, &promised);
}
