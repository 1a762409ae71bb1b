//! The shards and workers on one link. Their claims, reports, inventories and departures go to the log, no faster than
//! it takes them.
//!
//! They cannot be refused one by one, as calls are, so what is beyond their window waits, and senders take turns. If too
//! much waits, the participant with most loses it and its stream. Its next claim makes it repeat whatever still matters.

use std::{mem, time::Duration};

use gavel_fair_queue::FairQueue;

use super::{
    Departure, FULL_PARCEL_BYTES, FULL_PARCEL_STEPS, Handler, Reply,
    proposals::{FollowUp, weigh},
};
use crate::{
    CallerId, ClientKeyedMap, Code, Refusal, Sequence, SessionId,
    mail::{HandlerToApplier, HandlerToReplica, Waiter},
    state::{
        Context, Ending, Grant, Intent, Inventory, OpenWorker, Outgoing, ParcelWriter, Participant, PoolId,
        ShardReport, WorkerReport,
    },
    work_batch::WorkBatch,
};

/// One link's window for reports is as large as that of all calls, and at least this, unless other links fill theirs.
const LEAST_WINDOW_BYTES: usize = 4 << 20;
/// How much may wait on one link. As with the window, all links share twice as much, and each may have what is still free.
pub(super) const WAITING_BYTES: usize = 128 << 20;
/// What a message that waits is taken to cost besides its own weight.
const OVERHEAD_BYTES: usize = 384;
/// Well within half of the shortest lease.
const REPORT_CONGESTION_EVERY: Duration = Duration::from_millis(200);

/// Where a participant's message came from, and under whose token.
#[derive(Clone, Copy)]
pub(super) struct Reporter {
    pub(super) id: u64,
    pub(super) caller: CallerId,
}

/// A participant that has made a claim.
#[derive(Clone, Copy, Default)]
struct Claimant {
    /// Set while it is attached.
    grant: Option<Grant>,
    /// The session that a worker has asked to resume. It shows life while its claim is still in the log.
    resuming: Option<SessionId>,
}

#[derive(Default)]
pub(super) struct Participants {
    claimants: ClientKeyedMap<u64, Claimant>,
    waiting: FairQueue<CallerId, u64, (ParcelWriter, FollowUp)>,
    /// The workers that have been heard from in this step.
    alive: Vec<SessionId>,
    report_congestion_at: Duration,
}

impl Participants {
    pub(super) fn waiting_bytes(&self) -> usize {
        self.waiting.bytes()
    }

    fn grant(&self, id: u64) -> Option<Grant> {
        self.claimants.get(&id)?.grant
    }

    pub(super) fn note_resuming(&mut self, id: u64, session: SessionId) {
        self.claimants.entry(id).and_modify(|claimant| claimant.resuming = Some(session));
    }
}

impl Handler {
    pub(super) fn take_shard_claim(&mut self, from: Reporter, claim: &Outgoing) {
        self.participants.claimants.entry(from.id).or_default();
        self.report(from, claim, FollowUp::Verdict(Waiter::ShardClaim(from.id)));
    }

    pub(super) fn take_worker_claim(
        &mut self,
        from: Reporter,
        open: OpenWorker,
        mut received: Sequence,
        declares: bool,
    ) {
        let pool = PoolId::of(&open.queues);
        if let Intent::Resume(session) = open.claim.intent {
            self.to_applier.push(HandlerToApplier::Resume(from.id, open.claim.name.clone(), session, pool));
        } else {
            // Numbers begin again with each session.
            received = Sequence(0);
        }
        self.participants.claimants.entry(from.id).or_default();
        // If this replica has yet to apply the raise, its grant invites the worker again.
        let is_declaration = declares && self.view.versions().rules().workers_end_attempts();
        let command = if is_declaration { Outgoing::DeclareWorker(open) } else { Outgoing::OpenWorker(open) };
        self.report(from, &command, FollowUp::Verdict(Waiter::WorkerClaim(from.id, received, pool)));
    }

