//! A replica's end of a gateway's link. A gateway is not trusted: each request is judged by its own sender's token,
//! and validated, before the core sees it.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::BytesMut;
use foldhash::HashMap;
use gavel_core::{
    CallerId,
    handler::{Action, GatewayId, Reply, Request, WorkerCall},
};
use gavel_proto::{
    self as proto, Code, EncodedRequest, LinkPing, LinkReplies, LinkReply, LinkRequest, Problem, RequestKind,
    link_request::Body, reply,
};
use prost::Message;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc},
    time::{MissedTickBehavior, interval},
};
use tokio_stream::StreamExt;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{
    access::{Caller, Policy},
    decode::{self, Frame},
    exchange::garbled,
    link_places::{OWN_PARTICIPANTS, Presence},
    progress::ACKNOWLEDGE_EVERY,
    service::Service,
};
use crate::{
    gateway::{
        GatewayHandle,
        parts::{Arrival, WithParts},
    },
    handle::Stream,
    loops::Spawner,
    meters::{METERS, Source},
    unread::{Replies, Unread},
    wire,
};

/// How many batches of answers to bad requests may be unread before the link's further requests wait.
const UNREAD_REJECTIONS: usize = 16;
/// How often participants whose tokens have lapsed are looked for. Their own messages are refused at once.
const CHECK_TOKENS_EVERY: Duration = Duration::from_millis(250);
/// A frame that takes this long to arrive shows that the gateway's network is full.
const SLOW_FRAME: Duration = Duration::from_millis(250);

type Rejections = mpsc::Sender<Result<LinkReplies, Status>>;

/// Checks a link's requests, and passes them to the core.
struct Reader {
    service: Arc<Service>,
    policy: Policy,
    /// Whose token opened the link. Absent for the replica's own gateway.
    gateway: Option<Caller>,
    is_greeted: bool,
    last_call: u64,
    last_participant: u64,
    last_ping: Option<(u64, LinkPing)>,
    stream: Stream,
    /// After the stream, so that the core hears of this link's end before that of the next in its place begins.
    place: Option<OwnedSemaphorePermit>,
    presence: Arc<Presence>,
    rejections: Rejections,
    /// Whose token the link gave last.
    caller: Result<Caller, Problem>,
    participants: HashMap<u64, Participant>,
}

struct Participant {
    /// Whose token came with its first message.
    caller: Caller,
    _shared_place: Option<OwnedSemaphorePermit>,
}

/// What to pass to the core of one batch, and what to answer at once.
#[derive(Default)]
struct Batch {
    accepted: Vec<(u64, Request)>,
    refused: Vec<(u64, Problem)>,
    /// Whose the latest accepted request is.
    caller: CallerId,
}

fn closed() -> Status {
    let detail = "the replica has closed the link, because it is stopping or its replies were not being read";
    Problem::new(Code::Recovering, detail).into()
}

/// A gateway keeps a call as it was sent, with any fields that mean nothing here, for as long as it waits.
fn weigh(mut request: Request, bytes: usize) -> Result<Request, Problem> {
    if let Request::Call(call) = &mut request {
        if matches!(call.action, Action::Read) && bytes > proto::limits::READ_BYTES {
            return Err(Problem::read_too_large());
        }
        call.relayed_bytes = bytes;
    }
    Ok(request)
}

fn wait_of(request: &mut Request) -> Option<&mut Duration> {
    match request {
        Request::Call(call) => Some(&mut call.wait),
        Request::WorkerCall(call) => match &mut **call {
            WorkerCall::Take(take) => Some(&mut take.wait),
            WorkerCall::Report(..) => None,
        },
        _ => None,
    }
}

fn connect(service: Arc<Service>, policy: Policy, gateway: Option<Caller>) -> (Reader, Frames) {
    let (stream, replies) = service.core.open_stream();
    let (rejections, rejected) = mpsc::channel(UNREAD_REJECTIONS);
    let reader = Reader {
        service: service.clone(),
        caller: policy.identify_token(None),
        policy,
        gateway,
        is_greeted: false,
        last_call: 0,
        last_participant: 0,
        last_ping: None,
        stream,
        place: None,
        presence: Presence::new(),
        rejections,
        participants: HashMap::default(),
    };
    (reader, Frames { service, replies, rejected, buffer: BytesMut::new(), reader: None })
}

