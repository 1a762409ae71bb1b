//! The directory that holds a development cluster.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

/// Says that the cluster has been created. It outlives every replica's data, so a wiped one is never formatted again.
const RECORD: &str = "dev.json";
/// Exists only while the cluster is up.
const NODES: &str = "cluster.json";
const LOGS: &str = "logs";
const WITNESSES: &str = "witnesses";

#[derive(Serialize, Deserialize)]
struct Record {
    cluster: String,
    replicas: u16,
}

#[derive(Serialize)]
struct Listing<'a, N> {
    nodes: &'a [N],
}

pub struct Home {
    path: PathBuf,
    _lock: File,
}

pub fn replica_name(index: usize) -> String {
    format!("replica-{}", index + 1)
}

impl Home {
    pub fn lock(dir: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot use {}; choose another --dir", dir.display());
        fs::create_dir_all(dir).with_context(unusable)?;
        let path = dir.canonicalize().with_context(unusable)?;
        let lock = File::open(&path).with_context(unusable)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("{} is in use by another `gavel dev`; stop it, or choose another --dir", dir.display())
            }
            locked => locked.with_context(unusable)?,
        }
        for folder in [LOGS, WITNESSES] {
            fs::create_dir_all(path.join(folder)).with_context(unusable)?;
        }
        let home = Self { path, _lock: lock };
        home.withdraw_nodes()?;
        Ok(home)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn data_of(&self, node: &str) -> PathBuf {
        self.path.join(node)
    }

    pub fn log_of(&self, node: &str) -> PathBuf {
        self.path.join(LOGS).join(format!("{node}.log"))
    }

    pub fn witness_of(&self, replica: &str) -> PathBuf {
        self.path.join(WITNESSES).join(replica)
    }

    pub fn authority(&self) -> PathBuf {
        self.path.join("authority")
    }

    pub fn ca_file(&self) -> PathBuf {
        self.authority().join(gavel_trust::CA_FILE)
    }

    pub fn tokens(&self) -> PathBuf {
        self.path.join("tokens")
    }

    pub fn token_of(&self, holder: &str) -> PathBuf {
        self.tokens().join(holder)
    }

    /// Returns the cluster's ID.
    pub fn open_or_create_cluster(&self, replicas: u16) -> anyhow::Result<String> {
        let path = self.path.join(RECORD);
        let unreadable = || format!("cannot read {}; delete its directory to start afresh", path.display());
        let record: Record = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return self.create_cluster(replicas),
            bytes => serde_json::from_slice(&bytes.with_context(unreadable)?).with_context(unreadable)?,
        };
        ensure!(
            record.replicas == replicas,
            "{} holds a cluster of {had}, not {replicas}; pass --replicas {had}, or choose another --dir",
            self.path.display(),
            had = record.replicas,
        );
        Ok(record.cluster)
    }

    fn create_cluster(&self, replicas: u16) -> anyhow::Result<String> {
        let names: Vec<_> = (0..replicas.into()).map(replica_name).collect();
        ensure!(
            !names.iter().any(|name| self.data_of(name).exists()),
            "{} has replicas' data but no {RECORD}; delete it to start afresh, or choose another --dir",
            self.path.display(),
        );
        let cluster = gavel_server::new_cluster_id();
        for name in &names {
            gavel_server::init(&self.data_of(name), &cluster, name, true)?;
        }
        self.write_atomically(RECORD, &Record { cluster: cluster.clone(), replicas })?;
        Ok(cluster)
    }

    pub fn publish_nodes(&self, nodes: &[impl Serialize]) -> anyhow::Result<()> {
        self.write_atomically(NODES, &Listing { nodes })
    }

    pub fn withdraw_nodes(&self) -> anyhow::Result<()> {
        let path = self.path.join(NODES);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", path.display())),
        }
    }

    fn write_atomically(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let (draft, path) = (self.path.join(format!("{name}.new")), self.path.join(name));
        fs::write(&draft, serde_json::to_string_pretty(value)? + "\n")
            .and_then(|()| File::open(&draft)?.sync_all())
            .and_then(|()| fs::rename(&draft, &path))
            .and_then(|()| File::open(&self.path)?.sync_all())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
