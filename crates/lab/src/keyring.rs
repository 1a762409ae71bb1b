//! The certificates and tokens of a run with `cluster.tls`. Every process has the authority, and signs its own tokens.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, path::Path, process::Command, time::Duration};

use anyhow::Result;
use gavel_sdk::Credentials;
use gavel_trust::{Authority, Holder, token::Role};

use crate::workload::{Kind, Node};

const CERTIFICATES_LAST: Duration = Duration::from_secs(365 * 86_400);

/// Empty in a run without security.
pub struct Keyring(Option<(Authority, Credentials)>);

impl Keyring {
    pub fn create(folder: &Path, cluster: &str, mut servers: impl Iterator<Item = Node>) -> Result<()> {
        let mut authority = Authority::create(folder, cluster)?;
        servers.try_for_each(|server| {
            let holder = if server.kind == Kind::Gateway { Holder::Gateway } else { Holder::Replica };
            authority.issue_certificate_for(holder, &server.to_string(), &[], CERTIFICATES_LAST)
        })
    }

    pub fn open(folder: Option<&Path>) -> Result<Self> {
        let Some(authority) = folder.map(Authority::open).transpose()? else { return Ok(Self(None)) };
        let trusting = Credentials::trusting(authority.ca_file())?;
        Ok(Self(Some((authority, trusting))))
    }

    pub fn authority(&self) -> Option<&Authority> {
        self.0.as_ref().map(|(authority, _)| authority)
    }

    /// Gives a gateway's command its certificate, and a token that is written into `folder`.
    pub fn secure_gateway(&self, command: &mut Command, gateway: Node, folder: &Path) -> Result<()> {
        let Some(authority) = self.authority() else { return Ok(()) };
        let name = gateway.to_string();
        let token_file = folder.join(&name).with_extension("token");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&token_file)?;
        file.write_all(authority.sign_token(Role::Gateway, &name, None)?.text.as_bytes())?;
        command.arg("--certs").arg(authority.folder_of(&name)).arg("--token-file").arg(token_file);
        Ok(())
    }

    /// A new token each time, which is the most work that a replica can be given.
    pub fn credentials(&self, role: Role) -> Result<Credentials> {
        let Some((authority, trusting)) = &self.0 else { return Ok(Credentials::default()) };
        Ok(trusting.token(&authority.sign_token(role, &format!("{role}-*"), None)?.text)?)
    }
}
