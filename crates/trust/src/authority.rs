//! The keys that sign a cluster's certificates and tokens, and the folder that they are kept in.
//!
//! ```text
//! authority.json   every signing key, and a list of what has been issued
//! ca.pem           for clients, shards and workers
//! NAME/            for the node of that name: ca.pem, token-keys.pem, and replica.pem or gateway.pem
//! ```

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gavel_proto::{TLS_NAME, limits};
use rcgen::{KeyPair, PKCS_ED25519};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::{
    CA_FILE, Holder, TOKEN_KEYS_FILE,
    certificate::Ca,
    token::{Claims, Role, Token},
    write, write_secret,
};

/// With the longest names, a token then still fits in a request's headers.
const TOKEN_QUEUES: usize = 32;
const RECORD_FILE: &str = "authority.json";

/// One of an authority's two kinds of key. They are apart, so that changing one leaves what the other signed alone.
#[derive(Clone, Copy, Debug)]
pub enum Signer {
    Ca,
    TokenKey,
}

/// Of each kind of key, all are trusted and the last one signs.
#[derive(Serialize, Deserialize)]
struct Record {
    cluster: String,
    cas: Vec<Ca>,
    token_keys: Vec<String>,
    #[serde(alias = "replicas")]
    nodes: BTreeMap<String, Node>,
    tokens: Vec<Claims>,
}

#[derive(Serialize, Deserialize)]
struct Node {
    #[serde(default)]
    holder: Holder,
    hosts: Vec<String>,
    /// Its certificate is from an older CA than the last.
    is_outdated: bool,
}

pub struct Authority {
    folder: PathBuf,
    record: Record,
}

impl Authority {
    pub fn exists(folder: &Path) -> bool {
        folder.join(RECORD_FILE).exists()
    }

    pub fn create(folder: &Path, cluster: &str) -> Result<Self> {
        create_folder(folder)?;
        let _lock = lock(folder)?;
        ensure!(!Self::exists(folder), "{} already holds an authority; choose another folder", folder.display());
        let (cas, token_keys) = (vec![Ca::new(cluster)?], vec![new_token_key()?]);
        let record = Record { cluster: cluster.into(), cas, token_keys, nodes: BTreeMap::new(), tokens: Vec::new() };
        let authority = Self { folder: folder.into(), record };
        authority.save()?;
        authority.publish()?;
        Ok(authority)
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(RECORD_FILE);
        let text = fs::read(&path)
            .with_context(|| format!("cannot read {}; name the folder that `gavel certs init` made", path.display()))?;
        // The parser's own words could quote a key.
        let damaged = |error: serde_json::Error| anyhow!("{} is damaged at line {}", path.display(), error.line());
        Ok(Self { folder: folder.into(), record: serde_json::from_slice(&text).map_err(damaged)? })
    }

    pub fn cluster(&self) -> &str {
        &self.record.cluster
    }

    pub fn ca_file(&self) -> PathBuf {
        self.folder.join(CA_FILE)
    }

    /// What `gavel server` or `gavel gateway` takes as `--certs`.
    pub fn folder_of(&self, node: &str) -> PathBuf {
        self.folder.join(node)
    }

    /// The replicas and gateways that have been given certificates.
    pub fn nodes(&self) -> Vec<(Holder, String)> {
        self.record.nodes.iter().map(|(name, node)| (node.holder, name.clone())).collect()
    }

    /// Those from [`Authority::issue_token`], oldest first.
    pub fn tokens(&self) -> &[Claims] {
        &self.record.tokens
    }

    /// Gives a replica a new key and certificate. `hosts` are for browsers and curl; with none, it keeps those it had.
    pub fn issue_certificate(&mut self, replica: &str, hosts: &[String], lifetime: Duration) -> Result<()> {
        self.issue_certificate_for(Holder::Replica, replica, hosts, lifetime)
    }

