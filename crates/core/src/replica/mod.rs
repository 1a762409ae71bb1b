//! A replica's part in its group: consensus, whether to serve and, while it leads, the sequencer.
//!
//! It knows the state only by the applier's views of it, so however long applying takes, no heartbeat waits for that.

mod applying;
mod balance;
mod bulletins;
mod gateways;
mod group;
mod health;
mod histories;
pub(crate) mod intake;
mod outbox;
mod reports;
mod snapshots;
mod spreading;
mod story;
mod stream_limit;
#[cfg(test)]
mod tests;
mod throttle;
mod versions;
mod zones;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;

pub use bulletins::{Bulletin, Load, PeerTiming};
pub use gateways::LinkedGateway;
pub use health::{ReplicaStatus, Role};

use crate::{
    Advice, Board, BootId, ClusterVersion, Envelope, Input, LogTime, Message, Need, Now, Output, PeerReport, Relay,
    ReplicaId, SessionId, Settings, Snapshot, StreamId, Usage,
    applier::Applier,
    board::Leadership,
    clocks::Clocks,
    consensus::{Action, Consensus, Identity, OVERSIZED_BYTES, RaftBody, RaftMessage, RecoveredLog},
    mail::{HandlerToReplica, LeaseNews, ReplicaToApplier},
    sequencer::Sequencer,
    state::{Image, State, View},
    tuning::HEARTBEAT_EVERY,
};

/// A longer gap between two steps means that this process was not running, which says nothing about anybody else.
/// It sleeps until its next heartbeat at the longest, and a timer may fire a little late.
const LONGEST_STEP: Duration = HEARTBEAT_EVERY.saturating_add(Duration::from_millis(2));
/// How often a replica that is stopping looks whether its handlers have finished.
const STOPPING_STEP: Duration = Duration::from_millis(4);

/// In each step the host calls [`Replica::advance`], then [`Replica::handle`] for whatever has arrived, then
/// [`Replica::drain`]. It takes a step when anything but quiet mail arrives, and after [`Replica::due_in`].
pub struct Replica {
    id: ReplicaId,
    boot: BootId,
    settings: Settings,
    consensus: Consensus,
    /// The latest that the applier has reported.
    view: Arc<View>,
    applying: applying::Applying,
    intake: intake::Intake,
    gateways: gateways::Gateways,
    advice: Arc<Advice>,
    usage: Usage,
    /// None takes requests, or has any left to answer.
    have_handlers_finished: bool,
    sequencer: Option<Sequencer>,
    /// The workers that were heard of while this replica led, but had no sequencer yet. With a slow disk, it applies its
    /// opening entry after its followers have. They send a parcel again, but not a heartbeat.
    early_heartbeats: BTreeSet<SessionId>,
    /// The latest from each peer.
    reports: BTreeMap<ReplicaId, PeerReport>,
    /// The replicas that are in the group or have only just left it, and when each was last in it.
    recent_members: BTreeMap<ReplicaId, Duration>,
    clocks: Clocks,
    /// This run has applied an entry that was stamped by the leader of the day. Until then, the log's time may be old.
    has_fresh_wall: bool,
    /// This machine's clock is far from a median of the replicas', and that has been logged.
    has_wrong_clock: bool,
    /// Since when the others have found it late, without a break.
    slow_since: Option<Duration>,
    /// When that had last gone on for long enough to call it slow.
    was_slow_at: Option<Duration>,
    /// Since when this replica has served, and one that is in touch has not.
    laggard_since: Option<Duration>,
    stream_limit: stream_limit::StreamLimit,
    steadiness: spreading::Steadiness,
    order_to_lead: zones::OrderToLead,
    health: health::Health,
    histories: histories::Histories,
    snapshots: snapshots::Snapshots,
    story: story::Story,
    versions: versions::Versions,
    bulletins: BTreeMap<ReplicaId, Bytes>,

    now: Now,
    /// Time that passes only while this process runs. Every timeout uses it.
    uptime: Duration,
    /// The log's time, and this machine's when it was last advanced.
    log_time: (LogTime, Duration),
    outgoing: BTreeMap<ReplicaId, Vec<Envelope>>,
    truncated_operations: u64,
    is_removed: bool,
}

