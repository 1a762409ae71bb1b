//! Just enough of an encoded [`Request`] for a gateway to route it.
//!
//! A gateway relays requests as the bytes that it was sent. That is cheaper than decoding them, keeps their memory in
//! proportion to their size, and lets an older gateway pass on fields and calls that only newer replicas know.

use bytes::Bytes;
use prost::{DecodeError, Message, Oneof};

use crate::{Hello, Reached, Request, UnaryCall};

#[derive(Clone, Debug)]
pub struct EncodedRequest {
    pub id: u64,
    pub kind: RequestKind,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RequestKind {
    Hello(Box<Hello>),
    Moved,
    /// With its address.
    Reached(Box<str>),
    /// A call that changes nothing.
    Read,
    /// From a worker that has no session: a request for a job, and a heartbeat or an ending.
    Take,
    AttemptReport,
    /// Submits a transaction.
    Transaction,
    /// Submits one that completes a job.
    Completion,
    /// Any other call, which may be of a kind that this version does not know.
    Write,
    /// A [`UnaryCall`], which is not relayed over a link.
    Unary,
    /// From a shard or a worker, which keeps one id for all its messages.
    ParticipantMessage,
}

/// A [`Request`] whose body is left as bytes. It only routes: a replica acts on what its own decoder finds, and that
/// refuses a request with two bodies.
#[derive(Message)]
struct Outline {
    #[prost(uint64, tag = 1)]
    id: u64,
    #[prost(oneof = "Body", tags = "2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19")]
    body: Option<Body>,
}

#[derive(Oneof)]
enum Body {
    #[prost(bytes = "bytes", tag = 2)]
    Hello(Bytes),
    #[prost(bytes = "bytes", tag = 3)]
    SubmitTransaction(Bytes),
    #[prost(bytes = "bytes", tag = 4)]
    GetTransaction(Bytes),
    #[prost(bytes = "bytes", tag = 5)]
    SubmitJob(Bytes),
    #[prost(bytes = "bytes", tag = 6)]
    GetJob(Bytes),
    #[prost(bytes = "bytes", tag = 7)]
    CancelJob(Bytes),
    #[prost(bytes = "bytes", tag = 8)]
    OpenShard(Bytes),
    #[prost(bytes = "bytes", tag = 9)]
    ShardReport(Bytes),
    #[prost(bytes = "bytes", tag = 10)]
    OpenWorker(Bytes),
    #[prost(bytes = "bytes", tag = 11)]
    WorkerReport(Bytes),
    #[prost(bytes = "bytes", tag = 12)]
    Inventory(Bytes),
    #[prost(bytes = "bytes", tag = 13)]
    Moved(Bytes),
    #[prost(bytes = "bytes", tag = 14)]
    Reached(Bytes),
    #[prost(bytes = "bytes", tag = 15)]
    Unary(Bytes),
    #[prost(bytes = "bytes", tag = 16)]
    TakeJob(Bytes),
    #[prost(bytes = "bytes", tag = 17)]
    ReportAttempt(Bytes),
    #[prost(bytes = "bytes", tag = 18)]
    DoomBranch(Bytes),
    #[prost(bytes = "bytes", tag = 19)]
    AskAboutBranch(Bytes),
}

/// The way from a `SubmitTransactionRequest` to its `completes`.
#[derive(Message)]
struct SubmissionOutline {
    #[prost(message, optional, tag = 1)]
    transaction: Option<TransactionOutline>,
}

#[derive(Message)]
struct TransactionOutline {
    #[prost(message, optional, tag = 4)]
    completes: Option<()>,
}

/// What the four requests that can wait have in common.
#[derive(Message)]
struct WaitOutline {
    #[prost(uint64, optional, tag = 3)]
    wait_ms: Option<u64>,
}

/// One that cannot be read is left for the replica to refuse.
fn completes_a_job(submission: Bytes) -> bool {
    SubmissionOutline::decode(submission).is_ok_and(|it| it.transaction.is_some_and(|it| it.completes.is_some()))
}

impl EncodedRequest {
    pub fn read(bytes: Bytes) -> Result<Self, DecodeError> {
        let Outline { id, body } = Outline::decode(bytes.clone())?;
        let kind = match body {
            Some(Body::Hello(hello)) => RequestKind::Hello(Box::new(Hello::decode(hello)?)),
            Some(Body::Moved(_)) => RequestKind::Moved,
            Some(Body::Reached(reached)) => RequestKind::Reached(Reached::decode(reached)?.address.into()),
            Some(Body::Unary(_)) => RequestKind::Unary,
            Some(Body::TakeJob(_)) => RequestKind::Take,
            Some(Body::ReportAttempt(_)) => RequestKind::AttemptReport,
            Some(Body::GetTransaction(_) | Body::GetJob(_)) => RequestKind::Read,
            Some(Body::SubmitTransaction(it)) if completes_a_job(it.clone()) => RequestKind::Completion,
            Some(Body::SubmitTransaction(_)) => RequestKind::Transaction,
            Some(Body::SubmitJob(_) | Body::CancelJob(_) | Body::DoomBranch(_) | Body::AskAboutBranch(_)) | None => {
                RequestKind::Write
            }
            Some(
                Body::OpenShard(_)
                | Body::ShardReport(_)
                | Body::OpenWorker(_)
                | Body::WorkerReport(_)
                | Body::Inventory(_),
            ) => RequestKind::ParticipantMessage,
        };
        Ok(Self { id, kind, bytes })
    }

