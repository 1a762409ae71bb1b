//! `gavel token`: the credentials of everybody but the replicas.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use gavel_sdk::{Code, Problem};
use gavel_trust::{
    Authority,
    token::{Claims, Role},
};
use serde_json::{Value, json};

use super::Folder;
use crate::{
    client::Common,
    exit::Exit,
    output::{Format, table, warn},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new token to a file, and print its ID
    Create {
        /// client, shard, worker, gateway, viewer, backup or admin
        #[arg(long)]
        role: Role,
        /// Whose it is. A shard, worker or gateway can use only this name or, if it ends in *, one that starts with the rest
        #[arg(long)]
        name: String,
        /// Limit it to this queue or, if it ends in *, to those that start with the rest. Repeat it for more [default: every queue]
        #[arg(long = "queue", visible_alias = "queues", value_name = "NAME")]
        queues: Vec<String>,
        /// How long it lasts [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        valid_for: Option<Duration>,
        /// Where to write it. A program that uses this file takes the new token at its next connection
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        format: Format,
    },
    /// List the tokens that the authority has made, revoked or not
    List {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        format: Format,
    },
    /// Have every replica refuse a token for good, and end its streams. It takes an admin's token
    Revoke {
        /// From `gavel token list`. It is checked against the authority, if that is here
        id: String,
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        common: Common,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Create { role, name, queues, valid_for, out, folder, format } => {
                let token = folder.open()?.issue_token(role, &name, &queues, valid_for)?;
                gavel_trust::write_secret(&out, &(token.text + "\n"))?;
                format.print(&describe(&token.claims), |_| token.claims.id.clone());
            }
            Self::List { folder, format } => {
                let authority = folder.open()?;
                let row = |claims: &Claims| {
                    let Claims { id, role, name, .. } = claims;
                    let queues = if claims.queues.is_empty() { "*".into() } else { claims.queues.join(",") };
                    format!("{id}\t{role}\t{name}\t{}\t{queues}", expiry(claims).as_deref().unwrap_or("never"))
                };
                format.print(&json!({"tokens": Value::from_iter(authority.tokens().iter().map(describe))}), |_| {
                    table(
                        ["ID\tROLE\tNAME\tEXPIRES\tQUEUES".into()]
                            .into_iter()
                            .chain(authority.tokens().iter().map(row)),
                    )
                });
            }
            Self::Revoke { id, folder, common } => return common.conclude(revoke(&id, &folder, &common).await),
        }
        Ok(Exit::Success)
    }
}

/// Only the authority knows which tokens exist. The id is revoked whatever it says, since it may be an old copy.
async fn revoke(id: &str, folder: &Folder, common: &Common) -> anyhow::Result<Exit> {
    let cluster = common.order(async |admin| {
        let status = admin.status().await?;
        admin.revoke_token(id).await.map(|()| status.cluster)
    });
    let cluster = cluster.await?;
    let authority = Authority::exists(&folder.authority).then(|| folder.open());
    let authority =
        authority.and_then(|opened| opened.inspect_err(|error| warn(format_args!("warning: {error:#}"))).ok());
    let Some(authority) = authority.filter(|authority| authority.cluster() == cluster) else {
        warn(format_args!(
            "warning: the id could not be checked; pass this cluster's --authority, or see that the token is refused"
        ));
        common.format.print(&json!({"revoked": id}), |_| format!("token {id} is revoked, if there is one"));
        return Ok(Exit::Success);
    };
    let Claims { role, name, .. } = authority.tokens().iter().find(|claims| claims.id == id).ok_or_else(|| {
        let detail = format!(
            "the authority has made no token with the id {id}, so revoking that stops none of its tokens; copy the id \
             from `gavel token list`"
        );
        Problem::new(Code::NotFound, detail)
    })?;
    common.format.print(&json!({"revoked": id}), |_| format!("token {id} is revoked: the {role} {name:?}"));
    Ok(Exit::Success)
}

fn describe(claims: &Claims) -> Value {
    json!({"id": claims.id, "role": claims.role, "name": claims.name, "expires": expiry(claims), "queues": claims.queues})
}

fn expiry(claims: &Claims) -> Option<String> {
    /// The end of the year 9999, after which there is no way to write a date.
    const LATEST: u64 = 253_402_300_799;
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(claims.expires?.min(LATEST));
    Some(humantime::format_rfc3339_seconds(time).to_string())
}
