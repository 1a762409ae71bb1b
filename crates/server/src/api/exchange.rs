//! The streaming call: frames of requests in, frames of replies out.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Instant,
};

use gavel_core::front::{District, Reply, Request, Terms};
use gavel_proto::{self as proto, limits, reply::Body};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{access::Caller, decode::Frame, service::Service, stopwatches::Stopwatches};
use crate::{
    handle::{Replies, Stream},
    meters::METERS,
};

/// How many answers to bad requests may be unread before the stream's further requests wait.
const UNREAD_PROBLEMS: usize = 64;

pub(super) fn open(service: Arc<Service>, caller: Caller, district: District, requests: Streaming<Frame>) -> Frames {
    let (stream, replies) = service.core.open_stream();
    let (rejections, rejected) = mpsc::channel(UNREAD_PROBLEMS);
    let stopwatches = Arc::new(Stopwatches::default());
    let (reading, timing) = (service.clone(), stopwatches.clone());
    let reader = tokio::spawn(async move {
        tokio::select! {
            biased;
            why = caller.lapse() => drop(rejections.try_send(Err(why.into()))),
            outcome = read(&reading, &caller, district, requests, &stream, &rejections, &timing) => {
                if let Err(status) = outcome {
                    let _ = rejections.send(Err(status)).await;
                }
            }
        }
    });
    Frames { service, stopwatches, replies, rejected, ready: Replies::default(), terms: Terms::default(), reader }
}

async fn read(
    service: &Service,
    caller: &Caller,
    district: District,
    mut requests: Streaming<Frame>,
    stream: &Stream,
    rejections: &mpsc::Sender<Result<proto::Reply, Status>>,
    stopwatches: &Stopwatches,
) -> Result<(), Status> {
    while let Some(mut frame) = requests.message().await? {
        let read_at = Instant::now();
        while frame.items() > 0 {
            let mut batch = frame.take_batch()?;
            // First, so that a stream that must wait holds only the bytes that it sent.
            let share = stream.reserve(batch.items(), batch.bytes()).await;
            let (mut accepted, mut refused) = (Vec::with_capacity(batch.items()), Vec::new());
            let mut is_welcome = true;
            while is_welcome && let Some((id, body)) = batch.decode_next()? {
                let is_hello = matches!(body, Ok(Some(proto::request::Body::Hello(_))));
                match body.and_then(|body| caller.request(body, &service.sender.cluster)) {
                    Ok(Request::Hello { leader_only, movable, .. }) => {
                        accepted.push((id, Request::Hello { leader_only, movable, district }))
                    }
                    Ok(request) => accepted.push((id, request)),
                    Err(problem) => {
                        refused.push((id, problem));
                        is_welcome = !is_hello;
                    }
                }
            }
            stopwatches.start(&accepted, read_at);
            // Either way, the share is given up before anything waits for the sender to read.
            let goes_on = if is_welcome {
                stream.send(accepted, share)
            } else {
                drop(share);
                false
            };
            for (id, problem) in refused {
                METERS.note_refusal(&problem);
                let _ = rejections.send(Ok(proto::Reply { id, body: Some(Body::Problem(problem)) })).await;
            }
            if !goes_on {
                return Ok(());
            }
        }
    }
    // The sender has no more to say, but may be waiting for answers.
    rejections.closed().await;
    Ok(())
}

/// Sends whatever has queued up as one frame.
pub(super) struct Frames {
    service: Arc<Service>,
    stopwatches: Arc<Stopwatches>,
    replies: mpsc::Receiver<Replies>,
    rejected: mpsc::Receiver<Result<proto::Reply, Status>>,
    /// Taken from the core, and left over from the last frame.
    ready: Replies,
    terms: Terms,
    reader: tokio::task::JoinHandle<()>,
}

impl Frames {
    fn frame(&self, items: Vec<proto::Reply>) -> proto::Replies {
        let Terms { patience, pace, is_firm, is_crowded } = self.terms;
        proto::Replies {
            items,
            patience_ms: patience.duration().as_millis() as u32,
            pace_ms: pace.as_millis() as u32,
            firm_pace: is_firm,
            crowded: is_crowded,
        }
    }
}

impl tokio_stream::Stream for Frames {
    type Item = Result<proto::Replies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Poll::Ready(Some(rejection)) = self.rejected.poll_recv(cx) {
            return Poll::Ready(Some(rejection.map(|reply| self.frame(vec![reply]))));
        }
        if self.ready.items.is_empty() {
            match std::task::ready!(self.replies.poll_recv(cx)) {
                Some(replies) => self.ready = replies,
                None => return Poll::Ready(None),
            }
        }
        let mut items = Vec::with_capacity(self.ready.items.len());
        let mut bytes = 0;
        while bytes < limits::FRAME_TARGET_BYTES {
            if let Some((id, reply)) = self.ready.items.pop_front() {
                let ends_frame = matches!(reply, Reply::Wait(..));
                let body = self.service.sender.reply(reply);
                bytes += body.encoded_len();
                items.push(proto::Reply { id, body: Some(body) });
                if ends_frame {
                    break;
                }
            } else if let Ok(replies) = self.replies.try_recv() {
                self.ready = replies;
            } else {
                break;
            }
        }
        self.stopwatches.stop(&items);
        self.terms = self.ready.terms;
        if self.ready.items.is_empty() {
            // An idle stream must not keep its share of the allowance for large answers.
            self.ready = Replies::default();
        }
        Poll::Ready(Some(Ok(self.frame(items))))
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.reader.abort();
    }
}