    /// How long an encoded request says that its caller will wait, if it says.
    pub fn wait_ms(bytes: &Bytes) -> Option<u64> {
        match Outline::decode(bytes.clone()).ok()?.body? {
            Body::SubmitTransaction(it) | Body::GetTransaction(it) | Body::SubmitJob(it) | Body::GetJob(it) => {
                WaitOutline::decode(it).ok()?.wait_ms
            }
            _ => None,
        }
    }
}

impl UnaryCall {
    /// Whether its method changes nothing.
    pub fn is_read(&self) -> bool {
        self.method.starts_with("Get") || self.method.starts_with("List")
    }
}

impl From<Request> for EncodedRequest {
    fn from(request: Request) -> Self {
        Self::read(request.encode_to_vec().into()).expect("what was just encoded can be read")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request;

    fn empty_body(tag: u32) -> Vec<u8> {
        let mut bytes = Vec::new();
        prost::encoding::bytes::encode(tag, &Bytes::new(), &mut bytes);
        bytes
    }

    /// The tags come from the whole decoder, so a body that the outline lacks cannot be missed.
    #[test]
    fn the_outline_agrees_with_the_whole_message_on_every_pair_of_bodies() {
        let is_body = |&tag: &u32| Request::decode(&empty_body(tag)[..]).is_ok_and(|request| request.body.is_some());
        let tags = Vec::from_iter((1..1000).filter(is_body));
        assert!(tags.len() >= 18);
        for (first, last) in tags.iter().flat_map(|&first| tags.iter().map(move |&last| (first, last))) {
            let bytes = Bytes::from([vec![8, 7], empty_body(first), empty_body(last)].concat());
            let expected = match Request::decode(bytes.clone()).unwrap().body {
                Some(request::Body::Hello(hello)) => RequestKind::Hello(Box::new(hello)),
                Some(request::Body::Moved(_)) => RequestKind::Moved,
                Some(request::Body::Reached(reached)) => RequestKind::Reached(reached.address.into()),
                Some(request::Body::Unary(_)) => RequestKind::Unary,
                Some(request::Body::TakeJob(_)) => RequestKind::Take,
                Some(request::Body::ReportAttempt(_)) => RequestKind::AttemptReport,
                Some(request::Body::GetJob(_) | request::Body::GetTransaction(_)) => RequestKind::Read,
                Some(request::Body::SubmitTransaction(_)) => RequestKind::Transaction,
                Some(request::Body::SubmitJob(_) | request::Body::CancelJob(_)) | None => RequestKind::Write,
                Some(request::Body::DoomBranch(_) | request::Body::AskAboutBranch(_)) => RequestKind::Write,
                Some(_) => RequestKind::ParticipantMessage,
            };
            let read = EncodedRequest::read(bytes).unwrap();
            assert_eq!((read.id, read.kind), (7, expected), "fields {first} and {last}");
        }
    }
}
