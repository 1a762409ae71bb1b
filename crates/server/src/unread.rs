//! The replies that the core has given, and that a link or one of the replica's own requests has yet to read.
//!
//! A reader that stops must cost the others nothing, so what is shared is never all taken, and closing a queue frees it.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use gavel_core::{
    Name, Sequence,
    handler::{Directory, Frame, LARGE_ANSWER_BYTES, LinkStatus, Reply},
    state::{Delivery, Dispatch, Step},
};
use gavel_proto::limits;

/// Large answers share this. A queue may have as much as is still free, and [`OWN_LARGE_BYTES`] in any case.
const LARGE_BYTES: usize = 256 << 20;
const OWN_LARGE_BYTES: usize = 1 << 20;
/// One queue's room for the rest. It holds an answer to every call that a replica takes, since one entry may answer all.
const QUEUE_BYTES: usize = 128 << 20;
/// With more than this in all queues together, the fullest is closed.
const ALL_QUEUES_BYTES: usize = 512 << 20;
/// What a reply is taken to cost besides its contents.
const REPLY_BYTES: usize = 512;
/// The same for a frame. Thousands of empty ones show that nobody is reading.
const FRAME_BYTES: usize = 16 << 10;

/// What all queues hold together.
#[derive(Default)]
pub(crate) struct Totals {
    large: AtomicUsize,
    rest: AtomicUsize,
}

impl Totals {
    pub(crate) fn is_over_limit(&self) -> bool {
        self.rest.load(Relaxed) > ALL_QUEUES_BYTES
    }
}

/// One frame for a link, or a piece of one.
#[derive(Default)]
pub(crate) struct Replies {
    pub(crate) items: VecDeque<(u64, Reply)>,
    pub(crate) status: Option<LinkStatus>,
    pub(crate) directory: Option<Arc<Directory>>,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    large: usize,
    rest: usize,
}

pub(crate) struct Unread {
    totals: Arc<Totals>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Replies>,
    /// A backlog of large answers. Later frames overtake it, so that one caller's reads hold up nobody else.
    bulky: VecDeque<(u64, Reply)>,
    /// How much has overtaken it since its last turn.
    overtaken_by: usize,
    held: Cost,
    reader: Option<Waker>,
    has_ended: bool,
}

fn content_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::Status { status, .. } => status.bytes(),
        Reply::Opened { running, .. } => size_of_val(&running[..]),
        Reply::Deliveries { items, .. } => {
            let payload = |step: &Step| if let Step::Prepare(payload) = step { payload.len() } else { 0 };
            items.iter().map(|item| size_of::<Delivery>() + item.transaction.len() + payload(&item.step)).sum()
        }
        Reply::Assignments(work) => {
            let dispatches = work.dispatches.iter().map(|it| size_of::<Dispatch>() + it.job.len() + it.payload.len());
            dispatches.sum::<usize>() + (work.settled.len() + work.revoked.len()) * size_of::<Sequence>()
        }
        Reply::Taken(_, attempt) => attempt.as_ref().map_or(0, |(dispatch, _)| dispatch.payload.len()),
        Reply::Obeyed | Reply::Vouch | Reply::Refused(_) | Reply::Dismissed(_) | Reply::Reported { .. } => 0,
    }
}

/// Whether it is large, and its caller can ask for it again.
fn is_large_answer(reply: &Reply, bytes: usize) -> bool {
    bytes >= LARGE_ANSWER_BYTES && matches!(reply, Reply::Status { .. } | Reply::Taken(..))
}

impl Cost {
    fn of_head(directory: Option<&Directory>) -> Self {
        let names = directory.map_or(0, |it| it.gateways.len() + it.underused.len() + it.revoked.len());
        Self { large: 0, rest: FRAME_BYTES + names * size_of::<Name>() }
    }

    /// Returns the bytes of the reply's contents.
    fn add(&mut self, reply: &Reply) -> usize {
        let bytes = content_bytes(reply);
        let is_large = is_large_answer(reply, bytes);
        *(if is_large { &mut self.large } else { &mut self.rest }) += bytes;
        self.rest += REPLY_BYTES;
        bytes
    }

    /// Adds as many of the first items as suit one message. Returns their number, and the bytes of their contents.
    fn add_one_message(&mut self, items: &VecDeque<(u64, Reply)>) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        while bytes < limits::FRAME_TARGET_BYTES
            && count < limits::FRAME_ITEMS
            && let Some((_, reply)) = items.get(count)
        {
            bytes += self.add(reply);
            count += 1;
        }
        (count, bytes)
    }
}

impl Unread {
    pub(crate) fn new(totals: Arc<Totals>) -> Self {
        Self { totals, queue: Mutex::default() }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under this lock")
    }

    /// Adds a frame, without the large answers that there is no room for. Returns the reader, if it must be woken.
    pub(crate) fn push(&self, Frame { status, directory, mut items }: Frame) -> Option<Waker> {
        let mut queue = self.queue();
        let free = LARGE_BYTES.saturating_sub(self.totals.large.load(Relaxed));
        let mut cost = Cost::of_head(directory.as_deref());
        let is_bulky = |(_, reply): &mut (u64, Reply)| {
            let has_room = queue.held.large + cost.large < free.saturating_sub(cost.large).max(OWN_LARGE_BYTES);
            if !has_room && is_large_answer(reply, content_bytes(reply)) {
                *reply = Reply::withheld();
            }
            let bytes = cost.add(reply);
            let is_large_status = matches!(reply, Reply::Status { .. }) && is_large_answer(reply, bytes);
            is_large_status && queue.held.large + cost.large > limits::FRAME_TARGET_BYTES
        };
        let bulky = Vec::from_iter(items.extract_if(.., is_bulky));
        queue.bulky.extend(bulky);
        queue.held = Cost { large: queue.held.large + cost.large, rest: queue.held.rest + cost.rest };
        self.totals.large.fetch_add(cost.large, Relaxed);
        self.totals.rest.fetch_add(cost.rest, Relaxed);
        queue.frames.push_back(Replies { items: items.into(), status, directory });
        queue.reader.take()
    }

