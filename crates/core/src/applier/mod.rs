//! The applier: it owns the state, applies committed entries, and tells the handlers what follows from them.
//!
//! All that a replica says of transactions and jobs is read here, from applied state. Its thread limits the whole
//! cluster's rate, so it does nothing that another could.

mod gathering;
mod leases;
mod line;
mod links;
mod participants;
mod questions;
mod read_ahead;
mod takes;
pub(crate) mod ticker;
mod watchers;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use crate::{
    Board, BootId, Index, Mail, Notice, PageNumber, Settings, Snapshot, StreamId,
    consensus::Entry,
    handler::{Handler, Reply, starting},
    mail::{
        ApplierToHandler, ApplierToReplica, Closing, HandlerToApplier, Manifest, Outcome, Progress, ReplicaToApplier,
        Service, Waiter,
    },
    state::{Applied, Finished, Page, State, Verdict, View},
    tuning::HEARTBEAT_EVERY,
};
use links::Address;

/// One step applies about this much, so that answers and work leave while it catches up.
const APPLY_BYTES_PER_STEP: usize = 512 << 10;
/// A step of work counts as this much log. An entry that is nearly empty can cause thousands.
const BYTES_PER_WORK_STEP: usize = 32;
/// No more of one step than this counts as time that participants had for reading their work.
const READERS_STEP: Duration = Duration::from_millis(5);
/// Applying pauses while this many records are waiting for the disk, or records that hold this much.
const UNSTORED_KEYS: usize = 1 << 19;
const UNSTORED_BYTES: usize = 256 << 20;
/// How often it then looks whether there is room.
const KEY_STORE_POLL: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub enum Input {
    FromReplica(Mail<ReplicaToApplier>),
    FromHandler(StreamId, Mail<HandlerToApplier>),
    /// Answers one [`Output::StoreKeys`], which had this many records. It need not wake the applier.
    KeysStored(usize),
    /// One for each page of an [`Output::ReadPages`]. The page is absent if it cannot be read now.
    PageRead(PageNumber, Option<Page>),
}

/// They are performed in order. A snapshot is saved only once the records before it are durable.
#[derive(Debug)]
pub enum Output {
    /// One for each entry. An empty one is not answered, and only says how far the key store is complete.
    StoreKeys(Finished),
    SaveSnapshot(Box<Snapshot>),
    /// Read these pages of the shelf, once what came before has been stored.
    ReadPages(Vec<PageNumber>),
    /// For the [`Board`](crate::Board).
    Post(Notice),
    ToReplica(Mail<ApplierToReplica>),
    ToHandler(StreamId, Mail<ApplierToHandler>),
}

/// In each step the host calls [`Applier::handle`] for whatever has arrived, and then [`Applier::drain`]. It takes a
/// step when there is urgent mail, and at [`Applier::due_at`].
pub struct Applier {
    boot: BootId,
    settings: Settings,
    /// Of its last step.
    now: Duration,
    /// What [`Applier::readers_time`] leaves out.
    excused: Duration,
    state: State,
    view: Arc<View>,
    /// Each with when it was known to be committed.
    entries: VecDeque<(Entry, Duration)>,
    /// Of this replica's parcels that have not been applied, oldest first.
    manifests: VecDeque<Manifest>,
    applied: Applied,
    snapshot: Option<Box<Snapshot>>,

    service: Service,
    /// The number of the last.
    closing: u64,
    /// The board's notice is out of date.
    must_post: bool,
    links: links::Links,
    watchers: watchers::Watchers,
    participants: participants::Participants,
    waiting_takes: takes::WaitingTakes,
    leases: Option<leases::LeaseWatch>,
    /// Present while this replica leads.
    read_ahead: Option<read_ahead::ReadAhead>,
    pending_reads: read_ahead::PendingReads,
    /// The last entry during which any job may have been on the shelf.
    shelf_used_at: Index,
    ticker: Option<ticker::Ticker>,
    are_disks_full: bool,
    do_pages_wait: bool,
    to_replica: Mail<ApplierToReplica>,

    pub(crate) unstored_keys: usize,
    unstored_bytes: usize,
    /// The bytes of each batch of those records, oldest first.
    unstored_batches: VecDeque<usize>,
}

