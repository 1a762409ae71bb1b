//! Handlers and an applier over a log that commits only when the test says.

mod claims;
mod gathering;
mod imported;
mod invitations;
mod settlements;
mod shelf;
mod takes;
mod threads;

use std::collections::{BTreeMap, VecDeque};

use super::*;
use crate::{
    BootId, Completion, Epoch, JobSpec, KeyId, Keyed, Kind, LogTime, Milestone, PartSpec, Position, Record, Relay,
    Retries, Sequence, SessionId, StreamId, TransactionSpec, UnixMillis, Vote,
    applier::{self, Applier},
    consensus::Entry,
    mail::{ApplierToReplica, ReplicaToApplier},
    replica::intake::Intake,
    state::MOST_ENTRY_STEPS,
    state::{
        Batch, Claim, Command, Directive, Ending, Held, Intent, Inventory, OpenShard, OpenWorker, Order, Page, Parcel,
        ShardReport, State, WorkerReport,
    },
};

const BOOT: BootId = BootId(1);
const LINK: StreamId = StreamId(1);
const WORKER: u64 = 1;

struct Fixture {
    handlers: BTreeMap<StreamId, Handler>,
    /// The one that requests come on.
    link: StreamId,
    intake: Intake,
    applier: Applier,
    board: Board,
    monotonic: Duration,
    /// Issued, and not yet answered.
    look_ups: Vec<LookUp>,
    /// Sent to the leader, and not yet committed.
    parcels: Vec<Parcel>,
    replies: Vec<(u64, Reply)>,
    records: Vec<(KeyId, Record)>,
    pages: Vec<Page>,
    /// The workers that a handler has last said it heard.
    alive: Vec<SessionId>,
    last_id: u64,
    /// The key in the `completes` of the next call.
    completed_job: Option<crate::Key>,
    /// The queues to which the next call is held.
    queue_check: Option<QueueCheck>,
    /// Both the log's time and the cluster's, as of the next `settle`.
    now: Duration,
}

