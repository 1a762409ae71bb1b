//! This replica's place in the group, which may be changing.

use std::time::Duration;

use super::Replica;
use crate::{
    Code, Envelope, Message, Name, Refusal, ReplicaId,
    consensus::{Assurance, Header, Member, Objection, Roster},
    handler::stopping,
};

/// A replica that has been removed, and is never told, has stopped serving by then.
const SERVES_ON_FOR: Duration = Duration::from_secs(2);

impl Replica {
    /// Is called with each heartbeat.
    pub(super) fn note_members(&mut self) {
        self.recent_members.retain(|_, at| self.uptime < *at + SERVES_ON_FOR);
        let members = self.view.group().roster.into_iter().flat_map(|roster| &roster.members);
        self.recent_members.extend(members.map(|member| (member.id, self.uptime)));
    }

    /// Acts on what the state says of the group.
    pub(super) fn follow_orders(&mut self, successor: Option<ReplicaId>) {
        if successor == Some(self.id) {
            self.note_order_to_lead();
        }
        if let Some(successor) = successor
            && self.settled_leader() == Some(self.id)
            && self.consensus.is_ready(successor)
        {
            self.consensus.hand_over(successor);
        }
        if self.view.group().is_leaving(self.id) && self.health.stopping_since.is_none() {
            self.prepare_for_removal();
        }
        if self.has_removed(self.id) {
            self.take_removal();
        }
    }

    /// Those that are leaving may be all that is left of the majority, and must then serve on.
    fn prepare_for_removal(&mut self) {
        let (leavers, staying): (Vec<_>, Vec<_>) =
            self.roster().voters().partition(|&id| self.view.group().is_leaving(id));
        self.consensus.make_way(leavers);
        let has_heir = staying.into_iter().any(|id| self.consensus.is_present(id));
        if has_heir && self.intake.refusal().is_none() {
            tracing::info!("this replica is to be removed; passing on its gateways and streams");
        }
        self.intake.set_leaving(has_heir);
    }

    pub(super) fn has_removed(&self, id: ReplicaId) -> bool {
        self.view.group().roster.is_some_and(|roster| roster.removed.contains(&id))
    }

    /// A replica is not sent the entry that removes it, so it is told when it next speaks.
    pub(super) fn turn_away(&mut self, from: Header) {
        let header = Header { to_boot: Some(from.from_boot), you_wrote_at: None, ..self.consensus.header(from.from) };
        self.outgoing.entry(from.from).or_default().push(Envelope { header, message: Message::Removed });
    }

    pub(super) fn take_removal(&mut self) {
        if !std::mem::replace(&mut self.is_removed, true) {
            self.stop();
            self.close(stopping());
        }
    }

    /// Whether it is stopping, or has stopped, because it is no longer in the group.
    pub fn is_removed(&self) -> bool {
        self.is_removed
    }

    /// Whether it may have counted as a group of one after the group had grown. The host must stop it, and
    /// keep its data from being used again.
    pub fn has_forked(&self) -> bool {
        self.consensus.has_forked()
    }

    /// Whether the process has found that it was set back in time, as with a virtual machine's memory. The host must
    /// end it. Its data may be used again, and is stale.
    pub fn was_set_back(&self) -> bool {
        self.consensus.was_set_back()
    }

    /// Why [`Input::TrustDisk`](crate::Input::TrustDisk) would do nothing.
    pub fn objection_to_trust(&self, assurance: Assurance) -> Option<Objection> {
        self.consensus.objection_to_trust(assurance)
    }

    /// The roster that binds this replica, which may not be committed yet.
    pub fn roster(&self) -> &Roster {
        self.consensus.roster()
    }

    /// Where clients reach a replica, if it has been heard from.
    pub fn address_of(&self, id: ReplicaId) -> Option<&Name> {
        if id == self.id { Some(&self.settings.address) } else { Some(&self.reports.get(&id)?.address) }
    }

    /// Where clients reach the replicas that are staying, in the same order on every replica.
    pub(super) fn addresses(&self) -> Vec<Name> {
        let staying = self.view.group().members().filter(|member| !self.view.group().is_leaving(member.id));
        staying.filter_map(|member| self.address_of(member.id)).cloned().collect()
    }

    /// Refuses, for now, an addition that would have to wait for replicas to come back.
    pub fn check_voters_for_growth(&self, replaces: Option<ReplicaId>) -> Result<(), Refusal> {
        let is_down = |member: &&Member| {
            member.votes && !self.view.group().is_leaving(member.id) && !self.consensus.is_in_touch(member.id)
        };
        let down: Vec<_> = self.roster().members.iter().filter(is_down).map(|member| member.name.as_str()).collect();
        if down.is_empty() || !self.view.group().is_growth(replaces) {
            return Ok(());
        }
        let detail = format!(
            "the group grows only while every voter is up, and this replica does not hear {}, so nothing has changed; \
             bring back what is down, or swap it for the newcomer with `gavel cluster replace`",
            down.join(" or ")
        );
        Err(Refusal::new(Code::Recovering, detail))
    }

    /// The voters that a removal must not count on.
    pub fn absent_voters(&self) -> Vec<ReplicaId> {
        self.roster().voters().filter(|&id| !self.consensus.is_present(id)).collect()
    }
}
