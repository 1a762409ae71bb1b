//! Look-ups of finished keys and shelved jobs.
//! Memory answers for nearly every new key, on the asking thread, and a pool reads the rest.
//!
//! Callers take turns at the pool, one look-up each, so one token's flood of old keys delays another's by one read.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex},
    time::Duration,
};

use foldhash::HashMap;
use gavel_core::{CallerId, Found, LookUp, Ticket};
use gavel_storage::{Error, KeyStore, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Allowance;
use crate::meters::METERS;

/// How many reads may wait for the disk at once.
pub(super) const READERS: usize = 8;
/// How much of what has been looked up may be waiting for whoever asked.
const ANSWER_BYTES: usize = 4 << 20;
/// A smaller record takes none of that room. The limit on calls bounds those.
const SMALL_BYTES: usize = 1 << 10;
/// How much each caller may have read in one round, which is all that it had waiting when the round began. A small
/// request can name a large record.
const SHARE_BYTES: usize = 32 << 20;
const OVER_SHARE: &str = "this token has asked for too many large records at once";
pub(crate) const DISKS_FULL: &str =
    "the replicas' disks are nearly full, so new work is refused while old work finishes. Make room under --data";
const POISONED: &str = "nothing panics under this lock";

/// Takes the answers that could not be given at once. It must not block.
pub(crate) type Later = Arc<dyn Fn(Answers) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Answers {
    pub(crate) found: Vec<Found>,
    pub(crate) declined: Vec<(Ticket, &'static str)>,
    /// To be dropped once the records have been dealt with.
    pub(crate) room: Option<OwnedSemaphorePermit>,
}

/// A token, and whether these are its reads. They count apart, so that they get none of its writes refused.
type Caller = (CallerId, bool);

#[derive(Default)]
struct Share {
    waiting: VecDeque<(LookUp, Later)>,
    left_in_round: usize,
    bytes_read: usize,
    /// How many of its look-ups the readers have in hand.
    reading: usize,
    has_turn: bool,
}

#[derive(Default)]
struct Queue {
    /// Only those that have something waiting or being read.
    shares: HashMap<Caller, Share>,
    turns: VecDeque<Caller>,
}

impl Queue {
    fn push(&mut self, look_up: LookUp, later: &Later) {
        let caller = (look_up.caller, look_up.is_for_read);
        self.shares.entry(caller).or_default().waiting.push_back((look_up, later.clone()));
        self.offer_turn(caller);
    }

    /// The next look-up, and whether it is within its caller's share.
    fn pop(&mut self) -> Option<(LookUp, Later, bool)> {
        let caller = self.turns.pop_front()?;
        let share = self.shares.get_mut(&caller)?;
        if share.left_in_round == 0 {
            share.left_in_round = share.waiting.len();
            share.bytes_read = 0;
        }
        share.left_in_round -= 1;
        let (look_up, later) = share.waiting.pop_front()?;
        let is_within_share = share.bytes_read < SHARE_BYTES;
        share.reading += 1;
        share.has_turn = false;
        self.offer_turn(caller);
        Some((look_up, later, is_within_share))
    }

    /// Charges a look-up that was popped. Returns whether its caller had been waiting for that.
    fn finish(&mut self, look_up: &LookUp, bytes_read: usize) -> bool {
        let caller = (look_up.caller, look_up.is_for_read);
        let share = self.shares.get_mut(&caller).expect("it was being read");
        share.reading -= 1;
        share.bytes_read += bytes_read;
        if share.reading == 0 && share.waiting.is_empty() {
            self.shares.remove(&caller);
        }
        self.offer_turn(caller)
    }

    /// A record's size is not known until it has been read. So a caller waits while its reads in hand could use up
    /// its share, if each were as large as an answer can be.
    fn offer_turn(&mut self, caller: Caller) -> bool {
        let Some(share) = self.shares.get_mut(&caller) else { return false };
        let is_decided = share.reading == 0 || share.bytes_read + share.reading * ANSWER_BYTES < SHARE_BYTES;
        let gets_turn = is_decided && !share.has_turn && !share.waiting.is_empty();
        if gets_turn {
            share.has_turn = true;
            self.turns.push_back(caller);
        }
        gets_turn
    }
}

pub(super) struct Reads {
    store: KeyStore,
    /// The look-ups that wait for keys to be stored.
    early: Mutex<Vec<(Vec<LookUp>, Later)>>,
    has_early: Condvar,
    queue: Mutex<Queue>,
    has_work: Condvar,
    room: Arc<Semaphore>,
    pub(super) allowance: Allowance,
}

impl Reads {
    pub(super) fn new(store: KeyStore) -> Self {
        let room = Arc::new(Semaphore::new(ANSWER_BYTES));
        Self {
            store,
            early: Mutex::default(),
            has_early: Condvar::new(),
            queue: Mutex::default(),
            has_work: Condvar::new(),
            allowance: Allowance::default(),
            room,
        }
    }

    pub(super) fn look_up(&self, mut look_ups: Vec<LookUp>, later: &Later) -> Vec<Found> {
        if !look_ups.iter().all(|look_up| self.store.is_ready_for(look_up)) {
            // They are tested again under the lock, or the store could pass them unnoticed.
            let mut early = self.early.lock().expect(POISONED);
            let waiting = look_ups.extract_if(.., |look_up| !self.store.is_ready_for(look_up));
            early.push((waiting.collect(), later.clone()));
            self.has_early.notify_one();
        }
        let mut new_work = Vec::from_iter(look_ups.extract_if(.., |look_up| !self.allowance.admit(look_up)));
        if !new_work.is_empty() {
            let declined = self.store.rule_out(&mut new_work).iter().map(|found| (found.ticket, DISKS_FULL)).collect();
            later(Answers { declined, ..Answers::default() });
            look_ups.append(&mut new_work);
        }
        let absent = self.store.rule_out(&mut look_ups);
        let readers = look_ups.len().min(READERS);
        if readers > 0 {
            let mut queue = self.queue.lock().expect(POISONED);
            look_ups.into_iter().for_each(|look_up| queue.push(look_up, later));
        }
        (0..readers).for_each(|_| self.has_work.notify_one());
        absent
    }

    /// Sleeps for this long, unless a look-up waits for keys to be stored.
    pub(super) fn wait_for_early(&self, longest: Duration) {
        drop(self.has_early.wait_timeout_while(self.early.lock().expect(POISONED), longest, |early| early.is_empty()));
    }

    /// Takes up the look-ups that were waiting for what has now been stored.
    pub(super) fn resume(&self) {
        let is_ready = |(look_ups, _): &mut (Vec<_>, _)| look_ups.iter().all(|it| self.store.is_ready_for(it));
        let ready = Vec::from_iter(self.early.lock().expect(POISONED).extract_if(.., is_ready));
        for (look_ups, later) in ready {
            later(Answers { found: self.look_up(look_ups, &later), ..Answers::default() });
        }
    }

    pub(super) fn serve(&self) -> Result<()> {
        let waiter = tokio::runtime::Builder::new_current_thread().build()?;
        loop {
            let queue = self.has_work.wait_while(self.queue.lock().expect(POISONED), |queue| queue.turns.is_empty());
            let (look_up, later, is_within_share) = queue.expect(POISONED).pop().expect("somebody has a turn");
            let (mut answers, mut bytes_read) = (Answers::default(), 0);
            let found = if is_within_share {
                self.read(&look_up, &mut bytes_read)
            } else {
                Err(Error::Unavailable(OVER_SHARE))
            };
            if self.queue.lock().expect(POISONED).finish(&look_up, bytes_read) {
                self.has_work.notify_all();
            }
            match found {
                Ok(found) => {
                    let bytes = found.record.as_ref().map_or(0, |record| record.status.bytes());
                    let bytes = (bytes + found.shelved.as_ref().map_or(0, |job| job.bytes.len())).min(ANSWER_BYTES);
                    if bytes > SMALL_BYTES {
                        answers.room = waiter.block_on(self.room.clone().acquire_many_owned(bytes as u32)).ok();
                    }
                    answers.found.push(found);
                }
                Err(Error::Unavailable(why)) => answers.declined.push((look_up.ticket, why)),
                Err(error) => return Err(error),
            }
            later(answers);
        }
    }

    fn read(&self, look_up: &LookUp, bytes_read: &mut usize) -> Result<Found> {
        let found = METERS.key_look_ups.time(|| self.store.look_up(look_up, bytes_read))?;
        let is_absent = found.record.is_none() && found.shelved.is_none();
        if is_absent && self.allowance.bars(look_up) {
            return Err(Error::Unavailable(DISKS_FULL));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::Receiver;
    use gavel_core::Index;

    use super::*;
    use crate::samples::{finished_job, key_store};

    /// A pool with no threads yet, whose store has job 1 with a result of a megabyte, and job 2 with none.
    fn set_up() -> (impl Sized, Arc<Reads>, Later, Receiver<Answers>) {
        let (directory, store) = key_store();
        store.append([finished_job(1, 1 << 20), finished_job(2, 0)], None).unwrap();
        let (sender, answers) = crossbeam_channel::unbounded();
        (directory, Arc::new(Reads::new(store)), Arc::new(move |answers| _ = sender.send(answers)), answers)
    }

    #[test]
    fn a_look_up_that_waits_for_keys_ends_their_gathering() {
        let (_directory, reads, later, _answers) = set_up();
        let (archives, (ended, has_ended)) = (reads.clone(), crossbeam_channel::bounded(1));
        std::thread::spawn(move || {
            archives.wait_for_early(Duration::from_secs(3600));
            ended.send(())
        });
        assert!(has_ended.recv_timeout(Duration::from_millis(50)).is_err());
        assert!(reads.look_up(vec![LookUp { after: Index(1000), ..look_up(1, 3, true) }], &later).is_empty());
        has_ended.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    fn look_up(ticket: u64, job: u64, is_for_read: bool) -> LookUp {
        let (caller, key) = (CallerId::default(), finished_job(job, 0).0);
        LookUp {
            ticket: Ticket(ticket),
            caller,
            is_for_read,
            is_for_new_work: !is_for_read,
            is_for_follow_ups: false,
            parts: 0,
            key,
            job_keys: Vec::new(),
            after: Index(0),
        }
    }

    #[test]
    fn reads_of_a_large_record_neither_delay_a_submission_of_the_same_caller_nor_get_it_refused() {
        let (_directory, reads, later, answers) = set_up();
        reads.look_up((0..40).map(|n| look_up(n, 1, true)).chain([look_up(40, 2, false)]).collect(), &later);
        std::thread::spawn(move || reads.serve());
        let (mut found, mut declined) = (Vec::new(), Vec::new());
        for answer in answers.iter().take(41) {
            found.extend(answer.found.iter().map(|found| found.ticket.0));
            declined.extend(answer.declined);
        }
        assert_eq!(found[..3], [0, 40, 1]);
        assert_eq!(declined, Vec::from_iter((32..40).map(|n| (Ticket(n), OVER_SHARE))));
    }

    #[test]
    fn many_readers_read_no_more_than_the_share() {
        let (mut queue, later): (_, Later) = (Queue::default(), Arc::new(drop));
        (0..100).for_each(|n| queue.push(look_up(n, 1, false), &later));
        let mut waves = Vec::new();
        while !queue.shares.is_empty() {
            let in_hand = Vec::from_iter(std::iter::from_fn(|| queue.pop()).take(READERS));
            assert!(!in_hand.is_empty());
            waves.push(in_hand.iter().filter(|(.., is_read)| *is_read).count());
            for (look_up, _, is_read) in in_hand {
                queue.finish(&look_up, usize::from(is_read) << 20);
            }
        }
        assert_eq!((waves[0], waves.iter().sum()), (READERS, 32));
    }

    #[test]
    fn on_full_disks_only_new_work_is_declined() {
        let (_directory, reads, later, answers) = set_up();
        reads.allowance.log.grant_until(0, 0);
        let found = reads.look_up(vec![look_up(0, 3, false), look_up(1, 3, true), look_up(2, 2, false)], &later);
        assert!(matches!(found[..], [Found { ticket: Ticket(1), .. }]));
        assert_eq!(answers.recv().unwrap().declined, [(Ticket(0), DISKS_FULL)]);
        assert!(matches!(reads.read(&look_up(3, 3, false), &mut 0), Err(Error::Unavailable(DISKS_FULL))));
        std::thread::spawn(move || reads.serve());
        assert!(answers.recv().unwrap().found[0].record.is_some());
    }

    #[test]
    fn a_new_key_is_answered_at_once_although_no_reader_is_free() {
        let (_directory, reads, later, answers) = set_up();
        let too_early = LookUp { after: Index(1), ..look_up(2, 4, false) };
        let found = reads.look_up(vec![look_up(0, 1, false), look_up(1, 3, false), too_early], &later);
        assert!(matches!(found[..], [Found { ticket: Ticket(1), record: None, .. }]));
        reads.resume();
        assert!(answers.is_empty());
    }
}
