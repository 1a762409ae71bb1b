//! One replica: consensus, the state, the handler and, while it leads, the sequencer.

mod bulletins;
mod group;
mod health;
mod reports;
mod snapshots;
mod story;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;

pub use bulletins::{Bulletin, Load, PeerTiming};
pub use health::{ReplicaStatus, Role};

use crate::{
    BootId, ClusterSettings, Envelope, Input, LogTime, Message, Need, Now, Output, PeerReport, Relay, ReplicaId,
    SessionId, Settings, Snapshot,
    clocks::Clocks,
    consensus::{Action, Consensus, Identity, RaftBody, RaftMessage, RecoveredLog},
    handler::{Handler, Leadership},
    sequencer::Sequencer,
    state::{Applied, Batch, Image, State},
    tuning::{ENTRY_SPACING, HEARTBEAT_EVERY},
};

/// A longer gap between two steps means that this process was not running, which says nothing about anybody else.
const LONGEST_STEP: Duration = HEARTBEAT_EVERY;
/// One step applies about this much, so that catching up does not silence the replica.
const APPLY_BYTES_PER_STEP: usize = 256 << 10;
/// A step of work counts as this much log. An entry that is nearly empty can cause thousands.
const BYTES_PER_WORK_STEP: usize = 32;
/// Applying pauses while this many records are waiting for the disk, or records that hold this much.
const UNSTORED_KEYS: usize = 1 << 19;
const UNSTORED_BYTES: usize = 256 << 20;

/// The host calls [`Replica::advance`], then [`Replica::handle`] for whatever has arrived, then [`Replica::drain`].
/// It does so every few milliseconds at least, and at once if [`Replica::has_more`].
pub struct Replica {
    id: ReplicaId,
    boot: BootId,
    settings: Settings,
    consensus: Consensus,
    state: State,
    handler: Handler,
    sequencer: Option<Sequencer>,
    /// The workers that were heard of while this replica led, but had no sequencer yet. With a slow disk, it applies its
    /// opening entry after its followers have. They send a parcel again, but not a heartbeat.
    early_heartbeats: BTreeSet<SessionId>,
    /// The latest from each peer.
    reports: BTreeMap<ReplicaId, PeerReport>,
    clocks: Clocks,
    /// This machine's clock is far from the cluster's time, and that has been logged.
    has_wrong_clock: bool,
    /// Since when the others have found it slow, without a break.
    slow_since: Option<Duration>,
    /// When that had last gone on for longer than a hiccup.
    was_slow_at: Option<Duration>,
    /// Since when this replica has served, and one that is in touch has not.
    laggard_since: Option<Duration>,
    health: health::Health,
    snapshots: snapshots::Snapshots,
    story: story::Story,
    bulletins: BTreeMap<ReplicaId, Bytes>,

    now: Now,
    /// Time that passes only while this process runs. Every timeout uses it.
    uptime: Duration,
    /// The log's time, and this machine's when it was last advanced.
    log_time: (LogTime, Duration),
    outgoing: BTreeMap<ReplicaId, Vec<Envelope>>,
    applied: Applied,
    unstored_keys: usize,
    unstored_bytes: usize,
    /// The bytes of each batch of those records, oldest first.
    unstored_batches: VecDeque<usize>,
    truncated_operations: u64,
    has_more: bool,
    is_removed: bool,
}