fn job(key: &str, payload_bytes: usize) -> Keyed<JobSpec> {
    let spec = JobSpec {
        queue: "q".into(),
        payload: vec![0; payload_bytes].into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    Keyed::new(Kind::Job, key.into(), spec)
}

impl Fixture {
    fn new(settings: Settings) -> Self {
        let mut fixture = Self::over(State::default(), settings);
        fixture.apply(Default::default());
        fixture.apply(crate::state::Upgrade(crate::ClusterVersion::OLDEST_SERVED).encode());
        fixture
    }

    fn over(state: State, settings: Settings) -> Self {
        let applier = Applier::new(BOOT, settings, state);
        let mut fixture = Self {
            handlers: BTreeMap::new(),
            link: LINK,
            intake: Intake::new(BOOT),
            board: Board::new(applier.notice()),
            applier,
            monotonic: Duration::ZERO,
            look_ups: vec![],
            parcels: vec![],
            replies: vec![],
            alive: vec![],
            records: vec![],
            pages: vec![],
            last_id: 100,
            completed_job: None,
            queue_check: None,
            now: Duration::ZERO,
        };
        fixture.open();
        fixture.send(
            0,
            Request::Hello(GatewayId {
                name: "g".into(),
                address: "g:1".into(),
                zone: "".into(),
                is_embedded: true,
                build: Default::default(),
            }),
        );
        fixture
    }

    fn state(&self) -> &State {
        self.applier.state()
    }

    fn handler(&mut self) -> &mut Handler {
        let start = || self.applier.start_handler(self.link, &mut self.board);
        let handler = self.handlers.entry(self.link).or_insert_with(start);
        handler.advance(self.monotonic, &self.board);
        handler
    }

    fn calls(&mut self) -> usize {
        self.handler().calls.len()
    }

    fn open(&mut self) {
        self.intake.serve(Service::Open);
        self.step_applier();
    }

    fn apply(&mut self, data: bytes::Bytes) {
        self.apply_in(Epoch(1), data);
    }

    fn apply_in(&mut self, epoch: Epoch, data: bytes::Bytes) {
        let entry = Entry { position: Position { epoch, index: self.state().applied().next() }, data };
        self.intake.to_applier.push(ReplicaToApplier::Entry(entry, self.monotonic));
        self.step_applier();
    }

    fn send(&mut self, id: u64, request: Request) {
        self.handler().handle(Input::Requests(vec![(id, request)]));
    }

    /// Returns whether any handler had mail.
    fn step_applier(&mut self) -> bool {
        self.applier.handle(applier::Input::FromReplica(mem::take(&mut self.intake.to_applier)));
        let mut had_mail = false;
        let epoch = self.board.notice.view.epoch;
        self.applier.drain(self.monotonic, &mut |output| match output {
            applier::Output::StoreKeys(finished) => {
                self.records.extend(finished.records());
                self.pages.extend_from_slice(finished.pages());
                self.pages.retain(|page| !finished.dropped().contains(&page.number));
            }
            applier::Output::Post(notice) => self.board.notice = notice,
            applier::Output::ToReplica(mail) => mail.items.into_iter().for_each(|message| match message {
                ApplierToReplica::Progress(it) => {
                    self.intake.outbox.note_applied(it.parcel, it.view.epoch > epoch, it.at)
                }
                ApplierToReplica::Detach(grant) => self.intake.outbox.detach(grant),
                _ => {}
            }),
            applier::Output::ToHandler(stream, mail) => {
                had_mail = true;
                self.handlers.get_mut(&stream).unwrap().handle(Input::FromApplier(mail));
            }
            other => unreachable!("{other:?}"),
        });
        had_mail
    }

    /// Each step takes a millisecond, so that nothing waits for its time.
    fn step_handlers(&mut self) {
        self.monotonic += Duration::from_millis(1);
        for (&stream, handler) in &mut self.handlers {
            handler.advance(self.monotonic, &self.board);
            self.look_ups.extend(handler.take_look_ups().into_iter().flatten());
            handler.drain(&mut |output| match output {
                Output::ToApplier(mail) => self.applier.handle(applier::Input::FromHandler(stream, mail)),
                Output::ToReplica(mail) => mail.items.into_iter().for_each(|message| match message {
                    HandlerToReplica::Propose(proposal) => self.intake.propose(stream, proposal),
                    HandlerToReplica::Detach(grant) => self.intake.outbox.detach(grant),
                    HandlerToReplica::Alive(sessions) => self.alive = sessions,
                    _ => {}
                }),
                Output::Reply(frame) => self.replies.extend(frame.items),
            });
            handler.post_usage(&mut self.board);
        }
        self.handlers.retain(|_, handler| !handler.has_ended());
    }

    /// Runs the parts until they have no more mail, and returns the look-ups that they are left waiting for.
    fn take_look_ups(&mut self) -> Vec<LookUp> {
        self.step_handlers();
        while self.step_applier() {
            self.step_handlers();
        }
        mem::take(&mut self.look_ups)
    }

    fn answer_look_ups(&mut self) {
        for LookUp { ticket, key, job_keys, .. } in mem::take(&mut self.look_ups) {
            let record = self.records.iter().find(|(id, _)| *id == key).map(|(_, record)| record.clone().into());
            let row_of = |id| self.pages.iter().rev().find_map(|page| page.find(id));
            let is_taken = |&key: &KeyId| self.records.iter().any(|(id, _)| *id == key) || row_of(key).is_some();
            let taken_job = job_keys.iter().position(is_taken);
            let through = self.state().applied();
            let shelved = row_of(key).map(Box::new);
            self.handler().take_found(Found { ticket, record, retried_as: None, shelved, taken_job, through });
        }
    }

    /// Collects replies and parcels.
    fn flush(&mut self) {
        self.look_ups = self.take_look_ups();
        if !self.look_ups.is_empty() {
            self.answer_look_ups();
            return self.flush();
        }
        for relay in self.intake.outbox.take_relays(self.monotonic) {
            if let Relay::Parcels { parcels, .. } = relay {
                self.parcels.extend(parcels);
            }
        }
    }

    /// Commits until nothing is left to commit.
    fn settle(&mut self) {
        self.flush();
        while !self.parcels.is_empty() {
            let parcels = std::mem::take(&mut self.parcels);
            let (time, wall) = (LogTime(self.now.as_micros() as u64), UnixMillis(self.now.as_millis() as u64));
            self.apply(Batch { time, wall, directives: vec![], parcels }.encode());
            self.flush();
        }
    }

    /// Returns the call's id.
    fn call(&mut self, kind: Kind, key: &str, action: Action, until: Milestone) -> u64 {
        self.last_id += 1;
        let (id, wait) = (KeyId::new(kind, key), Duration::from_secs(3600));
        let (completed_job, queue_check) = (self.completed_job.take(), self.queue_check.take().map(Box::new));
        self.send(
            self.last_id,
            Request::Call(Call {
                actor: None,
                key: key.into(),
                id,
                action,
                until,
                wait,
                on_behalf_of: None,
                relayed_bytes: 0,
                lineage: None,
                is_key_new: false,
                completed_job,
                queue_check,
            }),
        );
        self.last_id
    }

    fn enqueue(&mut self, key: &str, payload_bytes: usize, until: Milestone) -> u64 {
        self.call(Kind::Job, key, Action::Enqueue(Box::new(job(key, payload_bytes))), until)
    }

    fn answer_to(&self, call: u64) -> Option<&Reply> {
        self.replies.iter().find(|(id, _)| *id == call).map(|(_, reply)| reply)
    }

    fn claim_worker(&mut self) {
        self.claim(WORKER, Intent::StartIfFree, 100, 0);
    }

    /// The worker is named after its id.
    fn claim(&mut self, id: u64, intent: Intent, slots: u32, received: u64) {
        self.last_id += 1;
        let claim = Claim { name: id.to_string().into(), incarnation: 1, serial: self.last_id, intent };
        let open = OpenWorker { claim, queues: vec!["q".into()], slots };
        self.send(id, Request::OpenWorker(open, Sequence(received)));
    }

    fn ping(&mut self) {
        self.send(0, Request::Ping(GatewayReport::default()));
        self.settle();
    }

    /// The numbers of the dispatches that have been sent since this was last asked.
    fn dispatched(&mut self) -> Vec<u64> {
        let dispatches = |(_, reply)| if let Reply::Assignments(work) = reply { work.dispatches } else { vec![] };
        self.replies.drain(..).flat_map(dispatches).map(|dispatch| dispatch.number.0).collect()
    }

    fn close(&mut self) {
        self.intake.close(Refusal::new(Code::NoQuorum, "an outage"));
        self.step_applier();
    }

    /// Serves again, and checks that a new job is given to nobody.
    #[track_caller]
    fn assert_worker_gets_no_job(&mut self) {
        self.open();
        self.enqueue("j", 0, Milestone::Saved);
        self.settle();
        assert_eq!(self.state().worker_count(), 1);
        assert_eq!(self.state().open(KeyId::new(Kind::Job, "j")).unwrap().milestone, Milestone::Saved);
    }
}

#[test]
fn a_worker_that_hangs_up_during_an_outage_gets_no_more_jobs() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.settle();
    fixture.close();
    fixture.send(WORKER, Request::Release);
    // The reason for an outage can change while it lasts.
    fixture.close();
    fixture.assert_worker_gets_no_job();
}

#[test]
fn a_worker_whose_endings_are_needed_again_loses_its_stream() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.settle();
    fixture.replies.clear();
    let effect = crate::state::Effect::RepeatEndings(fixture.applier.attached()[0]);
    fixture.applier.take_effect(effect);
    fixture.settle();
    assert!(matches!(fixture.answer_to(WORKER), Some(Reply::Refused(why)) if why.code == Code::OutcomeUnknown));
}

#[test]
fn a_worker_that_hangs_up_just_before_an_outage_gets_no_more_jobs() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.settle();
    fixture.send(WORKER, Request::Release);
    fixture.close();
    fixture.assert_worker_gets_no_job();
}

#[test]
fn a_worker_whose_claim_commits_after_an_outage_gets_no_jobs_until_it_claims_again() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.flush();
    fixture.close();
    fixture.settle();
    fixture.assert_worker_gets_no_job();
}

