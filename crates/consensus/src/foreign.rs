//! Makes a replica of another history look like an empty disk that is out of touch.
//!
//! What it knows of logs, leaders and others' generations is about other entries, and would unseat sound replicas.
//! But it is one of the lost disks that a roll call allows for, so it still answers that.

use gavel_types::{Generation, Index, Position, ReplicaId};

use crate::{Consensus, Header, Pulse, Stored};

fn strip(header: Header, mut pulse: Pulse, receiver: (ReplicaId, Generation)) -> (Header, Pulse) {
    pulse.generations.0.retain(|&id, &mut generation| id == header.from || (id, generation) == receiver);
    let pulse = Pulse {
        last: Position::default(),
        roll: Vec::new(),
        removed: None,
        leader: None,
        confirmed: false,
        stored: Stored::NOTHING,
        applied: Index(0),
        hears_you: false,
        finds_you_late_for: Default::default(),
        wants_new_leader: false,
        has_backlog: false,
        ..pulse
    };
    (Header { counts: false, you_stored: Position::default(), ..header }, pulse)
}

impl Consensus {
    /// In place of [`Consensus::hear`] and [`Consensus::take_pulse`]. No other message of that peer's may be taken.
    pub fn take_foreign_pulse(&mut self, header: Header, pulse: Pulse) {
        let (header, pulse) = strip(header, pulse, (self.id, self.generation));
        if self.hear(header) {
            self.take_pulse(header, pulse);
        }
    }

    /// In place of [`Consensus::header`] and [`Consensus::pulse`], since an earlier release would believe those.
    pub fn foreign_pulse(&self, to: ReplicaId) -> (Header, Pulse) {
        let generation = self.peers.get(&to).map(|peer| peer.generation).unwrap_or_default();
        strip(self.header(to), self.pulse(to), (to, generation))
    }
}
