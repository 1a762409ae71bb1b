//! Two-phase commit at its cheapest: two round trips to each server, and no record of the decision anywhere.

use anyhow::Result;
use tokio::try_join;

use super::{
    engine::Engine,
    load::{Keys, Teller, Transfer},
};

pub struct Direct<S: Engine> {
    connections: [S::Connection; 2],
    number: u32,
    keys: Keys,
}

impl<S: Engine> Direct<S> {
    pub async fn connect([first, second]: &[S; 2], number: u32, keys: Keys) -> Result<Self> {
        Ok(Self { connections: try_join!(first.open(), second.open())?.into(), number, keys })
    }
}

impl<S: Engine> Teller for Direct<S> {
    async fn transfer(&mut self, transfer: Transfer) -> Result<()> {
        let Self { connections: [first, second], number, keys } = self;
        let [debit, credit] = transfer.map(|(row, amount)| S::prepare(*number, row, amount));
        match keys {
            Keys::Uncontended => _ = try_join!(S::execute(first, &debit), S::execute(second, &credit))?,
            // Locking both at once would deadlock, where neither server could see it.
            Keys::Zipf | Keys::Hot => {
                S::execute(first, &debit).await?;
                S::execute(second, &credit).await?;
            }
        }
        let commit = format!("{} '{number}'", S::COMMIT);
        try_join!(S::execute(first, &commit), S::execute(second, &commit))?;
        Ok(())
    }
}
