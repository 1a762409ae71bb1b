//! Shows people what an undecided transaction asks for. A decision lets go of that.

use bytes::Bytes;
use gavel_types::{KeyId, TransactionSpec};

use crate::{
    State,
    collections::Row,
    encoding::{Section, TransactionBody},
};

/// A transaction as it was submitted. It shares the row's bytes, so that another thread can do the decoding.
pub struct EncodedTransaction(Bytes);

impl EncodedTransaction {
    /// Gives nothing for a transaction that only a shard knew of, after a restore.
    pub fn decode(&self) -> Option<TransactionSpec> {
        let bytes = Some(&self.0).filter(|bytes| !bytes.is_empty())?;
        Section::<TransactionBody>::of(bytes).open().into_owned()
    }
}

impl State {
    pub fn undecided_transaction(&self, id: KeyId) -> Option<EncodedTransaction> {
        self.transactions.rows.get(id)?.body().cloned().map(EncodedTransaction)
    }
}
