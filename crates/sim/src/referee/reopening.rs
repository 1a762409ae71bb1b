//! Which keys a restored cluster must refuse and which it must take, and when the delayed jobs that it keeps may start.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    JobState, KeyId, Kind, Lineage, LogTime, Status, UnixMillis,
    state::{RestorePlan, State},
};

use super::{Referee, Sent, log::AppliedBatch};
use crate::{
    clock::{ms, true_wall},
    work::{Order, Origin},
};

#[derive(Default)]
pub(crate) struct ReopeningReferee {
    /// The requests whose keys were made for the call, each with the lineage that it is bound to.
    new_keys: BTreeMap<Origin, Lineage>,
    /// The keys that a lost cluster took, and that its backup lacks.
    lost_keys: BTreeSet<String>,
    /// The latest time in any of those that the cut-off must cover.
    latest_lost_key: Option<UnixMillis>,
    /// When the cluster was last seen to be closed, and its cut-off since then.
    last_closed: Option<Duration>,
    cut_off: Option<UnixMillis>,
    /// The delayed jobs that the latest restore has kept, and that any has.
    held_jobs: BTreeSet<String>,
    ever_held: BTreeSet<String>,
    /// The times of the entries that had the right time, which a backup's may be among.
    right_times: BTreeSet<(LogTime, UnixMillis)>,
    /// A wrong clock has had a say in when the held jobs are due, which is among the limits of a restore.
    has_misjudged_time: bool,
    /// For each moment, the least that any batch applied since then has allowed a key's time to be. Both rise.
    latest_keys: Vec<(Duration, UnixMillis)>,
}

impl ReopeningReferee {
    pub(super) fn note_restore(&mut self, backup: &State, plan: &RestorePlan, now: Duration) {
        self.last_closed = Some(now);
        self.cut_off = None;
        self.held_jobs.clear();
        self.has_misjudged_time |=
            plan.now != true_wall(now) || !self.right_times.contains(&(backup.time(), backup.wall()));
    }

    pub(super) fn note_lost_key(&mut self, key: &str, covered_time: Option<UnixMillis>) {
        self.lost_keys.insert(key.into());
        self.latest_lost_key = self.latest_lost_key.max(covered_time);
    }

    pub(super) fn note_held_job(&mut self, key: &str) {
        self.held_jobs.insert(key.into());
        self.ever_held.insert(key.into());
    }

    pub(super) fn knows_the_time(&self) -> bool {
        !self.has_misjudged_time
    }

    /// Whether the job may start early, or a second time.
    pub(super) fn is_excused(&self, job: &str) -> bool {
        self.has_misjudged_time && self.ever_held.contains(job)
    }
}

impl Referee {
    /// A client makes the key for this call, unless the key has been used.
    pub(crate) fn offer_new_key(&mut self, order: &Order) {
        if let Some(origin) = order.origin().filter(|origin| !self.keys.stories.contains_key(&origin.key)) {
            self.reopening.new_keys.insert(origin, self.log.model.lineage());
        }
    }

    /// The lineage for which this request's key is new, if there is one.
    pub(crate) fn lineage_of_new_key(&self, order: &Order) -> Option<Lineage> {
        self.reopening.new_keys.get(&order.origin()?).copied()
    }

    pub(super) fn check_reopening(&mut self, AppliedBatch { position, batch, .. }: &AppliedBatch, now: Duration) {
        let (model, reopening) = (&self.log.model, &mut self.reopening);
        let latest_key = batch.wall + model.settings().key_lead;
        while reopening.latest_keys.pop_if(|&mut (_, earlier)| earlier >= latest_key).is_some() {}
        reopening.latest_keys.push((now, latest_key));
        if batch.wall == true_wall(self.retention.appended_at(*position)) {
            reopening.right_times.insert((batch.time, batch.wall));
        } else if model.restoration().is_some() {
            reopening.has_misjudged_time = true;
        }

        let Some(restoration) = model.restoration().filter(|_| reopening.cut_off.is_none()) else { return };
        reopening.last_closed = Some(now);
        reopening.cut_off = restoration.cut_off();
        let Some(cut_off) = reopening.cut_off else { return };
        assert!(self.restores.may_reopen, "a restored cluster must stay closed until it is reopened");
        assert!(
            cut_off <= batch.wall.max(true_wall(now)),
            "a restored cluster must take keys from after its reopening"
        );
        assert!(
            Some(cut_off) > reopening.latest_lost_key,
            "a restored cluster must refuse every timed key that the lost one may have taken"
        );
        self.count("clusters reopened");
    }

