//! Where the cluster is, and what to show it.

use std::{path::PathBuf, time::Duration};

use gavel_sdk::{Admin, Credentials, Options, Problem, proto::limits::check_zone};

/// Where `gavel dev` puts its replicas unless told otherwise.
pub const DEV_ENDPOINTS: &str = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Endpoints {
    /// The addresses of gateways or replicas, separated by commas [default: those of `gavel dev`]
    #[arg(long = "endpoints", env = "GAVEL_ENDPOINTS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = DEV_ENDPOINTS, hide_default_value = true)]
    pub addresses: Vec<String>,

    /// Use only those, and not the addresses that the cluster lists
    #[arg(long, env = "GAVEL_FIXED_ENDPOINTS")]
    pub fixed_endpoints: bool,

    /// The zone that this process is in, so that it is sent to a gateway there
    #[arg(long, env = "GAVEL_ZONE", value_name = "NAME", value_parser = check_zone)]
    pub zone: Option<String>,

    /// Refuse to talk to any cluster but this one
    #[arg(long, env = "GAVEL_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,

    /// A secured cluster's ca.pem. With it, connections use TLS
    #[arg(long, env = "GAVEL_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,

    /// A file from `gavel token create` [default: the token in GAVEL_TOKEN]
    #[arg(long, env = "GAVEL_TOKEN_FILE", value_name = "FILE", hide_env_values = true)]
    pub token_file: Option<PathBuf>,
}

impl Endpoints {
    pub fn options(&self) -> Result<Options, Problem> {
        let (cluster, fixed_endpoints, credentials) = (self.cluster.clone(), self.fixed_endpoints, self.credentials()?);
        let zone = self.zone.clone();
        Ok(Options { cluster, zone, fixed_endpoints, credentials, ..Options::new(&self.addresses) })
    }

    pub fn admin(&self, address: &str, timeout: Duration) -> Result<Admin, Problem> {
        Admin::with_credentials(address, timeout, &self.credentials()?)
    }

    pub fn credentials(&self) -> Result<Credentials, Problem> {
        Credentials::from_files(self.ca_file.as_deref(), self.token_file.as_deref())
    }
}