#[test]
fn a_few_idle_workers_hear_of_a_new_epoch_at_once_and_a_crowd_after_the_backlog() {
    for (workers, at_once) in [(3, 3), (100, 0)] {
        let mut fixture = Fixture::new(Settings::default());
        (1..=workers).for_each(|id| fixture.claim(id, Intent::StartIfFree, 1, 0));
        fixture.settle();
        fixture.apply_in(Epoch(2), Default::default());
        let mut told_after = |millis| {
            fixture.monotonic += Duration::from_millis(millis);
            fixture.step_applier();
            fixture.flush();
            let has_news = |reply: &Reply| matches!(reply, Reply::Assignments(it) if it.epoch == Epoch(2));
            fixture.replies.iter().filter(|(_, reply)| has_news(reply)).count() as u64
        };
        assert_eq!([told_after(0), told_after(400), told_after(400)], [at_once, workers, workers]);
    }
}

#[test]
fn a_worker_is_sent_one_page_however_its_jobs_arrive_and_more_only_as_it_reads() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    for n in 0..30 {
        fixture.enqueue(&n.to_string(), 100_000, Milestone::Saved);
        fixture.ping();
    }
    assert_eq!(fixture.dispatched(), [1, 2, 3]);
    let mut sent_after_reading = |pages| {
        (0..pages).for_each(|_| fixture.send(WORKER, Request::More));
        (0..5).for_each(|_| fixture.ping());
        fixture.monotonic += Duration::from_secs(1);
        fixture.step_applier();
        fixture.dispatched()
    };
    assert_eq!(sent_after_reading(1), Vec::from_iter(4..=12));
    // What it read a second ago no longer counts.
    assert_eq!(sent_after_reading(1), [13, 14, 15]);
    assert!(sent_after_reading(0).is_empty());
}

#[test]
fn work_leaves_as_fast_as_it_is_saved_although_word_of_its_reading_waits_for_a_busy_applier() {
    for step in [5, 100].map(Duration::from_millis) {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim(WORKER, Intent::StartIfFree, 1000, 0);
        fixture.settle();
        let mut unsent = 0;
        for round in 0..12 {
            // The worker reads everything at once, but the applier hears of that only once for each megabyte.
            (0..16).for_each(|_| fixture.send(WORKER, Request::More));
            fixture.send(0, Request::Ping(GatewayReport::default()));
            (0..10).for_each(|n| _ = fixture.enqueue(&format!("{round}-{n}"), 100_000, Milestone::Saved));
            fixture.flush();
            let parcels = mem::take(&mut fixture.parcels);
            let data = Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode();
            let entry = Entry { position: Position { epoch: Epoch(1), index: fixture.state().applied().next() }, data };
            fixture.intake.to_applier.push(ReplicaToApplier::Entry(entry, fixture.monotonic));
            fixture.monotonic += step;
            fixture.step_applier();
            fixture.flush();
            unsent = unsent + 10 - fixture.dispatched().len();
        }
        assert_eq!(unsent, 0, "with steps of {step:?}");
    }
}

/// A gateway ends a stream that has more waiting, if others have taken the room that they share.
#[test]
fn a_quick_worker_that_stops_reading_has_been_sent_no_more_than_its_streams_own_room_holds() {
    for (payload_bytes, key_bytes, jobs) in [(1 << 20, 1, 20), (200_000, 1, 120), (0, 255, 24_000)] {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim(WORKER, Intent::StartIfFree, jobs, 0);
        fixture.settle();
        for n in 1..=jobs {
            fixture.enqueue(&format!("{n:0key_bytes$}"), payload_bytes, Milestone::Saved);
            (n % 1000 == 0 || n == jobs).then(|| fixture.settle());
        }

        let (mut unread, mut most_unread, mut read) = (VecDeque::new(), 0, 0);
        while read < jobs as usize {
            (0..4).for_each(|_| fixture.ping());
            unread.extend(fixture.replies.drain(..).filter_map(|(_, reply)| match reply {
                Reply::Assignments(work) => Some((work.dispatches.len(), work.has_more)),
                _ => None,
            }));
            most_unread = most_unread.max(unread.iter().map(|(dispatches, _)| dispatches).sum());
            assert!(!unread.is_empty(), "it has read all {read} that it was sent");
            for (dispatches, has_more) in unread.drain(..) {
                read += dispatches;
                has_more.then(|| fixture.send(WORKER, Request::More));
            }
        }
        let bytes = most_unread * (payload_bytes + key_bytes + 50);
        assert!(bytes < 2 << 20, "{bytes} bytes of payloads of {payload_bytes}");
    }
}

/// A distant gateway pings every 2 ms for a whole round trip, before it can have read anything.
#[test]
fn a_links_window_grows_neither_by_quick_pings_nor_by_what_it_read_long_ago() {
    let mut fixture = Fixture::new(Settings::default());
    (1..=160).for_each(|worker| fixture.claim(worker, Intent::StartIfFree, 1, 0));
    fixture.settle();
    let enqueue = |fixture: &mut Fixture, jobs| {
        (0..jobs).for_each(|_| _ = fixture.enqueue(&fixture.last_id.to_string(), 256 << 10, Milestone::Saved));
        fixture.settle();
    };
    let sent_after_a_ping = |fixture: &mut Fixture, spacing_ms| {
        let due = fixture.monotonic + Duration::from_millis(spacing_ms);
        fixture.send(0, Request::Ping(GatewayReport::default()));
        fixture.step_handlers();
        fixture.monotonic = due - Duration::from_millis(1);
        fixture.step_applier();
        fixture.step_handlers();
        fixture.dispatched().len()
    };
    enqueue(&mut fixture, 140);
    assert_eq!(fixture.dispatched().len(), 2);
    let quickly = Vec::from_iter((0..12).map(|_| sent_after_a_ping(&mut fixture, 2)));
    assert!(quickly[2..].iter().all(|&jobs| jobs <= 2), "{quickly:?}");
    let slowly = Vec::from_iter((0..30).map(|_| sent_after_a_ping(&mut fixture, 10)));
    assert!(slowly.iter().any(|&jobs| jobs >= 8) && slowly.ends_with(&[0]), "{slowly:?}");

    fixture.monotonic += Duration::from_secs(1);
    enqueue(&mut fixture, 20);
    assert_eq!(fixture.dispatched().len(), 2);
}