    /// Whether the request's key has been too far ahead of the cluster's time since it was sent, and is no hash.
    pub(super) fn may_be_dated_ahead(&self, sent: &Sent) -> bool {
        // Its maker keeps such a key to one lineage, so it is taken whatever its date.
        if self.lineage_of_new_key(&sent.order).is_some() {
            return false;
        }
        let latest_keys = &self.reopening.latest_keys;
        // At version 5 a handler judges it, by a state that may be older than the request.
        let since = latest_keys.partition_point(|&(at, _)| at + ms(1000) < sent.at).saturating_sub(1);
        let is_ahead = |made| latest_keys[since].1 < made && made < true_wall(sent.at) + ms(731 * 86_400_000);
        sent.order.key_id().time().is_some_and(is_ahead)
    }

    /// Whether a restore is a reason to refuse this request's key, which was not saved when it was sent.
    pub(super) fn may_refuse_for_restore(&self, sent: &Sent) -> bool {
        let has_token = matches!(&sent.order, Order::Transaction(spec, _)
            if spec.completes.as_ref().is_some_and(|it| sent.order.key().contains(&it.token.to_string())));
        if has_token && sent.completes_attempt && self.completes_current_attempt(&sent.order) {
            return false;
        } else if let Some(lineage) = self.lineage_of_new_key(&sent.order) {
            return lineage != self.log.model.lineage();
        }
        let was_closed = self.log.model.is_closed() || self.reopening.last_closed >= Some(sent.at);
        was_closed || sent.order.key_id().time().is_some_and(|made| Some(made) < self.reopening.cut_off)
    }

    pub(super) fn completes_current_attempt(&self, order: &Order) -> bool {
        let Order::Transaction(spec, _) = order else { return false };
        spec.completes.as_ref().is_some_and(|completion| {
            let Some(Status::Job(job)) = self.log.model.status(KeyId::new(Kind::Job, &completion.job_key)) else {
                return false;
            };
            let token = self.keys.stories.get(&completion.job_key).and_then(|story| story.attempts.get(&job.attempts));
            job.state == JobState::Running && token == Some(&completion.token)
        })
    }

    pub(super) fn check_not_found(&self, key: &str) {
        let is_covered = self.log.model.is_closed() || self.restores.is_safe_to_send(key);
        let is_lost = self.reopening.lost_keys.contains(key);
        assert!(!(is_lost && is_covered), "a restored cluster must not deny {key}, which the lost one took");
    }

    /// A submission has put a new key on record.
    pub(super) fn count_new_key(&mut self, sent: &Sent, now: Duration) {
        if self.log.model.is_closed() {
            self.count(if sent.completes_attempt {
                "attempts completed while closed"
            } else {
                "new keys taken while closed"
            });
        }
        match sent.order.key_id().time() {
            Some(made) if made > true_wall(now) + ms(10_000) => self.count("keys taken that are dated ahead"),
            Some(made) if made + ms(86_400_000) < true_wall(now) => self.count("keys taken that are dated long ago"),
            _ => {}
        }
    }

    pub(super) fn check_start_of_held_job(&mut self, key: &str) {
        if self.reopening.held_jobs.contains(key) {
            assert!(!self.log.model.is_closed(), "{key} must not start until the cluster has been reopened");
            self.count("delayed jobs started after restores");
        }
    }
}
