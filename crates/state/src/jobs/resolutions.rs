//! Retries and dismisses failed and lost jobs. The sender has read the job's record, which never changes.
//! Records of the same kind remember operators' changes to schedules and queues.

use gavel_types::{
    ClusterVersion, Code, Fingerprint, Index, JobSpec, KeyId, Keyed, Kind, Record, Refusal, Resolution, Status,
    UnixMillis, names_a_group,
};

use crate::{Head, KeyCheck, Order, State, Verdict};

impl State {
    /// Enqueues `job` in place of the one that `resolution` is about, unless another has taken that place.
    pub(crate) fn retry(&mut self, job: &Keyed<JobSpec>, resolution: Resolution, check: KeyCheck) -> Verdict {
        // A job with a reserved key can be retried under one that is made from it, unless that could be a tick's.
        let reserved = job.spec.retry_of.as_ref().filter(|original| names_a_group(original));
        let is_stored =
            reserved.is_some_and(|original| job.key.starts_with(original.as_str())) && job.id.time().is_none();
        let is_free = self.check_free(job.id, job.key.as_str().into(), check.through, check.origin);
        if let Err(why) =
            is_free.and_then(|()| if is_stored { Ok(()) } else { self.check_form(Kind::Job, job.key.as_str().into()) })
        {
            return why.into();
        }
        if check.taken_job.is_some() {
            return Verdict::Refused(Refusal::new(Code::Conflict, "that job has just been retried; try again"));
        }
        if self.keys.may_have_finished_after(resolution.id(), check.through) {
            return Verdict::CheckAgain;
        }
        let first_key = resolution.retry.as_ref().map_or("", |retry| &retry.chain.first_key);
        if let Err(refusal) = self.check_that_no_stray_completes(first_key).and_then(|()| self.admit_job(&job.spec)) {
            return Verdict::Refused(refusal);
        }

        self.note_accepted(job.id);
        let chain = resolution.retry.as_ref().map(|retry| Box::new(retry.chain.clone()));
        let slot = self.add_job(job);
        self.change_job(slot, |row| row.chain = chain);
        self.record_resolution(resolution);
        Verdict::Accepted
    }

    /// Starts no work, so it is taken even where a restore has left new keys in doubt.
    pub(crate) fn resolve(&mut self, resolution: Resolution, check: KeyCheck) -> Verdict {
        // A handler refuses to dismiss a job whose retry it finds.
        let may_be_retried = self.versions().current >= ClusterVersion::SIXTH
            && self.keys.may_have_finished_after(Resolution::retry_id(resolution.job), check.through);
        if may_be_retried || self.keys.may_have_finished_after(resolution.id(), check.through) {
            Verdict::CheckAgain
        } else {
            self.record_resolution(resolution);
            Verdict::Accepted
        }
    }

    /// The id of the record that an [`Order::Recorded`] leaves. Its `by` is the refusal, if the order found nothing.
    pub fn id_of_change(request: KeyId) -> KeyId {
        Resolution::dismissal_id(request)
    }

    /// Gives `Conflict` if the sender must look for the record again.
    pub(crate) fn take_recorded_order(&mut self, request: KeyId, through: Index, order: Order) -> Verdict {
        if self.keys.may_have_finished_after(Self::id_of_change(request), through) {
            return Verdict::Refused(Refusal::new(Code::Conflict, "a copy of this change may have just been made"));
        }
        let verdict = self.take_order(order);
        let by = match &verdict {
            Verdict::Done => None,
            // A deletion that finds nothing is over too, and its caller may go on to put the schedule.
            Verdict::Refused(refusal) if refusal.code == Code::NotFound => Some(refusal.detail.as_str().into()),
            _ => return verdict,
        };
        self.record_resolution(Resolution { job: request, listing: None, retry: None, by });
        verdict
    }

    /// Failed jobs of format 4 that expired before this count as forgotten. No other ever does.
    pub fn failed_jobs_kept_from(&self) -> UnixMillis {
        self.head.failed_jobs_kept_from
    }

    /// Whether no answer may rest on a record, because some replica may have swept it.
    pub fn has_forgotten(&self, record: &Record) -> bool {
        self.head.has_forgotten(record)
    }

    fn record_resolution(&mut self, resolution: Resolution) {
        let id = resolution.id();
        self.finish(id, Fingerprint::NONE, Status::Resolution(Box::new(resolution)), self.saved_now(), self.wall());
    }
}

impl Head {
    /// Whether such a record never expires, whatever its key. Without a retry's, its chain could not be followed.
    pub(crate) fn keeps_for_good(&self, status: &Status) -> bool {
        let is_retry = matches!(status, Status::Job(job) if job.retry_of.is_some());
        status.is_dead_letter() || (is_retry && self.versions.current >= ClusterVersion::SIXTH)
    }

    pub(crate) fn has_forgotten(&self, record: &Record) -> bool {
        has_forgotten(record, self.retention.horizon(), self.failed_jobs_kept_from)
    }
}

pub(crate) fn has_forgotten(record: &Record, horizon: UnixMillis, failed_jobs_kept_from: UnixMillis) -> bool {
    let horizon = if record.status.is_dead_letter() { failed_jobs_kept_from } else { horizon };
    record.expires.is_some_and(|expires| expires < horizon)
}
