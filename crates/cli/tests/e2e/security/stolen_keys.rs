//! A thief serves with a replica's stolen key, and never hangs up.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use gavel_trust::{Files, Identity};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::sleep,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;

/// What docs/operating/security.md allows for a change of the CA file to take effect.
const TAKES_EFFECT_WITHIN: Duration = Duration::from_secs(2);

/// Passes everything on to the real replica, so that its victims have no other reason to leave.
struct Thief {
    address: String,
    connections: Arc<AtomicUsize>,
}

impl Thief {
    async fn start(cluster: &Cluster) -> Self {
        let files = Files::read(&cluster.authority().folder_of("replica-1")).unwrap();
        let stolen = Identity::new(&files, "replica-1").unwrap();
        let acceptor = TlsAcceptor::from(stolen.api);
        let mut dialling = Arc::unwrap_or_clone(stolen.dialling);
        dialling.alpn_protocols = vec![b"h2".into()];
        let connector = TlsConnector::from(Arc::new(dialling));

        let thief = Self { address: cluster.site.address(50), connections: Arc::default() };
        let listener = TcpListener::bind(&thief.address).await.unwrap();
        let (replica, connections) = (cluster.site.address(0), thief.connections.clone());
        let relay = async move |socket| -> std::io::Result<()> {
            let mut victim = acceptor.accept(socket).await?;
            let name = gavel_sdk::proto::TLS_NAME.try_into().unwrap();
            let mut real = connector.connect(name, TcpStream::connect(&replica).await?).await?;
            connections.fetch_add(1, Relaxed);
            let _ = copy_bidirectional(&mut victim, &mut real).await;
            connections.fetch_sub(1, Relaxed);
            Ok(())
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let relay = relay.clone();
                tokio::spawn(async move { relay(socket).await });
            }
        });
        thief
    }
}

async fn change_certificates(cluster: &Cluster, commands: &[&str]) {
    for command in commands {
        cluster.cli(&format!("certs {command}")).await.exits(0);
    }
    sleep(TAKES_EFFECT_WITHIN).await;
}

#[tokio::test]
async fn an_sdk_sends_a_thief_nothing_once_its_ca_is_retired() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let thief = Thief::start(&cluster).await;
    let credentials = cluster.credentials().token(&cluster.token(Role::Client, "shop")).unwrap();
    let options = Options { credentials, fixed_endpoints: true, ..Options::new([&thief.address]) };
    let victim = Client::new(Connection::with_options(options).unwrap());
    victim.submit_job(job("before"), gavel_sdk::JobWait::Saved).await.unwrap();

    change_certificates(&cluster, &["rotate ca", "renew", "retire ca"]).await;
    let victim = victim.retry_for(Duration::ZERO);
    victim.submit_job(job("after"), gavel_sdk::JobWait::Saved).await.expect_err("the thief answered");
    assert_eq!(cluster.client().get_job("after").await.unwrap_err().problem.code(), Code::NotFound);
}

#[tokio::test]
async fn a_gateway_leaves_a_thief_once_its_ca_is_retired_and_not_for_a_ca_that_is_added() {
    let mut cluster = Cluster::start("--secure --replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let thief = Thief::start(&cluster).await;
    cluster.kill("gateway-1").await;
    // New credentials make a gateway link again, by whichever address answers first. So this one is shut until the end.
    let advertised = cluster.site.address(51);
    cluster.kill("replica-1").await;
    cluster.restart_with("replica-1", &["--advertise", &advertised]);
    let mut argv = cluster.node("gateway-1").argv[1..].to_vec();
    let replicas = argv.iter().position(|argument| argument == "--replicas").unwrap() + 1;
    argv[replicas].clone_from(&thief.address);
    let gateway = Process::start(gavel(argv), cluster.site.path("gateway.log"));
    cluster.until_serving("gateway-1").await;

    change_certificates(&cluster, &["rotate ca", "renew"]).await;
    assert!(thief.connections.load(Relaxed) > 0, "{}", gateway.output());

    change_certificates(&cluster, &["retire ca"]).await;
    until("the thief has lost its connections", async || thief.connections.load(Relaxed) == 0).await;
    let (listener, replica) = (TcpListener::bind(advertised).await.unwrap(), cluster.site.address(0));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&replica).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    cluster.until_serving("gateway-1").await;
}
