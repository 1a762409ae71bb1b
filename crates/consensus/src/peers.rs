//! Who is alive, and which run of each process is at the other end.

use std::{collections::btree_map::Entry, time::Duration};

use gavel_outlier::Detector;
use gavel_types::{BootId, Index, ReplicaId};

use super::{Action, Consensus, Generation, Header, Pulse, Standing, flow, promises::Promise, slowness::AverageDelay};
use crate::{
    tuning::HEARTBEAT_EVERY,
    tuning::{
        COMMIT_STALL, HOLD, IDLE_FAILURE_TIMEOUT, LONGEST_FAILURE_TIMEOUT, OUT_OF_TOUCH_AFTER, TIMEOUT_DECAY_DIVISOR,
    },
};

const FORGET_STRANGER_AFTER: Duration = Duration::from_secs(5);
/// Only one large payload makes a message this long. Any leader would have to send it whole, so the heartbeats that it
/// delays are not held against this one.
pub const OVERSIZED_BYTES: usize = 512 << 10;

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub(super) boot: Option<BootId>,
    /// These three are as of its latest pulse.
    pub(super) counts: bool,
    pub(super) generation: Generation,
    pub(super) revision: u64,
    /// The highest in any of its pulses.
    pub(super) applied: Index,
    heard_at: Option<Duration>,
    /// When it was last heard, or else its last keepalive came.
    alive_at: Option<Duration>,
    /// When part of a long message last arrived. Its heartbeats wait behind that.
    bytes_heard_at: Option<Duration>,
    /// The length of that message, until the whole of it has come.
    pub(super) arriving_bytes: usize,
    /// When the last sample that reached it was sent, and how long that took.
    pub(super) sample: Option<(Duration, Duration)>,
    /// Until when its link may be full of that message's copies, if it is oversized.
    full_until: Duration,
    /// Its connection has closed since then, so its silence is no queue.
    has_hung_up: bool,
    /// When, by its own clock, it wrote the newest message that has arrived.
    newest: Option<Duration>,
    /// The age of the newest message of ours that it had by then.
    pub(super) deaf_for: Duration,
    /// The furthest that any of its runs has made to this one.
    pub(super) promise: Option<Promise>,
    /// Twice its longest recent silence.
    adaptive_timeout: Duration,
    /// The latest that was addressed to this run of ours.
    pub(super) pulse: Option<Pulse>,
    pulse_written_at: Duration,
    pub(super) pulse_heard_at: Duration,
    /// How long its latest heartbeat took to bring back word of a message of ours.
    pub(super) round_trip: Duration,
    /// The shortest of those lately, beyond which is a queue.
    pub(super) least_round_trip: Option<Duration>,
    /// The shortest of any run of the peer. A link that has become slow must not come to pass for a long one.
    pub(super) distance: Option<Duration>,
    pub(super) delay: AverageDelay,
    pub(super) slowness: Detector,
    /// On the leader, when it last acknowledged more, or had nothing to acknowledge.
    pub(super) kept_up_at: Duration,
    /// On the leader, how many appends it has lately acknowledged.
    pub(super) acknowledged: flow::Recent,
    /// The commit index that it was last sent.
    pub(super) told_commit: Index,
}

impl Peer {
    fn earned_timeout(&self) -> Duration {
        self.adaptive_timeout.max((2 * self.adaptive_timeout).min(IDLE_FAILURE_TIMEOUT))
    }

    fn end_silence(&mut self, now: Duration) {
        let silence = now - self.alive_at.replace(now).unwrap_or(now);
        self.adaptive_timeout = self.adaptive_timeout.saturating_sub(silence / TIMEOUT_DECAY_DIVISOR);
        if silence < LONGEST_FAILURE_TIMEOUT {
            self.adaptive_timeout = self.adaptive_timeout.max((2 * silence).min(LONGEST_FAILURE_TIMEOUT));
        }
    }
}

impl Consensus {
    pub fn header(&self, to: ReplicaId) -> Header {
        Header {
            from: self.id,
            from_boot: self.boot,
            to_boot: self.peers.get(&to).and_then(|peer| peer.boot),
            counts: self.counts(),
            generation: self.generation,
            revision: self.knowledge.revision,
            written_at: self.now,
            you_stored: self.stored.of(to),
            you_wrote_at: self.peers.get(&to).and_then(|peer| peer.newest),
        }
    }