    /// It does not wait its turn, since a participant that is cut off loses what does.
    pub(super) fn end_session(&mut self, session: SessionId) {
        let goodbye = Outgoing::WorkerReport(session, WorkerReport { endings: Default::default(), goodbye: true });
        self.proposals.push_report(|draft| draft.push(&goodbye), FollowUp::Nothing);
    }

    /// A report from a shard that is not attached is dropped: attaching repeats every question without an answer.
    pub(super) fn take_shard_report(&mut self, from: Reporter, report: ShardReport) {
        let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.grant(from.id)
        else {
            return;
        };
        if report.applied.len() <= FULL_PARCEL_STEPS {
            return self.report(from, &Outgoing::ShardReport(shard, session, report), FollowUp::Nothing);
        }
        // A report may acknowledge 65,536 parts, which is too much for one entry.
        let ShardReport { position, mut votes, applied, claim } = report;
        for chunk in applied.chunks(FULL_PARCEL_STEPS) {
            let report = ShardReport { position, votes: mem::take(&mut votes), applied: chunk.into(), claim };
            self.report(from, &Outgoing::ShardReport(shard, session, report), FollowUp::Nothing);
        }
    }

    pub(super) fn take_inventory(&mut self, from: Reporter, mut inventory: Inventory) {
        // Shards hold contexts of a later cluster version if a backup from before the raise has been restored.
        if !self.view.versions().rules().prepares_name_their_shards() {
            inventory.held.iter_mut().for_each(|held| held.context = None);
        } else if !self.view.versions().rules().doubts_name_one_transaction() {
            inventory.held.iter_mut().flat_map(|held| &mut held.context).for_each(Context::forget_origin);
        }
        if let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.grant(from.id) {
            let follow_up = FollowUp::Verdict(Waiter::Inventory(from.id));
            self.report(from, &Outgoing::Inventory(shard, session, inventory), follow_up);
        }
    }

    /// Likewise for a worker, which repeats its unsettled endings once it is attached.
    pub(super) fn take_worker_report(&mut self, from: Reporter, mut report: WorkerReport) {
        let Some(&Claimant { grant, resuming }) = self.participants.claimants.get(&from.id) else { return };
        self.participants.alive.extend(resuming);
        if let Some(Grant { participant: Participant::Worker, session, .. }) = grant {
            self.participants.alive.push(session);
            if !self.view.versions().rules().workers_end_attempts() {
                let overruns = report.endings.iter_mut().filter(|(_, ending)| *ending == Ending::Overran);
                overruns.for_each(|(_, ending)| *ending = Ending::TimedOut);
            }
            if report.goodbye || !report.endings.is_empty() {
                self.report(from, &Outgoing::WorkerReport(session, report), FollowUp::Nothing);
            }
        }
    }

    pub(super) fn report_congested_workers(&mut self) {
        if self.now < self.participants.report_congestion_at {
            return;
        }
        self.participants.report_congestion_at = self.now + REPORT_CONGESTION_EVERY;
        let sessions = Vec::from_iter(self.participants.claimants.values().filter_map(|claimant| {
            let attached = claimant.grant.filter(|grant| grant.participant == Participant::Worker);
            attached.map(|grant| grant.session).or(claimant.resuming)
        }));
        if !sessions.is_empty() {
            self.to_replica.push_quietly(HandlerToReplica::Congested(sessions));
        }
    }

    pub(super) fn take_departure(&mut self, from: Reporter, departure: Departure) {
        if departure.on_behalf_of.is_some() {
            self.calls.screen.departures_ahead += 1;
            self.to_applier.push(HandlerToApplier::CheckDeparture(from.id, from.caller, departure));
        } else {
            self.report_departure(from, departure.grant());
        }
    }

