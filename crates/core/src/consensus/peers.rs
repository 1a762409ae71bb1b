//! Who is alive, and which run of each process is at the other end.

use std::{collections::btree_map::Entry, time::Duration};

use super::{Action, Consensus, Header, Pulse, Standing};
use crate::{BootId, Index, ReplicaId};

/// A peer that comes back from a silence shorter than this was only slow, and is given longer next time.
const LONGEST_HICCUP: Duration = Duration::from_secs(1);
const LONGEST_ALLOWANCE: Duration = Duration::from_millis(1100);
/// The allowance wears off at one part in this many of the time that passes.
const WEAR: u32 = 25;
/// How long the backlog of an election may clog a crowded network.
const SETTLING: Duration = Duration::from_secs(3);
const FORGET_STRANGER_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub(super) boot: Option<BootId>,
    pub(super) counts: bool,
    heard_at: Option<Duration>,
    /// Its connection has closed since then, so its silence is no queue.
    has_hung_up: bool,
    /// When, by its own clock, it wrote the newest message that has arrived.
    newest: Option<Duration>,
    /// How long a silence it is allowed, if that is more than the failure timeout.
    allowance: Duration,
    /// Until then it is allowed the longest hiccup.
    excused_until: Duration,
    /// The latest that was addressed to this run of ours.
    pub(super) pulse: Option<Pulse>,
    pulse_written_at: Duration,
    /// The commit index that it was last sent.
    pub(super) told_commit: Index,
}

impl Consensus {
    pub(crate) fn header(&self, to: ReplicaId) -> Header {
        Header {
            from: self.id,
            from_boot: self.boot,
            to_boot: self.peers.get(&to).and_then(|peer| peer.boot),
            counts: self.counts(),
            written_at: self.now,
        }
    }

    /// Notes a sign of life. Returns whether the message is for this run of this replica.
    pub(crate) fn hear(&mut self, header: Header) -> bool {
        if self.peers.get(&header.from).is_none_or(|peer| peer.boot != Some(header.from_boot)) {
            self.meet(header.from, header.from_boot);
        }
        let peer = self.peers.get_mut(&header.from).expect("it was just found");
        // A repeat, or a message that was overtaken, does not show that the sender is still there.
        if Some(header.written_at) > peer.newest {
            let silence = self.now - peer.heard_at.replace(self.now).unwrap_or(self.now);
            let earned = if silence < LONGEST_HICCUP { (2 * silence).min(LONGEST_ALLOWANCE) } else { Duration::ZERO };
            peer.allowance = peer.allowance.saturating_sub(silence / WEAR).max(earned);
            (peer.newest, peer.has_hung_up) = (Some(header.written_at), false);
        }
        header.to_boot == Some(self.boot)
    }

    /// A restarted peer may have lost anything, so all that was known of its log, or said on that basis, is dropped.
    fn meet(&mut self, id: ReplicaId, boot: BootId) {
        self.peers.insert(id, Peer { boot: Some(boot), ..Peer::default() });
        self.node.raft.msgs.retain(|message| message.to != id.0);
        let next = self.last().index.0;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(id.0) {
            *progress = raft::Progress::new(next.max(1), super::APPENDS_IN_FLIGHT);
        }
        self.lose(id);
        self.timers.pulse_now();
    }

    /// The peer's process is gone, or its connection is.
    pub(crate) fn lose(&mut self, id: ReplicaId) {
        self.peers.entry(id).and_modify(|peer| peer.has_hung_up = true);
        if self.leader() == Some(id) {
            self.forget_leader();
        }
    }

    /// Forgets strangers that have fallen silent, and calls on those that a roll needs: they may not know this replica.
    pub(super) fn tend_strangers(&mut self) {
        let wanted = if self.standing == Standing::Unvouched { self.absent() } else { Vec::new() };
        let is_gone = |peer: &Peer| peer.heard_at.is_none_or(|at| self.now > at + FORGET_STRANGER_AFTER);
        let gone = self.peers().filter(|id| self.roster().member(*id).is_none() && is_gone(&self.peers[id]));
        for id in gone.filter(|&id| wanted.iter().all(|member| member.id != id)).collect::<Vec<_>>() {
            self.peers.remove(&id);
        }
        for member in wanted {
            if let Entry::Vacant(vacant) = self.peers.entry(member.id) {
                vacant.insert(Peer::default());
                self.actions.push(Action::Introduce(member));
            }
        }
    }

