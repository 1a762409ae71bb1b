//! A gateway passes on what participants and their home replica say to each other, and adds or changes nothing.

use std::collections::BTreeMap;

use gavel_gateway::StreamId;
use gavel_proto::{LinkReplies, LinkRequests, Replies, Request, link_request, reply, request};
use prost::Message;

/// Watches one run of one gateway.
#[derive(Default)]
pub(crate) struct RelayReferee {
    /// The work that has come on a link while that was the home's.
    from_home: Vec<reply::Body>,
    /// For each stream, the place in `from_home` after the last work that it was sent.
    places: BTreeMap<StreamId, usize>,
    /// The participants' messages that have not been passed on.
    from_participants: Vec<request::Body>,
    /// All that each stream has said. Streams take turns, so only each one's messages are in order.
    said: BTreeMap<StreamId, Vec<request::Body>>,
    /// For each participant on the links, the streams that could be its own, and the place that it has reached in each.
    sources: BTreeMap<u64, Vec<(StreamId, usize)>>,
}

fn is_work(body: &reply::Body) -> bool {
    matches!(body, reply::Body::Deliveries(_) | reply::Body::Assignments(_) | reply::Body::SessionOpened(_))
}

fn is_participants(body: &request::Body) -> bool {
    use request::Body::{Inventory, OpenShard, OpenWorker, ShardReport, WorkerReport};
    matches!(body, OpenShard(_) | ShardReport(_) | Inventory(_) | OpenWorker(_) | WorkerReport(_))
}

impl RelayReferee {
    pub(crate) fn work_in(frame: &LinkReplies) -> Vec<reply::Body> {
        let bodies = frame.items.iter().filter_map(|item| item.decoded().expect("it is a reply").body);
        bodies.filter(is_work).collect()
    }

    pub(crate) fn note_work_from_home(&mut self, work: Vec<reply::Body>) {
        self.from_home.extend(work);
    }

    pub(crate) fn note_stream(&mut self, stream: StreamId) {
        self.places.insert(stream, self.from_home.len());
    }

    pub(crate) fn note_request(&mut self, stream: StreamId, request: &Request) {
        if let Some(body) = request.body.as_ref().filter(|body| is_participants(body)) {
            self.from_participants.push(body.clone());
            self.said.entry(stream).or_default().push(body.clone());
        }
    }

    /// Checks a frame as it leaves for a stream.
    pub(crate) fn check_replies(&mut self, stream: StreamId, frame: &Replies) {
        for body in frame.items.iter().flat_map(|reply| &reply.body).filter(|body| is_work(body)) {
            let place = self.places.get_mut(&stream).expect("the stream was opened");
            let found = self.from_home[*place..].iter().position(|sent| sent == body);
            let Some(skipped) = found else {
                panic!("a gateway must pass on only its home's work, unchanged and in order, and not {body:?}");
            };
            *place += skipped + 1;
        }
    }

    /// Checks a frame as it leaves for a replica.
    pub(crate) fn check_requests(&mut self, frame: &LinkRequests) {
        for item in &frame.items {
            if let Some(link_request::Body::Request(encoded)) = &item.body
                && let Some(body) = &Request::decode(encoded.clone()).expect("it is a request").body
                && is_participants(body)
            {
                let Some(place) = self.from_participants.iter().rposition(|said| said == body) else {
                    panic!("a gateway must never speak for a participant, and has said {body:?}");
                };
                self.from_participants.remove(place);
                let any_stream = || self.said.keys().map(|&stream| (stream, 0)).collect();
                let sources = self.sources.entry(item.id).or_insert_with(any_stream);
                sources.retain_mut(|(stream, place)| {
                    let skipped = self.said[stream][*place..].iter().position(|said| said == body);
                    skipped.map(|skipped| *place += skipped + 1).is_some()
                });
                assert!(!sources.is_empty(), "a gateway must never speak for a participant out of order: {body:?}");
            }
        }
    }
}
