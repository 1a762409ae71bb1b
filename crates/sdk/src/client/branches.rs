//! The calls by which a shard learns how to end a branch that its application has left.

use gavel_proto::Transaction;

use super::{Answer, CallRequest, Client, Error, only_result};

impl Client {
    /// Makes sure that the branch never commits, unless it has. The answer is aborted in the first case, and committed
    /// or `conflict` in the second. `key_expired` means that it is too old, or of another lineage.
    pub async fn doom_branch(&self, branch: &str) -> Result<Transaction, Error> {
        self.call_about_branch(CallRequest::doom_branch(branch)?).await
    }

    /// Asks the branch's first shard how it has ended there. The answer is that shard's vote.
    pub async fn ask_about_branch(&self, branch: &str) -> Result<Transaction, Error> {
        self.call_about_branch(CallRequest::ask_about_branch(branch)?).await
    }

    async fn call_about_branch(&self, request: CallRequest) -> Result<Transaction, Error> {
        let mut batch = self.batch();
        batch.push_request((), request);
        only_result(&mut batch, Answer::into_transaction).await
    }
}
