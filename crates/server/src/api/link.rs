//! A replica's end of a gateway's link. A gateway is not trusted: each request is judged by its own sender's token,
//! and validated, before the core sees it.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use gavel_core::handler::{GatewayId, Request};
use gavel_proto::{
    self as proto, Code, EncodedRequest, LinkReplies, LinkReply, LinkRequest, Problem, RequestKind, limits,
    link_request::Body, reply,
};
use prost::Message;
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval},
};
use tokio_stream::StreamExt;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{
    access::{Caller, Policy},
    decode::{self, Frame},
    exchange::garbled,
    service::Service,
    stopwatches::Stopwatches,
};
use crate::{
    gateway::GatewayHandle,
    handle::{Replies, Stream},
    meters::METERS,
    wire,
};

/// How many batches of answers to bad requests may be unread before the link's further requests wait.
const UNREAD_REJECTIONS: usize = 16;
const MOST_PARTICIPANTS: usize = 1 << 18;
/// How often participants whose tokens have lapsed are looked for. Their own messages are refused at once.
const CHECK_TOKENS_EVERY: Duration = Duration::from_millis(250);

type Rejections = mpsc::Sender<Result<LinkReplies, Status>>;

/// Checks a link's requests, and passes them to the core.
struct Reader {
    service: Arc<Service>,
    policy: Policy,
    /// Whose token opened the link. Absent for the replica's own gateway.
    gateway: Option<Caller>,
    is_greeted: bool,
    last_call: u64,
    stream: Stream,
    rejections: Rejections,
    stopwatches: Arc<Stopwatches>,
    /// Whose token the link gave last.
    caller: Result<Caller, Problem>,
    /// Whose token came with the first message of each participant.
    participants: HashMap<u64, Result<Caller, Problem>>,
}

/// What to pass to the core of one batch, and what to answer at once.
#[derive(Default)]
struct Batch {
    accepted: Vec<(u64, Request)>,
    refused: Vec<(u64, Problem)>,
}

fn closed() -> Status {
    let detail = "the replica has closed the link, because it is stopping or its replies were not being read";
    Problem::new(Code::Recovering, detail).into()
}

fn connect(service: Arc<Service>, policy: Policy, gateway: Option<Caller>) -> (Reader, Frames) {
    let (stream, replies) = service.core.open_stream();
    let (rejections, rejected) = mpsc::channel(UNREAD_REJECTIONS);
    let stopwatches = Arc::new(Stopwatches::default());
    let reader = Reader {
        service: service.clone(),
        caller: policy.identify_token(None),
        policy,
        gateway,
        is_greeted: false,
        last_call: 0,
        stream,
        rejections,
        stopwatches: stopwatches.clone(),
        participants: HashMap::default(),
    };
    (reader, Frames { service, stopwatches, replies, rejected, ready: Replies::default(), reader: None })
}

/// Serves a gateway in another process.
pub(super) fn open(service: Arc<Service>, policy: Policy, gateway: Caller, requests: Streaming<Frame>) -> Frames {
    let (mut reader, mut frames) = connect(service, policy, Some(gateway.clone()));
    let task = tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            why = gateway.lapse() => Err(why.into()),
            outcome = reader.read_remote(requests) => outcome.map_err(|status| garbled(status).into()),
        };
        if let Err(status) = outcome {
            let _ = reader.rejections.send(Err(status)).await;
        }
    });
    frames.reader = Some(AbortOnDropHandle::new(task));
    frames
}

/// Serves this replica's own gateway, whose frames are never encoded. Never returns.
pub(super) async fn serve_embedded(service: Arc<Service>, policy: Policy, gateway: GatewayHandle) {
    loop {
        let (mut reader, mut replies) = connect(service.clone(), policy.clone(), None);
        let link = gateway.open_link();
        let mut requests = link.frames();
        // A task of its own, so that the two directions can use two cores.
        let _reader = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut checked_at = Instant::now();
            while let Some(frame) = requests.next().await {
                let bytes = frame.encoded_len();
                reader.take(frame.items, bytes).await?;
                if checked_at.elapsed() > CHECK_TOKENS_EVERY {
                    checked_at = Instant::now();
                    reader.release_lapsed().await?;
                }
            }
            Ok::<(), Status>(())
        }));
        while let Some(Ok(frame)) = replies.next().await {
            link.take_frame(frame);
        }
        link.close();
        tokio::time::sleep(gavel_gateway::TICK).await;
    }
}

