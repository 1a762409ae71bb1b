//! The final reads. An acknowledged key is read from one replica, each in turn; a doubtful one from all of them.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

use gavel_sdk::Code;
use tokio::task::JoinSet;

use super::{Load, Register, Sent};
use crate::{
    clock::{self, Micros, SECOND},
    history::Purpose,
    workload::Node,
};

const READERS: usize = 2048;
/// Reading millions of keys may outlast the drain, and that is no fault of the cluster's.
const ANSWER_WITHIN: Micros = 10 * SECOND;

pub(super) async fn read_every_key(load: &'static Load, drained_by: Micros) {
    let Register { preloaded, saved, doubtful } = mem::take(&mut *load.register());
    let failed = Arc::new(AtomicU32::new(load.replaced.load(Relaxed)));
    // The doubtful come last, when a copy that was held up somewhere has had the longest to arrive.
    for (keys, reads_each) in [(preloaded, 1), (saved, 1), (doubtful, load.pinned.len())] {
        let sweep = Arc::new(Sweep { load, keys, reads_each, drained_by, next: 0.into(), failed: failed.clone() });
        JoinSet::from_iter((0..READERS).map(|_| sweep.clone().read_on())).join_all().await;
    }
}

struct Sweep {
    load: &'static Load,
    keys: Vec<Sent>,
    reads_each: usize,
    drained_by: Micros,
    next: AtomicUsize,
    /// A bit for each replica that has been replaced, or has failed a read and so the run. It is not waited for again.
    failed: Arc<AtomicU32>,
}

impl Sweep {
    async fn read_on(self: Arc<Self>) {
        let (script, replicas) = (&self.load.host.script, self.load.pinned.len());
        loop {
            let turn = self.next.fetch_add(1, Relaxed);
            let mut in_turn = (turn..turn + replicas).map(|replica| replica % replicas);
            let replica = in_turn.find(|replica| self.failed.load(Relaxed) >> replica & 1 == 0);
            let Some((&sent, replica)) = self.keys.get(turn / self.reads_each).zip(replica) else { return };
            self.read(sent, replica).await;
            let may_have_job = !sent.op.is_job() && script.workload.transactions.with_job > 0.0;
            if may_have_job && script.transaction(sent.op).has_job {
                self.read(Sent { op: sent.op.enqueued(), ..sent }, replica).await;
            }
        }
    }

    /// Waits for the work to finish for as long as the drain lasts, although a replica may cut each wait short.
    async fn read(&self, sent: Sent, replica: usize) {
        loop {
            let sent_at = clock::now();
            let (waits, deadline) = (sent_at < self.drained_by, self.drained_by.max(sent_at + ANSWER_WITHIN));
            let answer = self.load.read(&self.load.pinned[replica], sent, waits, deadline).await;
            let is_last = !waits || !answer.is_saved() || answer.is_finished();
            let purpose = if is_last { Purpose::FinalRead } else { Purpose::Read };
            self.load.note(sent.op, purpose, Some(Node::replica(replica as u32)), [sent_at; 2], answer);
            if answer.code().is_some_and(Code::is_retryable) {
                self.failed.fetch_or(1 << replica, Relaxed);
            }
            if is_last {
                return;
            }
        }
    }
}
