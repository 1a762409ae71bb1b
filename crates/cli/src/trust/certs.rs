//! `gavel certs`: replicas' certificates, and the keys that sign them.

use std::{str::FromStr, time::Duration};

use anyhow::anyhow;
use gavel_trust::{Authority, Signer};
use serde_json::json;

use super::Folder;
use crate::output::{self, Format};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster's authority and its replicas' certificates, and print the cluster's ID
    Init {
        /// The cluster's ID, for `gavel cluster init` and `gavel server` too [default: a new one]
        #[arg(long, value_name = "ID")]
        cluster: Option<String>,
        #[command(flatten)]
        replicas: Replicas,
        #[command(flatten)]
        format: Format,
    },
    /// Make certificates for new replicas, or new ones for some of the old
    Issue(Replicas),
    /// Make a new certificate for every replica
    Renew(Terms),
    /// Start signing with a new key. What the old one signed stays good until it is retired
    Rotate(Key),
    /// Stop trusting all but the newest key
    Retire(Key),
}

#[derive(clap::Args)]
pub struct Replicas {
    /// A replica's name, with any hosts by which browsers and curl will reach it. Gavel's own programs need none
    #[arg(required = true, value_name = "NAME[=HOST,...]")]
    replicas: Vec<Replica>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct Terms {
    /// How long each certificate lasts
    #[arg(long, value_name = "TIME", default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    folder: Folder,
}

#[derive(clap::Args)]
pub struct Key {
    kind: Kind,
    #[command(flatten)]
    folder: Folder,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// The key that signs replicas' certificates
    Ca,
    /// The key that signs tokens
    TokenKey,
}

#[derive(Clone)]
struct Replica {
    name: String,
    hosts: Vec<String>,
}

impl FromStr for Replica {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, hosts) = text.split_once('=').unwrap_or((text, ""));
        let name = gavel_server::check_name(name).map_err(|why| format!("the name {why}"))?;
        Ok(Self { name, hosts: hosts.split_terminator(',').map(Into::into).collect() })
    }
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init { cluster, replicas: Replicas { replicas, terms }, format } => {
                let cluster = cluster.unwrap_or_else(gavel_server::new_cluster_id);
                gavel_server::check_name(&cluster).map_err(|why| anyhow!("--cluster {why}"))?;
                let authority = Authority::create(&terms.folder.authority, &cluster)?;
                let ca_file = authority.ca_file();
                issue(authority, &replicas, &terms)?;
                output::warn(format_args!(
                    "everybody else needs {}, and a token from `gavel token create`",
                    ca_file.display()
                ));
                format.print(&json!({"cluster": cluster, "ca_file": ca_file}), |_| cluster.clone());
                Ok(())
            }
            Self::Issue(Replicas { replicas, terms }) => issue(terms.folder.open()?, &replicas, &terms),
            Self::Renew(terms) => {
                let authority = terms.folder.open()?;
                let replicas = authority.replicas().into_iter().map(|name| Replica { name, hosts: Vec::new() });
                issue(authority, &Vec::from_iter(replicas), &terms)
            }
            Self::Rotate(Key { kind, folder }) => {
                folder.open()?.rotate(kind.signer())?;
                output::warn(match kind {
                    Kind::Ca => {
                        "now copy each replica's folder to it, and ca.pem to everybody else; then `gavel certs renew`"
                    }
                    Kind::TokenKey => {
                        "now copy each replica's folder to it; then replace every token, and retire the old key"
                    }
                });
                Ok(())
            }
            Self::Retire(Key { kind, folder }) => {
                folder.open()?.retire(kind.signer())?;
                output::warn(match kind {
                    Kind::Ca => "now copy each replica's folder to it, and ca.pem to everybody else",
                    Kind::TokenKey => "now copy each replica's folder to it",
                });
                Ok(())
            }
        }
    }
}

impl Kind {
    fn signer(self) -> Signer {
        match self {
            Self::Ca => Signer::Ca,
            Self::TokenKey => Signer::TokenKey,
        }
    }
}

fn issue(mut authority: Authority, replicas: &[Replica], terms: &Terms) -> anyhow::Result<()> {
    for Replica { name, hosts } in replicas {
        authority.issue_certificate(name, hosts, terms.valid_for)?;
        output::warn(format_args!("copy {} to {name}, as its --certs", authority.folder_of(name).display()));
    }
    Ok(())
}