    pub(crate) fn take_pulse(&mut self, Header { from, written_at, counts, .. }: Header, pulse: Pulse) {
        let peer = self.peers.get_mut(&from).expect("it has been heard");
        if written_at < peer.pulse_written_at {
            return;
        }
        let (term, leader) = (pulse.term, pulse.leader);
        (peer.pulse, peer.pulse_written_at, peer.counts) = (Some(pulse), written_at, counts);
        if self.leader() == Some(from) && term >= self.term() && leader != Some(from) {
            self.forget_leader();
        }
        self.call_the_roll();
    }

    pub(crate) fn pulse(&self, to: ReplicaId) -> Pulse {
        Pulse {
            term: self.term(),
            last: self.last_for_roll(),
            roll: if self.is_confirmed(to) { Vec::new() } else { self.roll() },
            removed: self.last_removed(),
            leader: self.leader(),
            confirmed: self.durable_standing == Standing::Confirmed,
            hears_you: self.hears(to),
        }
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.peers.keys().copied()
    }

    /// While the network is full, as just after an election, a silence is far more often a queue than a failure.
    pub(crate) fn excuse_the_living(&mut self) {
        for id in self.peers().filter(|&id| self.hears(id)).collect::<Vec<_>>() {
            self.peers.get_mut(&id).expect("it was heard").excused_until = self.now + SETTLING;
        }
    }

    pub(super) fn hears(&self, id: ReplicaId) -> bool {
        let Some(&Peer { heard_at, has_hung_up, allowance, excused_until, .. }) = self.peers.get(&id) else {
            return false;
        };
        let allowance = match allowance {
            _ if has_hung_up => Duration::ZERO,
            _ if self.now < excused_until => allowance.max(LONGEST_HICCUP),
            _ => allowance,
        };
        heard_at.is_some_and(|at| self.now < at + self.timers.failure_timeout.max(allowance))
    }

    pub(crate) fn has_heard_within(&self, id: ReplicaId, span: Duration) -> bool {
        self.peers.get(&id).and_then(|peer| peer.heard_at).is_some_and(|at| self.now < at + span)
    }

    /// A new run that cannot hear this replica is heard, but its pulses are dropped, so the last run's gossip remains.
    pub(crate) fn has_news_within(&self, id: ReplicaId, span: Duration) -> bool {
        self.pulse_of(id).is_some() && self.has_heard_within(id, span)
    }

    pub(crate) fn has_heard_majority_within(&self, span: Duration) -> bool {
        self.roster().has_majority(|voter| voter == self.id || self.has_heard_within(voter, span))
    }

    /// Whether too few are left for a quorum, without those whose connections have closed.
    pub(crate) fn has_majority_hung_up(&self) -> bool {
        !self.roster().has_majority(|voter| self.peers.get(&voter).is_none_or(|peer| !peer.has_hung_up))
    }

    /// Whether messages have lately got through in both directions.
    pub(crate) fn is_in_touch(&self, id: ReplicaId) -> bool {
        id == self.id || (self.hears(id) && self.pulse_of(id).is_some_and(|pulse| pulse.hears_you))
    }

    pub(super) fn pulse_of(&self, id: ReplicaId) -> Option<&Pulse> {
        self.peers.get(&id)?.pulse.as_ref()
    }

    pub(super) fn is_confirmed(&self, id: ReplicaId) -> bool {
        self.pulse_of(id).is_some_and(|pulse| pulse.confirmed)
    }

    /// Whether it could take part in a quorum with this replica.
    pub(crate) fn is_present(&self, id: ReplicaId) -> bool {
        if id == self.id { self.counts() } else { self.is_in_touch(id) && self.peers[&id].counts }
    }

    /// Whether this replica, and those that it is in touch with, could make a quorum.
    pub(crate) fn has_majority(&self) -> bool {
        self.roster().has_majority(|voter| self.is_present(voter))
    }

    /// Whether the others are a majority that follows one leader, and so has no need of this replica.
    pub(crate) fn is_spare(&self) -> bool {
        let follows =
            |id| self.pulse_of(id).is_some_and(|pulse| pulse.leader.is_some() && pulse.leader == self.leader());
        self.roster().has_majority(|voter| follows(voter) && self.is_present(voter))
    }

    /// Whether others follow a leader that this replica cannot reach.
    pub(crate) fn is_cut_off_from_leader(&self) -> bool {
        let heard = self.peers().filter(|&id| self.hears(id)).filter_map(|id| self.pulse_of(id));
        let mut leaders = heard.filter(|pulse| pulse.term >= self.term()).filter_map(|pulse| pulse.leader);
        leaders.any(|leader| !self.is_in_touch(leader))
    }
}