impl Reader {
    async fn read_remote(&mut self, mut requests: Streaming<Frame>) -> Result<(), Status> {
        let mut checks = interval(CHECK_TOKENS_EVERY);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                frame = requests.message() => match frame? {
                    Some(frame) => self.take_encoded(frame).await?,
                    None => return Ok(()),
                },
                _ = checks.tick() => self.release_lapsed().await?,
            }
        }
    }

    async fn take_encoded(&mut self, mut frame: Frame) -> Result<(), Status> {
        while frame.items() > 0 {
            let batch = frame.take_batch()?;
            let bytes = batch.bytes();
            self.take(batch.read_items(LinkRequest::decode)?, bytes).await?;
        }
        Ok(())
    }

    /// An error ends the link.
    async fn take(&mut self, items: Vec<LinkRequest>, bytes: usize) -> Result<(), Status> {
        let mut batch = Batch { accepted: Vec::with_capacity(items.len()), refused: Vec::new() };
        for LinkRequest { id, token, body, waited_ms } in items {
            if let Some(token) = token {
                self.caller = self.policy.identify_token(Some(&token));
            }
            match self.check(id, body)? {
                Ok(mut request) => {
                    if let Request::Call(call) = &mut request {
                        call.wait = call.wait.saturating_sub(Duration::from_millis(waited_ms.into()));
                    }
                    batch.accepted.push((id, request));
                }
                Err(problem) => batch.refused.push((id, problem)),
            }
        }
        self.pass_on(batch, bytes).await
    }

    /// The outer error ends the link, and the inner one refuses this request.
    fn check(&mut self, id: u64, body: Option<Body>) -> Result<Result<Request, Problem>, Problem> {
        let is_hello = matches!(body, Some(Body::Hello(_)));
        if is_hello == std::mem::replace(&mut self.is_greeted, true) {
            return Err(Problem::new(Code::Invalid, "a link must begin with a hello, and have only one"));
        }
        Ok(match body {
            Some(Body::Hello(hello)) => {
                if let Some(gateway) = &self.gateway {
                    gateway.check_name(&hello.name)?;
                }
                let gateway = wire::link_hello(hello, &self.service.sender.cluster)?;
                Ok(Request::Hello(GatewayId { is_embedded: self.gateway.is_none(), ..gateway }))
            }
            Some(Body::Ping(ping)) => Ok(wire::link_ping(ping)),
            Some(Body::More(_)) => Ok(Request::More),
            Some(Body::Release(_)) => {
                self.participants.remove(&id);
                self.stopwatches.cancel(id);
                Ok(Request::Release)
            }
            Some(Body::Request(request)) => {
                let checked = self.check_relayed(id, request);
                // Refusing only this call would read as a refusal of the earlier one, which may yet take effect.
                if matches!(checked, Ok(Request::Call(_))) && id <= std::mem::replace(&mut self.last_call, id) {
                    let detail = format!("a call has id {id}, and each call's must be higher than the last one's");
                    return Err(Problem::new(Code::Invalid, detail));
                }
                checked
            }
            None => Err(Problem::new(Code::Invalid, "this item is newer than this replica; upgrade the cluster")),
        })
    }

    fn check_relayed(&mut self, id: u64, request: Bytes) -> Result<Request, Problem> {
        // Before the rest is decoded, so that a participant's token is noted even if its first message is bad.
        let outline = EncodedRequest::read(request.clone());
        let is_participants = outline.is_ok_and(|outline| outline.kind == RequestKind::ParticipantMessage);
        if is_participants && !self.participants.contains_key(&id) {
            if self.participants.len() >= MOST_PARTICIPANTS {
                return Err(Problem::new(Code::TooLarge, "this link has too many participants; add gateways"));
            }
            self.participants.insert(id, self.caller.clone());
        }
        let caller = if is_participants { &self.participants[&id] } else { &self.caller };
        let caller = caller.as_ref().map_err(Problem::clone)?;
        caller.why_lapsed().map_or(Ok(()), Err)?;
        caller.request(decode::relayed(request)?, &self.service.sender.cluster)
    }

    async fn release_lapsed(&mut self) -> Result<(), Status> {
        let mut batch = Batch::default();
        for (&id, caller) in &mut self.participants {
            if let Some(why) = caller.as_ref().ok().and_then(Caller::why_lapsed) {
                *caller = Err(why.clone());
                batch.accepted.push((id, Request::Release));
                batch.refused.push((id, why));
            }
        }
        self.pass_on(batch, 0).await
    }

    async fn pass_on(&mut self, Batch { accepted, refused }: Batch, bytes: usize) -> Result<(), Status> {
        if !accepted.is_empty() {
            self.stopwatches.start(&accepted, Instant::now());
            let share = self.stream.reserve(accepted.len(), bytes).await;
            if !self.stream.send(accepted, share) {
                return Err(closed());
            }
        }
        if refused.is_empty() {
            return Ok(());
        }

        let reject = |(id, problem): (u64, Problem)| {
            METERS.note_refusal(&problem);
            let reply = proto::Reply { id, body: Some(reply::Body::Problem(problem)) };
            LinkReply { reply: Some(reply), ..LinkReply::default() }
        };
        let frame = LinkReplies { items: refused.into_iter().map(reject).collect(), ..LinkReplies::default() };
        self.rejections.send(Ok(frame)).await.map_err(|_| closed())
    }
}

/// The frames that a replica sends on a link.
pub(super) struct Frames {
    service: Arc<Service>,
    stopwatches: Arc<Stopwatches>,
    replies: mpsc::Receiver<Replies>,
    rejected: mpsc::Receiver<Result<LinkReplies, Status>>,
    /// Taken from the core, and left over from the last frame.
    ready: Replies,
    reader: Option<AbortOnDropHandle<()>>,
}

impl tokio_stream::Stream for Frames {
    type Item = Result<LinkReplies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Poll::Ready(Some(rejection)) = self.rejected.poll_recv(cx) {
            return Poll::Ready(Some(rejection));
        }
        if self.ready.items.is_empty() {
            match std::task::ready!(self.replies.poll_recv(cx)) {
                Some(replies) => self.ready = replies,
                None => return Poll::Ready(Some(Err(closed()))),
            }
        }

        let Self { service, ready, stopwatches, .. } = &mut *self;
        let mut frame = service.sender.link_frame(ready.status.take(), ready.directory.take().as_deref());
        let mut bytes = 0;
        while bytes < limits::FRAME_TARGET_BYTES
            && let Some((id, reply)) = ready.items.pop_front()
        {
            let item = service.sender.link_reply(id, reply);
            bytes += item.encoded_len();
            frame.items.push(item);
        }
        stopwatches.stop(frame.items.iter().filter_map(|item| item.reply.as_ref()));
        if ready.items.is_empty() {
            // An idle link must not keep its share of the allowance for large answers.
            *ready = Replies::default();
        }
        Poll::Ready(Some(Ok(frame)))
    }
}
