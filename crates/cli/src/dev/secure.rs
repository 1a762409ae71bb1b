//! The certificates and tokens of `gavel dev --secure`.

use std::{fs, time::Duration};

use anyhow::ensure;
use gavel_sdk::Credentials;
use gavel_trust::{Authority, Holder, token::Role};

use super::{
    home::Home,
    plan::{Kind, Node},
};

const CERTIFICATES_LAST: Duration = Duration::from_secs(365 * 86_400);

/// Renews the certificates, makes the tokens that are missing, and returns the credentials of `gavel dev` itself.
pub fn equip(nodes: &[Node], home: &Home, cluster: &str) -> anyhow::Result<Credentials> {
    let folder = home.authority();
    let mut authority =
        if Authority::exists(&folder) { Authority::open(&folder) } else { Authority::create(&folder, cluster) }?;
    ensure!(authority.cluster() == cluster, "{} is another cluster's; delete it", folder.display());

    let mut tokens = Vec::from_iter([Role::Admin, Role::Client, Role::Viewer].map(|role| (role, role.to_string())));
    let hosts = ["localhost".into(), "127.0.0.1".into()];
    for Node { kind, name, .. } in nodes {
        match kind {
            Kind::Replica => authority.issue_certificate(name, &hosts, CERTIFICATES_LAST)?,
            Kind::Gateway => {
                authority.issue_certificate_for(Holder::Gateway, name, &hosts, CERTIFICATES_LAST)?;
                tokens.push((Role::Gateway, name.clone()));
            }
            Kind::Shard => tokens.push((Role::Shard, name.clone())),
            Kind::Worker => tokens.push((Role::Worker, name.clone())),
        }
    }
    fs::create_dir_all(home.tokens())?;
    for (role, name) in tokens.into_iter().filter(|(_, name)| !home.token_of(name).exists()) {
        gavel_trust::write_secret(
            &home.token_of(&name),
            &(authority.issue_token(role, &name, &[], None)?.text + "\n"),
        )?;
    }
    Ok(Credentials::trusting(authority.ca_file())?.token(&authority.sign_token(Role::Viewer, "dev", None)?.text)?)
}
