//! The certificates and tokens of a run with `cluster.tls`. Every process has the authority, and signs its own tokens.

use std::{path::Path, time::Duration};

use anyhow::Result;
use gavel_sdk::Credentials;
use gavel_trust::{Authority, token::Role};

const CERTIFICATES_LAST: Duration = Duration::from_secs(365 * 86_400);

/// Empty in a run without security.
pub struct Keyring(Option<(Authority, Credentials)>);

impl Keyring {
    pub fn create(folder: &Path, cluster: &str, mut replicas: impl Iterator<Item = String>) -> Result<()> {
        let mut authority = Authority::create(folder, cluster)?;
        replicas.try_for_each(|replica| authority.issue_certificate(&replica, &[], CERTIFICATES_LAST))
    }

    pub fn open(folder: Option<&Path>) -> Result<Self> {
        let Some(authority) = folder.map(Authority::open).transpose()? else { return Ok(Self(None)) };
        let trusting = Credentials::trusting(authority.ca_file())?;
        Ok(Self(Some((authority, trusting))))
    }

    pub fn authority(&self) -> Option<&Authority> {
        self.0.as_ref().map(|(authority, _)| authority)
    }

    /// A new token each time, which is the most work that a replica can be given.
    pub fn credentials(&self, role: Role) -> Result<Credentials> {
        let Some((authority, trusting)) = &self.0 else { return Ok(Credentials::default()) };
        Ok(trusting.token(&authority.sign_token(role, &format!("{role}-*"), None)?.text)?)
    }
}
