//! Two-phase commit at its cheapest: two round trips to each server, and no record of the decision anywhere.

use anyhow::Result;
use gavel_postgres_rig::Server;
use tokio::try_join;
use tokio_postgres::Client;

use super::load::{Keys, Teller, Transfer};

pub struct Direct {
    connections: [Client; 2],
    number: u32,
    keys: Keys,
}

impl Direct {
    pub async fn connect([first, second]: &[Server; 2], number: u32, keys: Keys) -> Result<Self> {
        let connections: [Client; 2] = try_join!(first.connect("postgres"), second.connect("postgres"))?.into();
        for connection in &connections {
            connection.batch_execute("PREPARE add(int, bigint) AS SELECT api.add($1, $2)").await?;
        }
        Ok(Self { connections, number, keys })
    }
}

impl Teller for Direct {
    async fn transfer(&self, transfer: Transfer) -> Result<()> {
        let Self { connections: [first, second], number, keys } = self;
        let [debit, credit] = transfer
            .map(|(row, amount)| format!("BEGIN; EXECUTE add({row}, {amount}); PREPARE TRANSACTION '{number}'"));
        match keys {
            Keys::Uncontended => _ = try_join!(first.batch_execute(&debit), second.batch_execute(&credit))?,
            // Locking both at once would deadlock, where neither server could see it.
            Keys::Zipf | Keys::Hot => {
                first.batch_execute(&debit).await?;
                second.batch_execute(&credit).await?;
            }
        }
        let commit = format!("COMMIT PREPARED '{number}'");
        try_join!(first.batch_execute(&commit), second.batch_execute(&commit))?;
        Ok(())
    }
}
