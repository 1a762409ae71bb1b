//! An operator's remedies for stuck transactions: aborting one, and removing a shard. Also shards' reports of why.

use gavel_core::{
    Name, Sequence,
    handler::Reply,
    state::{Order, Removal, State, Trouble, UnappliedPart},
};
use gavel_proto::{self as proto, Code, Problem, ShardRemoval, reply, request::Body, shard_removal};

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::wire;

const PARTS_PER_PAGE: usize = 1000;
/// How many of a shard's parts are read in one look at the state, which holds up the log meanwhile.
const PARTS_PER_LOOK: usize = 4096;
const KEYS_IN_A_REFUSAL: usize = 10;

impl Service {
    pub(super) async fn abort_transaction(&self, caller: &Caller, key: &str) -> Result<proto::Transaction> {
        let get = Body::GetTransaction(proto::GetTransactionRequest { key: key.into(), ..Default::default() });
        // Reading first finds the id under which the key is stored, and leaves no abort waiting for a key that is new.
        let Reply::Status { id, .. } = self.call(caller, get.clone()).await? else {
            unreachable!("a read gets a status");
        };
        self.order(caller, Order::Abort(id, caller.actor())).await?;

        let unread = |why: Problem| {
            Problem::new(Code::OutcomeUnknown, format!("the abort is saved; repeat it to learn the outcome ({why})"))
        };
        match self.sender.reply(self.call(caller, get).await.map_err(unread)?) {
            reply::Body::Transaction(transaction) => Ok(transaction),
            other => unreachable!("a transaction's key was answered with {other:?}"),
        }
    }

    pub(super) async fn remove_shard(
        &self,
        caller: &Caller,
        remove: proto::RemoveShardRequest,
    ) -> Result<ShardRemoval> {
        let name = wire::shard_name(&remove.name)?;
        let first_listed = first_of_page(&remove)?;
        self.catch_up().await?;
        let shard = name.clone();
        let look = move |state: &State| state.shard_removal(&shard).is_none().then(|| state.removal_mark(&shard));
        let mark = match self.inspect_state(look).await? {
            None => {
                let removal = self.finished_removal(&name).await?;
                let earlier = ShardRemoval { name: remove.name, total: removal.written_off, ..Default::default() };
                return Ok(as_removed(earlier, removal));
            }
            Some(mark) => mark.map_err(wire::problem)?,
        };

        let listing = list(&name, &self.unapplied_parts(&name).await?, first_listed);
        if remove.dry_run {
            return Ok(listing);
        }
        if listing.total > 0 && remove.write_off != listing.write_off {
            return Err(unconfirmed(&listing, &remove.write_off));
        }

        self.order(caller, Order::RemoveShard(name.clone(), mark, caller.actor())).await?;
        tracing::warn!(%name, by = caller.actor().as_deref(), written_off = listing.total, "removed a shard for good");
        let removal = self.inspect_after_order(move |state| state.shard_removal(&name).cloned()).await?;
        Ok(as_removed(listing, removal.expect("a removal is never undone")))
    }

    /// Waits until a removed shard's last part has been written off, since its count rises until then.
    async fn finished_removal(&self, shard: &Name) -> Result<Removal> {
        loop {
            let shard = shard.clone();
            if let Some(removal) = self.inspect_state(move |state| state.finished_removal(&shard).cloned()).await? {
                return Ok(removal);
            }
            // The writing off moves on with each entry, and this fails if none can be saved.
            self.catch_up().await?;
        }
    }

    async fn unapplied_parts(&self, shard: &Name) -> Result<Vec<UnappliedPart>> {
        let mut parts = Vec::new();
        let mut first = Sequence(0);
        loop {
            let shard = shard.clone();
            let look = move |state: &State| Vec::from_iter(state.unapplied_parts(&shard, first).take(PARTS_PER_LOOK));
            let found = self.inspect_state(look).await?;
            let Some((last, _)) = found.last() else { return Ok(parts) };
            first = last.next();
            parts.extend(found.into_iter().filter_map(|(_, part)| part));
        }
    }

    pub(super) async fn report_trouble(&self, caller: &Caller, report: proto::ReportTroubleRequest) -> Result<()> {
        let proto::ReportTroubleRequest { shard, error, waits } = report.within_limits();
        let shard = wire::shard_name(&shard)?;
        caller.check_name(&shard)?;
        let trouble = Trouble {
            error: (!error.is_empty()).then(|| error.into()),
            parts: waits.into_iter().map(|wait| (Sequence(wait.part), wait.reason.into())).collect(),
        };
        self.order(caller, Order::NoteTrouble(shard, Box::new(trouble))).await
    }
}

fn first_of_page(remove: &proto::RemoveShardRequest) -> Result<Sequence> {
    if remove.page.is_empty() {
        return Ok(Sequence(0));
    }
    let number = remove.page.parse().ok().filter(|_| remove.dry_run).map(Sequence);
    number.ok_or_else(|| Problem::new(Code::Invalid, "page must be the next_page of an answer, and is for a dry run"))
}

fn list(shard: &str, parts: &[UnappliedPart], first: Sequence) -> ShardRemoval {
    let mut hasher = blake3::Hasher::new();
    hasher.update(shard.as_bytes());
    for part in parts {
        hasher.update(&part.number.0.to_le_bytes()).update(part.transaction.as_bytes());
    }
    let write_off = format!("{}-{}", parts.len(), &hasher.finalize().to_hex()[..8]);

    let mut rest = parts.iter().skip_while(|part| part.number < first);
    let page = rest
        .by_ref()
        .take(PARTS_PER_PAGE)
        .map(|part| shard_removal::Part { transaction_key: part.transaction.to_string(), in_doubt: part.is_in_doubt });
    ShardRemoval {
        name: shard.into(),
        total: parts.len() as u64,
        parts: page.collect(),
        next_page: rest.next().map(|part| part.number.to_string()).unwrap_or_default(),
        write_off: if parts.is_empty() { String::new() } else { write_off },
        ..Default::default()
    }
}

fn as_removed(listing: ShardRemoval, Removal { act, .. }: Removal) -> ShardRemoval {
    let removed_by = act.by.map(Into::into);
    ShardRemoval { removed: true, removed_at_ms: Some(act.at.0), removed_by, next_page: String::new(), ..listing }
}

fn unconfirmed(ShardRemoval { name, total, parts, write_off, .. }: &ShardRemoval, given: &str) -> Problem {
    let keys = Vec::from_iter(parts.iter().take(KEYS_IN_A_REFUSAL).map(|part| format!("{:?}", part.transaction_key)));
    let more = if parts.len() > keys.len() { ", and more that a dry run lists" } else { "" };
    let changed = if given.is_empty() { "" } else { "write_off does not stand for the parts as they are now: " };
    let detail = format!(
        "{changed}shard {name:?} has not applied {total} of its parts that have committed or may have, so it was not \
         removed. They are in {}{more}. To write them off for good, repeat this with write_off={write_off} \
         (--write-off on the command line)",
        keys.join(", ")
    );
    Problem::new(Code::Invalid, detail)
}