impl Replica {
    /// Also returns its applier, and the board that they share with the handlers.
    pub fn new(
        identity: &Identity,
        settings: Settings,
        log: RecoveredLog,
        snapshot: Option<Snapshot>,
        now: Now,
    ) -> (Self, Applier, Board) {
        let image = snapshot.map_or_else(Image::of_empty_log, |snapshot| snapshot.image);
        let mut histories = histories::Histories::new(&image, &log.entries);
        let mut consensus = Consensus::new(identity, &settings, log, image.outline());
        histories.commit(consensus.commit());
        consensus.set_preference(zones::leader_preference(&settings));
        let applier = Applier::new(identity.boot, settings.clone(), State::restore(image));
        let board = Board::new(applier.notice());
        let view = board.notice.view.clone();
        let replica = Self {
            id: identity.id,
            boot: identity.boot,
            snapshots: snapshots::Snapshots::new(view.applied, identity.id, consensus.roster(), &settings),
            versions: versions::Versions::new(consensus.last().index),
            consensus,
            applying: Default::default(),
            intake: intake::Intake::new(identity.boot),
            gateways: Default::default(),
            advice: board.advice.clone(),
            usage: board.usage,
            have_handlers_finished: true,
            sequencer: None,
            early_heartbeats: BTreeSet::new(),
            reports: BTreeMap::new(),
            recent_members: BTreeMap::new(),
            clocks: Clocks::default(),
            has_fresh_wall: false,
            has_wrong_clock: false,
            slow_since: None,
            was_slow_at: None,
            laggard_since: None,
            steadiness: Default::default(),
            stream_limit: Default::default(),
            order_to_lead: Default::default(),
            health: health::Health::default(),
            histories,
            story: story::Story::default(),
            bulletins: BTreeMap::new(),
            now,
            uptime: Duration::ZERO,
            log_time: (view.time, now.monotonic),
            outgoing: BTreeMap::new(),
            truncated_operations: 0,
            is_removed: false,
            view,
            settings,
        };
        (replica, applier, board)
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// How soon after its last step it needs another, if nothing arrives.
    pub fn due_in(&self) -> Duration {
        let entry = self.sequencer.as_ref().and_then(|sequencer| sequencer.due_in(self.now));
        let relay = self.settled_leader().and(self.intake.outbox.due_at()).map(|at| at.saturating_sub(self.uptime));
        let stop = self.health.stopping_since.map(|_| STOPPING_STEP);
        [entry, relay, stop].into_iter().flatten().fold(self.consensus.due_in(), Duration::min)
    }

    pub fn advance(&mut self, now: Now, board: &Board) {
        self.usage = board.usage;
        self.applying.ran_for = board.applier_ran_for;
        self.have_handlers_finished = !self.intake.is_open() && !board.notice.is_open && board.usage.unfinished == 0;

        let step = now.monotonic.saturating_sub(self.now.monotonic);
        self.uptime += step.min(LONGEST_STEP);
        let pause = step.saturating_sub(LONGEST_STEP);
        self.intake.outbox.note_pause(pause);
        self.now = now;
        self.consensus.set_time(self.uptime);
        if !pause.is_zero() {
            self.consensus.note_pause();
        }
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Peer(envelope) => self.take_envelope(envelope),
            Input::PeerSending { peer, message_bytes } => self.consensus.hear_bytes(peer, message_bytes),
            Input::PeerAlive(peer) => self.consensus.hear_keepalive(peer),
            Input::PeerLost(peer) => {
                self.story.hung_up = Some(peer);
                self.consensus.lose(peer);
            }
            Input::FromHandler(stream, mail) => {
                mail.items.into_iter().for_each(|message| self.take_from_handler(stream, message))
            }
            Input::FromApplier(mail) => mail.items.into_iter().for_each(|message| self.take_from_applier(message)),
            Input::Written(number) => self.consensus.written(number),
            Input::LogRead(entries) => self.consensus.log_read(entries),
            Input::Trimmed(base) => self.consensus.trimmed(base),
            Input::SnapshotSaved(index) => self.snapshot_saved(index),
            Input::SnapshotSkipped => self.snapshots.saving = None,
            Input::SnapshotWanted => self.snapshots.is_wanted = true,
            Input::SnapshotFetched(from, snapshot) => self.snapshot_fetched(from, snapshot),
            Input::VersionMarked(version) => self.versions.note_mark(version),
            Input::Announce(contents) => self.announce(&contents),
            Input::Room(room) => {
                if self.snapshots.replace_room(room).are_disks_full != room.are_disks_full {
                    self.intake.to_applier.push(ReplicaToApplier::DisksFull(room.are_disks_full));
                }
            }
            Input::TrustDisk(assurance) => {
                if !self.awaits_second_clock() && self.consensus.trust(assurance) {
                    tracing::warn!(?assurance, "an operator has vouched for this replica's disk");
                }
            }
            Input::StayOut => self.stay_out(),
            Input::Stop => self.ask_to_stop(),
        }
    }

