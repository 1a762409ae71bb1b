//! The jobs that transactions from after a backup would complete.
//!
//! The restored cluster learns of such a transaction only when a shard lists it, and by then its job may be lost,
//! waiting, shelved or running again. So the job is not sought. It is stopped wherever it could have the transaction's
//! effect once more: at its start, its completion and its retry.

use std::{collections::BTreeMap, time::Duration};

use gavel_types::{Code, JobState, KeyId, Kind, Refusal};
use rpds::RedBlackTreeSetSync;

use super::{Event, Job, Phase};
use crate::{Ending, State, collections::Slot, encoding::CompletionView};

/// How long a job whose turn has come waits before it asks again for its verdict.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Jobs go by their [first ids](Job::first_id).
#[derive(Debug, Default)]
pub(crate) struct Verdicts {
    /// How many strays in doubt name each.
    pub(crate) in_doubt: BTreeMap<KeyId, usize>,
    pub(crate) committed: RedBlackTreeSetSync<KeyId>,
}

#[derive(Clone, Copy)]
enum Standing {
    InDoubt,
    Completed,
}

impl Verdicts {
    pub(crate) fn note_doubt(&mut self, job: Option<KeyId>) {
        if let Some(job) = job {
            *self.in_doubt.entry(job).or_default() += 1;
        }
    }

    #[inline]
    fn standing(&self, job: impl FnOnce() -> KeyId) -> Option<Standing> {
        if self.in_doubt.is_empty() && self.committed.is_empty() {
            return None;
        }
        let job = job();
        let in_doubt = self.in_doubt.contains_key(&job).then_some(Standing::InDoubt);
        self.committed.contains(&job).then_some(Standing::Completed).or(in_doubt)
    }
}

impl Job {
    /// That of the key which its handler is given, which a job shares with its retries.
    fn first_id(&self) -> KeyId {
        if self.has_alias() { KeyId::new(Kind::Job, self.handlers_key()) } else { self.id }
    }
}

impl State {
    fn slot_of_completed(&self, completion: &CompletionView) -> Option<Slot> {
        self.jobs.rows.find(self.jobs.running(completion)?.header.id)
    }

    pub(crate) fn first_id_of_completed(&self, completion: &CompletionView) -> KeyId {
        self.slot_of_completed(completion).map_or(completion.job, |slot| self.jobs.rows[slot].first_id())
    }

    /// For each stray that names the job, as it is decided.
    pub(crate) fn take_verdict_on_job(&mut self, job: KeyId, commit: bool) {
        let Verdicts { in_doubt, committed } = &mut self.jobs.verdicts;
        let strays = in_doubt.get_mut(&job).expect("the stray was counted");
        *strays -= 1;
        if *strays == 0 {
            in_doubt.remove(&job);
        }
        if commit {
            committed.insert_mut(job);
            let waits = |&slot: &Slot| matches!(self.jobs.rows[slot].phase, Phase::Ready | Phase::Delayed { .. });
            if let Some(slot) = self.jobs.rows.find(job).filter(waits) {
                self.finish_by_verdict(slot);
            }
        }
    }

    /// The result was lost with the log.
    fn finish_by_verdict(&mut self, slot: Slot) {
        self.finish_job(slot, JobState::Succeeded(Default::default()), None);
    }

    /// Only a job that has started keeps its concurrency key through a delay. The lost cluster did start this one.
    fn put_off_for_verdict(&mut self, slot: Slot) {
        let (job, phase) = (&self.jobs.rows[slot], self.waiting(LOOK_AGAIN_AFTER));
        let Some(key) = job.concurrency_id().filter(|_| job.attempts == 0) else { return self.set_phase(slot, phase) };
        self.change_job(slot, |job| {
            (job.attempts, job.phase) = (1, phase);
            job.setbacks.get_or_insert_default().uncharged = 1;
        });
        self.note_key_started(key);
    }

    /// Returns whether a ready job must not start. It is then no longer ready.
    #[inline]
    pub(crate) fn divert_for_verdict(&mut self, slot: Slot) -> bool {
        match self.jobs.verdicts.standing(|| self.jobs.rows[slot].first_id()) {
            None => return false,
            Some(Standing::InDoubt) => self.put_off_for_verdict(slot),
            Some(Standing::Completed) => self.finish_by_verdict(slot),
        }
        true
    }

    /// Refuses a completion that a lost one may have come before. If one did, the attempt succeeds without this.
    pub(crate) fn check_for_lost_completion(&mut self, completion: &CompletionView) -> Result<(), Refusal> {
        if self.restoration().is_none() || !self.rules().doubts_name_one_transaction() {
            return Ok(());
        }
        let released = self.job_released_by(completion.token, completion.job);
        let Some(slot) = released.or_else(|| self.slot_of_completed(completion)) else { return Ok(()) };
        let job = &self.jobs.rows[slot];
        let why = match self.jobs.verdicts.standing(|| job.first_id()) {
            Some(Standing::Completed) => {
                let success = Ending::Succeeded(Default::default());
                match released {
                    Some(_) => self.tell_row(completion.token, Event::Report(success)),
                    None => self.end_attempt(slot, success),
                }
                return Ok(());
            }
            Some(Standing::InDoubt) => "a transaction that is in doubt may have completed this job".into(),
            None => match self.shards_owing_inventories().next().filter(|_| self.is_rerun(job.saved)) {
                Some(shard) => format!(
                    "this job is from before the restore, and shard {shard:?}, which has not said what it holds, may \
                     have a transaction that completed it"
                ),
                None => return Ok(()),
            },
        };
        Err(Refusal::new(Code::ShardUnavailable, format!("{why}; see `gavel cluster doubts`")))
    }

    pub(super) fn check_that_no_stray_completes(&self, first_key: &str) -> Result<(), Refusal> {
        let detail = match self.jobs.verdicts.standing(|| KeyId::new(Kind::Job, first_key)) {
            None => return Ok(()),
            Some(Standing::InDoubt) => "a transaction that is in doubt may have completed this job; settle that first",
            Some(Standing::Completed) => {
                "a transaction that was settled as committed has completed this job; dismiss it"
            }
        };
        Err(Refusal::new(Code::Invalid, detail))
    }
}