/// Serves a gateway in another process.
pub(super) fn open(service: Arc<Service>, policy: Policy, gateway: Caller, requests: Streaming<Frame>) -> Frames {
    let (mut reader, mut frames) = connect(service, policy, Some(gateway.clone()));
    let (presence, rejections) = (reader.presence.clone(), reader.rejections.clone());
    let task = Spawner::current().neighbour().spawn(async move {
        let outcome = tokio::select! {
            biased;
            why = gateway.lapse() => Err(why.into()),
            () = presence.must_leave.notified() => {
                let detail = "a newer link has taken this one's place; give each gateway a name of its own";
                Err(Problem::new(Code::Overloaded, detail).into())
            }
            outcome = reader.read_remote(requests) => outcome.map_err(|status| garbled(status).into()),
        };
        drop(presence);
        // The reason goes before the end of the replies, but a gateway that reads nothing must not keep what it holds.
        let unsent = outcome.err().and_then(|status| rejections.try_send(Err(status)).err());
        drop(reader);
        if let Some(unsent) = unsent {
            let _ = rejections.send(unsent.into_inner()).await;
        }
    });
    frames.reader = Some(AbortOnDropHandle::new(task));
    frames
}

/// Serves this replica's own gateway, whose frames are never encoded. Never returns.
pub(super) async fn serve_embedded(service: Arc<Service>, policy: Policy, gateway: GatewayHandle, spawner: Spawner) {
    loop {
        let (mut reader, mut replies) = connect(service.clone(), policy.clone(), None);
        let link = gateway.open_link();
        let mut requests = link.frames();
        // Each direction has a task of its own, so that they and the handler can use three cores.
        let _reader = AbortOnDropHandle::new(spawner.spawn(async move {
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
        let writer = spawner.clone().neighbour().spawn(async move {
            while let Some(Ok(frame)) = replies.next().await {
                link.take_frame(frame);
            }
            link.close();
        });
        writer.await.expect("a panic ends the process");
        tokio::time::sleep(gavel_gateway::TICK).await;
    }
}

impl Reader {
    async fn read_remote(&mut self, requests: Streaming<Frame>) -> Result<(), Status> {
        let (mut requests, mut acknowledge_at) = (WithParts::new(requests), Instant::now());
        let mut mid_frame_since = None;
        let mut checks = interval(CHECK_TOKENS_EVERY);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                arrival = requests.next() => match arrival {
                    Some(Arrival::Whole(frame)) => {
                        mid_frame_since = None;
                        self.take_encoded(frame?).await?;
                    }
                    Some(Arrival::Part) if Instant::now() >= acknowledge_at => {
                        acknowledge_at = Instant::now() + ACKNOWLEDGE_EVERY;
                        // With no room, the gateway has frames to read as it is.
                        let _ = self.rejections.try_send(Ok(LinkReplies::default()));
                        if mid_frame_since.get_or_insert_with(Instant::now).elapsed() > SLOW_FRAME {
                            self.report_congestion().await?;
                        }
                    }
                    Some(Arrival::Part) => {}
                    None => return Ok(()),
                },
                _ = checks.tick() => self.release_lapsed().await?,
            }
        }
    }

    /// The gateway cannot say so itself, since its pings wait behind the frame, as do its workers' heartbeats.
    async fn report_congestion(&mut self) -> Result<(), Status> {
        self.presence.note_heard();
        let ping = self.last_ping.map(|(id, ping)| (id, wire::link_ping(LinkPing { is_congested: true, ..ping })));
        self.pass_on(Batch { accepted: Vec::from_iter(ping), ..Batch::default() }, 0).await
    }

    async fn take_encoded(&mut self, mut frame: Frame) -> Result<(), Status> {
        self.presence.note_heard();
        while frame.items() > 0 {
            let batch = frame.take_batch()?;
            let bytes = batch.bytes();
            self.take(batch.read_items(LinkRequest::decode)?, bytes).await?;
        }
        Ok(())
    }

    /// An error ends the link.
    async fn take(&mut self, items: Vec<LinkRequest>, bytes: usize) -> Result<(), Status> {
        let mut batch = Batch { accepted: Vec::with_capacity(items.len()), ..Batch::default() };
        for LinkRequest { id, token, body, waited_ms } in items {
            if let Some(token) = token {
                self.caller = self.policy.identify_token(Some(&token));
            }
            match self.check(id, body)? {
                Ok(mut request) => {
                    if let Some(wait) = wait_of(&mut request) {
                        *wait = wait.saturating_sub(Duration::from_millis(waited_ms.into()));
                    }
                    if let (Request::Hello(hello), Some(gateway)) = (&request, &self.gateway) {
                        self.place =
                            Some(self.service.links.take(hello.name.clone(), gateway.token(), &self.presence).await);
                    }
                    let caller = self.caller_of(id, &request);
                    if let Some(caller) = caller.filter(|&caller| caller != batch.caller) {
                        batch.caller = caller;
                        batch.accepted.push((id, Request::From(caller)));
                    }
                    batch.accepted.push((id, request));
                }
                Err(problem) => batch.refused.push((id, problem)),
            }
        }
        self.pass_on(batch, bytes).await
    }

    /// Whose token an accepted request was judged by, if any.
    fn caller_of(&self, id: u64, request: &Request) -> Option<CallerId> {
        match request {
            Request::Call(_) | Request::Departure(_) => self.caller.as_ref().ok().map(Caller::id),
            _ => self.participants.get(&id).map(|participant| participant.caller.id()),
        }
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
            Some(Body::Ping(ping)) => {
                self.last_ping = Some((id, ping));
                Ok(wire::link_ping(ping))
            }
            Some(Body::More(_)) => Ok(Request::More),
            Some(Body::Departure(departure)) => {
                let names = self.caller.as_ref().map_err(Problem::clone).and_then(Caller::worker_names);
                names.map(|names| wire::link_departure(departure, names))
            }
            Some(Body::Release(_)) => {
                self.participants.remove(&id);
                Ok(Request::Release)
            }
            Some(Body::Request(request)) => {
                // Before the rest is decoded, so that a participant's token is noted even if its first message is bad.
                let outline = EncodedRequest::read(request.clone());
                let is_participants = outline.is_ok_and(|outline| outline.kind == RequestKind::ParticipantMessage);
                let caller = if is_participants {
                    self.participant(id)?
                } else {
                    self.caller.as_ref().cloned().map_err(Problem::clone)
                };
                let checked = caller.and_then(|caller| {
                    caller.why_lapsed().map_or(Ok(()), Err)?;
                    let bytes = request.len();
                    let proto::Request { body, lineage, is_key_new, .. } = decode::relayed(request)?;
                    let mut request = caller.request(body, &self.service.sender.cluster)?;
                    if let Request::Call(call) = &mut request {
                        call.bind(lineage, is_key_new);
                        self.service.lost_keys.bind(call);
                    }
                    self.service.vet_branches(&caller, &request, bytes)?;
                    weigh(request, bytes)
                });
                // Refusing only this call would read as a refusal of the earlier one, which may yet take effect.
                if matches!(checked, Ok(Request::Call(_) | Request::WorkerCall(_)))
                    && id <= std::mem::replace(&mut self.last_call, id)
                {
                    let detail = format!("a call has id {id}, and each call's must be higher than the last one's");
                    return Err(Problem::new(Code::Invalid, detail));
                }
                checked
            }
            None => {
                METERS.note_dropped(Source::Gateway);
                Err(Problem::new(Code::Invalid, "this item is newer than this replica; upgrade the cluster"))
            }
        })
    }

    /// Whose token a participant's message is judged by. The outer error ends the link.
    fn participant(&mut self, id: u64) -> Result<Result<Caller, Problem>, Problem> {
        if let Some(known) = self.participants.get(&id) {
            return Ok(Ok(known.caller.clone()));
        }
        // An id is never given to another token, since a claim that was made under it may yet be granted.
        if id <= self.last_participant {
            let detail = "this participant's token was refused, or it has been released; connect again";
            return Ok(Err(Problem::new(Code::Unauthenticated, detail)));
        }
        self.last_participant = id;
        let caller = self.caller.clone().and_then(|caller| caller.check_participant().map(|()| caller));
        if let Ok(caller) = &caller {
            let is_beyond_own = self.gateway.is_some() && self.participants.len() >= OWN_PARTICIPANTS;
            let place = is_beyond_own.then(|| self.service.links.participants.clone().try_acquire_owned()).transpose();
            let full = |_| Problem::new(Code::Overloaded, "this replica's links have too many participants");
            self.participants.insert(id, Participant { caller: caller.clone(), _shared_place: place.map_err(full)? });
        }
        Ok(caller)
    }

    async fn release_lapsed(&mut self) -> Result<(), Status> {
        let mut batch = Batch::default();
        self.participants.retain(|&id, participant| {
            let Some(why) = participant.caller.why_lapsed() else { return true };
            batch.accepted.push((id, Request::Release));
            batch.refused.push((id, why));
            false
        });
        self.pass_on(batch, 0).await
    }

    async fn pass_on(&mut self, Batch { accepted, refused, .. }: Batch, bytes: usize) -> Result<(), Status> {
        if !accepted.is_empty() {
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
            LinkReply::from(proto::Reply { id, body: Some(reply::Body::Problem(problem)) })
        };
        let frame = LinkReplies { items: refused.into_iter().map(reject).collect(), ..LinkReplies::default() };
        self.rejections.send(Ok(frame)).await.map_err(|_| closed())
    }
}

