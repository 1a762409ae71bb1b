//! Who the replicas are, and how each has been lately. It logs their comings and goings.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use gavel_proto::{Condition, Member, Membership, ReplicaView};

use super::{Glance, bulletin::Heard};

const REMOVED_IS_SHOWN_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Roster {
    /// Each with when its condition last changed.
    replicas: BTreeMap<String, (ReplicaView, Instant)>,
    /// Those that have gone silent or restarted since the last sample, however briefly.
    blinked: Vec<String>,
}

fn view(member: &Member, heard: &[Heard]) -> ReplicaView {
    let heard = heard.iter().find(|heard| heard.bulletin.replica.name == member.name);
    let unheard = || ReplicaView { name: member.name.clone(), ..ReplicaView::default() };
    let said = heard.map_or_else(unheard, |heard| heard.bulletin.replica.clone());
    let condition = match member.membership() {
        _ if !heard.is_some_and(|heard| heard.is_in_touch) => Condition::Silent,
        Membership::Joining => Condition::Joining,
        Membership::Leaving => Condition::Leaving,
        Membership::Voting | Membership::Unspecified => said.condition(),
    };
    ReplicaView { condition: condition.into(), votes: member.membership() != Membership::Joining, ..said }
}

impl Roster {
    /// Returns every replica, in order of name.
    pub(super) fn update(&mut self, Glance { status, load, .. }: &Glance, heard: &[Heard]) -> Vec<ReplicaView> {
        // A replica that is still catching up goes through old lists of members, which may not even have itself.
        let newcomer =
            Member { name: status.name.clone(), membership: Membership::Joining.into(), ..Member::default() };
        let newcomer = Some(&newcomer).filter(|own| !load.has_served && !status.replicas.contains(&own.name));
        let members: Vec<_> = status.members.iter().chain(newcomer).collect();
        for member in &members {
            self.note(view(member, heard));
        }
        self.replicas.retain(|name, (view, since)| {
            if members.iter().any(|member| member.name == *name) {
                return true;
            }
            if view.condition() != Condition::Removed {
                (view.condition, view.votes, *since) = (Condition::Removed.into(), false, Instant::now());
            }
            load.has_served && since.elapsed() < REMOVED_IS_SHOWN_FOR
        });
        let timed = |(view, since): &(ReplicaView, Instant)| ReplicaView {
            condition_for_ms: since.elapsed().as_millis() as u64,
            ..view.clone()
        };
        self.replicas.values().map(timed).collect()
    }

    /// Each replica's condition, for a sample.
    pub(super) fn sample(&mut self) -> impl Iterator<Item = (String, i32)> {
        let blinked = std::mem::take(&mut self.blinked);
        self.replicas.iter().map(move |(name, (view, _))| {
            (name.clone(), if blinked.contains(name) { Condition::Silent.into() } else { view.condition })
        })
    }

    fn note(&mut self, view: ReplicaView) {
        let (known, since) = self.replicas.entry(view.name.clone()).or_insert_with(|| (view.clone(), Instant::now()));
        let replica = view.name.as_str();
        let restarted = known.started_at_ms.is_some() && known.started_at_ms != view.started_at_ms;
        // A line of its own, since the link comes back before the bulletin that shows this.
        if restarted {
            tracing::info!(replica, "a replica has restarted");
        }
        let has_blinked = match (known.condition(), view.condition()) {
            (Condition::Silent, Condition::Silent) | (Condition::Leaving, Condition::Silent) => false,
            (_, Condition::Silent) => {
                tracing::warn!(replica, "out of touch with a replica");
                true
            }
            (Condition::Silent, _) if known.started_at_ms.is_some() => {
                let after_ms = since.elapsed().as_millis() as u64;
                tracing::info!(replica, after_ms, "in touch with a replica again");
                false
            }
            _ => restarted,
        };
        if has_blinked && !self.blinked.contains(&view.name) {
            self.blinked.push(view.name.clone());
        }
        if known.condition != view.condition {
            *since = Instant::now();
        }
        *known = view;
    }
}