    fn release(&self, queue: &mut Queue, cost: Cost) {
        queue.held = Cost { large: queue.held.large - cost.large, rest: queue.held.rest - cost.rest };
        self.totals.large.fetch_sub(cost.large, Relaxed);
        self.totals.rest.fetch_sub(cost.rest, Relaxed);
    }

    /// Large answers aside.
    pub(crate) fn bytes(&self) -> usize {
        self.queue().held.rest
    }

    pub(crate) fn is_over_limit(&self) -> bool {
        self.bytes() > QUEUE_BYTES
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.queue().has_ended
    }

    /// Nothing more will come. Returns the reader, if it must be woken.
    pub(crate) fn end(&self) -> Option<Waker> {
        let mut queue = self.queue();
        queue.has_ended = true;
        queue.reader.take()
    }

    /// Takes all that is unread, for the caller to drop where that delays nobody.
    pub(crate) fn clear(&self) -> VecDeque<Replies> {
        let mut queue = self.queue();
        let held = queue.held;
        self.release(&mut queue, held);
        let items = std::mem::take(&mut queue.bulky);
        queue.frames.push_back(Replies { items, ..Replies::default() });
        std::mem::take(&mut queue.frames)
    }

    /// As much of the next frame as suits one message, or `None` after the end.
    pub(crate) fn poll(&self, cx: &mut Context<'_>) -> Poll<Option<Replies>> {
        let mut queue = self.queue();
        if !queue.bulky.is_empty() && (queue.frames.is_empty() || queue.overtaken_by >= limits::FRAME_TARGET_BYTES) {
            let mut cost = Cost::default();
            let (count, _) = cost.add_one_message(&queue.bulky);
            queue.overtaken_by = 0;
            self.release(&mut queue, cost);
            return Poll::Ready(Some(Replies { items: queue.bulky.drain(..count).collect(), ..Replies::default() }));
        }
        let Some(frame) = queue.frames.front_mut() else {
            queue.reader = Some(cx.waker().clone());
            return if queue.has_ended { Poll::Ready(None) } else { Poll::Pending };
        };
        let mut cost = Cost::of_head(frame.directory.as_deref());
        let (count, bytes) = cost.add_one_message(&frame.items);
        let piece = if count == frame.items.len() {
            queue.frames.pop_front()
        } else {
            cost.rest -= FRAME_BYTES;
            let items = frame.items.drain(..count).collect();
            Some(Replies { items, status: frame.status.take(), directory: frame.directory.take() })
        };
        queue.overtaken_by += bytes + count * REPLY_BYTES;
        self.release(&mut queue, cost);
        Poll::Ready(piece)
    }
}

#[cfg(test)]
mod tests {
    use gavel_core::{JobState, JobStatus, Status};

    use super::*;

    fn answers(count: u64, bytes: usize) -> Frame {
        let state = JobState::Succeeded(vec![0; bytes].into());
        let status = Status::Job(JobStatus {
            state,
            queue: "q".into(),
            attempts: 1,
            error: None,
            retry_of: None,
            errors: Box::default(),
            wait: None,
        });
        let reply = Reply::Status {
            retried_as: None,
            id: gavel_core::KeyId::new(gavel_core::Kind::Job, ""),
            key: "k".into(),
            status,
            duplicate: false,
            is_interrupted: false,
        };
        Frame { items: (0..count).map(|id| (id, reply.clone())).collect(), ..Frame::default() }
    }

    /// Reads everything, and counts the answers that were not withheld.
    fn read(unread: &Unread) -> usize {
        let mut answered = 0;
        while let Poll::Ready(Some(frame)) = unread.poll(&mut Context::from_waker(Waker::noop())) {
            answered += frame.items.iter().filter(|(_, reply)| matches!(reply, Reply::Status { .. })).count();
        }
        answered
    }

    #[test]
    fn a_backlog_of_large_answers_takes_turns_with_what_follows_it() {
        let totals = Arc::<Totals>::default();
        let unread = Unread::new(totals.clone());
        unread.push(answers(1000, 64 << 10));
        (0..2).for_each(|_| drop(unread.push(answers(1000, 1))));
        let sizes = [(); 5].map(|()| match unread.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Some(frame)) => frame.items.len(),
            _ => 0,
        });
        assert_eq!(sizes, [4, 4, 1000, 4, 1000]);
        assert_eq!(read(&unread), 988);
        assert_eq!((totals.large.load(Relaxed), totals.rest.load(Relaxed)), (0, 0));
    }

    #[test]
    fn queues_that_are_not_read_leave_room_for_one_that_is_and_give_all_back() {
        let totals = Arc::<Totals>::default();
        let stuck = Vec::from_iter((0..20).map(|_| Unread::new(totals.clone())));
        stuck.iter().for_each(|unread| drop(unread.push(answers(5000, 64 << 10))));
        assert!(totals.large.load(Relaxed) <= LARGE_BYTES + 20 * OWN_LARGE_BYTES);

        let healthy = Unread::new(totals.clone());
        healthy.push(answers(10, 64 << 10));
        assert_eq!(read(&healthy), 10);
        assert_eq!(read(&stuck[0]), 2048);
        stuck.iter().for_each(|unread| drop(unread.clear()));
        assert_eq!((totals.large.load(Relaxed), totals.rest.load(Relaxed)), (0, 0));
    }
}