    /// Notes a sign of life. Returns whether the message is for this run of this replica.
    pub fn hear(&mut self, header: Header) -> bool {
        if self.peers.get(&header.from).is_none_or(|peer| peer.boot != Some(header.from_boot)) {
            self.meet(header.from, header.from_boot);
        }
        let peer = self.peers.get_mut(&header.from).expect("it was just found");
        // A repeat, or a message that was overtaken, does not show that the sender is still there.
        if Some(header.written_at) > peer.newest {
            peer.end_silence(self.now);
            peer.heard_at = Some(self.now);
            peer.deaf_for = header.you_wrote_at.map_or(Duration::ZERO, |at| self.now.saturating_sub(at));
            (peer.newest, peer.has_hung_up, peer.arriving_bytes) = (Some(header.written_at), false, 0);
        }
        if header.to_boot != Some(self.boot) || self.has_forked || self.past.must_stop {
            return false;
        }
        self.compare_with_past(header);
        !self.past.must_stop
    }

    /// The peer's process runs and reaches this one, although the thread that sends its heartbeats is late.
    pub fn hear_keepalive(&mut self, id: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.has_hung_up) {
            peer.end_silence(self.now);
        }
    }

    pub fn hear_bytes(&mut self, id: ReplicaId, message_bytes: usize) {
        let copies = self.followers().count() as u32;
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.has_hung_up) {
            (peer.bytes_heard_at, peer.arriving_bytes) = (Some(self.now), message_bytes);
            if message_bytes > OVERSIZED_BYTES {
                // Ours may be the first of the copies to arrive.
                let so_far = self.now - peer.heard_at.unwrap_or(self.now);
                peer.full_until = self.now + (copies * so_far).min(COMMIT_STALL);
            }
        }
    }

    /// Whether its heartbeats may be waiting behind an oversized message, to this replica or another.
    pub(super) fn has_full_link(&self, id: ReplicaId) -> bool {
        let is_full = |peer: &Peer| peer.arriving_bytes > OVERSIZED_BYTES || self.now < peer.full_until;
        self.peers.get(&id).is_some_and(|peer| is_full(peer) && !peer.has_hung_up)
    }

    /// How long it is since a whole message came from it.
    pub(super) fn time_since_message(&self, id: ReplicaId) -> Duration {
        self.peers.get(&id).and_then(|peer| peer.heard_at).map_or(Duration::ZERO, |at| self.now - at)
    }

    /// A restarted peer may have lost anything, so all that was known of its log, or said on that basis, is dropped.
    fn meet(&mut self, id: ReplicaId, boot: BootId) {
        let (distance, promise) = self.peers.get(&id).map(|peer| (peer.distance, peer.promise)).unwrap_or_default();
        self.peers.insert(id, Peer { boot: Some(boot), distance, promise, ..Peer::default() });
        self.node.raft.msgs.retain(|message| message.to != id.0);
        self.early_votes.remove(&id);
        self.forget_progress(id);
        self.lose(id);
        self.timers.pulse_now();
    }

    pub(super) fn forget_progress(&mut self, id: ReplicaId) {
        let next = self.last().index.0;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(id.0) {
            *progress = raft::Progress::new(next.max(1), flow::LEAST_WINDOW);
        }
    }

    /// The peer's process is gone, or its connection is.
    pub fn lose(&mut self, id: ReplicaId) {
        self.peers.entry(id).and_modify(|peer| peer.has_hung_up = true);
        if self.leader() == Some(id) {
            self.forget_leader();
        }
    }

    /// Forgets strangers that have fallen silent, and calls on those that a roll needs: they may not know this replica.
    pub(super) fn tend_strangers(&mut self) {
        let wanted = if self.is_calling_the_roll() { self.absent() } else { Vec::new() };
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

    pub fn take_pulse(&mut self, header: Header, pulse: Pulse) {
        let Header { from, written_at, counts, generation, revision, you_wrote_at, .. } = header;
        if self.shows_fork(from, &pulse) {
            self.has_forked = true;
            return;
        }
        self.learn_generations(&pulse.generations);
        self.learn_stored(&pulse.stored);
        self.check_promise(header, &pulse);
        let was_held_up = self.is_held_up(from);
        let peer = self.peers.get_mut(&from).expect("it has been heard");
        peer.applied = peer.applied.max(pulse.applied);
        if (written_at, revision) < (peer.pulse_written_at, peer.revision) {
            return;
        }
        let (term, leader) = (pulse.term, pulse.leader);
        let since_last =
            peer.pulse.is_some().then(|| (self.now - peer.pulse_heard_at, written_at - peer.pulse_written_at));
        peer.pulse_heard_at = self.now;
        peer.round_trip = pulse.echo.map_or(Duration::ZERO, |echo| self.now.saturating_sub(echo));
        // A round trip seems too short if it spans a pause of ours, or a silence in which the two clocks have drifted.
        if pulse.echo.is_some() && pulse.hears_you && you_wrote_at > Some(self.resumed_at) {
            // A route can get longer for good, so the least rises by a millisecond a second.
            let aged = peer.least_round_trip.map(|least| least + HEARTBEAT_EVERY / 1000);
            peer.least_round_trip = aged.into_iter().chain([peer.round_trip]).min();
            peer.distance = peer.distance.into_iter().chain([peer.round_trip]).min();
        }
        (peer.pulse, peer.pulse_written_at, peer.counts) = (Some(pulse), written_at, counts);
        (peer.generation, peer.revision) = (generation, revision);
        if let Some((gap, spacing)) = since_last {
            self.measure_delay(from, gap, spacing, was_held_up);
        }
        self.review_leader();
        if self.leader() == Some(from) && term >= self.term() && leader != Some(from) {
            self.forget_leader();
        }
        self.call_the_roll();
    }

    pub fn pulse(&self, to: ReplicaId) -> Pulse {
        Pulse {
            term: self.term(),
            last: self.last_for_roll(),
            roll: if self.is_confirmed(to) { Vec::new() } else { self.roll() },
            removed: self.last_removed(),
            leader: self.leader(),
            confirmed: self.durable_standing == Standing::Confirmed && self.standing == Standing::Confirmed,
            votes: self.logged_roster().is_some_and(|roster| roster.has_voter(self.id)),
            generations: self.knowledge.newest.clone(),
            has_saved_generations: self.knowledge.saved_revision == self.knowledge.revision,
            stored: self.stored(),
            applied: Index(self.node.raft.raft_log.applied),
            hears_you: self.hears(to),
            echo: self.peers.get(&to).and_then(|peer| Some(peer.newest? + (self.now - peer.heard_at?))),
            write_delay: self.write_delay(),
            disk: self.disk_of(self.id),
            majority_disk_delay: self.majority_disk_delay(),
            finds_you_late_for: self.finds_late_for(to),
            is_found_slow: self.is_found_slow(),
            shares_a_crowd: self.shares_a_crowd,
            wants_new_leader: self.wants_new_leader(),
            has_backlog: self.has_backlog(),
            candidacy: self.candidacy_of(self.id),
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.peers.keys().copied()
    }

    /// How long the peer may be silent before leadership moves away from it, or from this replica for want of it.
    pub(super) fn failure_timeout_of(&self, id: ReplicaId) -> Duration {
        // One whose connection has closed is not merely late.
        let peer = self.peers.get(&id).filter(|peer| !peer.has_hung_up);
        // Followers' heartbeats then wait for TCP's acknowledgements from this replica.
        let is_sending_oversized = self.is_leader() && self.now < self.sends_oversized_until;
        let allowance = |peer: &Peer| {
            if is_sending_oversized || self.has_full_link(id) { LONGEST_FAILURE_TIMEOUT } else { peer.earned_timeout() }
        };
        self.timers.failure_timeout.max(peer.map_or(Duration::ZERO, allowance))
    }

    /// The least round trip that has ever been seen, or zero.
    pub(super) fn distance_to(&self, id: ReplicaId) -> Duration {
        self.peers.get(&id).and_then(|peer| peer.distance).unwrap_or_default()
    }

    pub(super) fn last_heard(&self, id: ReplicaId) -> Option<Duration> {
        self.peers.get(&id).and_then(|peer| peer.alive_at.max(peer.bytes_heard_at))
    }

    fn has_heard_within(&self, id: ReplicaId, span: Duration) -> bool {
        self.last_heard(id).is_some_and(|at| self.now < at + span)
    }

    pub(super) fn has_failed(&self, id: ReplicaId) -> bool {
        id != self.id && !self.has_heard_within(id, self.failure_timeout_of(id))
    }

    /// It is known sooner than that the peer is out of touch.
    pub(super) fn is_lost(&self, id: ReplicaId) -> bool {
        self.has_failed(id) || self.peers.get(&id).is_some_and(|peer| peer.has_hung_up)
    }

    pub(super) fn hears(&self, id: ReplicaId) -> bool {
        self.has_heard_within(id, self.failure_timeout_of(id).max(OUT_OF_TOUCH_AFTER))
    }

    /// Whether messages have lately got through in both directions.
    pub fn is_in_touch(&self, id: ReplicaId) -> bool {
        id == self.id || (self.hears(id) && self.pulse_of(id).is_some_and(|pulse| pulse.hears_you))
    }

    /// On the leader, whether a peer is passing nothing on, and may not yet have noticed and sent its gateways away.
    pub fn may_serve_unheard(&self, id: ReplicaId) -> bool {
        let Some(Peer { pulse: Some(pulse), pulse_heard_at, .. }) = self.peers.get(&id) else { return false };
        let silence = self.now - *pulse_heard_at;
        (silence > OUT_OF_TOUCH_AFTER || pulse.leader != Some(self.id)) && silence < LONGEST_FAILURE_TIMEOUT + HOLD
    }

    pub fn last_said_it_leads(&self, id: ReplicaId) -> bool {
        self.pulse_of(id).is_some_and(|pulse| pulse.leader == Some(id))
    }

    pub(super) fn pulse_of(&self, id: ReplicaId) -> Option<&Pulse> {
        self.peers.get(&id)?.pulse.as_ref()
    }

    pub(super) fn is_confirmed(&self, id: ReplicaId) -> bool {
        self.pulse_of(id).is_some_and(|pulse| pulse.confirmed) && self.is_current(id)
    }

    /// Whether the run at the other end is of the peer's newest generation.
    pub(super) fn is_current(&self, id: ReplicaId) -> bool {
        !self.is_superseded(id, self.peers[&id].generation)
    }

    /// Whether it could take part in a quorum with this replica.
    pub fn is_present(&self, id: ReplicaId) -> bool {
        if id == self.id {
            self.counts()
        } else {
            self.is_in_touch(id) && self.peers[&id].counts && self.is_current(id) && !self.has_hung_disk(id)
        }
    }

    /// Whether its process and its disk answer, although it may not count yet.
    pub fn is_up(&self, id: ReplicaId) -> bool {
        let has_hung_up = self.peers.get(&id).is_some_and(|peer| peer.has_hung_up);
        self.is_in_touch(id) && !has_hung_up && !self.has_hung_disk(id)
    }

    /// Whether this replica, and those that it is in touch with, could make a quorum.
    pub fn has_majority(&self) -> bool {
        self.roster().has_majority(|voter| self.is_present(voter))
    }

    /// Whether the rest are a majority that follows one leader, and so has no need of `spared`.
    pub fn can_spare(&self, spared: ReplicaId) -> bool {
        let follows = |id| id == self.id || self.pulse_of(id).is_some_and(|pulse| pulse.leader == self.leader());
        let serves = |id| id != spared && follows(id) && self.is_present(id) && !self.is_lost(id);
        self.leader().is_some() && self.roster().has_majority(serves)
    }

    /// The same of this replica.
    pub fn is_spare(&self) -> bool {
        self.can_spare(self.id)
    }

    /// Whether others follow a leader that this replica cannot reach.
    pub fn is_cut_off_from_leader(&self) -> bool {
        let heard = self.peers().filter(|&id| self.hears(id)).filter_map(|id| self.pulse_of(id));
        let mut leaders = heard.filter(|pulse| pulse.term >= self.term()).filter_map(|pulse| pulse.leader);
        leaders.any(|leader| !self.is_in_touch(leader))
    }
}
