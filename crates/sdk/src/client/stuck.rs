//! The calls about stuck transactions.

use gavel_proto::{AbortTransactionRequest, RemoveShardRequest, ShardRemoval, Transaction};

use super::{Client, Error};

impl Client {
    /// Aborts a transaction if it is undecided, and returns it either way. It needs an admin's token.
    pub async fn abort_transaction(&self, key: &str) -> Result<Transaction, Error> {
        self.unary("AbortTransaction", key, &AbortTransactionRequest { key: key.into() }).await
    }

    /// Lists every part that [`Client::remove_shard`] would write off, and changes nothing.
    pub async fn preview_shard_removal(&self, name: &str) -> Result<ShardRemoval, Error> {
        let dry_run = |page| RemoveShardRequest { name: name.into(), dry_run: true, page, write_off: String::new() };
        // The first page's `write_off` is kept. If the parts change between pages, it is refused.
        let mut preview: ShardRemoval = self.unary("RemoveShard", name, &dry_run(String::new())).await?;
        while !preview.next_page.is_empty() {
            let page: ShardRemoval = self.unary("RemoveShard", name, &dry_run(preview.next_page)).await?;
            preview.parts.extend(page.parts);
            preview.next_page = page.next_page;
        }
        Ok(preview)
    }

    /// Removes a shard, and has its name refused for good. If it has committed parts that it has not applied, this is
    /// `invalid` without the `write_off` of a preview that lists exactly those. It needs an admin's token.
    pub async fn remove_shard(&self, name: &str, write_off: Option<&str>) -> Result<ShardRemoval, Error> {
        let write_off = write_off.unwrap_or_default().into();
        self.unary("RemoveShard", name, &RemoveShardRequest { name: name.into(), write_off, ..Default::default() })
            .await
    }
}
