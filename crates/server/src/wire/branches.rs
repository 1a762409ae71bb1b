//! Checks what is asked about branches.

use gavel_core::{
    BranchName, Keyed, Kind, Milestone, PartSpec, TransactionSpec,
    handler::{Action, Request},
};
use gavel_proto::{self as proto, limits};

use super::inbound::{DEFAULT_VOTE_TIMEOUT, Result, call, decide, invalid, key, name, text};

fn branch_name(branch: &str) -> Result<BranchName> {
    let parsed = BranchName::parse(&text::<String>("branch", branch, limits::KEY_BYTES)?).ok_or_else(|| {
        invalid("branch must be UUIDV7.LINEAGE.SHARD, in lower case, with 16 hex digits for the lineage")
    })?;
    name("the shard in a branch's name", parsed.first_shard()).map(|_| parsed)
}

/// That of a transaction with these parts, if they are branches.
pub(super) fn name_for(branch: &str, parts: &[PartSpec]) -> Result<Option<Box<BranchName>>> {
    if branch.is_empty() {
        return Ok(None);
    }
    let name = branch_name(branch)?;
    if parts.first().is_none_or(|first| first.shard != name.first_shard()) {
        Err(invalid("a branch's name must end in the shard of the transaction's first part"))
    } else if parts.iter().any(|part| !part.payload.is_empty()) {
        Err(invalid("the parts of a transaction with a branch are all branches, and have no payloads"))
    } else if (1..parts.len()).any(|at| parts[..at].iter().any(|earlier| earlier.shard == parts[at].shard)) {
        Err(invalid("a transaction has one branch on each of its shards; join each shard once"))
    } else {
        Ok(Some(Box::new(name)))
    }
}

pub(super) fn doom(request: &proto::DoomBranch) -> Result<Keyed<TransactionSpec>> {
    branch_name(&request.branch).map(BranchName::doom)
}

pub(super) fn question(request: &proto::AskAboutBranch) -> Result<Keyed<TransactionSpec>> {
    let name = branch_name(&request.branch)?;
    let payload = serde_json::json!({ "gavel_branch": name.text.as_str() }).to_string().into();
    let parts = [PartSpec { shard: name.first_shard().into(), payload }].into_iter().collect();
    let spec = TransactionSpec { parts, vote_timeout: DEFAULT_VOTE_TIMEOUT, ..Default::default() };
    let question = Keyed::new(Kind::Transaction, key(&request.key)?, spec);
    // Otherwise a shard's token could take the keys that clients will choose.
    question.id.time().map(|_| question).ok_or_else(|| invalid("a question's key must be a fresh UUIDv7"))
}

/// Reads whether the name has been doomed, or committed and applied.
pub(crate) fn read_branch_name(name: &BranchName) -> Request {
    Request::Call(call(name.text.clone(), name.id, Action::Read, Milestone::Saved, None))
}

/// Asks a shard whether its branch of that name is prepared. Unlike a [`question`], it ends nothing. It has the form of
/// one, so a restore leaves no doubt about it.
pub(crate) fn ask_if_prepared(name: &BranchName, shard: &str) -> Request {
    let payload = format!(r#"{{"gavel_branch":{},"is":"prepared"}}"#, serde_json::json!(name.text.as_str()));
    let parts = [PartSpec { shard: shard.into(), payload: payload.into() }].into_iter().collect();
    let spec = TransactionSpec { parts, vote_timeout: DEFAULT_VOTE_TIMEOUT, ..Default::default() };
    let mut request = decide(Keyed::new(Kind::Transaction, gavel_sdk::new_key().as_str().into(), spec));
    if let Request::Call(call) = &mut request {
        call.bind(name.lineage.0, true);
    }
    request
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_takes_a_look_for_a_question() {
        let name = BranchName::parse("01900000-0000-7000-8000-000000000000.0000000000000001.orders").unwrap();
        let Request::Call(call) = ask_if_prepared(&name, "stock") else { panic!("it is a call") };
        let Action::Begin(transaction) = call.action else { panic!("it is a transaction") };
        assert!(BranchName::is_question(&transaction.spec.parts[0].payload));
    }
}