    /// The same for either kind of node.
    pub fn issue_certificate_for(
        &mut self,
        holder: Holder,
        name: &str,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<()> {
        let is_plain = !name.is_empty() && !name.starts_with('.') && !name.contains('/');
        ensure!(is_plain, "{name:?} cannot name a folder; give the {holder} another name");
        for host in hosts {
            let is_host = ServerName::try_from(host.as_str()).is_ok() && !host.to_lowercase().contains(TLS_NAME);
            ensure!(is_host, "{host:?} is not a host name or an IP address; leave out any port");
        }
        let folder = self.folder_of(name);
        self.change(|record| {
            let known = record.nodes.get(name);
            // They would share a folder, and the replica's key would be copied to the gateway.
            if let Some(other) = known.map(|known| known.holder).filter(|&other| other != holder) {
                bail!("{name} is the name of a {other}; give the {holder} another");
            }
            let hosts = known.filter(|_| hosts.is_empty()).map_or(hosts, |known| &known.hosts).to_vec();
            let pem = record.cas.last().context("the authority has no CA")?.issue(holder, name, &hosts, lifetime)?;
            create_folder(&folder)?;
            write_secret(&folder.join(holder.file()), &pem)?;
            record.nodes.insert(name.into(), Node { holder, hosts, is_outdated: false });
            Ok(())
        })?;
        self.publish()
    }

    /// Makes a token, and keeps what it says, so that its id can be found when the token itself is lost.
    pub fn issue_token(
        &mut self,
        role: Role,
        name: &str,
        queues: &[String],
        lifetime: Option<Duration>,
    ) -> Result<Token> {
        let token = self.sign_token_for_queues(role, name, queues, lifetime)?;
        self.change(|record| {
            record.tokens.push(token.claims.clone());
            Ok(token)
        })
    }

    /// Makes a token without a record of it.
    pub fn sign_token(&self, role: Role, name: &str, lifetime: Option<Duration>) -> Result<Token> {
        self.sign_token_for_queues(role, name, &[], lifetime)
    }

    /// The same, limited to some queues if any are given.
    pub fn sign_token_for_queues(
        &self,
        role: Role,
        name: &str,
        queues: &[String],
        lifetime: Option<Duration>,
    ) -> Result<Token> {
        check_pattern("a token's name", name)?;
        ensure!(
            queues.len() <= TOKEN_QUEUES,
            "a token has at most {TOKEN_QUEUES} queues; end one with * to cover more"
        );
        for queue in queues {
            ensure!(
                !matches!(role, Role::Shard | Role::Gateway | Role::Backup),
                "a {role} uses no queues; leave them out"
            );
            check_pattern("each of a token's queues", queue)?;
            ensure!(queue.trim() == queue, "queue {queue:?} begins or ends with a space; take that off");
        }
        let key = KeyPair::from_pem(self.record.token_keys.last().context("the authority has no token key")?)?;
        Claims { queues: queues.into(), ..Claims::new(self.cluster(), role, name, lifetime) }.sign(&key)
    }

    /// Adds a key, which signs from now on. What the older ones signed stays good until they are retired.
    pub fn rotate(&mut self, signer: Signer) -> Result<()> {
        self.change(|record| {
            match signer {
                Signer::Ca => {
                    record.cas.push(Ca::new(&record.cluster)?);
                    record.nodes.values_mut().for_each(|node| node.is_outdated = true);
                }
                Signer::TokenKey => record.token_keys.push(new_token_key()?),
            }
            Ok(())
        })?;
        self.publish()
    }

    /// Drops every key of a kind but the newest.
    pub fn retire(&mut self, signer: Signer) -> Result<()> {
        fn keep_last<T>(keys: &mut Vec<T>) -> Result<()> {
            ensure!(keys.len() > 1, "there is no older key to retire; run `gavel certs rotate` first");
            keys.drain(..keys.len() - 1);
            Ok(())
        }
        self.change(|record| match signer {
            Signer::Ca => match record.nodes.iter().find(|(_, node)| node.is_outdated) {
                Some((name, _)) => Err(anyhow!("that would shut {name} out; run `gavel certs renew` first")),
                None => keep_last(&mut record.cas),
            },
            Signer::TokenKey => keep_last(&mut record.token_keys),
        })?;
        self.publish()
    }

    /// Starts from what is on the disk, so that two commands at once lose nothing.
    fn change<T>(&mut self, change: impl FnOnce(&mut Record) -> Result<T>) -> Result<T> {
        let _lock = lock(&self.folder)?;
        *self = Self::open(&self.folder)?;
        let changed = change(&mut self.record)?;
        self.save().map(|()| changed)
    }

    fn save(&self) -> Result<()> {
        write_secret(&self.folder.join(RECORD_FILE), &serde_json::to_string_pretty(&self.record)?)
    }

    /// Writes the public halves, wherever they are wanted.
    fn publish(&self) -> Result<()> {
        let cas: String = self.record.cas.iter().map(|ca| ca.certificate.as_str()).collect();
        let public = |key: &String| Ok(KeyPair::from_pem(key)?.public_key_pem());
        let token_keys = self.record.token_keys.iter().map(public).collect::<Result<String>>()?;
        write(&self.ca_file(), &cas, 0o644)?;
        for folder in self.record.nodes.keys().map(|name| self.folder_of(name)).filter(|folder| folder.exists()) {
            write(&folder.join(CA_FILE), &cas, 0o644)?;
            write(&folder.join(TOKEN_KEYS_FILE), &token_keys, 0o644)?;
        }
        Ok(())
    }
}

fn check_pattern(what: &str, pattern: &str) -> Result<()> {
    let stem = pattern.strip_suffix('*').unwrap_or(pattern);
    let fits = (1..=limits::NAME_BYTES).contains(&pattern.len());
    ensure!(
        fits && !stem.contains(|c: char| c == '*' || c.is_control()),
        "{what} must be 1 to {} bytes of text, with no * but at its end",
        limits::NAME_BYTES
    );
    Ok(())
}

fn new_token_key() -> Result<String> {
    Ok(KeyPair::generate_for(&PKCS_ED25519)?.serialize_pem())
}

fn create_folder(folder: &Path) -> Result<()> {
    gavel_folders::create_private(folder).with_context(|| format!("cannot create {}", folder.display()))
}

fn lock(folder: &Path) -> Result<File> {
    let locked = File::open(folder).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", folder.display()))
}
