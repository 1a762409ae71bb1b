//! Where the cluster is.

use gavel_sdk::{Connection, Options, Problem};

/// Where `gavel dev` puts its replicas unless told otherwise.
pub const DEV_ENDPOINTS: &str = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Endpoints {
    /// The replicas' addresses, separated by commas [default: those of `gavel dev`]
    #[arg(long = "endpoints", env = "GAVEL_ENDPOINTS", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = DEV_ENDPOINTS, hide_default_value = true)]
    pub addresses: Vec<String>,

    /// Use only those, and not the addresses that the replicas list
    #[arg(long, env = "GAVEL_FIXED_ENDPOINTS")]
    pub fixed_endpoints: bool,

    /// Refuse to talk to any cluster but this one
    #[arg(long, env = "GAVEL_CLUSTER", value_name = "ID")]
    pub cluster: Option<String>,
}

impl Endpoints {
    pub fn connect(&self) -> Result<Connection, Problem> {
        let (cluster, fixed_endpoints) = (self.cluster.clone(), self.fixed_endpoints);
        Connection::with_options(Options { cluster, fixed_endpoints, ..Options::new(&self.addresses) })
    }
}
