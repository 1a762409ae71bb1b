//! Tells which of a replica's data directories is its current one.
//!
//! A witness shows that a directory has lost nothing of its own. It cannot show that the replica has not run on another
//! since. Only the other replicas can, so every run that no witness vouches for claims a new *generation*, and they
//! remember the newest. These are the crash vectors of "Recovering Shared Objects Without Stable Storage" (DISC 2017).
//!
//! 1. A generation counts only once a majority of the others has saved it. So any quorum with an older one has a
//!    member that knows better.
//! 2. Nobody takes a vote, an entry or an acknowledgement before learning all the generations that its sender knew of.
//! 3. An older generation is counted for nothing, and is stale from the moment that it learns of the newer.

use gavel_types::{Generation, Generations, ReplicaId};

use super::{Action, Consensus, GenerationsVersion, Header, SavedGenerations, Standing};

/// What one run knows of generations.
pub(super) struct Knowledge {
    pub(super) newest: Generations,
    /// Counts the changes to that. Then come the count that has been sent to the disk, and the one that is durable.
    pub(super) revision: u64,
    pub(super) written_revision: u64,
    pub(super) saved_revision: u64,
}

impl Knowledge {
    pub(super) fn new(newest: Generations) -> Self {
        // A peer that has been sent no pulse is at 0.
        Self { newest, revision: 1, written_revision: 1, saved_revision: 1 }
    }
}

impl Consensus {
    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn newest_generation_of(&self, id: ReplicaId) -> Option<Generation> {
        self.knowledge.newest.of(id)
    }

    pub fn boot(&self) -> gavel_types::BootId {
        self.boot
    }

    pub(super) fn claim_generation(&mut self) {
        let known = self.knowledge.newest.of(self.id).unwrap_or_default();
        self.generation = Generation { number: self.written_hard.least_claim.max(known.number + 1), boot: self.boot };
        self.knowledge.newest.raise(self.id, self.generation);
        self.knowledge.revision += 1;
        self.timers.pulse_now();
    }

    pub(super) fn is_superseded(&self, id: ReplicaId, generation: Generation) -> bool {
        self.knowledge.newest.of(id) > Some(generation)
    }

    /// Whether this replica has learned all that the sender knew when it wrote this.
    pub(super) fn knows_as_much_as(&self, sender: Header) -> bool {
        self.peers.get(&sender.from).is_some_and(|peer| peer.revision >= sender.revision)
    }

    pub(super) fn learn_generations(&mut self, news: &Generations) {
        for (&id, &generation) in &news.0 {
            if !self.is_removed(id) && self.knowledge.newest.raise(id, generation) {
                self.knowledge.revision += 1;
                self.timers.pulse_now();
                self.discount(id);
            }
        }
        if self.is_superseded(self.id, self.generation) {
            self.give_way("this replica has run on another data directory since this one");
        }
    }

    /// Drops whatever an older generation of `id` has contributed to a quorum that is not yet complete.
    fn discount(&mut self, id: ReplicaId) {
        if id != self.id {
            self.forget_progress(id);
            if self.is_candidate() && self.node.raft.prs().votes().contains_key(&id.0) {
                self.node.raft.become_follower(self.term().0, raft::INVALID_ID);
            }
        }
    }

    /// The replica has done what this directory does not hold, so it must be admitted again.
    pub(super) fn give_way(&mut self, why: &str) {
        if self.standing == Standing::Confirmed {
            tracing::warn!("{why}; taking its disk for stale");
            (self.standing, self.has_given_way) = (Standing::Stale, true);
        }
        self.minimum = None;
        if self.is_leader() || self.is_candidate() {
            self.node.raft.become_follower(self.term().0, raft::INVALID_ID);
        }
        self.claim_generation();
    }

    /// Whether the peer's latest pulse was sent with this run's generation on its disk.
    pub(super) fn has_saved_own_generation(&self, id: ReplicaId) -> bool {
        self.pulse_of(id)
            .is_some_and(|pulse| pulse.has_saved_generations && pulse.generations.of(self.id) == Some(self.generation))
    }

    /// A write must follow, and they are durable when that is.
    pub(super) fn save_generations(&mut self) {
        if self.knowledge.written_revision < self.knowledge.revision {
            let mut newest = std::mem::take(&mut self.knowledge.newest);
            newest.0.retain(|&id, _| !self.is_removed(id));
            let version = GenerationsVersion { run: self.written_hard.least_claim, revision: self.knowledge.revision };
            self.written_hard.generations = version;
            self.actions.push(Action::SaveGenerations(SavedGenerations { newest: newest.clone(), version }));
            (self.knowledge.newest, self.knowledge.written_revision) = (newest, self.knowledge.revision);
        }
    }
}
