//! `gavel certs`: replicas' and gateways' certificates, and the keys that sign them.

use std::{str::FromStr, time::Duration};

use anyhow::anyhow;
use gavel_trust::{Authority, Holder, Signer};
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
        replicas: Nodes,
        #[command(flatten)]
        format: Format,
    },
    /// Make certificates for new replicas or gateways, or new ones for some of the old
    Issue {
        /// These are gateways, whose certificates serve clients, and which replicas do not accept as one of themselves
        #[arg(long)]
        gateway: bool,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Make a new certificate for every replica and gateway
    Renew(Terms),
    /// Start signing with a new key. What the old one signed stays good until it is retired
    Rotate(Key),
    /// Stop trusting all but the newest key
    Retire(Key),
}

#[derive(clap::Args)]
pub struct Nodes {
    /// A node's name, with any hosts by which browsers and curl will reach it. Gavel's own programs need none
    #[arg(required = true, value_name = "NAME[=HOST,...]")]
    nodes: Vec<Node>,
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
    /// The key that signs certificates
    Ca,
    /// The key that signs tokens
    TokenKey,
}

#[derive(Clone)]
struct Node {
    name: String,
    hosts: Vec<String>,
}

impl Node {
    fn check_for(&self, holder: Holder) -> anyhow::Result<()> {
        anyhow::ensure!(
            holder == Holder::Gateway || !self.name.ends_with('*'),
            "only gateways can share a certificate; give each replica a name of its own"
        );
        Ok(())
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, hosts) = text.split_once('=').unwrap_or((text, ""));
        gavel_server::check_name(name.strip_suffix('*').unwrap_or(name)).map_err(|why| format!("the name {why}"))?;
        Ok(Self { name: name.into(), hosts: hosts.split_terminator(',').map(Into::into).collect() })
    }
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init { cluster, replicas: Nodes { nodes, terms }, format } => {
                let cluster = cluster.unwrap_or_else(gavel_server::new_cluster_id);
                gavel_server::check_name(&cluster).map_err(|why| anyhow!("--cluster {why}"))?;
                nodes.iter().try_for_each(|node| node.check_for(Holder::Replica))?;
                let mut authority = Authority::create(&terms.folder.authority, &cluster)?;
                let ca_file = authority.ca_file();
                nodes.iter().try_for_each(|node| issue(&mut authority, Holder::Replica, node, &terms))?;
                output::warn(format_args!(
                    "everybody else needs {}, and a token from `gavel token create`",
                    ca_file.display()
                ));
                format.print(&json!({"cluster": cluster, "ca_file": ca_file}), |_| cluster.clone());
                Ok(())
            }
            Self::Issue { gateway, nodes: Nodes { nodes, terms } } => {
                let holder = if gateway { Holder::Gateway } else { Holder::Replica };
                nodes.iter().try_for_each(|node| node.check_for(holder))?;
                let mut authority = terms.folder.open()?;
                nodes.iter().try_for_each(|node| issue(&mut authority, holder, node, &terms))
            }
            Self::Renew(terms) => {
                let mut authority = terms.folder.open()?;
                for (holder, name) in authority.nodes() {
                    issue(&mut authority, holder, &Node { name, hosts: Vec::new() }, &terms)?;
                }
                Ok(())
            }
            Self::Rotate(Key { kind, folder }) => {
                folder.open()?.rotate(kind.signer())?;
                output::warn(match kind {
                    Kind::Ca => {
                        "now copy each replica's and gateway's folder to it, and ca.pem to everybody else; then `gavel certs renew`"
                    }
                    Kind::TokenKey => {
                        "now copy each replica's and gateway's folder to it; then replace every token, and retire the old key"
                    }
                });
                Ok(())
            }
            Self::Retire(Key { kind, folder }) => {
                folder.open()?.retire(kind.signer())?;
                output::warn(match kind {
                    Kind::Ca => "now copy each replica's and gateway's folder to it, and ca.pem to everybody else",
                    Kind::TokenKey => "now copy each replica's and gateway's folder to it",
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

fn issue(authority: &mut Authority, holder: Holder, Node { name, hosts }: &Node, terms: &Terms) -> anyhow::Result<()> {
    authority.issue_certificate_for(holder, name, hosts, terms.valid_for)?;
    output::warn(format_args!("copy {} to {name}, as its --certs", authority.folder_of(name).display()));
    Ok(())
}
