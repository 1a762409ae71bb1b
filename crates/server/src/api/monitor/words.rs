//! Says how the cluster is, and what to do about it, in sentences that the command line and the console share.

use std::collections::BTreeSet;

use gavel_core::{Name, UnixMillis, state::ShardReview};
use gavel_proto::{Condition, ReplicaView, limits::STUCK_AFTER_MS};

const MOST_NAMED: usize = 4;
/// A disk with less than one part in this many free is nearly full.
const NEARLY_FULL: u64 = 10;
/// A majority that needed a replica this far behind would stop writes while it caught up.
const FAR_BEHIND_MS: u64 = 5000;

pub(super) const CLOSED: &str = "The cluster has been restored from a backup, and refuses unknown keys until \
    `gavel cluster reopen`. See `gavel cluster doubts`.";

/// Such as "a, b and c", or "a, b, c, d and 596 more".
pub(super) fn list<T: AsRef<str>>(names: impl IntoIterator<Item = T>) -> String {
    let mut names: Vec<_> = names.into_iter().map(|name| name.as_ref().to_owned()).collect();
    if names.len() > MOST_NAMED + 1 {
        let rest = names.split_off(MOST_NAMED).len();
        names.push(format!("{rest} more"));
    }
    match names.split_last() {
        Some((last, others)) if !others.is_empty() => format!("{} and {last}", others.join(", ")),
        _ => names.concat(),
    }
}

pub(super) struct Quorum {
    pub(super) voters: usize,
    pub(super) in_touch: usize,
    /// Those that [`counts`] is true of.
    pub(super) counted: usize,
    pub(super) needed: usize,
}

/// Whether it could save a write now: it is in touch and near the others, and its disk is vouched for and working.
pub(super) fn counts(replica: &ReplicaView) -> bool {
    match replica.condition() {
        Condition::Silent | Condition::Recovering => false,
        Condition::Refusing if replica.lag_ms >= Some(FAR_BEHIND_MS) => false,
        _ => replica.disk_hung_for_ms.is_none(),
    }
}

impl Quorum {
    pub(super) fn among(replicas: &[ReplicaView]) -> Self {
        let voters = replicas.iter().filter(|replica| replica.votes);
        let in_touch = voters.clone().filter(|replica| replica.condition() != Condition::Silent);
        let counted = in_touch.clone().filter(|replica| counts(replica)).count();
        let voters = voters.count();
        Self { voters, in_touch: in_touch.count(), counted, needed: voters / 2 + 1 }
    }
}

/// How much more the cluster can lose or, if it refuses writes, why. `own` is the replica that is looking.
pub(super) fn summary(own: &str, replicas: &[ReplicaView], takes_writes: bool) -> String {
    let that_are = |condition| replicas.iter().filter(move |it| it.votes && it.condition() == condition);
    let names = |condition| list(that_are(condition).map(|replica| &replica.name));
    let Quorum { voters, in_touch, counted, needed } = Quorum::among(replicas);

    if takes_writes {
        let spare = match counted.saturating_sub(needed) {
            0 => "Losing one more would stop writes".into(),
            spare => format!("It can lose {spare} more"),
        };
        format!("{counted} of {voters} replicas count towards a majority. {spare}.")
    } else if in_touch < needed {
        format!(
            "There is no majority: {own} is in touch with {in_touch} of {voters} replicas, itself included, and {needed} \
             are needed. Start {}, or mend the network between them.",
            names(Condition::Silent)
        )
    } else if counted < needed {
        let mut unfit = replicas.iter().filter(|it| it.votes && it.condition() != Condition::Silent && !counts(it));
        let why = unfit.find_map(|it| Some((&it.name, &it.unavailable.as_ref()?.detail)));
        format!(
            "{in_touch} of {voters} replicas are up, but only {counted} can vouch for a disk that is current and working, and {needed} are needed. {}",
            why.map_or_else(String::new, |(name, detail)| format!("{name} says: {detail}."))
        )
    } else {
        let own = replicas.iter().find(|replica| replica.name == own);
        let why = own.and_then(|own| Some(format!(" {} says: {}.", own.name, own.unavailable.as_ref()?.detail)));
        format!(
            "{counted} of {voters} replicas are up, which is enough, but none is serving. If this lasts more than a few \
             seconds, look for a stalled disk or a broken link in their logs.{}",
            why.unwrap_or_default()
        )
    }
}

