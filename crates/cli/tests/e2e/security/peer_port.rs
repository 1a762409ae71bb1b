//! Who can speak to a replica as another, and who can answer as one.
//!
//! The greeting that these tests send is one that they have overheard, so they need not know its format.

use std::{io, path::Path, sync::Arc};

use gavel_storage::frame;
use gavel_trust::{CA_FILE, Files, Identity};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

use super::*;

const THREE: &str = "--secure --replicas 3 --shards 0 --workers 0";

pub(super) fn peer_address(cluster: &Cluster, replica: &str) -> String {
    cluster.site.address(4 + replica.strip_prefix("replica-").unwrap().parse::<u16>().unwrap())
}

fn identity(folder: &Path, replica: &str) -> Identity {
    Identity::new(&Files::read(&folder.join(replica)).unwrap(), replica).unwrap()
}

fn own(cluster: &Cluster, replica: &str) -> Identity {
    identity(&cluster.site.path("dev/authority"), replica)
}

/// It has the right names and trusts the real replicas, but its certificate is from another authority.
fn forged(cluster: &Cluster, replica: &str) -> Identity {
    let folder = cluster.site.path(&format!("forged-{replica}"));
    let mut forger = Authority::create(&folder, cluster.authority().cluster()).unwrap();
    forger.issue_certificate(replica, &[], YEAR).unwrap();
    let cas = [&forger, &cluster.authority()].map(|authority| fs::read(authority.ca_file()).unwrap());
    fs::write(forger.folder_of(replica).join(CA_FILE), cas.concat()).unwrap();
    identity(&folder, replica)
}

/// Listens in a dead replica's place, and returns what the first replica to dial it says.
pub(super) async fn overhear(cluster: &Cluster, dead: &str, posing_as: &Identity) -> io::Result<Vec<u8>> {
    let listener = TcpListener::bind(peer_address(cluster, dead)).await.unwrap();
    let (socket, _) = timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
    // Closing would not free the port while another test's child, between its fork and its exec, holds a copy.
    socket2::SockRef::from(&listener).shutdown(std::net::Shutdown::Read).unwrap();
    let mut greeting = Vec::with_capacity(1 << 16);
    TlsAcceptor::from(posing_as.answering.clone()).accept(socket).await?.read_buf(&mut greeting).await?;
    Ok(greeting)
}

pub(super) async fn dial(cluster: &Cluster, replica: &str, config: Arc<ClientConfig>) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(peer_address(cluster, replica)).await.unwrap();
    TlsConnector::from(config).connect(Identity::server_name(replica), socket).await.unwrap()
}

/// Returns all that is said back, once the replica has hung up.
pub(super) async fn turned_away(mut link: impl AsyncRead + AsyncWrite + Unpin, greeting: &[u8]) -> String {
    let mut answer = Vec::new();
    let _ = link.write_all(greeting).await;
    let ended = timeout(PATIENCE, link.read_to_end(&mut answer)).await.expect("the link was accepted");
    format!("{} {ended:?}", String::from_utf8_lossy(&answer))
}

/// Leaves only replica-3 running, and returns how replica-1 greets it.
pub(super) async fn leave_one_and_overhear(cluster: &mut Cluster) -> Vec<u8> {
    for name in ["replica-2", "replica-3"] {
        cluster.kill(name).await;
    }
    let third = own(cluster, "replica-3");
    let heard = async || overhear(cluster, "replica-3", &third).await.ok().filter(|greeting| !greeting.is_empty());
    let greeting = until_some("replica-1 dials", heard).await;
    cluster.kill("replica-1").await;
    cluster.restart("replica-3");
    cluster.until_status("replica-3", "is up", |_| true).await;
    greeting
}