#[test]
fn a_step_applies_less_while_the_last_could_not_send_all_that_was_due() {
    let mut fixture = Fixture::new(Settings::default());
    // Each worker has a link of its own, and together they are owed more than one flush sends.
    for worker in 1..=6 {
        fixture.link = StreamId(worker);
        fixture.claim(worker, Intent::StartIfFree, 1, 0);
    }
    fixture.settle();
    (0..6).for_each(|n| _ = fixture.enqueue(&format!("large-{n}"), 1 << 20, Milestone::Saved));
    fixture.flush();
    let mut entries = vec![mem::take(&mut fixture.parcels)];
    for n in 0..8 {
        fixture.enqueue(&n.to_string(), 130 << 10, Milestone::Saved);
        fixture.flush();
        entries.push(mem::take(&mut fixture.parcels));
    }
    let mut index = fixture.state().applied();
    for parcels in entries {
        index = index.next();
        let data = Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode();
        let entry = Entry { position: Position { epoch: Epoch(1), index }, data };
        fixture.intake.to_applier.push(ReplicaToApplier::Entry(entry, fixture.monotonic));
    }
    let applied_by_step = [(); 3].map(|()| {
        let before = fixture.state().applied();
        fixture.step_applier();
        fixture.state().applied().0 - before.0
    });
    assert_eq!(applied_by_step, [1, 1, 4]);
}

#[test]
fn a_link_is_sent_large_payloads_only_as_fast_as_it_pings_and_its_workers_take_turns() {
    let mut fixture = Fixture::new(Settings::default());
    (1..=3).for_each(|worker| fixture.claim(worker, Intent::StartIfFree, 2, 0));
    fixture.settle();
    (0..6).for_each(|n| _ = fixture.enqueue(&n.to_string(), 1 << 20, Milestone::Saved));
    fixture.settle();
    for expected in [1, 1, 1, 2, 2, 2] {
        assert_eq!(fixture.dispatched(), [expected]);
        fixture.monotonic += Duration::from_millis(100);
        fixture.step_applier();
        (1..=3).for_each(|worker| fixture.send(worker, Request::More));
        fixture.ping();
    }
}

#[test]
fn a_worker_that_resumes_is_sent_only_what_it_lacks_and_a_new_session_everything() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    (0..3).for_each(|n| _ = fixture.enqueue(&n.to_string(), 1, Milestone::Saved));
    fixture.settle();
    assert_eq!(fixture.dispatched(), [1, 2, 3]);

    let resume = Intent::Resume(SessionId(1));
    for (intent, received, sent) in
        [(resume, 2, &[3][..]), (Intent::StartIfFree, 2, &[1, 2, 3]), (resume, u64::MAX, &[])]
    {
        fixture.claim(WORKER, intent, 100, received);
        fixture.settle();
        assert_eq!(fixture.dispatched(), sent);
    }
    fixture.enqueue("later", 1, Milestone::Saved);
    fixture.settle();
    assert_eq!(fixture.dispatched(), [4]);
}

#[test]
fn a_dispatch_that_ends_before_it_is_sent_is_never_sent_and_the_next_claim_explains_the_gap() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.settle();
    (1..=3).for_each(|n| _ = fixture.enqueue(&n.to_string(), 300_000, Milestone::Saved));
    fixture.settle();
    for key in ["1", "2"] {
        fixture.call(Kind::Job, key, Action::Cancel, Milestone::Finished);
    }
    fixture.ping();
    assert_eq!(fixture.dispatched(), [1]);

    fixture.send(WORKER, Request::More);
    fixture.ping();
    assert!(matches!(&fixture.replies[..], [(_, Reply::Assignments(work))] if work.revoked == [Sequence(1)]));
    assert_eq!(fixture.dispatched(), [3]);

    fixture.claim(WORKER, Intent::Resume(SessionId(1)), 100, 1);
    fixture.ping();
    assert!(matches!(&fixture.replies[0].1, Reply::Opened { running, .. } if *running == [Sequence(3)]));
    assert_eq!(fixture.dispatched(), [3]);
}

#[test]
fn the_answers_to_many_reads_of_one_large_transaction_are_not_all_built() {
    const READS: usize = 10_000;
    const KEY_BYTES: usize = 255;
    let mut fixture = Fixture::new(Settings::default());
    let jobs = Vec::from_iter((0..64).map(|n| job(&format!("{n:x<KEY_BYTES$}"), 0)));
    let parts = [PartSpec { shard: "s".into(), payload: Default::default() }].into_iter().collect();
    let spec = TransactionSpec { parts, jobs, completes: None, vote_timeout: Duration::from_secs(1), branch: None };
    let claim = Claim { name: "s".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    fixture.send(
        1,
        Request::OpenShard(crate::state::OpenShard {
            claim,
            position: Sequence(0),
            accept_data_loss: false,
            receipts: None,
        }),
    );
    fixture.settle();
    let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, "t".into(), spec)));
    fixture.call(Kind::Transaction, "t", begin, Milestone::Saved);
    fixture.settle();
    (0..READS).for_each(|_| _ = fixture.call(Kind::Transaction, "t", Action::Read, Milestone::Finished));
    fixture.settle();
    fixture.replies.clear();

    fixture.monotonic += Duration::from_secs(3600);
    fixture.flush();
    let built = fixture.replies.iter().filter(|(_, reply)| matches!(reply, Reply::Status { .. })).count();
    assert_eq!(fixture.replies.len(), READS);
    assert!((1..(64 << 20) / (64 * KEY_BYTES)).contains(&built), "{built} were built");

    let retry = fixture.call(Kind::Transaction, "t", Action::Read, Milestone::Saved);
    fixture.settle();
    assert!(matches!(fixture.answer_to(retry), Some(Reply::Status { .. })));
}

#[test]
fn calls_that_only_wait_leave_room_for_other_work_and_the_oldest_make_way() {
    let mut fixture = Fixture::new(Settings { max_calls: 16, ..Settings::default() });
    let submission = fixture.enqueue("unserved", 0, Milestone::Finished);
    let reads = Vec::from_iter((0..20).map(|_| {
        fixture.settle();
        fixture.call(Kind::Job, "unserved", Action::Read, Milestone::Finished)
    }));
    fixture.settle();
    assert!(matches!(fixture.answer_to(submission), Some(Reply::Status { duplicate: false, .. })));
    assert!(matches!(fixture.answer_to(reads[0]), Some(Reply::Refused(why)) if why.code == Code::Overloaded));
    assert!(fixture.answer_to(reads[19]).is_none());

    // Nor can reads that are on their way take the last places.
    (0..20).for_each(|_| _ = fixture.call(Kind::Job, "unserved", Action::Read, Milestone::Saved));
    let write = fixture.enqueue("other", 0, Milestone::Saved);
    let cancellation = fixture.call(Kind::Job, "unserved", Action::Cancel, Milestone::Finished);
    fixture.settle();
    for call in [write, cancellation, reads[19]] {
        assert!(matches!(fixture.answer_to(call), Some(Reply::Status { .. })), "{:?}", fixture.answer_to(call));
    }
}