pub(super) fn replica_warnings(replicas: &[ReplicaView]) -> impl Iterator<Item = String> {
    let present = replicas.iter().filter(|it| !matches!(it.condition(), Condition::Silent | Condition::Removed));
    let shedding: Vec<_> = present.clone().filter_map(|it| Some((&it.name, it.shedding.as_ref()?))).collect();
    let refused = shedding.first().map(|(_, why)| {
        format!("Some writes have just been refused by {} ({why}).", list(shedding.iter().map(|(name, _)| name)))
    });
    let damaged = list(present.clone().filter(|it| it.damaged_shelf_pages > 0).map(|replica| &replica.name));
    let damaged = (!damaged.is_empty()).then(|| {
        format!(
            "Pages of waiting jobs are damaged at {damaged}, and no replica has given a good copy. Their queues start no \
             job that is behind them. Bring back any replica that is down."
        )
    });
    let is_nearly_full = |it: &&ReplicaView| it.disk_free_bytes.map(|free| free * NEARLY_FULL) < it.disk_size_bytes;
    let full = list(present.filter(is_nearly_full).map(|replica| &replica.name));
    let full = (!full.is_empty())
        .then(|| format!("Less than a tenth of the disk is free at {full}. A replica stops when its disk is full."));
    damaged.into_iter().chain(refused).chain(full)
}

/// A group of one is the whole of its own roll call, and so needs no witness after a reboot.
pub(super) fn reboot_warning(replicas: &[ReplicaView]) -> Option<String> {
    let exposed = replicas.iter().filter(|it| it.votes && it.has_lasting_witness == Some(false));
    let exposed = list(exposed.map(|replica| &replica.name));
    (!exposed.is_empty() && Quorum::among(replicas).voters > 1).then(|| {
        format!(
            "There is no lasting witness at {exposed}, so a reboot there while another replica is down can stop writes. \
             See --lasting-witness. One on its data's disk, or where files have no birth times, counts as none."
        )
    })
}

pub(super) fn history_warning(names: &[gavel_core::Name]) -> Option<String> {
    let names = Vec::from_iter(names.iter().map(ToString::to_string));
    (!names.is_empty()).then(|| {
        format!(
            "Another history is on the disk of {}, which therefore stays out, and may have the only copy of lost work. \
             Its log says what to do.",
            list(names.iter())
        )
    })
}

/// The shards that need a person. It logs the news of them in one line, however many they are.
#[derive(Default)]
pub(super) struct ShardWarnings {
    quarantined: BTreeSet<Name>,
    ahead: BTreeSet<Name>,
    stalled: BTreeSet<Name>,
    /// How many were stalled when that was last logged.
    logged: usize,
}

pub(super) fn owed_for_ms(shard: &ShardReview, as_of: UnixMillis) -> Option<u64> {
    shard.owes_since.map(|since| as_of.0.saturating_sub(since.0))
}

pub(super) fn is_stalled(shard: &ShardReview, as_of: UnixMillis) -> bool {
    owed_for_ms(shard, as_of) >= Some(STUCK_AFTER_MS)
}

