//! What a gateway's certificate and token are good for, and what they are not.

use gavel_sdk::Admin;
use gavel_trust::{Files, Holder, Identity};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::{
    peer_port::{dial, leave_one_and_overhear, overhear, turned_away},
    *,
};

impl Cluster {
    pub(super) fn admin_at(&self, node: &str, token: &str) -> Admin {
        Admin::with_credentials(&self.http(node).0, PATIENCE, &self.credentials().token(token).unwrap()).unwrap()
    }

    pub(super) fn connect_at(&self, node: &str, token: &str) -> Connection {
        let credentials = self.credentials().token(token).unwrap();
        Connection::with_options(Options { credentials, ..Options::new([self.http(node).0]) }).unwrap()
    }

    async fn certificate_of(&self, node: &str) -> Option<Vec<u8>> {
        let files = Files::read(&self.authority().folder_of("replica-1")).unwrap();
        let connector = TlsConnector::from(Identity::new(&files, "replica-1").ok()?.dialling);
        let socket = TcpStream::connect(self.http(node).0.replace("https://", "")).await.unwrap();
        let tls = connector.connect(gavel_sdk::proto::TLS_NAME.try_into().unwrap(), socket).await.ok()?;
        Some(tls.get_ref().1.peer_certificates()?[0].to_vec())
    }
}

#[tokio::test]
async fn a_gateways_certificate_is_refused_on_the_peer_port_even_under_a_replicas_name() {
    let mut cluster = Cluster::start("--secure --replicas 3 --shards 0 --workers 0").await;
    cluster.cli("certs issue --gateway replica-1").await.complains(1, &["is the name of a replica"]);

    // A copy of the authority that has forgotten its replicas will issue it.
    let mut record: serde_json::Value =
        serde_json::from_slice(&fs::read(cluster.site.path("dev/authority/authority.json")).unwrap()).unwrap();
    record["nodes"] = serde_json::json!({});
    fs::create_dir(cluster.site.path("copy")).unwrap();
    fs::write(cluster.site.path("copy/authority.json"), record.to_string()).unwrap();
    let mut copy = Authority::open(&cluster.site.path("copy")).unwrap();
    let mut gateway_called = |name| {
        copy.issue_certificate_for(Holder::Gateway, name, &[], YEAR).unwrap();
        Identity::new(&Files::read_for(Holder::Gateway, &copy.folder_of(name)).unwrap(), name).unwrap()
    };

    cluster.kill("replica-3").await;
    overhear(&cluster, "replica-3", &gateway_called("replica-3")).await.unwrap_err();
    cluster.restart("replica-3");

    let greeting = leave_one_and_overhear(&mut cluster).await;
    let link = dial(&cluster, "replica-3", gateway_called("replica-1").dialling).await;
    assert_mentions(&turned_away(link, &greeting).await, &["UnsupportedCertificate"]);
}

#[tokio::test]
async fn each_caller_is_judged_by_its_own_token_and_a_revoked_ones_stream_ends() {
    let cluster = Cluster::start("--secure --replicas 1 --gateways 1 --shards 1 --workers 1").await;
    let token = cluster.authority().issue_token(Role::Client, "shop", &[], None).unwrap();
    let connection = cluster.connect_at("gateway-1", &token.text);
    Client::new(connection.clone()).transact(movement("t", &[(0, 1)])).await.unwrap();

    let as_role = |role| cluster.admin_at("gateway-1", &cluster.token(role, "x"));
    as_role(Role::Viewer).transaction_history("t").await.unwrap();
    assert_eq!(as_role(Role::Worker).status().await.unwrap().name, "replica-1");
    assert_problem(&as_role(Role::Client).shards().await.unwrap_err(), Code::Forbidden, &["viewer"]);
    assert_problem(&as_role(Role::Viewer).retry_job("j", None).await.unwrap_err(), Code::Forbidden, &["client"]);
    assert_problem(&as_role(Role::Client).retry_job("j", None).await.unwrap_err(), Code::NotFound, &[]);
    assert_problem(&cluster.admin_at("gateway-1", "a.b.c").status().await.unwrap_err(), Code::Unauthenticated, &[]);
    let as_gateway = Client::new(cluster.connect_at("gateway-1", &cluster.token(Role::Gateway, "gateway-1")));
    assert_problem(&as_gateway.get_transaction("t").await.unwrap_err().problem, Code::Forbidden, &["role gateway"]);

    // The stream is idle, so only the gateway's own check can end it.
    cluster.cli(&format!("token revoke {}", token.claims.id)).await.exits(0);
    let refusal = until_some("the stream ends for good", async || connection.ready().await.err()).await;
    assert_problem(&refusal, Code::Unauthenticated, &["revoked"]);

    let own = cluster.authority().tokens().iter().find(|claims| claims.name == "gateway-1").unwrap().id.clone();
    cluster.cli(&format!("token revoke {own}")).await.exits(0);
    cluster.until_status("gateway-1", "has lost its link", |status| status.unavailable.is_some()).await;
    cluster.until_status("replica-1", "no longer lists it", |status| status.gateways.is_empty()).await;
    until("it says why", async || cluster.log("gateway-1").contains("has been revoked")).await;

    let file = cluster.site.arg("dev/tokens/gateway-1");
    cluster.cli(&format!("token create --role gateway --name gateway-1 --out {file}")).await.exits(0);
    cluster.until_serving("gateway-1").await;
    cluster.commit(movement("after", &[(0, 1)])).await;
}

#[tokio::test]
async fn a_running_gateway_takes_a_new_ca_and_a_renewed_certificate() {
    let mut cluster = Cluster::start("--secure --replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let old = cluster.certificate_of("gateway-1").await.unwrap();
    cluster.cli("certs rotate ca").await.exits(0);
    cluster.cli("certs issue replica-1").await.exits(0);
    cluster.cli("certs retire ca").await.complains(1, &["shut gateway-1 out"]);
    for command in ["renew", "retire ca"] {
        cluster.cli(&format!("certs {command}")).await.exits(0);
    }

    until("it shows the new one", async || cluster.certificate_of("gateway-1").await.is_some_and(|new| new != old))
        .await;
    assert!(!cluster.authority().folder_of("gateway-1").join(gavel_trust::REPLICA_FILE).exists());
    // Its new links need it to trust the new CA.
    cluster.kill("replica-1").await;
    cluster.restart("replica-1");
    let viewer = cluster.admin_at("gateway-1", &cluster.token(Role::Viewer, "ann"));
    until("it reaches the replica again", async || viewer.queues().await.is_ok()).await;
}