#[test]
fn takes_that_wait_get_no_read_refused_and_the_oldest_make_way() {
    use crate::state::{Take, TakeId};
    for are_copies in [false, true] {
        let mut fixture = Fixture::new(Settings { max_calls: 32, ..Settings::default() });
        fixture.enqueue("unserved", 0, Milestone::Saved);
        let takes = Vec::from_iter((0..30).map(|nth| {
            let id = TakeId::new("idle", "w", &if are_copies { 0 } else { nth }.to_string());
            let wait = Duration::from_secs(300);
            let take = Take {
                id,
                worker: "w".into(),
                queue: "idle".into(),
                epoch: Epoch(0),
                lease: None,
                wait,
                confirms: false,
            };
            fixture.last_id += 1;
            fixture.send(fixture.last_id, Request::WorkerCall(Box::new(WorkerCall::Take(take))));
            fixture.settle();
            fixture.last_id
        }));
        for _ in 0..20 {
            fixture.call(Kind::Job, "unserved", Action::Read, Milestone::Finished);
            fixture.settle();
        }
        let read = fixture.call(Kind::Job, "unserved", Action::Read, Milestone::Saved);
        fixture.settle();
        assert!(matches!(fixture.answer_to(read), Some(Reply::Status { .. })), "{:?}", fixture.answer_to(read));
        fixture.replies.retain(|(_, reply)| !matches!(reply, Reply::Vouch));
        assert!(matches!(fixture.answer_to(takes[0]), Some(Reply::Refused(why)) if why.code == Code::Overloaded));
        assert!(fixture.answer_to(takes[29]).is_none());
    }
}

#[test]
fn submissions_that_only_wait_do_not_fill_their_gateway() {
    let mut fixture = Fixture::new(Settings::default());
    let job = Box::new(job("unserved", 1 << 20));
    for _ in 0..200 {
        fixture.call(Kind::Job, "unserved", Action::Enqueue(job.clone()), Milestone::Finished);
        fixture.settle();
    }
    assert_eq!(fixture.calls(), 127);
}

#[test]
fn a_gateway_is_answered_soon_however_many_say_that_they_are_busy() {
    let mut fixture = Fixture::new(Settings::default());
    let ping = || (1, Request::Ping(GatewayReport { is_home: true, streams: 1, ..GatewayReport::default() }));
    for n in 2..258 {
        let id = GatewayId {
            name: n.to_string().into(),
            address: "g:1".into(),
            zone: "".into(),
            is_embedded: false,
            build: Default::default(),
        };
        fixture.link = StreamId(n);
        fixture.handler().take_requests(vec![(0, Request::Hello(id)), ping()]);
    }
    fixture.flush();
    fixture.link = StreamId(2);
    fixture.handler().take_requests(vec![ping()]);
    fixture.monotonic += Duration::from_millis(19);
    fixture.step_handlers();
    assert!(!fixture.handler().frames.is_due());
}

#[test]
fn a_submissions_look_up_waits_behind_few_reads_and_every_read_has_its_turn() {
    let mut fixture = Fixture::new(Settings::default());
    let reads = Vec::from_iter((0..2000).map(|_| fixture.call(Kind::Job, "absent", Action::Read, Milestone::Saved)));
    fixture.flush();
    let parcels = std::mem::take(&mut fixture.parcels);
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    fixture.enqueue("j", 0, Milestone::Saved);
    let look_ups = fixture.take_look_ups();
    assert!(look_ups.len() < 600, "{} look-ups were issued at once", look_ups.len());
    assert!(look_ups.iter().any(|look_up| look_up.key == KeyId::new(Kind::Job, "j")));

    // One that is being fetched and one that is not are given up.
    [reads[0], reads[1999]].into_iter().for_each(|read| fixture.send(read, Request::Release));
    for LookUp { ticket, .. } in look_ups {
        let found = Found {
            ticket,
            record: None,
            retried_as: None,
            shelved: None,
            taken_job: None,
            through: fixture.state().applied(),
        };
        fixture.handler().take_found(found);
    }
    fixture.settle();
    assert_eq!((fixture.replies.len(), fixture.calls()), (1999, 0));

    // An outage leaves no turn taken.
    (0..2000).for_each(|_| _ = fixture.call(Kind::Job, "absent", Action::Read, Milestone::Saved));
    fixture.flush();
    let parcels = std::mem::take(&mut fixture.parcels);
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    fixture.close();
    fixture.open();
    let read = fixture.call(Kind::Job, "absent", Action::Read, Milestone::Saved);
    fixture.settle();
    assert!(fixture.answer_to(read).is_some());
}

const SHARD: u64 = 2;
const THIEF: CallerId = CallerId(7);

fn ending(dispatch: u64, result_bytes: usize) -> Request {
    let ending = (Sequence(dispatch), Ending::Succeeded(vec![0; result_bytes].into()));
    Request::WorkerReport(WorkerReport { endings: [ending].into_iter().collect(), goodbye: false })
}

fn shard_claim(name: &str, serial: u64) -> Request {
    let claim = Claim { name: name.into(), incarnation: 1, serial, intent: Intent::StartIfFree };
    Request::OpenShard(OpenShard { claim, position: Sequence(0), accept_data_loss: false, receipts: None })
}

impl Fixture {
    fn send_as(&mut self, caller: CallerId, id: u64, request: Request) {
        self.handler().take_requests(vec![(id, Request::From(caller)), (id, request)]);
    }

    /// Commits only what has been sent to the leader.
    fn commit(&mut self) {
        let parcels = std::mem::take(&mut self.parcels);
        self.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
        self.flush();
    }