/// The frames that a replica sends on a link.
pub(super) struct Frames {
    service: Arc<Service>,
    replies: Arc<Unread>,
    rejected: mpsc::Receiver<Result<LinkReplies, Status>>,
    buffer: BytesMut,
    reader: Option<AbortOnDropHandle<()>>,
}

impl tokio_stream::Stream for Frames {
    type Item = Result<LinkReplies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        // Or a long backlog would keep its thread from every other task.
        std::task::ready!(tokio::task::coop::poll_proceed(cx)).made_progress();
        if let Poll::Ready(Some(rejection)) = self.rejected.poll_recv(cx) {
            return Poll::Ready(Some(rejection));
        }
        let Some(Replies { items, status, directory }) = std::task::ready!(self.replies.poll(cx)) else {
            // The reader gives its reason before it closes the stream.
            return Poll::Ready(Some(self.rejected.try_recv().unwrap_or_else(|_| Err(closed()))));
        };
        for (_, reply) in &items {
            if let Reply::Refused(why) = reply {
                METERS.note_refusal(&wire::problem(why.clone()));
            }
        }
        let Self { service, buffer, .. } = &mut *self;
        let sender = &service.sender;
        let mut frame = sender.link_frame(status, directory.as_deref());
        frame.items.extend(items.iter().map(|(id, reply)| sender.link_reply(*id, reply, buffer)));
        Poll::Ready(Some(Ok(frame)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_link_has_room_for_some_participants_and_all_share_the_rest() {
        let (service, _events, _directory) = crate::api::tests::service();
        let open = || connect(service.clone(), Policy::Insecure, Some(Caller::UNRESTRICTED)).0;
        let fill = |link: &mut Reader| (1..600_000).take_while(|&id| link.participant(id).is_ok()).count();
        let (mut first, mut second) = (open(), open());
        assert_eq!([fill(&mut first), fill(&mut second)], [4096 + 524_288, 4096]);
        drop(first);
        assert_eq!(fill(&mut open()), 4096 + 524_288);
    }
}