impl ShardWarnings {
    pub(super) fn update(&mut self, shards: &[ShardReview], as_of: UnixMillis) {
        let name = |shard: &ShardReview| shard.summary.name.clone();
        let ahead: BTreeSet<_> = shards.iter().filter(|shard| shard.summary.is_ahead).map(name).collect();
        if !ahead.is_subset(&self.ahead) {
            tracing::error!(
                shards = list(ahead.difference(&self.ahead)),
                "the cluster has lost saved work, which these shards hold; they are quarantined"
            );
        }
        self.ahead = ahead;
        let is_behind = |shard: &&ShardReview| shard.summary.quarantined && !shard.summary.is_ahead;
        let quarantined: BTreeSet<_> = shards.iter().filter(is_behind).map(name).collect();
        if !quarantined.is_subset(&self.quarantined) {
            tracing::warn!(
                shards = list(quarantined.difference(&self.quarantined)),
                "quarantined; see the shard's own log"
            );
        }
        self.quarantined = quarantined;
        self.stalled = shards.iter().filter(|shard| is_stalled(shard, as_of)).map(name).collect();
        // In an overload, which ones they are changes every second.
        match self.stalled.len() {
            0 if self.logged > 0 => tracing::info!("every shard is keeping up again"),
            count if count > 0 && count >= 2 * self.logged => {
                tracing::warn!(shards = list(&self.stalled), "transactions are stuck, waiting for shards");
            }
            _ => return,
        }
        self.logged = self.stalled.len();
    }

    pub(super) fn sentences(&self) -> impl Iterator<Item = String> {
        let quarantined = (!self.quarantined.is_empty()).then(|| {
            format!(
                "Writes to {} are refused: a shard is quarantined when its disk has lost what it acknowledged. See its log.",
                list(&self.quarantined)
            )
        });
        let stalled = (!self.stalled.is_empty())
            .then(|| format!("Transactions are stuck, waiting for {}. Check what runs there.", list(&self.stalled)));
        let ahead = (!self.ahead.is_empty()).then(|| {
            format!(
                "The cluster has lost saved work: it has no record of deliveries that {} received. Writes there are refused. \
                 See \"A shard that is ahead of the cluster\" in the operations guide.",
                list(&self.ahead)
            )
        });
        [ahead, quarantined, stalled].into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use gavel_proto::{Code, Condition::*, Problem};

    use super::*;

    #[track_caller]
    fn says(conditions: &[Condition], takes_writes: bool, words: &str) {
        let replica = |(name, &condition): (char, &Condition)| ReplicaView {
            name: name.into(),
            condition: condition.into(),
            votes: !matches!(condition, Joining | Removed),
            unavailable: Some(Problem::new(Code::Recovering, format!("{name}'s reason"))),
            ..ReplicaView::default()
        };
        let said = summary("a", &('a'..).zip(conditions).map(replica).collect::<Vec<_>>(), takes_writes);
        assert!(said.contains(words), "{said}");
    }

    #[test]
    fn the_summary_counts_only_those_that_can_vote() {
        says(
            &[Leader, Follower, Follower, Follower, Silent],
            true,
            "4 of 5 replicas count towards a majority. It can lose 1",
        );
        says(
            &[Leader, Follower, Recovering, Joining, Removed],
            true,
            "2 of 3 replicas count towards a majority. Losing one",
        );
        says(
            &[Refusing, Silent, Refusing, Silent, Silent],
            false,
            "2 of 5 replicas, itself included, and 3 are needed",
        );
        says(&[Refusing, Silent, Refusing, Silent, Silent], false, "Start b, d and e,");
        says(
            &[Refusing, Recovering, Silent],
            false,
            "only 1 can vouch for a disk that is current and working, and 2 are needed. b says: b's reason",
        );
        says(&[Refusing, Refusing, Silent], false, "which is enough, but none is serving");
    }

    #[test]
    fn a_replica_that_is_far_behind_or_whose_disk_hangs_does_not_count() {
        let refusing = ReplicaView { condition: Refusing.into(), lag_ms: Some(600), ..ReplicaView::default() };
        let far_behind = ReplicaView { lag_ms: Some(60_000), ..refusing.clone() };
        let hung = ReplicaView { disk_hung_for_ms: Some(3000), ..refusing.clone() };
        assert_eq!([&refusing, &far_behind, &hung].map(counts), [true, false, false]);
    }

    #[test]
    fn a_long_list_is_cut_short() {
        assert_eq!(list(["a"]), "a");
        assert_eq!(list((0..600).map(|number| number.to_string())), "0, 1, 2, 3 and 596 more");
    }
}