    /// The participants that have been told to connect again.
    fn cut_off(&self) -> Vec<u64> {
        let is_cut_off = |reply: &Reply| matches!(reply, Reply::Refused(why) if why.code == Code::OutcomeUnknown);
        self.replies.iter().filter(|(_, reply)| is_cut_off(reply)).map(|(id, _)| *id).collect()
    }
}

#[test]
fn no_flood_of_a_participants_messages_holds_up_calls_or_other_participants() {
    const FLOODER: u64 = 3;
    let report = |votes: Vec<_>, applied: Vec<_>| {
        Request::ShardReport(ShardReport {
            position: Sequence(0),
            votes: votes.into(),
            applied: applied.into(),
            ..Default::default()
        })
    };
    let vote = (Sequence(9), Vote::new(true, (&bytes::Bytes::from(vec![0; 4096])).into()));
    let held = Held { part: Sequence(1), key: "k".repeat(255).as_str().into(), voted_yes: true, context: None };
    let claim = Claim { name: FLOODER.to_string().into(), incarnation: 1, serial: 0, intent: Intent::StartIfFree };
    let queues = Vec::from_iter((0..1024).map(|n| format!("{n:x<128}").into()));
    let floods = [
        (false, 2200, ending(9, 64 << 10)),
        (false, 900, Request::OpenWorker(OpenWorker { claim, queues, slots: 1 }, Sequence(0))),
        (false, 500_000, Request::Departure(Departure { session: SessionId(2), serial: 0, on_behalf_of: None })),
        (true, 550, report(vec![vote; 64], vec![])),
        (true, 70, report(vec![], vec![Sequence(9); 1 << 16])),
        (
            true,
            500,
            Request::Inventory(Inventory { highest: Sequence(1), held: vec![held; 1024], total: 9999, token: None }),
        ),
        (true, 450_000, shard_claim("s", 0)),
    ];
    for (kind, (is_shard, count, message)) in floods.into_iter().enumerate() {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim_worker();
        match is_shard {
            true => fixture.send(FLOODER, shard_claim("s", 1)),
            false => fixture.claim(FLOODER, Intent::StartIfFree, 0, 0),
        }
        let job = fixture.enqueue("j", 0, Milestone::Finished);
        fixture.settle();

        (0..count).for_each(|_| fixture.send(FLOODER, message.clone()));
        assert!(fixture.handler().participants.waiting_bytes() <= participants::WAITING_BYTES);
        fixture.send(WORKER, ending(1, 10));
        let call = fixture.enqueue("other", 0, Milestone::Saved);
        fixture.flush();
        let ahead: usize = fixture.parcels.iter().map(|it| it.commands.len() + 32 * it.steps as usize).sum();
        assert!(ahead < 5 << 20, "flood {kind} has put {ahead} bytes in the way");
        assert_eq!(fixture.cut_off(), [FLOODER], "flood {kind}");

        (0..3).for_each(|_| fixture.commit());
        for call in [call, job] {
            assert!(matches!(fixture.answer_to(call), Some(Reply::Status { .. })), "flood {kind}");
        }
    }
}

#[test]
fn a_token_that_floods_under_many_names_has_no_other_cut_off() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    let job = fixture.enqueue("j", 0, Milestone::Finished);
    fixture.settle();
    let mut flood = (1000..).map(|id| (id, shard_claim(&format!("{id:x<128}"), 1)));
    flood.by_ref().take(50_000).for_each(|(id, claim)| fixture.send_as(THIEF, id, claim));
    fixture.send(WORKER, ending(1, 64 << 10));
    flood.take(250_000).for_each(|(id, claim)| fixture.send_as(THIEF, id, claim));
    fixture.flush();
    assert!(!fixture.cut_off().is_empty() && !fixture.cut_off().contains(&WORKER));
    (0..2).for_each(|_| fixture.commit());
    assert!(matches!(fixture.answer_to(job), Some(Reply::Status { .. })));
}

#[test]
fn a_worker_whose_reports_wait_is_alive_and_loses_none_even_if_it_is_cut_off() {
    const JOBS: u64 = 2500;
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim(WORKER, Intent::StartIfFree, JOBS as u32, 0);
    (0..JOBS).for_each(|n| _ = fixture.enqueue(&n.to_string(), 0, Milestone::Saved));
    fixture.settle();
    (1..=1000).for_each(|dispatch| fixture.send(WORKER, ending(dispatch, 64 << 10)));
    fixture.step_handlers();
    fixture.alive.clear();
    fixture.send(WORKER, Request::WorkerReport(WorkerReport { endings: Default::default(), goodbye: false }));
    fixture.step_handlers();
    assert!(fixture.alive.contains(&SessionId(1)));

    (1001..=JOBS).for_each(|dispatch| fixture.send(WORKER, ending(dispatch, 64 << 10)));
    fixture.settle();
    assert_eq!(fixture.cut_off(), [WORKER]);
    for is_last in [false, true] {
        fixture.replies.clear();
        fixture.claim(WORKER, Intent::Resume(SessionId(1)), JOBS as u32, JOBS);
        fixture.settle();
        let Some(Reply::Opened { running, .. }) = fixture.answer_to(WORKER).cloned() else {
            panic!("it has no session")
        };
        assert!(running.len() < JOBS as usize && (running.len() < 500) == is_last, "{} remain", running.len());
        // The log keeps up for a while.
        for dispatches in running.chunks(2000).take(1) {
            dispatches.iter().for_each(|dispatch| fixture.send(WORKER, ending(dispatch.0, 64 << 10)));
        }
        fixture.settle();
    }
    assert_eq!((fixture.state().open_jobs(), fixture.records.len()), (0, JOBS as usize));
}

#[test]
fn ten_times_tallowbrooks_participants_can_all_report_while_the_log_stands_still() {
    const SHARDS: u64 = 6000;
    let mut fixture = Fixture::new(Settings::default());
    (SHARD..SHARD + SHARDS).for_each(|id| fixture.send(id, shard_claim(&id.to_string(), 1)));
    (10_000..30_000).for_each(|id| fixture.claim(id, Intent::StartIfFree, 1, 0));
    fixture.settle();
    // Of 200,000 calls in flight, two in three are transactions. Each vote and each ending comes by itself.
    let votes = [(Sequence(1), Vote::new(true, Default::default()))].into_iter().collect();
    let vote = Request::ShardReport(ShardReport {
        position: Sequence(1),
        votes,
        applied: Default::default(),
        ..Default::default()
    });
    (0..266_000).for_each(|n| fixture.send(SHARD + n % SHARDS, vote.clone()));
    (0..67_000).for_each(|n| fixture.send(10_000 + n % 20_000, ending(1, 100)));
    fixture.settle();
    assert!(fixture.cut_off().is_empty() && fixture.handler().participants.waiting_bytes() == 0);
}

