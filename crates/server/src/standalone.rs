//! A gateway in a process of its own.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::{Args, ValueEnum, value_parser};
use gavel_gateway::{HomePolicy, Settings};
use gavel_proto::limits::check_zone;
use gavel_sdk::{Credentials, Options};
use gavel_trust::Holder;

use crate::{
    api,
    config::{check_address, check_name},
    gateway::{GatewayHandle, dialer::Dialer},
    loops::Loops,
    trust::Security,
};

#[derive(Args, Clone, Debug)]
pub struct GatewayConfig {
    /// What to call this gateway in the console and in logs
    #[arg(long, env = "GAVEL_NAME", value_parser = check_name)]
    pub name: String,

    /// The cluster's id, as printed by `gavel cluster init`
    #[arg(long, env = "GAVEL_CLUSTER", value_parser = check_name)]
    pub cluster: String,

    /// Where replicas serve gRPC and HTTP. One that works is enough, since it lists the others
    #[arg(long, env = "GAVEL_REPLICAS", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub replicas: Vec<String>,

    /// Where to serve gRPC and HTTP
    #[arg(long, env = "GAVEL_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,

    /// How clients write this gateway's address, so that the other gateways can list it [default: --listen]
    #[arg(long, env = "GAVEL_ADVERTISE", value_name = "HOST:PORT", value_parser = check_address)]
    pub advertise: Option<String>,

    /// The zone that this gateway is in. It prefers the replicas there, and is sent that zone's clients
    #[arg(long, env = "GAVEL_ZONE", value_name = "NAME", value_parser = check_zone)]
    pub zone: Option<String>,

    /// The most connections that it takes
    #[arg(long, value_name = "N", default_value_t = 16_384, value_parser = value_parser!(u32).range(1..))]
    pub max_connections: u32,

    /// Which replicas it would rather send its work to
    #[arg(long, value_enum, default_value_t = Home::Follower)]
    pub home: Home,

    /// A file from `gavel token create --role gateway`, with this gateway's name. Replicas demand it along with --certs
    #[arg(long, env = "GAVEL_TOKEN_FILE", value_name = "FILE", hide_env_values = true)]
    pub token_file: Option<PathBuf>,

    #[command(flatten)]
    pub security: Security,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Home {
    /// A quick follower, so that a leader's failure moves nothing
    Follower,
    /// The leader, which saves a hop each way
    Leader,
}

impl GatewayConfig {
    fn settings(&self) -> anyhow::Result<Settings> {
        let listening = (!self.listen.ip().is_unspecified()).then(|| self.listen.to_string());
        let address = self.advertise.clone().or(listening);
        Ok(Settings {
            cluster: self.cluster.clone(),
            name: self.name.clone(),
            address: address.context("--listen is every address, so give the one that clients use as --advertise")?,
            zone: self.zone.clone().unwrap_or_default(),
            is_embedded: false,
            newest_cluster_version: gavel_core::ClusterVersion::NEWEST.0,
            home_policy: match self.home {
                Home::Follower => HomePolicy::Follower,
                Home::Leader => HomePolicy::Leader,
            },
        })
    }

    fn credentials(&self) -> anyhow::Result<Credentials> {
        let Some(certs) = &self.security.certs else {
            ensure!(self.token_file.is_none(), "a token is never sent without TLS; give --certs too");
            return Ok(Credentials::default());
        };
        let token_file = self.token_file.as_ref();
        let token_file = token_file.context("--certs needs --token-file, from `gavel token create --role gateway`")?;
        let credentials = Credentials::trusting(certs.join(gavel_trust::CA_FILE));
        // No `Problem`, whose exit code would keep systemd from trying again when the files have come.
        credentials.and_then(|trusting| trusting.token_file(token_file)).map_err(|why| anyhow::anyhow!(why.detail))
    }
}

/// Finds whatever [`run_gateway`] would refuse, as far as that is possible without its port and the replicas.
pub fn check_gateway(config: &GatewayConfig) -> anyhow::Result<()> {
    config.security.check_exposure(config.listen)?;
    config.security.watch(Holder::Gateway, &config.name)?;
    let options = Options { credentials: config.credentials()?, ..Options::new(&config.replicas) };
    for address in &config.replicas {
        options.channel(address, Duration::ZERO).context("--replicas is not usable")?;
    }
    config.settings().map(drop)
}

/// Runs a gateway until `shutdown` completes and its streams have moved to the others.
pub async fn run_gateway(config: GatewayConfig, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
    config.security.check_exposure(config.listen)?;
    let trust = config.security.watch(Holder::Gateway, &config.name)?;
    let socket = api::bind(config.listen)?;
    let loops = Loops::start();
    let gateway = GatewayHandle::start(loops.first(), config.settings()?);
    let source = Some(config.listen.ip()).filter(|ip| !ip.is_unspecified());
    let dialer =
        Dialer::start(loops.first().clone(), gateway.clone(), config.replicas.clone(), config.credentials()?, source)?;
    tracing::info!(name = config.name, cluster = config.cluster, "starting");

    let stop = async {
        shutdown.await;
        tracing::info!("stopping");
        gateway.stop().await;
        tokio::time::sleep(api::LAST_ANSWERS).await;
    };
    tokio::select! {
        failed = api::serve_gateway(socket, gateway.clone(), dialer.clone(), loops, trust, &config) => failed,
        () = stop => Ok(()),
        why = dialer.too_old() => bail!(why),
    }
}