    fn take_from_handler(&mut self, stream: StreamId, message: HandlerToReplica) {
        match message {
            HandlerToReplica::Propose(proposal) => self.intake.propose(stream, proposal),
            HandlerToReplica::Alive(sessions) => self.note_alive(sessions),
            HandlerToReplica::Congested(sessions) => self.intake.outbox.congested.extend(sessions),
            HandlerToReplica::Detach(grant) => self.intake.outbox.detach(grant),
            HandlerToReplica::Hello(gateway) => self.gateways.greet(stream, gateway, self.uptime),
            HandlerToReplica::Ping(report) => self.gateways.take_ping(stream, report, self.uptime),
            HandlerToReplica::LinkClosed => self.gateways.remove(stream),
            HandlerToReplica::LookUpsStalled(true) => _ = self.health.stalled_look_ups.insert(stream, self.uptime),
            HandlerToReplica::LookUpsStalled(false) => _ = self.health.stalled_look_ups.remove(&stream),
        }
    }

    /// A heartbeat that was kept through an outage would renew the lease of a worker that may have died meanwhile.
    fn note_alive(&mut self, sessions: impl IntoIterator<Item = SessionId>) {
        if self.intake.is_open() {
            self.intake.outbox.alive.extend(sessions);
        }
    }

    fn take_envelope(&mut self, Envelope { header, message }: Envelope) {
        if self.has_removed(header.from) {
            match message {
                Message::Pulse(..) if !self.stays_out() => return self.turn_away(header),
                // It takes workers' heartbeats until it learns of its removal, and they will not send those again.
                Message::ToLeader(_, Relay::Alive(_)) if self.recent_members.contains_key(&header.from) => {}
                _ => return,
            }
        } else {
            match &message {
                Message::Pulse(pulse, report) => self.compare_histories(header, pulse, report),
                // A replica that has been removed is sent no heartbeats.
                Message::Removed if !self.histories.shuns(header.from) => {}
                _ if self.histories.admits(header) => {}
                _ => return,
            }
            if !self.histories.shuns(header.from) && !self.consensus.hear(header) {
                return;
            }
        }
        match message {
            Message::Pulse(pulse, _) if self.histories.shuns(header.from) => {
                self.reports.remove(&header.from);
                self.consensus.take_foreign_pulse(header, *pulse);
            }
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
            Message::Resend(epoch, from) if epoch == self.view.epoch => self.intake.outbox.resend_from(from),
            Message::Resend(..) => {}
            Message::Removed => self.take_removal(),
            Message::OversizedFollows(bytes) => self.consensus.hear_bytes(header.from, bytes as usize),
            Message::Bulletin(contents) => _ = self.bulletins.insert(header.from, contents),
        }
    }

    /// Does all the work that is due, and hands each output to `out` as soon as it is known.
    pub fn drain(&mut self, out: &mut impl FnMut(Output)) {
        self.skip_lost_epochs();
        if self.consensus.tick() {
            self.exchange_reports(out);
            self.pass_leadership_to_preferred_zone();
        }
        self.check_health();
        self.tell_story();
        self.sequence(out);
        self.hand_over_entries();
        self.tend_snapshots(out);
        if self.leadership() != self.advice.leadership {
            self.advise(Advice { leadership: self.leadership(), ..Advice::clone(&self.advice) }, out);
        }
        self.intake.to_applier.take().into_iter().for_each(|mail| out(Output::ToApplier(mail)));
    }

    fn post(&mut self, to: ReplicaId, message: Message) {
        if !self.histories.shuns(to) {
            self.outgoing.entry(to).or_default().push(Envelope { header: self.consensus.header(to), message });
        }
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
        self.consensus.leader().filter(|_| self.view.epoch == self.consensus.term())
    }

