//! What shards say of why they are not getting on. It is for people: no rule reads it.
//!
//! It goes through the log so that every replica can tell it, even after the shard has stopped.

use std::{sync::Arc, time::Duration};

use gavel_types::{KeyId, Name, Refusal, Sequence, SessionId, UnixMillis};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{ShardId, State};

/// A shard that has voted or acknowledged this long after its last report of trouble has got over that trouble.
const OUTDATED_AFTER: Duration = Duration::from_secs(10);

/// It stands until the shard's next report of trouble, or its next claim.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trouble {
    /// What keeps the shard from doing anything.
    pub error: Option<SmolStr>,
    /// What the oldest of its slow parts wait for.
    pub parts: Vec<(Sequence, SmolStr)>,
}

/// What is known of a shard that something waits for.
#[derive(Clone, Debug, PartialEq)]
pub struct Hindrance {
    pub shard: Name,
    pub session: SessionId,
    pub is_quarantined: bool,
    /// The shard's own words, and when they were logged.
    pub report: Option<(String, UnixMillis)>,
}

impl Trouble {
    /// Without a part, it is about the shard as a whole.
    fn explain(&self, part: Option<Sequence>) -> Option<String> {
        let own = || self.parts.iter().find(|(number, _)| Some(*number) == part).map(|(_, why)| why);
        let oldest = || self.parts.first().map(|(_, why)| format!("as for its oldest slow part, {why}"));
        self.error.as_ref().or_else(own).map(SmolStr::to_string).or_else(oldest)
    }
}

impl State {
    pub(crate) fn note_trouble(&mut self, shard: &str, trouble: Trouble) -> Result<(), Refusal> {
        self.check_not_removed(shard)?;
        let id = self.known_shard(shard)?;
        self.shards.rows[id.0].trouble = (trouble != Trouble::default()).then(|| Arc::new((trouble, self.wall())));
        Ok(())
    }

    fn hindrance(&self, id: ShardId, part: Option<Sequence>) -> Hindrance {
        let shard = &self.shards.rows[id.0];
        let standing = shard.trouble.as_deref().filter(|(_, at)| shard.heard.at <= Some(*at + OUTDATED_AFTER));
        let report = standing.and_then(|(trouble, at)| Some((trouble.explain(part)?, *at)));
        Hindrance {
            shard: shard.name.clone(),
            session: shard.holder.session,
            is_quarantined: shard.quarantined,
            report,
        }
    }

    pub fn hindrance_at(&self, shard: &str) -> Option<Hindrance> {
        self.shards.named(shard).map(|id| self.hindrance(id, None))
    }

    /// One for each part that an open transaction waits for.
    pub fn hindrances_to(&self, transaction: KeyId) -> impl Iterator<Item = Hindrance> {
        let parts = self.transactions.unfinished_parts(transaction);
        let awaited = parts.filter(|&(shard, _, is_owed)| is_owed || self.shards.is_quarantined(shard));
        awaited.map(|(shard, number, _)| self.hindrance(shard, Some(number)))
    }
}