#[test]
fn callers_that_hang_up_leave_only_so_much_behind() {
    let is_refused = |fixture: &mut Fixture| {
        let call = fixture.enqueue("probe", 0, Milestone::Saved);
        fixture.flush();
        matches!(fixture.answer_to(call), Some(Reply::Refused(why)) if why.code == Code::Overloaded)
    };
    let mut fixture = Fixture::new(Settings::default());
    for n in 0..40 {
        let call = fixture.enqueue(&n.to_string(), 1 << 20, Milestone::Saved);
        fixture.flush();
        fixture.send(call, Request::Release);
    }
    assert!(is_refused(&mut fixture), "commands pile up");
    fixture.settle();
    assert!(!is_refused(&mut fixture));

    let mut fixture = Fixture::new(Settings { max_calls: 16, ..Settings::default() });
    for n in 0..16 {
        let call = fixture.enqueue(&n.to_string(), 0, Milestone::Saved);
        fixture.send(call, Request::Release);
    }
    assert!(is_refused(&mut fixture), "look-ups pile up");
    assert!(!is_refused(&mut fixture));
}

#[test]
fn a_call_whose_look_up_is_declined_is_refused_only_if_it_has_had_no_effect() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.enqueue("open", 0, Milestone::Saved);
    fixture.settle();
    let read = fixture.call(Kind::Job, "absent", Action::Read, Milestone::Saved);
    let cancellation = fixture.call(Kind::Job, "open", Action::Cancel, Milestone::Finished);
    fixture.flush();
    let parcels = std::mem::take(&mut fixture.parcels);
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    let submission = fixture.enqueue("new", 0, Milestone::Saved);
    for LookUp { ticket, .. } in fixture.take_look_ups() {
        fixture.handler().take_declined(ticket, "it is busy");
    }
    fixture.settle();
    for (call, code) in [(read, Code::Overloaded), (submission, Code::Overloaded), (cancellation, Code::OutcomeUnknown)]
    {
        assert!(matches!(fixture.answer_to(call), Some(Reply::Refused(why)) if why.code == code), "{code:?}");
    }
}

#[test]
fn claims_on_a_link_that_never_pings_leave_nothing_behind() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.claim_worker();
    fixture.enqueue("j", 1 << 20, Milestone::Saved);
    for _ in 0..100 {
        fixture.settle();
        fixture.claim(WORKER, Intent::Resume(SessionId(1)), 100, 0);
    }
    fixture.settle();
    assert!(fixture.applier.stalled_on(LINK) <= 2);
    assert_eq!(fixture.dispatched(), [1]);
    fixture.ping();
    assert_eq!(fixture.dispatched(), [1]);
}

#[test]
fn a_long_report_is_split_over_parcels_and_loses_nothing() {
    let mut fixture = Fixture::new(Settings::default());
    fixture.send(SHARD, shard_claim("s", 1));
    fixture.settle();
    let vote = (Sequence(1), Vote::new(true, Default::default()));
    let applied = Vec::from_iter((1..=10_000).map(Sequence));
    let report = ShardReport {
        position: Sequence(0),
        votes: vec![vote].into(),
        applied: applied.clone().into(),
        ..Default::default()
    };
    fixture.send(SHARD, Request::ShardReport(report));
    fixture.flush();

    let (mut votes, mut logged) = (0, Vec::new());
    while !fixture.parcels.is_empty() {
        assert!(fixture.parcels.iter().all(|parcel| parcel.steps <= MOST_ENTRY_STEPS));
        for command in fixture.parcels.iter().flat_map(Parcel::commands) {
            let Ok(Command::ShardReport(_, _, report)) = command else { continue };
            votes += report.votes.len();
            logged.extend(report.applied);
        }
        fixture.commit();
    }
    assert!(votes == 1 && logged == applied, "{votes} votes and {} acknowledgements", logged.len());
}

#[test]
fn workers_with_very_many_jobs_are_attached_over_several_flushes() {
    const WORKERS: u64 = 8;
    let mut fixture = Fixture::new(Settings::default());
    (1..=WORKERS).for_each(|id| fixture.claim(id, Intent::StartIfFree, 10_000, 0));
    for nth in 0..WORKERS * 10_000 {
        fixture.enqueue(&nth.to_string(), 0, Milestone::Saved);
        if nth % 1000 == 999 {
            fixture.ping();
            fixture.replies.clear();
        }
    }
    for id in 1..=WORKERS {
        let session = fixture.state().worker_session(&id.to_string()).unwrap();
        fixture.claim(id, Intent::Resume(session), 10_000, u64::MAX);
    }
    let announced = |fixture: &Fixture| {
        let running = |reply: &Reply| if let Reply::Opened { running, .. } = reply { running.len() } else { 0 };
        fixture.replies.iter().map(|(_, reply)| running(reply)).sum::<usize>()
    };
    fixture.flush();
    let parcels = mem::take(&mut fixture.parcels);
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    fixture.step_handlers();
    assert_eq!(announced(&fixture), 70_000);
    fixture.flush();
    assert_eq!(announced(&fixture), 80_000);
}

#[test]
fn an_outage_refuses_a_call_only_if_it_can_have_had_no_effect() {
    let mut fixture = Fixture::new(Settings::default());
    let waiting = fixture.enqueue("waiting", 0, Milestone::Finished);
    fixture.enqueue("open", 0, Milestone::Saved);
    fixture.settle();
    let applied = fixture.call(Kind::Job, "open", Action::Cancel, Milestone::Finished);
    fixture.flush();
    // Only the cancellation commits, and its record has yet to be read.
    let parcels = std::mem::take(&mut fixture.parcels);
    let sent = fixture.enqueue("sent", 0, Milestone::Saved);
    let read = fixture.call(Kind::Job, "waiting", Action::Read, Milestone::Saved);
    fixture.flush();
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    let unsent = fixture.enqueue("unsent", 0, Milestone::Saved);
    let order = 99;
    fixture.send(order, Request::Order(Order::Revoke("token".into())));

    fixture.close();
    fixture.flush();
    let code = |call| if let Some(Reply::Refused(why)) = fixture.answer_to(call) { Some(why.code) } else { None };
    assert_eq!([applied, sent, order].map(code), [Some(Code::OutcomeUnknown); 3]);
    assert_eq!([read, unsent].map(code), [Some(Code::NoQuorum); 2]);
    assert!(matches!(fixture.answer_to(waiting), Some(Reply::Status { is_interrupted: true, .. })));
}

