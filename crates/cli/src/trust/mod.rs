//! The commands that work on a cluster's authority: the folder with the keys that sign its certificates and tokens.

pub mod certs;
pub mod token;

use std::path::PathBuf;

use gavel_trust::Authority;

#[derive(clap::Args)]
pub struct Folder {
    /// The authority's folder. It holds the cluster's signing keys, so keep it off the replicas
    #[arg(long, env = "GAVEL_AUTHORITY", value_name = "DIR", default_value = "./gavel-authority")]
    authority: PathBuf,
}

impl Folder {
    fn open(&self) -> anyhow::Result<Authority> {
        Authority::open(&self.authority)
    }
}
