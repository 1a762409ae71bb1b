//! Tells apart the transactions that different histories have saved under one key.
//!
//! A doubt is named by its key and its [`Origin`]. The name of one that has no origin is its bare key, as every doubt's
//! was before cluster version 8. Such a doubt holds all the parts under its key that have none.

use gavel_types::Key;

use super::{PartRef, Phase, Transaction, Transactions};
use crate::{Context, Origin, State, shards::ORIGIN_MARK};

impl Origin {
    /// What [`Order::Settle`](crate::Order::Settle) takes for a key that several transactions share.
    pub fn qualify(self, key: &str) -> Key {
        format!("{key}{ORIGIN_MARK}{self}").into()
    }

    pub(crate) fn name_doubt(self, key: &str) -> Key {
        if self == Self::UNKNOWN { key.into() } else { self.qualify(key) }
    }
}

/// The key in a doubt's name or a qualified key, and the origin if there is one.
pub(crate) fn split_name(name: &str) -> (&str, Option<Origin>) {
    name.split_once(ORIGIN_MARK).map_or((name, None), |(key, origin)| (key, origin.parse().ok()))
}

impl Transaction {
    /// One from before the raise has none, since some of its shards may have been sent none.
    pub(super) fn origin(&self, origins_after: Option<u64>) -> Origin {
        match &self.phase {
            Phase::Stray(context) => context.origin(),
            _ if self.is_stray() || origins_after.is_none_or(|last| self.serial <= last) => Origin::UNKNOWN,
            _ => {
                let request = u128::from_le_bytes(self.fingerprint.0) as u64;
                Origin::of([self.saved.epoch.0, self.saved.at.0, self.serial, request])
            }
        }
    }
}

impl Transactions {
    pub(crate) fn origin_of(&self, at: PartRef) -> Origin {
        self.rows[at.slot].origin(self.origins_after)
    }

    pub(super) fn doubt_name(&self, row: &Transaction) -> Key {
        row.origin(self.origins_after).name_doubt(&row.key)
    }
}

impl State {
    /// For the prepare of a transaction that is voting.
    pub(crate) fn context_of(&self, at: PartRef) -> Context {
        let row = &self.transactions.rows[at.slot];
        let others = row.parts.iter().map(|part| part.shard()).filter(|&shard| shard != row.part(at).shard());
        let context = Context::new(others.map(|shard| self.shards.name(shard).as_str()));
        let origin = self.transactions.origin_of(at);
        if origin == Origin::UNKNOWN {
            return context;
        }
        let completion = match &row.phase {
            Phase::Voting(voting) if voting.affects_jobs => voting.body.terms().and_then(|terms| terms.completes),
            _ => None,
        };
        context.with_origin(origin, completion.map(|completion| self.first_id_of_completed(&completion)))
    }
}