#[tokio::test]
async fn only_a_replicas_own_certificate_can_greet_in_its_name_and_only_until_its_ca_is_retired() {
    let mut cluster = Cluster::start(THREE).await;
    let greeting = leave_one_and_overhear(&mut cluster).await;
    let greet_with = async |config| turned_away(dial(&cluster, "replica-3", config).await, &greeting).await;

    let plain = TcpStream::connect(peer_address(&cluster, "replica-3")).await.unwrap();
    turned_away(plain, &greeting).await;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.authority().ca_file()).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let anonymous = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let anonymous = anonymous.with_root_certificates(roots).with_no_client_auth();
    assert_mentions(&greet_with(Arc::new(anonymous)).await, &["CertificateRequired"]);
    assert_mentions(&greet_with(forged(&cluster, "replica-1").dialling).await, &["UnknownCA"]);
    assert_mentions(&greet_with(own(&cluster, "replica-2").dialling).await, &["not replica-1's"]);

    let mut stolen = dial(&cluster, "replica-3", own(&cluster, "replica-1").dialling).await;
    stolen.write_all(&greeting).await.unwrap();
    assert!(stolen.read(&mut [0; 256]).await.unwrap() > 0);
    timeout(Duration::from_secs(2), stolen.read(&mut [0])).await.expect_err("the right certificate keeps its link");

    let old = own(&cluster, "replica-1");
    for command in ["rotate ca", "renew", "retire ca"] {
        cluster.cli(&format!("certs {command}")).await.exits(0);
    }
    // The thief learns the new CA, which is public, and goes on sending the start of a large frame.
    let mut thief = (*own(&cluster, "replica-1").dialling).clone();
    thief.client_auth_cert_resolver = old.dialling.client_auth_cert_resolver.clone();
    until("the stolen certificate is refused", async || {
        let socket = TcpStream::connect(peer_address(&cluster, "replica-3")).await.unwrap();
        let link =
            TlsConnector::from(Arc::new(thief.clone())).connect(Identity::server_name("replica-3"), socket).await;
        let Ok(link) = link else { return false };
        turned_away(link, b"").await.contains("UnknownCA")
    })
    .await;
    // One byte is no frame yet, so nothing but its certificate can end the link that it already had.
    turned_away(stolen, &[0]).await;
}

#[tokio::test]
async fn a_replica_says_nothing_to_any_but_the_one_that_it_dialled() {
    let cluster = Cluster::start(THREE).await;
    cluster.kill("replica-3").await;
    for impostor in [own(&cluster, "replica-2"), forged(&cluster, "replica-3")] {
        overhear(&cluster, "replica-3", &impostor).await.unwrap_err();
    }
    let logs = async || (cluster.log("replica-1") + &cluster.log("replica-2")).contains("invalid peer certificate");
    until("it says why", logs).await;
}

#[tokio::test]
async fn a_stranger_cannot_pose_as_a_replica_to_a_participant() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let listener = TcpListener::bind(cluster.site.address(50)).await.unwrap();
    let options = Options { credentials: cluster.credentials(), ..Options::new([cluster.site.address(50)]) };
    let _connection = Connection::with_options(options).unwrap();
    for (posing_as, is_believed) in [(forged(&cluster, "replica-1"), false), (own(&cluster, "replica-1"), true)] {
        let (socket, _) = listener.accept().await.unwrap();
        assert_eq!(TlsAcceptor::from(posing_as.api).accept(socket).await.is_ok(), is_believed);
    }
}

#[tokio::test]
async fn the_ca_and_every_certificate_are_replaced_under_load_with_no_election() {
    // Timed: its client never tries again, and leaves a replica that is silent for 250 ms.
    let cluster = Cluster::start("--secure --replicas 3 --shards 2 --workers 0 -- --failure-timeout 3s").await;
    let epoch = cluster.until_serving(&cluster.roles().await.0).await.epoch;
    let old_ca = cluster.site.path("old-ca.pem");
    fs::copy(cluster.authority().ca_file(), &old_ca).unwrap();

    let replace = async {
        for command in ["rotate ca", "renew", "retire ca"] {
            let reloads = |name: &String| cluster.log(name).matches("reloaded").count();
            let before = Vec::from_iter(cluster.replicas().into_iter().map(|name| (reloads(&name), name)));
            cluster.cli(&format!("certs {command}")).await.exits(0);
            until("all have reloaded", async || before.iter().all(|(count, name)| reloads(name) > *count)).await;
            if command == "rotate ca" {
                cluster.cli("certs retire ca").await.complains(1, &["shut replica-1 out", "certs renew"]);
            }
        }
    };
    let client = cluster.client().retry_for(Duration::ZERO);
    client.connection().ready().await.unwrap();
    let load = async {
        loop {
            client.transact(movement("", &[(0, 1), (1, 1)])).await.unwrap();
        }
    };
    tokio::select! {
        () = replace => {}
        () = load => {}
    }
    cluster.commit(movement("after", &[(0, 1), (1, 1)])).await;
    for name in cluster.replicas() {
        assert_eq!(cluster.until_serving(&name).await.epoch, epoch);
    }
    cluster.cli(&format!("cluster status --ca-file {}", old_ca.display())).await.complains(6, &["--ca-file"]);
}

