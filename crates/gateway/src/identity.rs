//! Keeps each stream to the cluster that first welcomed its sender, and the live cluster's streams out of a drill.
//! It also keeps a restored cluster's streams from the replicas that it has replaced.

use std::mem;

use gavel_proto::{Code, Hello, LinkStatus, Problem};

use crate::{Gateway, StreamId};

/// As in a `Welcome`.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Identity {
    pub(crate) number: u64,
    pub(crate) is_drill: bool,
}

/// Which clusters a stream will be served by, as in its `Hello`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    identity: u64,
    allows_drill: bool,
    pub(crate) lineage: u64,
}

impl From<&Hello> for Wanted {
    fn from(hello: &Hello) -> Self {
        Self { identity: hello.identity, allows_drill: hello.allows_drill, lineage: hello.lineage }
    }
}

impl Identity {
    pub(crate) fn check(self, Wanted { identity: wanted, allows_drill, .. }: Wanted) -> Result<(), Problem> {
        let own = self.number;
        if own == 0 || own == wanted || (wanted == 0 && (allows_drill || !self.is_drill)) {
            Ok(())
        } else if self.is_drill {
            let detail = "this is a drill, which serves only a program that no other cluster has served, whose \
                          endpoints all answer for the drill, and whose SDK is later than 0.2.0; check the endpoints";
            Err(Problem::new(Code::Conflict, detail))
        } else {
            let detail = format!(
                "this cluster has the name of the one that first served this program, but the identity {own:016x}, \
                 not {wanted:016x}; check the endpoints, or restart the program if it is to change clusters"
            );
            Err(Problem::new(Code::Invalid, detail))
        }
    }
}

impl Gateway {
    pub fn is_in_drill(&self) -> bool {
        self.identity.is_drill
    }

    /// Only this stream is refused. Any caller can name a lineage, so its word must not stop the others.
    pub(crate) fn refuse_for_later_lineage(&mut self, stream: StreamId, id: u64) {
        if !mem::replace(&mut self.has_heard_of_a_restore, true) {
            tracing::warn!(
                "a program says that this cluster has been restored elsewhere; if so, stop these replicas for good, \
                 since work that they take is lost"
            );
        }
        let detail = "this gateway serves replicas from before the restore that this program has seen; it waits for the \
                      restored cluster, unless it is restarted";
        self.refuse_stream(stream, id, Problem::new(Code::NoQuorum, detail));
    }

    /// Learns the identity from the first replica that serves. The host gives it no frame from another cluster after that.
    pub(crate) fn note_identity(&mut self, status: &LinkStatus) {
        let identity = Identity { number: status.identity, is_drill: status.is_drill };
        if identity == self.identity || identity.number == 0 || status.unavailable.is_some() {
            return;
        }
        self.identity = identity;
        for id in self.streams.greeted.clone() {
            let greeting = self.streams.live(id).and_then(|stream| stream.greeting.as_ref());
            if let Some(Err(why)) = greeting.map(|greeting| identity.check(greeting.wanted)) {
                self.refuse_stream(id, 0, why);
            }
        }
    }
}
