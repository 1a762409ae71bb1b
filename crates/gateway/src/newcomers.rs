//! Keeps an embedded gateway to the cluster's limit on streams.
//!
//! Its replica says how many it may hold. A newcomer beyond that waits for its greeting, until the replica has learned
//! whether the others have taken the rest of the room. `journal/bugs/a-crowd-passed-the-limit.md` has the reasons.

use gavel_proto::{Code, Hello, Problem};

use crate::{Gateway, StreamId};

impl Gateway {
    pub(crate) fn take_hello(&mut self, from: StreamId, id: u64, hello: Hello) {
        if let Err(why) = self.check_hello(&hello) {
            self.refuse_stream(from, id, why);
        } else if hello.is_newcomer.unwrap_or(hello.cluster.is_empty()) && !self.streams.greeted.contains(&from) {
            self.newcomers.insert(from, (id, hello));
            self.answer_newcomers();
        } else {
            self.newcomers.remove(&from);
            self.greet(from, id, hello);
        }
    }

    pub(crate) fn answer_newcomers(&mut self) {
        while (self.is_at_stream_limit() || self.most_streams().is_none_or(|most| self.streams.greeted.len() < most))
            && let Some((stream, (id, hello))) = self.newcomers.pop_first()
        {
            if self.is_at_stream_limit() {
                self.refuse_stream(stream, id, self.no_room());
            } else {
                let is_lifted = self.settings.is_embedded && self.most_streams().is_none();
                self.counters.unlimited_newcomers += u64::from(is_lifted);
                self.greet(stream, id, hello);
            }
        }
    }

    pub(crate) fn is_at_stream_limit(&self) -> bool {
        self.most_streams() == Some(0)
    }

    fn most_streams(&self) -> Option<usize> {
        Some(self.home_status()?.most_embedded_streams? as usize)
    }

    fn no_room(&self) -> Problem {
        let detail = "the replicas hold as many connections as --max-embedded-streams allows; run `gavel gateway`, \
                      and connect to that instead";
        // A standalone gateway may be among the caller's endpoints.
        let holds_everywhere = self.home_link().is_some_and(|link| link.directory.gateways.is_empty());
        Problem { holds_everywhere, ..Problem::new(Code::Overloaded, detail) }
    }

    pub(crate) fn refuse_stream(&mut self, stream: StreamId, id: u64, why: Problem) {
        self.reject(stream, id, why.clone());
        self.streams.end(stream, why);
    }
}
