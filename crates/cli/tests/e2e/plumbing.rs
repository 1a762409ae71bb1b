//! What surrounds a node, and must not stop it: its log's reader, signals, and power cuts.

use std::{
    fs,
    io::{self, Read, Write},
    path::Path,
    process::{Child, Command},
    time::Duration,
};

use gavel_sdk::{JobState, JobWait};
use nix::{
    fcntl::{FcntlArg, fcntl},
    sys::signal::Signal::SIGHUP,
};

use crate::harness::*;

const ONE_OF_EACH: &str = "--replicas 1 --gateways 1 --shards 1 --workers 1";
const NODES: [&str; 4] = ["replica-1", "gateway-1", "shard-0", "worker-0"];

/// A process whose standard error is a full pipe.
struct Unheard(Child, io::PipeReader);

impl Unheard {
    fn start(mut command: Command) -> Self {
        let (reader, mut writer) = io::pipe().unwrap();
        let size = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
        writer.write_all(&vec![b'x'; size as usize]).unwrap();
        Self(command.stderr(writer).spawn().unwrap(), reader)
    }
}

impl Drop for Unheard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

async fn assert_serves(cluster: &Cluster) {
    let client = cluster.client_of("gateway-1");
    until("the shard applies a transaction", async || {
        let outcome = client.submit_transaction(movement("t", &[(0, 1)]), gavel_sdk::TransactionWait::Applied).await;
        outcome.is_ok_and(|outcome| outcome.applied)
    })
    .await;
    assert_eq!(client.submit_job(job("j"), JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn every_kind_of_node_serves_while_nobody_reads_its_log() {
    let cluster = Cluster::start(ONE_OF_EACH).await;
    let mut unheard = Vec::new();
    for name in NODES {
        cluster.kill(name).await;
        unheard.push(Unheard::start(cluster.argv(name, &[])));
    }
    assert_serves(&cluster).await;

    // The lines were only held back.
    let mut replica = unheard.swap_remove(0);
    let mut log = String::new();
    while !log.contains("starting") {
        let mut chunk = [0; 4096];
        let count = replica.1.read(&mut chunk).unwrap();
        assert!(count > 0, "the replica has ended");
        log += &String::from_utf8_lossy(&chunk[..count]);
    }
}

#[tokio::test]
async fn a_node_that_fails_ends_though_nobody_reads_why() {
    let mut worker = Unheard::start(gavel(["worker", "--", "/no/such/program"]));
    assert_eq!(until_some("it exits", async || worker.0.try_wait().unwrap()).await.code(), Some(1));
}

#[tokio::test]
async fn no_kind_of_node_is_ended_by_a_hangup() {
    let cluster = Cluster::start(ONE_OF_EACH).await;
    NODES.iter().for_each(|name| cluster.signal(name, SIGHUP));
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(NODES.map(|name| is_running(cluster.node(name).pid)), [true; 4]);
    assert_serves(&cluster).await;
}

#[tokio::test]
async fn new_certificates_and_tokens_are_synced_with_their_folders() {
    let site = Site::claim();
    let (authority, token) = (site.arg("new/authority"), site.arg("token"));
    let lines = ["certs init a", "certs rotate ca", &format!("token create --role admin --name a --out {token}")];
    for line in lines {
        let mut strace = Command::new("strace");
        strace.args([
            "-fzy",
            "-o",
            &site.arg("trace"),
            "-e",
            "trace=/sync,/rename,/mkdir",
            env!("CARGO_BIN_EXE_gavel"),
        ]);
        strace.args(line.split(' ')).env("GAVEL_AUTHORITY", &authority);
        run(strace).await.exits(0);

        let trace = fs::read_to_string(site.path("trace")).unwrap();
        assert_mentions(&trace, &["rename"]);
        let calls = Vec::from_iter(trace.lines());
        for (place, call) in calls.iter().enumerate() {
            let Some(made) = call.rsplit('"').nth(1) else { continue };
            let folder = format!("<{}>", Path::new(made).parent().unwrap().display());
            assert!(calls[place..].iter().any(|later| later.contains("fsync") && later.contains(&folder)), "{call}");
        }
    }
}

#[tokio::test]
async fn a_data_directory_is_synced_with_every_folder_that_was_made_for_it() {
    let site = Site::claim();
    // The shard ends once it has opened its disk, since it cannot listen.
    let _taken = std::net::TcpListener::bind(site.address(0)).unwrap();
    let shard = format!("shard --name s --endpoints {} --http {}", site.address(1), site.address(0));
    for (top, line, exit) in [("replicas", "cluster init --name a --cluster new", 0), ("shards", &shard, 1)] {
        let mut strace = Command::new("strace");
        strace.args(["-fy", "-o", &site.arg("trace"), "-e", "trace=fsync", env!("CARGO_BIN_EXE_gavel")]);
        let data = site.path(top).join("new/data");
        strace.args(line.split(' ')).arg("--data").arg(&data);
        run(strace).await.exits(exit);
        let trace = fs::read_to_string(site.path("trace")).unwrap();
        for folder in data.ancestors().take(4) {
            assert_mentions(&trace, &[&format!("<{}>", folder.display())]);
        }
    }
}

#[tokio::test]
async fn the_installer_takes_names_and_ipv6_addresses() {
    let site = Site::claim();
    let in_site = |mut command: Command| {
        command.current_dir(site.path(""));
        run(command)
    };
    let cluster = in_site(gavel(["certs", "init", "a=localhost"])).await.exits(0).stdout;
    fs::write(site.path("gavel.toml"), format!("cluster = {:?}\npeers = [\"a=localhost:7501\"]\n", cluster.trim()))
        .unwrap();
    let sources = Path::new(env!("CARGO_MANIFEST_DIR"));
    let binaries = Path::new(env!("CARGO_BIN_EXE_gavel")).parent().unwrap();
    // The stand-in keeps its machines beside itself.
    std::os::unix::fs::symlink(sources.join("tests/e2e/harness/ssh"), site.path("ssh")).unwrap();
    let path = format!("{}:{}:/usr/bin:/bin", site.arg(""), binaries.display());
    for (host, setting) in [
        ("localhost", r#"advertise = "localhost:7401""#),
        ("root@localhost", r#"advertise = "localhost:7401""#),
        ("::1", r#"listen = "[::1]:7401""#),
    ] {
        let mut install = Command::new(sources.join("../../deploy/install"));
        install.arg(format!("a={host}")).env("PATH", &path).env_remove("GAVEL_AUTHORITY");
        in_site(install).await.exits(0);
        let settings = fs::read_to_string(site.path(&format!("machines/{host}/etc/gavel/gavel.toml"))).unwrap();
        assert_mentions(&settings, &[setting]);
    }

    let shared = fs::read_to_string(site.path("gavel.toml")).unwrap();
    let install = async |host: &str, more: &str| {
        fs::write(site.path("gavel.toml"), format!("{shared}{more}")).unwrap();
        let mut install = Command::new(sources.join("../../deploy/install"));
        install.arg(format!("a={host}")).env("PATH", &path).env_remove("GAVEL_AUTHORITY");
        let warnings = in_site(install).await.exits(0).stderr;
        (warnings, fs::read_to_string(site.path(&format!("machines/{host}/etc/gavel/gavel.toml"))).unwrap())
    };
    let assert_allowed = |host: &str, folder: &str, warnings: &str| {
        let folder = site.arg(&format!("machines/{host}{folder}"));
        assert_mentions(warnings, &[&format!("never copy or restore {folder} together")]);
        let unit = site.path(&format!("machines/{host}/etc/systemd/system/gavel.service.d/witness.conf"));
        assert_mentions(&fs::read_to_string(unit).unwrap(), &[&format!("ReadWritePaths={folder}\n")]);
        assert!(Path::new(&folder).is_dir());
    };
    let (warnings, _) = install("localhost", "witness = '/var/second/gavel/witness' # Another device.\r\n").await;
    assert_allowed("localhost", "/var/second/gavel", &warnings);

    fs::write(site.path("a.own.toml"), "\u{feff}zone = 'west'").unwrap();
    let (warnings, settings) = install("localhost", "").await;
    assert_mentions(&warnings, &["a has no lasting witness"]);
    assert_mentions(&settings, &["\nzone = 'west'"]);
    assert!(!settings.contains("witness"), "{settings}");

    let device = |path: &Path| std::os::unix::fs::MetadataExt::dev(&path.metadata().unwrap());
    let elsewhere = ["/dev/shm", "/var/tmp"].into_iter().find(|it| device(it.as_ref()) != device(&site.path("")));
    let data_disk = tempfile::tempdir_in(elsewhere.unwrap()).unwrap();
    fs::create_dir_all(site.path("machines/127.0.0.1/var/lib")).unwrap();
    std::os::unix::fs::symlink(data_disk.path(), site.path("machines/127.0.0.1/var/lib/gavel")).unwrap();
    let (warnings, settings) = install("127.0.0.1", "lasting-witness = false\n").await;
    assert!(warnings.is_empty() && !settings.contains("gavel-witness"), "{warnings}{settings}");

    // The stand-in for ssh moves the paths in commands into the machine's folder, but not those in files.
    let data = site.arg("machines/127.0.0.1/var/lib/gavel");
    fs::write(site.path("gavel.toml"), &shared).unwrap();
    let mut command = Command::new(sources.join("../../deploy/install"));
    command.arg("a=127.0.0.1").env("PATH", &path).env("GAVEL_DATA", data).env_remove("GAVEL_AUTHORITY");
    assert_allowed("127.0.0.1", "/var/lib/gavel-witness", &in_site(command).await.exits(0).stderr);
    let settings = fs::read_to_string(site.path("machines/127.0.0.1/etc/gavel/gavel.toml")).unwrap();
    assert_mentions(&settings, &["/var/lib/gavel-witness/witness\"\nlasting-witness = true\n"]);
}
