//! `gavel cluster remove-shard`.

use gavel_sdk::{ShardRemoval, proto::shard_removal::Part};

use super::Common;
use crate::{
    exit::Exit,
    output::{cell, moment, one_line, titled},
};

#[derive(clap::Args)]
pub struct Args {
    /// The shard's name
    name: String,

    /// Only list the parts that would be written off
    #[arg(long, conflicts_with = "write_off")]
    dry_run: bool,

    /// Write off the parts that a dry run has listed. It prints the word that stands for them
    #[arg(long, value_name = "WORD")]
    write_off: Option<String>,
}

impl Args {
    pub async fn run(self, common: &Common) -> anyhow::Result<Exit> {
        let client = common.client()?;
        let removal = if self.dry_run {
            client.preview_shard_removal(&self.name).await?
        } else {
            client.remove_shard(&self.name, self.write_off.as_deref()).await?
        };
        common.format.print(&removal, describe);
        Ok(Exit::Success)
    }
}

fn describe(removal: &ShardRemoval) -> String {
    let ShardRemoval { name, total, write_off, .. } = removal;
    let by = removal.removed_by.as_ref().map(|actor| format!(" by {}", cell(actor))).unwrap_or_default();
    let headline = match removal.removed_at_ms.map(moment) {
        Some(at) => format!("{name} was removed at {at}{by}; parts written off: {total}"),
        None if *total == 0 => format!("{name} can be removed, and no part would be written off"),
        None => format!("parts that would be written off: {total}; to remove {name}, give --write-off {write_off}"),
    };
    let row = |Part { transaction_key, in_doubt }: &Part| {
        format!("{}\t{}", one_line(transaction_key), if *in_doubt { "in doubt" } else { "committed" })
    };
    format!("{headline}\n{}", titled("TRANSACTION\tSTATE", removal.parts.iter().map(row), "")).trim_end().into()
}