    /// Every follower is told before any copy leaves. On a thin link, the first copy could otherwise keep the others
    /// from starting for longer than the failure timeout.
    fn notice_of_oversized(&self, to: ReplicaId, message: &RaftMessage) -> Option<Message> {
        let bytes = message.entry_bytes();
        let is_understood = || self.reports.get(&to).is_some_and(|it| it.newest_version >= ClusterVersion::SEVENTH);
        (bytes > OVERSIZED_BYTES && !message.is_catch_up() && is_understood())
            .then_some(Message::OversizedFollows(bytes as u32))
    }

    /// Moves the handlers' parcels towards the log, and the log towards the disk and the other replicas.
    fn sequence(&mut self, out: &mut impl FnMut(Output)) {
        let (leader, epoch) = (self.settled_leader(), self.view.epoch);
        if leader != Some(self.id) {
            if self.sequencer.take().is_some() {
                self.intake.to_applier.push_quietly(ReplicaToApplier::Leases(LeaseNews::End));
            }
        } else if self.sequencer.as_ref().is_none_or(|sequencer| sequencer.epoch() != epoch) {
            let sequencer = self.sequencer.insert(Sequencer::new(epoch, self.log_time, &self.settings));
            let heard = std::mem::take(&mut self.early_heartbeats);
            sequencer.take(self.boot, Relay::Alive(heard.into_iter().collect()), self.now);
        }
        if self.leads().is_none() {
            self.early_heartbeats.clear();
        }
        if let Some(leader) = leader {
            for relay in self.intake.outbox.take_relays(self.uptime) {
                match &mut self.sequencer {
                    Some(sequencer) => _ = sequencer.take(self.boot, relay, self.now),
                    None => self.post(leader, Message::ToLeader(epoch, relay)),
                }
            }
        }
        if let Some(mut sequencer) = self.sequencer.take() {
            let now = Now { wall: self.cluster_time(), ..self.now };
            let is_majority_serving = self.is_majority_serving();
            if let Some(room) = self.snapshots.room_for_results() {
                sequencer.limit_attempts(room, &self.view);
            }
            sequencer.limit_hot_jobs(self.snapshots.hot_job_limit(), &self.settings);
            while sequencer.propose(&mut self.consensus, &self.view, now, is_majority_serving) {}
            for news in sequencer.lease_news.drain(..) {
                // A heartbeat may call for an entry, which clears its worker's mark. The rest can wait for one.
                self.intake.to_applier.is_urgent |= matches!(news, LeaseNews::Begin(..) | LeaseNews::Heard(..));
                self.intake.to_applier.push_quietly(ReplicaToApplier::Leases(news));
            }
            self.sequencer = Some(sequencer);
        }
        for action in self.consensus.take_actions() {
            match action {
                Action::Send(to, ..) if self.histories.shuns(to) => {}
                Action::Send(to, header, message) => {
                    if let Some(notice) = self.notice_of_oversized(to, &message) {
                        out(Output::Send(to, vec![Envelope { header, message: notice }]));
                    }
                    self.outgoing.entry(to).or_default().push(Envelope { header, message: Message::Raft(message) })
                }
                Action::Write(number, write) => {
                    self.histories.append(&write.entries);
                    out(Output::Write(number, write));
                }
                Action::SaveGenerations(generations) => out(Output::SaveGenerations(generations)),
                Action::Adopt(roster) => out(Output::Adopt(roster)),
                Action::Introduce(member) => out(Output::Introduce(member)),
                Action::ReadLog(from, through) => out(Output::ReadLog { from, through }),
                Action::FetchSnapshot(from) => self.fetch_snapshot(from, Need::LogIsGone, out),
                Action::Cut(entries) => {
                    let operations: u64 = entries.iter().map(crate::compression::operations_in).sum();
                    tracing::info!(entries = entries.len(), operations, "cut what was never committed from the log");
                    self.truncated_operations += operations;
                }
            }
        }
        self.histories.commit(self.consensus.commit());
        std::mem::take(&mut self.outgoing).into_iter().for_each(|(to, envelopes)| out(Output::Send(to, envelopes)));
    }
}
