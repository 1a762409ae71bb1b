//! Whom this replica or gateway trusts, kept in step with its files.

use std::{
    fs,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::{Arc, RwLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use clap::Args;
use gavel_trust::{Files, Holder, Identity};

use crate::machine::spawn;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const WARN_AHEAD: Duration = Duration::from_secs(30 * 86_400);
const WARN_EVERY: Duration = Duration::from_secs(6 * 3600);

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Security")]
pub struct Security {
    /// This node's folder from `gavel certs`. With it, every port uses TLS, and callers need tokens. Changes to its
    /// files take effect within a second
    #[arg(long, env = "GAVEL_CERTS", value_name = "DIR")]
    pub certs: Option<PathBuf>,

    /// Listen beyond loopback without --certs, so that whoever can reach a port can do anything
    #[arg(long, env = "GAVEL_INSECURE", conflicts_with = "certs")]
    pub insecure: bool,
}

impl Security {
    pub(crate) fn check_exposure(&self, address: SocketAddr) -> anyhow::Result<()> {
        if self.certs.is_none() && !address.ip().to_canonical().is_loopback() {
            ensure!(
                self.insecure,
                "anybody who can reach {address} could do anything; pass --certs with a folder from \
                 `gavel certs init`, or else --insecure"
            );
            tracing::warn!(%address, "listening without TLS or tokens");
        }
        Ok(())
    }

    /// Absent if this node runs without security.
    pub(crate) fn watch(&self, holder: Holder, name: &str) -> anyhow::Result<Option<Trust>> {
        let Some(folder) = self.certs.clone() else { return Ok(None) };
        let command = match holder {
            Holder::Replica => "gavel certs issue",
            Holder::Gateway => "gavel certs issue --gateway",
        };
        let unusable = || format!("cannot use --certs {}; `{command}` makes such a folder", folder.display());
        let files = Files::read_for(holder, &folder).with_context(unusable)?;
        let trust = Trust(Arc::new(RwLock::new(Arc::new(Identity::new(&files, name).with_context(unusable)?))));
        let key = folder.join(holder.file());
        if fs::metadata(&key).is_ok_and(|file| file.permissions().mode() & 0o004 != 0) {
            tracing::warn!(file = %key.display(), "every user may read this {holder}'s private key; make it mode 600");
        }
        let watcher = Watcher { trust: trust.clone(), folder, holder, name: name.into(), files, complaint: None };
        spawn("certs", move || watcher.run());
        Ok(Some(trust))
    }
}

#[derive(Clone)]
pub(crate) struct Trust(Arc<RwLock<Arc<Identity>>>);

impl Trust {
    /// It is another `Arc` after each change.
    pub(crate) fn current(&self) -> Arc<Identity> {
        self.0.read().expect("nothing panics under this lock").clone()
    }
}

/// Compares the files' contents, which works however they are replaced.
struct Watcher {
    trust: Trust,
    folder: PathBuf,
    holder: Holder,
    name: String,
    /// Those in use.
    files: Files,
    complaint: Option<String>,
}

impl Watcher {
    fn run(mut self) {
        let mut warn_at = Instant::now();
        loop {
            if Instant::now() >= warn_at && self.trust.current().expires_within(WARN_AHEAD) {
                let holder = self.holder;
                tracing::warn!("this {holder}'s certificate has less than 30 days left; run `gavel certs renew`");
                warn_at = Instant::now() + WARN_EVERY;
            }
            thread::sleep(LOOK_EVERY);
            let complaint = self.reload().err().map(|error| format!("{error:#}"));
            if let Some(error) = complaint.as_ref().filter(|_| complaint != self.complaint) {
                tracing::error!(error, "the files in --certs cannot be used, so the earlier ones stay in force");
            }
            self.complaint = complaint;
        }
    }

    fn reload(&mut self) -> anyhow::Result<()> {
        let files = Files::read_for(self.holder, &self.folder)?;
        if files != self.files {
            let identity = Arc::new(Identity::new(&files, &self.name)?);
            *self.trust.0.write().expect("nothing panics under this lock") = identity;
            self.files = files;
            tracing::info!("reloaded the files in --certs");
        }
        Ok(())
    }
}
