//! The final reads. An acknowledged key is read from one replica, each in turn; a doubtful one from all of them.

use std::{
    iter::Peekable,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use gavel_sdk::{Batch, Code};
use tokio::task::JoinSet;

use super::{
    Load, Register, Sent,
    calls::{Outcome, batch_until, next_of},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::Purpose,
    workload::Node,
};

/// For the whole process.
const READS_IN_FLIGHT: usize = 2048;
/// Reading millions of keys may outlast the drain, and that is no fault of the cluster's.
const ANSWER_WITHIN: Micros = 10 * SECOND;

pub(super) async fn read_every_key(load: &'static Load, drained_by: Micros) {
    let Register { preloaded, saved, doubtful } = mem::take(&mut *load.register());
    let failed = Arc::new(AtomicU32::new(load.replaced.load(Relaxed)));
    // The doubtful come last, when a copy that was held up somewhere has had the longest to arrive.
    for (keys, reads_each) in [(preloaded, 1), (saved, 1), (doubtful, load.pinned.len())] {
        let sweep = Arc::new(Sweep { load, keys, reads_each, drained_by, failed: failed.clone() });
        JoinSet::from_iter((0..load.pinned.len()).map(|replica| sweep.clone().read_share(replica))).join_all().await;
    }
}

struct Sweep {
    load: &'static Load,
    keys: Vec<Sent>,
    reads_each: usize,
    drained_by: Micros,
    /// A bit for each replica that has been replaced, or has failed a read and so the run. It is not waited for again.
    failed: Arc<AtomicU32>,
}

impl Sweep {
    fn has_failed(&self, replica: usize) -> bool {
        self.failed.load(Relaxed) >> replica & 1 == 1
    }

    /// Makes the reads that fall to a replica. If it has failed, the next one takes them over.
    async fn read_share(self: Arc<Self>, first: usize) {
        let replicas = self.load.pinned.len();
        let turns = (first..self.keys.len() * self.reads_each).step_by(replicas);
        let mut keys = turns.flat_map(|turn| self.with_its_job(self.keys[turn / self.reads_each])).peekable();
        for replica in (first..first + replicas).map(|replica| replica % replicas) {
            Reader::new(&self, replica).read(&mut keys).await;
        }
    }

    fn with_its_job(&self, sent: Sent) -> impl Iterator<Item = Sent> + use<> {
        let script = &self.load.host.script;
        let may_have_job = !sent.op.is_job() && script.workload.transactions.with_job > 0.0;
        let has_job = may_have_job && script.transaction(sent.op).has_job;
        [sent].into_iter().chain(has_job.then(|| Sent { op: sent.op.enqueued(), ..sent }))
    }
}

/// A key, and when its read was sent.
type Read = (Sent, Micros);

/// The reads in flight to one replica.
struct Reader<'a> {
    sweep: &'a Sweep,
    replica: usize,
    /// Those that may last until the end of the drain, and those that were sent too near it, or after it.
    early: Batch<Read>,
    late: Batch<Read>,
}

impl<'a> Reader<'a> {
    fn new(sweep: &'a Sweep, replica: usize) -> Self {
        let client = &sweep.load.pinned[replica];
        let late = client.clone().deadline(Duration::from_micros(ANSWER_WITHIN as u64)).batch();
        Self { sweep, replica, early: batch_until(client, sweep.drained_by), late }
    }

    fn in_flight(&self) -> usize {
        self.early.len() + self.late.len()
    }

    /// Takes keys until there are none, or the replica fails.
    async fn read(mut self, keys: &mut Peekable<impl Iterator<Item = Sent>>) {
        let most_in_flight = READS_IN_FLIGHT / self.sweep.load.pinned.len();
        loop {
            while self.in_flight() < most_in_flight
                && let Some(sent) = keys.next_if(|_| !self.sweep.has_failed(self.replica))
            {
                self.send(sent);
            }
            if self.in_flight() == 0 {
                return;
            }
            let mut answered = Some(next_of(&mut self.early, &mut self.late).await);
            while let Some((read, outcome)) = answered {
                self.conclude(read, outcome);
                answered = self.early.try_next().or_else(|| self.late.try_next());
            }
        }
    }

    fn send(&mut self, sent: Sent) {
        let (&Sweep { load, drained_by, .. }, now) = (self.sweep, clock::now());
        let batch = if now + ANSWER_WITHIN < drained_by { &mut self.early } else { &mut self.late };
        batch.push((sent, now), load.reading(sent, now < drained_by));
    }

    /// Waits for the work to finish for as long as the drain lasts, although a replica may cut each wait short.
    fn conclude(&mut self, (sent, sent_at): Read, outcome: Outcome) {
        let Sweep { load, drained_by, failed, .. } = self.sweep;
        let answer = load.answer(sent, outcome);
        let is_last = sent_at >= *drained_by || !answer.is_saved() || answer.is_finished();
        let purpose = if is_last { Purpose::FinalRead } else { Purpose::Read };
        load.note(sent.op, purpose, Some(Node::replica(self.replica as u32)), [sent_at; 2], answer);
        if answer.code().is_some_and(Code::is_retryable) {
            failed.fetch_or(1 << self.replica, Relaxed);
        }
        if !is_last {
            self.send(sent);
        }
    }
}
