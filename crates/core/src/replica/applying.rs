//! Hands committed entries to the applier, and acts on what it reports.

use std::{collections::VecDeque, time::Duration};

use super::{Replica, reports::in_touch, throttle::Throttle};
use crate::{
    ClusterVersion, Index, Tag, compression,
    mail::{ApplierToReplica, Progress, ReplicaToApplier},
    state::Image,
};

/// The applier is given this much at a time. The rest waits in consensus, which takes no more of the log beyond a limit.
const HANDED_BYTES: usize = 16 << 20;
/// An applier that has had entries for this long without applying any is given no more, and consensus counts that
/// time as a stalled disk's.
const STUCK_AFTER: Duration = Duration::from_millis(100);

/// How busy a replica's applier is, in percent, and the share of the windows that it would withhold if it led.
pub(super) type Load = (u8, f64);
/// It is in no log or snapshot, and a release that does not know it skips it, so it is sent at any cluster version.
pub(super) const LOAD: Tag<Load> = Tag::new(ClusterVersion::SIXTH, 51);

/// An entry that the applier has, and has not reported.
struct Handed {
    index: Index,
    bytes: usize,
    at: Duration,
}

#[derive(Default)]
pub(super) struct Applying {
    handed: VecDeque<Handed>,
    handed_bytes: usize,
    throttle: Throttle,
    pub(super) ran_for: Option<Duration>,
    /// When the applier last reported progress, or had nothing to do.
    moved_at: Duration,
    /// The last entry of the latest snapshot that it was told to install.
    installed: Index,
}

impl Replica {
    /// See [`PeerReport`](crate::PeerReport).
    pub(super) fn apply_delay(&self) -> Duration {
        let oldest = self.applying.handed.front().filter(|_| self.intake.is_open() && self.gateways.streams() > 0);
        oldest.map_or(Duration::ZERO, |oldest| self.uptime - oldest.at)
    }

    /// Runs the throttle. Returns what to tell the other replicas with this heartbeat.
    pub(super) fn review_load(&mut self) -> Load {
        if let Some(ran_for) = self.applying.ran_for {
            self.applying.throttle.note_processor_time(ran_for, self.uptime);
        }
        let peers = || in_touch(&self.reports, &self.consensus).map(|(_, report)| report);
        let longest_delay = peers().map(|report| report.apply_delay).fold(self.apply_delay(), Duration::max);

        let busy_percent = self.applying.throttle.busy_percent();
        let loads = peers().filter_map(|report| report.tagged.get(&LOAD));
        let mut percents = Vec::from_iter(loads.map(|(busy_percent, _)| busy_percent).chain([busy_percent]));
        percents.sort_unstable();
        (busy_percent, self.applying.throttle.review(percents[(percents.len() - 1) / 2], longest_delay))
    }

    /// The share of the window to withhold until the next heartbeat. Without word from a leader, it is this replica's own.
    pub(super) fn withheld_share(&self, (_, own): Load) -> f64 {
        let leader = in_touch(&self.reports, &self.consensus).find(|&(peer, _)| self.consensus.leader() == Some(peer));
        leader.and_then(|(_, report)| report.tagged.get(&LOAD)).map_or(own, |(_, withheld)| withheld)
    }

    pub(super) fn hand_over_entries(&mut self) {
        let applying = &mut self.applying;
        if applying.handed.is_empty() {
            applying.moved_at = self.uptime;
        }
        while applying.handed_bytes < HANDED_BYTES
            && self.uptime < applying.moved_at + STUCK_AFTER
            && let Some(entry) = self.consensus.next_committed()
            && self.versions.admit(&entry, self.settings.newest_version)
        {
            let entry = compression::expand(entry);
            applying.handed.push_back(Handed { index: entry.position.index, bytes: entry.bytes(), at: self.uptime });
            applying.handed_bytes += entry.bytes();
            self.intake.to_applier.push(ReplicaToApplier::Entry(entry, self.now.monotonic));
        }
    }

    pub(super) fn hand_over_snapshot(&mut self, image: Image) {
        self.applying = Applying { installed: image.position().index, ..Applying::default() };
        self.intake.to_applier.push(ReplicaToApplier::Install(Box::new(image)));
    }

    /// Whether the applier has yet to report a snapshot that it was given.
    pub(super) fn is_installing(&self) -> bool {
        self.view.applied < self.applying.installed
    }

    pub(super) fn take_from_applier(&mut self, message: ApplierToReplica) {
        match message {
            ApplierToReplica::Progress(progress) => self.take_progress(progress),
            ApplierToReplica::Alive(session) => self.note_alive([session]),
            ApplierToReplica::Detach(grant) => self.intake.outbox.detach(grant),
            ApplierToReplica::Directives(epoch, directives) => {
                if let Some(sequencer) = self.sequencer.as_mut().filter(|it| it.epoch() == epoch) {
                    sequencer.lease_directives.extend(directives);
                }
            }
            ApplierToReplica::ReadsHung(have_hung) => self.consensus.set_reads_hung(have_hung),
            ApplierToReplica::Unshelve(epoch, page) => {
                if let Some(sequencer) = self.sequencer.as_mut().filter(|it| it.epoch() == epoch) {
                    sequencer.pages.push_back(page);
                }
            }
        }
    }

    fn take_progress(&mut self, Progress { view, at, cost_bytes, parcel, successor }: Progress) {
        assert!(view.applied > self.view.applied, "the state only moves forward");
        self.intake.outbox.note_applied(parcel, view.epoch > self.view.epoch, self.uptime);
        while let Some(applied) = self.applying.handed.pop_front_if(|entry| entry.index <= view.applied) {
            self.applying.handed_bytes -= applied.bytes;
        }
        self.applying.moved_at = self.uptime;
        if view.time != self.log_time.0 {
            self.log_time = (view.time, at);
            let is_current = view.reigns.last().is_some_and(|reign| reign.epoch == self.consensus.term());
            self.has_fresh_wall |= is_current && self.consensus.leader().is_some();
        }
        if view.versions().current > self.view.versions().current {
            tracing::info!(version = view.versions().current.0, "the cluster version has been raised");
        }
        self.snapshots.note_jobs_ended(self.view.job_bytes.saturating_sub(view.job_bytes));
        self.view = view;

        self.snapshots.note_applied(cost_bytes);
        if self.view.admitted(self.id) == Some(self.consensus.generation()) && self.consensus.confirm() {
            tracing::info!("this replica has caught up and been admitted");
        }
        self.follow_orders(successor);
        // A snapshot does not count: it is no sign that the log is reaching this replica.
        if self.view.applied > self.applying.installed {
            self.note_freshness();
        }
    }
}