    pub(super) fn report_departure(&mut self, from: Reporter, grant: Grant) {
        self.report(from, &Outgoing::DetachWorker(grant.session, grant.serial), FollowUp::Departure(grant));
    }

    pub(super) fn set_grant(&mut self, id: u64, grant: Option<Grant>) {
        match (self.participants.claimants.get_mut(&id), grant) {
            (Some(claimant), Some(grant)) => {
                *claimant = Claimant { grant: Some(grant), resuming: None };
                self.participants.alive.extend((grant.participant == Participant::Worker).then_some(grant.session));
            }
            (Some(claimant), None) => claimant.grant = None,
            // It went while its claim was in the log.
            (None, Some(grant)) => self.detach(id, grant),
            (None, None) => {}
        }
    }

    pub(super) fn pass_work_on(&mut self, work: WorkBatch) {
        self.frames.work_bytes += work.bytes;
        work.into_replies().for_each(|(id, reply)| self.send_if_attached(id, reply));
    }

    pub(super) fn send_if_attached(&mut self, id: u64, reply: Reply) {
        if self.participants.grant(id).is_some() {
            self.frames.send(id, reply);
        }
    }

    pub(super) fn hang_up(&mut self, id: u64) {
        if let Some(Claimant { grant: Some(grant), .. }) = self.participants.claimants.remove(&id) {
            self.detach(id, grant);
        }
    }

    /// A worker's going is logged from here, so that no later job on this link overtakes it.
    fn detach(&mut self, id: u64, grant: Grant) {
        self.to_applier.push(HandlerToApplier::HangUp(id, grant));
        if grant.participant == Participant::Worker {
            let command = Outgoing::DetachWorker(grant.session, grant.serial);
            self.proposals.push_report(|draft| draft.push(&command), FollowUp::Departure(grant));
        }
    }

    pub(super) fn hang_up_all(&mut self) {
        let mut ids = Vec::from_iter(self.participants.claimants.keys().copied());
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.hang_up(id));
    }

    /// Has its gateway end a participant's stream.
    pub(super) fn cut_off(&mut self, id: u64, why: &str) {
        self.hang_up(id);
        self.frames.send(id, Reply::Refused(Refusal::new(Code::OutcomeUnknown, format!("{why}; connect again"))));
    }

    /// A link always has room for one parcel, whose progress then gives it another look.
    fn has_window_for_reports(&self) -> bool {
        let own = self.proposals.weight().reports;
        own < FULL_PARCEL_BYTES || own + self.others.report_bytes / 2 < self.window_bytes().max(LEAST_WINDOW_BYTES)
    }

    fn report(&mut self, from: Reporter, command: &Outgoing, follow_up: FollowUp) {
        if self.participants.waiting.is_empty() && self.has_window_for_reports() {
            return self.proposals.push_report(|draft| draft.push(command), follow_up);
        }
        let mut encoded = ParcelWriter::default();
        encoded.push(command);
        encoded.shrink_to_fit();
        self.participants.waiting.push(from.caller, from.id, OVERHEAD_BYTES + weigh(&encoded), (encoded, follow_up));
    }

    /// Must not come between the commands that one message makes.
    pub(super) fn limit_waiting_reports(&mut self) {
        while self.participants.waiting_bytes() > WAITING_BYTES.saturating_sub(self.others.waiting_report_bytes / 2) {
            let (fullest, _) = self.participants.waiting.remove_fullest().expect("there is too much");
            self.cut_off(fullest, "shards and workers report faster than the log takes it, and this one has most");
        }
    }

    pub(super) fn flush_participants(&mut self) {
        while self.has_window_for_reports()
            && let Some((_, (encoded, follow_up))) = self.participants.waiting.pop()
        {
            self.proposals.push_report(|draft| draft.append(&encoded), follow_up);
        }
        if !self.participants.alive.is_empty() {
            self.to_replica.push_quietly(HandlerToReplica::Alive(mem::take(&mut self.participants.alive)));
        }
    }
}