#[test]
fn a_repeat_is_a_duplicate_and_another_request_under_its_key_is_refused_without_waiting() {
    let mut fixture = Fixture::new(Settings::default());
    let calls = [(0, Milestone::Saved), (0, Milestone::Saved), (1, Milestone::Finished)].map(|(bytes, until)| {
        let call = fixture.enqueue("j", bytes, until);
        fixture.settle();
        call
    });
    let [first, repeat, other] = calls.map(|call| fixture.answer_to(call));
    assert!(matches!(first, Some(Reply::Status { duplicate: false, .. })));
    assert!(matches!(repeat, Some(Reply::Status { duplicate: true, .. })));
    assert!(matches!(other, Some(Reply::Refused(why)) if why.code == Code::KeyReused));
}

#[test]
fn a_cancellation_is_not_answered_with_the_end_of_a_job_that_came_after_it() {
    let mut fixture = Fixture::new(Settings::default());
    let early = fixture.call(Kind::Job, "j", Action::Cancel, Milestone::Finished);
    fixture.flush();
    let parcels = std::mem::take(&mut fixture.parcels);
    fixture.apply(Batch { time: LogTime(0), wall: UnixMillis(0), directives: vec![], parcels }.encode());
    let ticket = fixture.take_look_ups()[0].ticket;
    fixture.enqueue("j", 0, Milestone::Saved);
    fixture.settle();
    fixture.call(Kind::Job, "j", Action::Cancel, Milestone::Finished);
    fixture.settle();

    let record = Some(fixture.records[0].1.clone().into());
    let found =
        Found { ticket, record, retried_as: None, shelved: None, taken_job: None, through: fixture.state().applied() };
    fixture.handler().take_found(found);
    fixture.flush();
    assert!(matches!(fixture.answer_to(early), Some(Reply::Refused(why)) if why.code == Code::NotFound));
}

#[test]
fn a_key_that_has_expired_gets_one_answer_whether_or_not_its_record_has_been_swept() {
    const KEY: &str = "016f5e66-e800-7000-8000-000000000000";
    let mut fixture = Fixture::new(Settings::default());
    fixture.now = Duration::from_millis(0x016f_5e66_e800);
    fixture.enqueue(KEY, 0, Milestone::Saved);
    fixture.settle();
    let cancellation = fixture.call(Kind::Job, KEY, Action::Cancel, Milestone::Finished);
    fixture.settle();
    assert!(matches!(fixture.answer_to(cancellation), Some(Reply::Status { .. })));

    fixture.now += 2 * Settings::default().key_retention;
    for _ in 0..2 {
        let read = fixture.call(Kind::Job, KEY, Action::Read, Milestone::Saved);
        fixture.settle();
        let retry = fixture.enqueue(KEY, 0, Milestone::Saved);
        fixture.settle();
        for answer in [read, retry].map(|call| fixture.answer_to(call)) {
            assert!(matches!(answer, Some(Reply::Refused(why)) if why.code == Code::KeyExpired), "{answer:?}");
        }
        fixture.records.clear();
    }
}

#[test]
fn a_cancellation_that_waits_for_a_transaction_never_succeeds_with_the_state_so_far() {
    let endings: [fn(&mut Fixture); 2] = [Fixture::close, |it| it.monotonic += Duration::from_secs(3600)];
    for end_the_wait in endings {
        let mut fixture = Fixture::new(Settings::default());
        fixture.claim_worker();
        fixture.send(SHARD, shard_claim("s", 1));
        fixture.enqueue("j", 0, Milestone::Saved);
        fixture.settle();
        let token = fixture.replies.iter().find_map(|(_, reply)| match reply {
            Reply::Assignments(work) => work.dispatches.first().map(|dispatch| dispatch.token),
            _ => None,
        });
        let attempt = Completion { job: KeyId::new(Kind::Job, "j"), token: token.unwrap(), result: Default::default() };
        let parts = [PartSpec { shard: "s".into(), payload: Default::default() }].into_iter().collect();
        let spec = TransactionSpec {
            parts,
            jobs: vec![],
            completes: Some(attempt.into()),
            vote_timeout: Duration::from_secs(1),
            branch: None,
        };
        let begin = Action::Begin(Box::new(Keyed::new(Kind::Transaction, "t".into(), spec)));
        fixture.call(Kind::Transaction, "t", begin, Milestone::Saved);
        fixture.settle();
        let cancellation = fixture.call(Kind::Job, "j", Action::Cancel, Milestone::Finished);
        fixture.settle();
        assert!(fixture.answer_to(cancellation).is_none());

        end_the_wait(&mut fixture);
        fixture.flush();
        let answer = fixture.answer_to(cancellation);
        assert!(matches!(answer, Some(Reply::Refused(why)) if why.code == Code::OutcomeUnknown), "{answer:?}");
    }
}

#[test]
fn a_call_that_was_sent_only_in_an_epoch_that_is_over_is_no_longer_in_doubt() {
    let mut fixture = Fixture::new(Settings::default());
    let call = fixture.enqueue("j", 0, Milestone::Saved);
    fixture.flush();
    fixture.apply_in(Epoch(2), Default::default());
    fixture.close();
    fixture.flush();
    assert!(matches!(fixture.answer_to(call), Some(Reply::Refused(why)) if why.code == Code::NoQuorum));
}

#[test]
fn the_gateways_window_covers_a_distant_commit() {
    let mut fixture = Fixture::new(Settings::default());
    let handler = fixture.handler();
    // That is 40 MiB a second.
    handler.saved_bytes.add(2 << 20);
    assert_eq!(handler.window_bytes(), 4 << 20);
    std::sync::Arc::make_mut(&mut handler.advice).commit_distance = Duration::from_millis(100);
    assert_eq!(handler.window_bytes(), 20 << 20);
}
