//! The final reads. An acknowledged key is read from one replica, each in turn; a doubtful one from all of them.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use gavel_sdk::Code;
use tokio::task::JoinSet;

use super::{Load, Register, Sent};
use crate::{
    clock::{self, Micros, SECOND},
    history::Purpose,
};

const READERS: usize = 2048;
/// Reading millions of keys may outlast the drain, and that is no fault of the cluster's.
const LEAST_WAIT: Micros = 10 * SECOND;

pub(super) async fn read_every_key(load: &'static Load, drained_by: Micros) {
    let Register { preloaded, saved, doubtful } = mem::take(&mut *load.register());
    // The doubtful come last, when a copy that was held up somewhere has had the longest to arrive.
    for (keys, reads_each) in [(preloaded, 1), (saved, 1), (doubtful, load.pinned.len())] {
        let sweep = Arc::new(Sweep { load, keys, reads_each, drained_by, next: 0.into(), failures: 0.into() });
        JoinSet::from_iter((0..READERS).map(|_| sweep.clone().read_on())).join_all().await;
    }
}

struct Sweep {
    load: &'static Load,
    keys: Vec<Sent>,
    reads_each: usize,
    drained_by: Micros,
    next: AtomicUsize,
    failures: AtomicUsize,
}

impl Sweep {
    /// Gives up once many reads have failed. The checker then reports the keys that nobody read.
    async fn read_on(self: Arc<Self>) {
        while self.failures.load(Relaxed) < READERS {
            let turn = self.next.fetch_add(1, Relaxed);
            let Some(&sent) = self.keys.get(turn / self.reads_each) else { return };
            let replica = turn % self.load.pinned.len();
            self.read(sent, replica).await;
            let script = &self.load.host.script;
            let may_have_job = !sent.op.is_job() && script.workload.transactions.with_job > 0.0;
            if may_have_job && script.transaction(sent.op).has_job {
                self.read(Sent { op: sent.op.enqueued(), ..sent }, replica).await;
            }
        }
    }

    async fn read(&self, sent: Sent, replica: usize) {
        let deadline = self.drained_by.max(clock::now() + LEAST_WAIT);
        loop {
            let sent_at = clock::now();
            let answer = self.load.read(&self.load.pinned[replica], sent, true, deadline).await;
            let is_settled = answer.is_finished() || answer.code() == Some(Code::NotFound);
            // A replica may cut a long wait short.
            let is_last = is_settled || !answer.is_saved() || clock::now() + SECOND >= deadline;
            let purpose = if is_last { Purpose::FinalRead } else { Purpose::Read };
            self.load.note(sent.op, purpose, Some(replica), [sent_at; 2], answer);
            if is_last {
                self.failures.fetch_add(usize::from(!is_settled), Relaxed);
                return;
            }
        }
    }
}