#[tokio::test]
async fn a_newcomer_with_a_new_certificate_copies_a_snapshot() {
    let cluster = Cluster::start(&format!("{THREE} -- {SMALL_LOG}")).await;
    cluster.compact_past(10, &["replica-1", "replica-2"]).await;
    cluster.kill("replica-3").await;
    cluster.cli("certs issue new").await.exits(0);
    let (site, id) = (&cluster.site, cluster.authority().cluster().to_owned());
    let (listen, peer) = (site.address(50), format!("new={}", site.address(51)));
    let line =
        format!("server --name new --cluster {id} --data new --witness witness --listen {listen} --peers {peer}");
    let mut server = gavel(line.split(' ').chain(["--certs", "dev/authority/new"]));
    server.current_dir(site.path(""));
    let _server = Process::start(server, site.path("new.log"));

    cluster.cli(&format!("cluster replace replica-3 {peer}")).await.exits(0);
    let newcomer = gavel_sdk::Admin::with_credentials(&listen, PATIENCE, &cluster.credentials()).unwrap();
    assert!(newcomer.status().await.unwrap().snapshot_index > 10);
}

/// Replica-3's, to replica-1.
fn greeting_for_a_transfer(cluster: &Cluster, version: u32) -> Vec<u8> {
    const FOR_A_TRANSFER: u8 = 1;
    let (id, to) = (cluster.authority().cluster().to_owned(), blake3::hash(b"replica-1"));
    let to = u64::from_le_bytes(*to.as_bytes().first_chunk().unwrap());
    let mut greeting = Vec::new();
    frame::append(&mut greeting, 0, &(0..=u32::MAX));
    frame::append(
        &mut greeting,
        0,
        &(id, None::<u64>, "replica-3", peer_address(cluster, "replica-3"), to, FOR_A_TRANSFER, version, version),
    );
    greeting
}

#[tokio::test]
async fn a_replica_from_before_0_4_0_is_told_to_upgrade() {
    let cluster = Cluster::start(THREE).await;
    let link = dial(&cluster, "replica-1", own(&cluster, "replica-3").dialling).await;
    assert!(turned_away(link, &greeting_for_a_transfer(&cluster, 6)).await.contains("from before 0.4.0"));
}

#[tokio::test]
async fn a_removed_replicas_key_fetches_nothing_even_on_a_link_that_it_already_had() {
    const SEND_YOUR_MARKS: u8 = 0;
    let cluster = Cluster::start(THREE).await;
    let version = cluster.until_serving("replica-1").await.cluster_version;
    // No replica can be overheard asking for this.
    let (greeting, mut request) = (greeting_for_a_transfer(&cluster, version), Vec::new());
    frame::append(&mut request, 0, &SEND_YOUR_MARKS);
    let connect = async || dial(&cluster, "replica-1", own(&cluster, "replica-3").dialling).await;
    let is_answered = async |link: &mut TlsStream<TcpStream>, bytes: &[u8]| {
        link.write_all(bytes).await.is_ok() && link.read(&mut [0; 4096]).await.is_ok_and(|bytes| bytes > 0)
    };

    let mut link = until_some("a member is answered", async || {
        let mut link = connect().await;
        (is_answered(&mut link, &greeting).await && is_answered(&mut link, &request).await).then_some(link)
    })
    .await;
    tokio::join!(
        async { cluster.cli(&format!("cluster remove replica-3 {PATIENTLY}")).await.exits(0) },
        until("its link is closed", async || !is_answered(&mut link, &request).await)
    );
    until("it is refused", async || turned_away(connect().await, &greeting).await.contains("only to members")).await;
}
