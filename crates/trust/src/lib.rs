//! Makes and checks a cluster's certificates and tokens.
//!
//! Replicas and gateways hold certificates. Everybody but a replica presents a signed [`token`]. An [`Authority`] holds
//! the keys that sign both, and stays with the operator. An [`Identity`] is what it hands to one replica or gateway.

mod authority;
mod certificate;
mod identity;
pub mod token;

use std::{
    fmt, fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};

pub use authority::{Authority, Signer};
pub use identity::{Files, Identity};

/// The certificate authorities that a replica's certificate may come from. Everybody needs it, and it is no secret.
pub const CA_FILE: &str = "ca.pem";
/// The public keys that a token may be signed with.
pub const TOKEN_KEYS_FILE: &str = "token-keys.pem";
/// A replica's certificate and its private key, in one file so that they are replaced together.
pub const REPLICA_FILE: &str = "replica.pem";
/// The same for a gateway.
pub const GATEWAY_FILE: &str = "gateway.pem";

/// The kind of node that a certificate is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Holder {
    /// Its certificate works on the API port, and at both ends of a connection between replicas.
    #[default]
    Replica,
    /// Its certificate works on the API port alone, so whoever steals it can neither vote nor read the log.
    Gateway,
}

impl Holder {
    /// The file with its certificate and private key.
    pub fn file(self) -> &'static str {
        match self {
            Self::Replica => REPLICA_FILE,
            Self::Gateway => GATEWAY_FILE,
        }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Writes a file that only its owner can read. Whoever is watching it sees the old text or the new, never a part.
pub fn write_secret(path: &Path, text: &str) -> anyhow::Result<()> {
    write(path, text, 0o600)
}

/// Root may renew the files of a service that runs as somebody else. Whoever may not give a file away keeps it.
fn keep_owner(draft: &fs::File, replaced: &Path, folder: &Path) -> std::io::Result<()> {
    use std::os::unix::fs::{MetadataExt, fchown};

    // In a folder such as /tmp, anybody may have put a file there in order to be given the secret.
    let is_public = fs::metadata(folder)?.mode() & 0o002 != 0;
    match fs::metadata(replaced) {
        Ok(old) if !is_public && old.uid() != draft.metadata()?.uid() => {
            match fchown(draft, Some(old.uid()), Some(old.gid())) {
                Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => Ok(()),
                given => given,
            }
        }
        _ => Ok(()),
    }
}

fn write(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    // Renaming would replace a pipe or a device, and give its reader nothing.
    let is_file = fs::metadata(path).map_or(true, |found| found.is_file());
    anyhow::ensure!(is_file, "cannot write {}: it is not a regular file", path.display());
    let replace = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        keep_owner(draft.as_file(), &path, folder)?;
        draft.as_file().sync_all()?;
        draft.persist(&path).map_err(|failed| failed.error)?;
        fs::File::open(folder)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}