impl Replica {
    pub fn new(
        identity: &Identity,
        settings: Settings,
        log: RecoveredLog,
        snapshot: Option<Snapshot>,
        now: Now,
    ) -> Self {
        let image = snapshot.map_or_else(Image::of_empty_log, |snapshot| snapshot.image);
        let consensus = Consensus::new(identity, &settings, log, image.outline());
        let state = State::restore(image);
        Self {
            id: identity.id,
            boot: identity.boot,
            snapshots: snapshots::Snapshots::new(state.applied(), identity.id, consensus.roster(), &settings),
            consensus,
            handler: Handler::new(identity.boot, settings.clone()),
            sequencer: None,
            early_heartbeats: BTreeSet::new(),
            reports: BTreeMap::new(),
            clocks: Clocks::new(ClusterSettings::from(&settings).clock_tolerance()),
            has_wrong_clock: false,
            slow_since: None,
            was_slow_at: None,
            laggard_since: None,
            health: health::Health::default(),
            story: story::Story::default(),
            bulletins: BTreeMap::new(),
            now,
            uptime: Duration::ZERO,
            log_time: (state.time(), now.monotonic),
            outgoing: BTreeMap::new(),
            applied: Applied::default(),
            unstored_keys: 0,
            unstored_bytes: 0,
            unstored_batches: VecDeque::new(),
            truncated_operations: 0,
            has_more: false,
            is_removed: false,
            state,
            settings,
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn has_more(&self) -> bool {
        self.has_more
    }

    /// Whether a frame or an entry is waiting for its time, which is a fraction of a millisecond away.
    pub fn holds_frames(&self) -> bool {
        let entry_due_in = self.sequencer.as_ref().and_then(|sequencer| sequencer.due_in(self.now));
        self.handler.holds_frames() || entry_due_in.is_some_and(|wait| wait <= ENTRY_SPACING)
    }

    pub fn advance(&mut self, now: Now) {
        let step = now.monotonic.saturating_sub(self.now.monotonic);
        self.uptime += step.min(LONGEST_STEP);
        let pause = step.saturating_sub(LONGEST_STEP);
        self.consensus.note_pause(pause);
        self.handler.note_pause(pause);
        self.now = now;
        self.consensus.set_time(self.uptime);
        self.handler.set_time(self.uptime);
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Peer(envelope) => self.take_envelope(envelope),
            Input::PeerSending { peer, message_bytes } => self.consensus.hear_bytes(peer, message_bytes),
            Input::PeerLost(peer) => {
                self.story.hung_up = Some(peer);
                self.consensus.lose(peer);
            }
            Input::Requests(stream, requests) => self.handler.take_requests(stream, requests, &self.state),
            Input::StreamClosed(stream) => self.handler.close_stream(stream),
            Input::Written(number) => self.consensus.written(number),
            Input::LogRead(entries) => self.consensus.log_read(entries),
            Input::Trimmed(base) => self.consensus.trimmed(base),
            Input::KeysStored(count) => {
                self.unstored_keys -= count;
                self.unstored_bytes -= self.unstored_batches.pop_front().expect("each batch is stored once");
            }
            Input::Found(found) => found.into_iter().for_each(|found| self.handler.take_found(found, &self.state)),
            Input::Declined(tickets) => tickets.into_iter().for_each(|(it, why)| self.handler.take_declined(it, why)),
            Input::SnapshotSaved(index) => self.snapshot_saved(index),
            Input::SnapshotFetched(from, snapshot) => self.snapshot_fetched(from, snapshot),
            Input::Announce(contents) => self.announce(&contents),
            Input::TrustDisk(assurance) => {
                if !self.awaits_second_clock() && self.consensus.trust(assurance) {
                    tracing::warn!(?assurance, "an operator has vouched for this replica's disk");
                }
            }
            Input::Stop => self.stop(),
        }
    }

    fn take_envelope(&mut self, Envelope { header, message }: Envelope) {
        if self.has_removed(header.from) && matches!(message, Message::Pulse(..)) {
            return self.turn_away(header);
        } else if self.has_removed(header.from) || !self.consensus.hear(header) {
            return;
        }
        match message {
            Message::Raft(RaftMessage { body: RaftBody::Append { .. }, .. }) if self.can_do_without_log() => {}
            Message::Raft(message) => self.consensus.step(header, message),
            Message::Pulse(pulse, report) => {
                self.consensus.take_pulse(header, *pulse);
                if self.consensus.roster().member(header.from).is_some() {
                    self.clocks.hear(header.from, report.wall, self.now, self.uptime);
                }
                self.reports.insert(header.from, report);
            }
            Message::ToLeader(epoch, Relay::Alive(sessions))
                if self.leads() == Some(epoch) && self.sequencer.as_ref().map(Sequencer::epoch) != Some(epoch) =>
            {
                self.early_heartbeats.extend(sessions)
            }
            Message::ToLeader(epoch, relay) => {
                if let Some(sequencer) = self.sequencer.as_mut().filter(|sequencer| sequencer.epoch() == epoch)
                    && let Some(from) = sequencer.take(header.from_boot, relay, self.now)
                {
                    self.post(header.from, Message::Resend(epoch, from));
                }
            }
            Message::Resend(epoch, from) if epoch == self.state.epoch() => self.handler.resend_from(from),
            Message::Resend(..) => {}
            Message::Removed => self.take_removal(),
            Message::Bulletin(contents) => _ = self.bulletins.insert(header.from, contents),
        }
    }

    /// Does all the work that is due, and hands each output to `out` as soon as it is known.
    pub fn drain(&mut self, out: &mut impl FnMut(Output)) {
        self.skip_lost_epochs();
        if self.consensus.tick() {
            self.exchange_reports(out);
        }
        // Others are waiting for what this sends, so it goes before applying.
        self.sequence(out);
        self.apply(out);
        self.check_health();
        self.tell_story();
        self.sequence(out);
        self.handler.flush(&self.state, self.leadership(), out);
        self.tend_snapshots(out);
    }

    fn post(&mut self, to: ReplicaId, message: Message) {
        self.outgoing.entry(to).or_default().push(Envelope { header: self.consensus.header(to), message });
    }

    fn leadership(&self) -> Leadership {
        match self.consensus.leader() {
            Some(leader) if leader == self.id => Leadership::Leads,
            Some(_) => Leadership::Follows,
            None => Leadership::Unknown,
        }
    }

    /// The leader whose opening entry this replica has applied. Its log matches that leader's through that entry.
    fn settled_leader(&self) -> Option<ReplicaId> {
        self.consensus.leader().filter(|_| self.state.epoch() == self.consensus.term())
    }

    /// Moves the handler's commands towards the log, and the log towards the disk and the other replicas.
    fn sequence(&mut self, out: &mut impl FnMut(Output)) {
        let (leader, epoch) = (self.settled_leader(), self.state.epoch());
        if leader != Some(self.id) {
            self.sequencer = None;
        } else if self.sequencer.as_ref().is_none_or(|sequencer| sequencer.epoch() != epoch) {
            let sequencer = self.sequencer.insert(Sequencer::new(epoch, self.log_time, &self.settings));
            let heard = std::mem::take(&mut self.early_heartbeats);
            sequencer.take(self.boot, Relay::Alive(heard.into_iter().collect()), self.now);
        }
        if self.leads().is_none() {
            self.early_heartbeats.clear();
        }
        while let Some(leader) = leader
            && let Some(relay) = self.handler.next_relay()
        {
            match &mut self.sequencer {
                Some(sequencer) => _ = sequencer.take(self.boot, relay, self.now),
                None => self.post(leader, Message::ToLeader(epoch, relay)),
            }
        }
        if let Some(mut sequencer) = self.sequencer.take() {
            let now = Now { wall: self.cluster_time(), ..self.now };
            let is_majority_serving = self.is_majority_serving();
            while sequencer.propose(&mut self.consensus, &self.state, now, is_majority_serving) {}
            self.sequencer = Some(sequencer);
        }
        for action in self.consensus.take_actions() {
            match action {
                Action::Send(to, header, message) => {
                    self.outgoing.entry(to).or_default().push(Envelope { header, message: Message::Raft(message) })
                }
                Action::Write(number, write) => out(Output::Write(number, write)),
                Action::SaveGenerations(generations) => out(Output::SaveGenerations(generations)),
                Action::Adopt(roster) => out(Output::Adopt(roster)),
                Action::Introduce(member) => out(Output::Introduce(member)),
                Action::ReadLog(from, through) => out(Output::ReadLog { from, through }),
                Action::FetchSnapshot(from) => self.fetch_snapshot(from, Need::LogIsGone, out),
                Action::Cut(entries) => {
                    let operations: u64 = entries.iter().map(|entry| Batch::operations_in(&entry.data)).sum();
                    tracing::info!(entries = entries.len(), operations, "cut what was never committed from the log");
                    self.truncated_operations += operations;
                }
            }
        }
        std::mem::take(&mut self.outgoing).into_iter().for_each(|(to, envelopes)| out(Output::Send(to, envelopes)));
    }

    fn apply(&mut self, out: &mut impl FnMut(Output)) {
        let (mut bytes, mut reported) = (0, self.state.applied());
        while bytes < APPLY_BYTES_PER_STEP
            && self.unstored_keys < UNSTORED_KEYS
            && self.unstored_bytes < UNSTORED_BYTES
            && let Some(entry) = self.consensus.next_committed()
        {
            self.state.apply(&entry, self.boot, &mut self.applied);
            bytes += entry.bytes().max(std::mem::take(&mut self.applied.steps) * BYTES_PER_WORK_STEP);
            self.handler.take_applied(&mut self.applied, &self.state);
            if !self.applied.finished.is_empty() {
                let held = self.applied.finished.bytes();
                self.unstored_keys += self.applied.finished.len();
                self.unstored_bytes += held;
                self.unstored_batches.push_back(held);
                reported = self.state.applied();
                out(Output::StoreKeys(self.applied.finished.take()));
            }
        }
        self.has_more = bytes >= APPLY_BYTES_PER_STEP;
        if bytes > 0 {
            if reported < self.state.applied() {
                out(Output::StoreKeys(self.applied.finished.take()));
            }
            self.snapshots.note_applied(bytes);
            self.note_progress();
            // A snapshot does not count: it is no sign that the log is reaching this replica.
            self.note_freshness();
        }
    }

    /// The state has moved forward, by entries or by a snapshot.
    fn note_progress(&mut self) {
        if self.state.time() != self.log_time.0 {
            self.log_time = (self.state.time(), self.now.monotonic);
        }
        if self.state.admitted(self.id) == Some(self.consensus.generation()) && self.consensus.confirm() {
            tracing::info!("this replica has caught up and been admitted");
        }
        self.follow_orders();
    }
}
