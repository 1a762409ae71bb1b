//! The task that runs one link's [`Handler`].

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Poll, Waker},
};

use gavel_core::{
    StreamId, applier,
    handler::{Handler, Input, Output},
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::{Shared, alarm::Alarm};
use crate::{
    disk::{Answers, Later},
    handle::{ApplierEvent, Event, HandlerEvent, NewStream},
    meters::METERS,
    unread::Unread,
};

/// The most events taken between two drains.
const EVENTS_PER_STEP: usize = 64;

pub(super) struct Task {
    id: StreamId,
    handler: Handler,
    shared: Arc<Shared>,
    replies: Arc<Unread>,
    /// Takes the key store's answers to the look-ups that it could not settle at once.
    later: Later,
    /// That of this step's requests, which is held until the applier has any questions that they raise.
    allowance: Option<OwnedSemaphorePermit>,
    has_stopped: bool,
}

impl Task {
    pub(super) fn spawn(
        handler: Handler,
        NewStream { id, sender, events, replies, spawner }: NewStream,
        shared: Arc<Shared>,
    ) {
        let later: Later = Arc::new(move |answers| _ = sender.send(HandlerEvent::Answers(answers)));
        spawner.spawn(Self { id, handler, shared, replies, later, allowance: None, has_stopped: false }.run(events));
    }

    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<HandlerEvent>) {
        let mut alarm = Alarm::new();
        let mut events = Vec::new();
        while !self.handler.has_ended() && !self.has_stopped {
            poll_fn(|cx| {
                let has_rung = alarm.poll(cx).is_ready();
                let has_events = queue.poll_recv_many(cx, &mut events, EVENTS_PER_STEP).is_ready();
                if has_rung || has_events { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            self.step(events.drain(..));
            if self.replies.is_over_limit() {
                self.step([HandlerEvent::Close]);
            } else if self.shared.core.unread.is_over_limit() {
                self.shared.core.applier.post(ApplierEvent::TooMuchUnread);
            }
            if let Some(at) = self.handler.due_at().and_then(|at| self.shared.started.checked_add(at)) {
                alarm.set(at);
            }
        }
        // The last answers of a replica that has stopped can still be read.
        self.replies.end().into_iter().for_each(Waker::wake);
        self.shared.core.applier.post_with(ApplierEvent::HandlerEnded(self.id), false);
    }

    fn step(&mut self, events: impl IntoIterator<Item = HandlerEvent>) {
        self.handler.advance(self.shared.started.elapsed(), &self.shared.board());
        events.into_iter().for_each(|event| self.take(event));
        while let Some(look_ups) = self.handler.take_look_ups() {
            self.handler.handle(Input::Found(self.shared.keys.look_up(look_ups, &self.later)));
        }

        let core = &self.shared.core;
        let mut allowance = self.allowance.take();
        self.handler.drain(&mut |output| match output {
            Output::ToApplier(mail) => {
                let wakes = mail.is_urgent;
                let input = applier::Input::FromHandler(self.id, mail);
                core.applier.post_with(ApplierEvent::Input(input, allowance.take().filter(|_| wakes)), wakes);
            }
            Output::ToReplica(mail) => {
                let is_urgent = mail.is_urgent;
                core.replica.post_with(Event::Input(gavel_core::Input::FromHandler(self.id, mail)), false);
                if is_urgent {
                    core.replica.deliver();
                }
            }
            Output::Reply(_) if self.replies.has_ended() => {}
            Output::Reply(frame) => self.replies.push(frame).into_iter().for_each(Waker::wake),
        });
        self.handler.post_usage(&mut self.shared.board());
        METERS.note_timings(self.handler.take_timings());
    }

    fn take(&mut self, event: HandlerEvent) {
        match event {
            HandlerEvent::Requests(requests, share) => {
                self.handler.handle(Input::Requests(requests));
                match &mut self.allowance {
                    Some(held) => held.merge(share),
                    None => self.allowance = Some(share),
                }
            }
            HandlerEvent::Answers(Answers { found, declined, room: _room }) => {
                self.handler.handle(Input::Found(found));
                self.handler.handle(Input::Declined(declined));
            }
            HandlerEvent::Input(input) => self.handler.handle(input),
            HandlerEvent::Close => {
                self.handler.handle(Input::LinkClosed);
                let reader = self.replies.end();
                drop(self.replies.clear());
                reader.into_iter().for_each(Waker::wake);
            }
            HandlerEvent::Stop => self.has_stopped = true,
        }
    }
}
