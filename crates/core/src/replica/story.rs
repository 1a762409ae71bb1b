//! Tells the log who leads, so that a failover reads in three lines: who went, who stood, and who took over.

use super::Replica;
use crate::{Epoch, Name, ReplicaId};

/// A replica that has just started does not tell of an election that is older than this.
const NEWS_FOR_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Story {
    /// The leader of the last epoch that was told of, until its going has been told.
    leader: Option<ReplicaId>,
    told_name: Name,
    told_epoch: Epoch,
    has_told_of_standing: bool,
    pub(super) has_served: bool,
    /// A peer whose connection closed in this step.
    pub(super) hung_up: Option<ReplicaId>,
}

impl Replica {
    pub(super) fn tell_story(&mut self) {
        let hung_up = self.story.hung_up.take();
        self.story.has_served |= self.intake.is_open();
        let reigns = &self.view.reigns;
        if let Some(leader) = self.story.leader.take_if(|leader| self.consensus.leader() != Some(*leader)) {
            let why = match leader {
                _ if leader == self.id => "this replica has given up the lead",
                _ if hung_up == Some(leader) => "the leader's connection has closed",
                _ if !self.consensus.is_in_touch(leader) => "the leader has fallen silent",
                _ => "the leader no longer leads",
            };
            tracing::warn!(leader = &*self.story.told_name, epoch = self.story.told_epoch.0, "{why}");
        }
        if self.consensus.is_candidate() && !std::mem::replace(&mut self.story.has_told_of_standing, true) {
            tracing::info!(after_epoch = self.view.epoch.0, "standing for election");
        }
        // Epochs that are only replayed, while catching up, are not news.
        let (Some(leader), None) = (self.settled_leader(), self.story.leader) else { return };
        let Some((reign, earlier)) = reigns.split_last().filter(|(reign, _)| reign.epoch == self.view.epoch) else {
            return;
        };
        if reign.epoch == self.story.told_epoch {
            tracing::info!(leader = &*reign.leader, epoch = reign.epoch.0, "the leader is back");
        } else if self.story.told_epoch == Epoch(0) && reign.until.0 > reign.from.0 + NEWS_FOR_MS {
            tracing::info!(leader = &*reign.leader, epoch = reign.epoch.0, "found the leader");
        } else {
            tracing::info!(
                leader = &*reign.leader,
                epoch = reign.epoch.0,
                previous = earlier.last().map(|previous| &*previous.leader),
                pause_ms = earlier.last().map(|previous| reign.from.0.saturating_sub(previous.until.0)),
                "a new epoch has opened"
            );
        }
        self.story = Story {
            leader: Some(leader),
            told_name: reign.leader.clone(),
            told_epoch: reign.epoch,
            has_told_of_standing: false,
            ..self.story
        };
    }
}