impl Applier {
    pub(crate) fn new(boot: BootId, settings: Settings, state: State) -> Self {
        Self {
            boot,
            settings,
            now: Duration::ZERO,
            excused: Duration::ZERO,
            view: Arc::new(state.view(&View::default())),
            entries: VecDeque::new(),
            manifests: VecDeque::new(),
            applied: Applied::default(),
            snapshot: None,
            service: Service::Closed(starting()),
            closing: 0,
            must_post: false,
            links: Default::default(),
            watchers: Default::default(),
            participants: Default::default(),
            waiting_takes: Default::default(),
            leases: None,
            read_ahead: None,
            pending_reads: Default::default(),
            shelf_used_at: state.applied(),
            ticker: None,
            are_disks_full: false,
            do_pages_wait: false,
            to_replica: Mail::default(),
            unstored_keys: 0,
            unstored_bytes: 0,
            unstored_batches: VecDeque::new(),
            state,
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// How many records are waiting for the key store.
    pub fn unstored_keys(&self) -> usize {
        self.unstored_keys
    }

    pub(crate) fn notice(&self) -> Notice {
        Notice { view: self.view.clone(), is_open: self.service.is_open() }
    }

    /// Makes the handler of a new link.
    pub fn start_handler(&mut self, stream: StreamId, board: &mut Board) -> Handler {
        self.links.open(stream);
        Handler::new(&self.settings, self.service.clone(), self.closing, board)
    }

    /// When it next needs a step, by the monotonic clock, if nothing arrives.
    pub fn due_at(&self) -> Option<Duration> {
        if !self.entries.is_empty() {
            return Some(if self.has_room_for_records() { self.now } else { self.now + KEY_STORE_POLL });
        }
        let leases = self.leases.as_ref().and_then(leases::LeaseWatch::due_at);
        let ticks = self.ticker.as_ref().and_then(|ticker| ticker.due_at);
        self.participants.due_at().into_iter().chain(leases).chain(ticks).min()
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::FromReplica(mail) => mail.items.into_iter().for_each(|message| self.take_from_replica(message)),
            Input::FromHandler(stream, mail) => {
                mail.items.into_iter().for_each(|message| self.take_from_handler(stream, message))
            }
            Input::PageRead(number, page) => self.take_page(number, page),
            Input::KeysStored(count) => {
                self.unstored_keys -= count;
                self.unstored_bytes -= self.unstored_batches.pop_front().expect("each batch is stored once");
            }
        }
    }

    fn take_from_replica(&mut self, message: ReplicaToApplier) {
        match message {
            ReplicaToApplier::Manifest(manifest) => self.manifests.push_back(manifest),
            ReplicaToApplier::Entry(entry, committed_at) => self.entries.push_back((entry, committed_at)),
            ReplicaToApplier::Install(image) => {
                assert!(self.manifests.is_empty(), "a replica closes before it skips any verdicts");
                self.entries.clear();
                self.state = State::restore(*image);
                self.shelf_used_at = self.state.applied();
            }
            ReplicaToApplier::DisksFull(are_full) => self.are_disks_full = are_full,
            ReplicaToApplier::PagesWait(do_wait) => self.do_pages_wait = do_wait,
            ReplicaToApplier::TakeSnapshot(term) => {
                self.snapshot = Some(Box::new(Snapshot { term, image: self.state.image() }))
            }
            ReplicaToApplier::Serve(service) => {
                self.links.tell_all(|| ApplierToHandler::Serve(service.clone()));
                self.service = service;
                self.must_post = true;
            }
            ReplicaToApplier::Close(closing, in_doubt_below) => self.close(closing, in_doubt_below),
            ReplicaToApplier::WakeHandlers => self.links.tell_all(|| ApplierToHandler::Wake),
            ReplicaToApplier::Leases(news) => self.take_lease_news(news),
        }
    }

    fn take_from_handler(&mut self, stream: StreamId, message: HandlerToApplier) {
        let at = |id| Address { stream, id };
        match message {
            HandlerToApplier::Ended => {
                self.hang_up_all(stream);
                self.watchers.remove_link(stream);
                self.links.remove(stream);
            }
            HandlerToApplier::Ask(ticket, question) => {
                let outcome = questions::answer(*question, &self.state, self.state.applied());
                self.links.tell(stream, ApplierToHandler::Call(ticket, outcome));
            }
            HandlerToApplier::Place(call) => {
                let (ticket, id) = (call.watch.ticket, call.watch.id);
                let message = match self.place(stream, *call) {
                    Some(outcome) => ApplierToHandler::Call(ticket, outcome),
                    None => ApplierToHandler::Watching(ticket, id),
                };
                self.links.tell(stream, message);
            }
            HandlerToApplier::EndWait(ticket, id) => self.end_wait(stream, ticket, id),
            HandlerToApplier::Unwatch(ticket, id) => _ = self.watchers.remove(id, stream, ticket),
            HandlerToApplier::HangUp(id, grant) => self.take_hang_up(at(id), grant),
            HandlerToApplier::More(id) => self.participants.note_page_read(at(id), self.readers_time()),
            HandlerToApplier::Resume(id, name, session, pool) => self.check_resumption(at(id), &name, session, pool),
            HandlerToApplier::CheckDeparture(id, caller, departure) => self.check_departure(at(id), caller, &departure),
            HandlerToApplier::WorkRead(bytes) => {
                self.links.note_work_read(stream, bytes, self.readers_time(), self.now)
            }
            HandlerToApplier::CopiesSent(bytes) => self.links.note_copies_sent(stream, bytes),
        }
    }

    fn close(&mut self, closing: Closing, in_doubt_below: u64) {
        for Manifest { stream, waiters, .. } in self.manifests.drain(..).filter(|it| it.parcel < in_doubt_below) {
            for (_, waiter) in waiters {
                if let Waiter::Call(watch) = waiter {
                    let outcome = Outcome::InDoubt(closing.why.clone());
                    self.links.tell(stream, ApplierToHandler::Call(watch.ticket, outcome));
                }
            }
        }
        self.interrupt_waits();
        self.waiting_takes.clear();
        self.detach_all();
        self.links.tell_all(|| ApplierToHandler::Close(closing.clone()));
        self.closing = closing.number;
    }

    /// Does the work that is due, and hands each output to `out` as soon as it is known. `now` is monotonic.
    pub fn drain(&mut self, now: Duration, out: &mut impl FnMut(Output)) {
        if let Some(&(_, committed_at)) = self.entries.front() {
            let busy_for = now.saturating_sub(committed_at.max(self.now));
            self.excused += busy_for.saturating_sub(READERS_STEP);
        }
        self.now = now;
        if let Some(snapshot) = self.snapshot.take() {
            out(Output::SaveSnapshot(snapshot));
        }
        self.apply_entries(now, out);
        self.flush_participants(now);
        // First, so that whoever has been answered finds the board, and the replica's view, at least as new.
        if mem::take(&mut self.must_post) {
            out(Output::Post(self.notice()));
        }
        self.to_replica.take().into_iter().for_each(|mail| out(Output::ToReplica(mail)));
        self.links.flush(out);

        self.watch_reads();
        self.read_wanted_pages(out);
        self.check_leases(now);
        self.propose_ticks(now);
        self.to_replica.take().into_iter().for_each(|mail| out(Output::ToReplica(mail)));
    }

    /// The clock by which participants' and links' rates of reading are measured. Word of what they have read waits for
    /// the next step, so by the true time a busy applier would find them slow, and send them less just as they need more.
    fn readers_time(&self) -> Duration {
        self.now.saturating_sub(self.excused)
    }

    fn has_room_for_records(&self) -> bool {
        self.unstored_keys < UNSTORED_KEYS && self.unstored_bytes < UNSTORED_BYTES
    }

    fn apply_entries(&mut self, now: Duration, out: &mut impl FnMut(Output)) {
        let mut applied = mem::take(&mut self.applied);
        let mut cost_bytes = 0;
        let mut parcel = None;
        // Entries must not make deliveries faster than they are sent. The wait that this adds narrows the windows.
        let most_bytes = if self.participants.has_more { APPLY_BYTES_PER_STEP / 4 } else { APPLY_BYTES_PER_STEP };
        while cost_bytes < most_bytes
            && self.has_room_for_records()
            && let Some((entry, committed_at)) = self.entries.pop_front()
        {
            self.state.apply(&entry, self.boot, &mut applied);
            cost_bytes += entry.bytes().max(mem::take(&mut applied.steps) * BYTES_PER_WORK_STEP);
            parcel = applied.verdicts.last().map(|&(number, _)| number).or(parcel);
            if let Some(reading) = &mut self.read_ahead {
                reading.note_applied(entry.bytes(), applied.finished.dropped());
            }
            self.act_on(&mut applied, committed_at);
            self.store_records(applied.finished.take(), out);
        }
        let successor = applied.successor.take();
        self.applied = applied;

        if self.state.applied() != self.view.applied {
            let view = Arc::new(self.state.view(&self.view));
            self.to_replica.is_urgent |=
                successor.is_some() || cost_bytes >= most_bytes || self.must_replica_act_on(&view);
            self.view = view.clone();
            self.must_post = true;
            let progress = Progress { view, at: now, cost_bytes, parcel, successor };
            self.to_replica.push_quietly(ApplierToReplica::Progress(progress));
            self.leases.iter_mut().for_each(leases::LeaseWatch::note_change);
        }
    }

    /// Whether it cannot wait for the replica's next heartbeat. Most progress can, which saves a wake-up for each entry.
    fn must_replica_act_on(&self, view: &View) -> bool {
        let needs_entry = view.has_due_work
            || view.next_timer.is_some_and(|due| due <= view.time + 2 * HEARTBEAT_EVERY)
            || !view.group().wishes.is_empty();
        !self.service.is_open()
            || view.epoch != self.view.epoch
            || !view.has_same_orders(&self.view)
            || (self.leases.is_some() && needs_entry)
    }

    /// Acts on an entry that has just been applied.
    fn act_on(&mut self, applied: &mut Applied, committed_at: Duration) {
        if self.state.shelved_jobs() > 0 || !applied.finished.pages().is_empty() {
            self.shelf_used_at = self.state.applied().next();
            self.note_shelved(applied.finished.pages());
        }
        // Before the effects, which may answer a call that the same entry has saved.
        for (parcel, verdicts) in applied.verdicts.drain(..) {
            self.take_verdicts(parcel, verdicts, committed_at);
        }
        for effect in applied.effects.drain(..) {
            self.take_effect(effect);
        }
        if !self.watchers.is_empty() {
            for (position, id) in applied.finished.ids().enumerate() {
                self.note_finished(id, || applied.finished.record(position));
            }
        }
        self.limit_waits();
    }

    fn take_verdicts(&mut self, parcel: u64, mut verdicts: Vec<Verdict>, committed_at: Duration) {
        let Some(manifest) = self.manifests.pop_front_if(|manifest| manifest.parcel <= parcel) else {
            // A claim that was abandoned has been granted all the same.
            for verdict in verdicts {
                if let Verdict::Opened(grant) = verdict {
                    self.report_detached(grant);
                }
            }
            return;
        };
        assert_eq!(manifest.parcel, parcel, "a replica's parcels are applied in order");

        let stream = manifest.stream;
        let mut watching = Vec::with_capacity(manifest.waiters.len());
        for (position, waiter) in manifest.waiters {
            match (waiter, mem::replace(&mut verdicts[position as usize], Verdict::Done)) {
                (Waiter::Call(watch), verdict) => {
                    let took_effect = matches!(verdict, Verdict::Accepted);
                    match self.take_call_verdict(stream, &watch, verdict) {
                        Some(outcome) => self.links.tell(stream, ApplierToHandler::Call(watch.ticket, outcome)),
                        None => watching.push((watch.ticket, watch.id, took_effect)),
                    }
                }
                (Waiter::CatchUp(ticket), _) => {
                    self.links.tell(stream, ApplierToHandler::Call(ticket, Outcome::CheckAgain))
                }
                (Waiter::ShardClaim(id), verdict) => {
                    self.take_claim_verdict(Address { stream, id }, crate::Sequence(0), verdict)
                }
                (Waiter::WorkerClaim(id, received, pool), verdict) => {
                    self.take_worker_claim_verdict(Address { stream, id }, received, pool, verdict)
                }
                (Waiter::Inventory(id), Verdict::Refused(why)) => {
                    self.links.reply(Address { stream, id }, Reply::Refused(why))
                }
                (Waiter::Inventory(_), _) => {}
                (Waiter::WorkerCall(id, take), verdict) => {
                    self.take_worker_verdict(Address { stream, id }, take, verdict)
                }
                (Waiter::Order(id), verdict) => {
                    let outcome = if let Verdict::Refused(why) = verdict { Err(why) } else { Ok(()) };
                    self.links.tell(stream, ApplierToHandler::Obeyed(id, outcome));
                }
            }
        }
        self.links.tell(stream, ApplierToHandler::Applied { committed_at, watching });
    }

    fn store_records(&mut self, records: Finished, out: &mut impl FnMut(Output)) {
        if !records.is_empty() {
            self.unstored_keys += records.len();
            self.unstored_bytes += records.bytes();
            self.unstored_batches.push_back(records.bytes());
        }
        out(Output::StoreKeys(records));
    }
}
