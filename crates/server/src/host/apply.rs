//! The thread that runs the [`Applier`].

use std::sync::Arc;

use gavel_core::{
    Input,
    applier::{Applier, Output},
    handler,
};
use rustix::time::{ClockId, clock_gettime};

use super::{Shared, handler::Task, links::Links};
use crate::{
    handle::{ApplierEvent, Event, HandlerEvent, Inbox, NewStream},
    machine::hurry,
};

pub(super) struct Host {
    applier: Applier,
    shared: Arc<Shared>,
    links: Links,
}

impl Host {
    pub(super) fn new(applier: Applier, shared: Arc<Shared>) -> Self {
        Self { applier, shared, links: Links::default() }
    }

    pub(super) fn run(mut self, inbox: &Inbox<ApplierEvent>) {
        hurry();
        loop {
            inbox.wait(self.applier.due_at().map(|at| at.saturating_sub(self.shared.started.elapsed())));
            for event in inbox.events.try_iter().take(inbox.events.len()) {
                match event {
                    ApplierEvent::Input(input, _allowance) => self.applier.handle(input),
                    ApplierEvent::StreamOpened(stream) => self.start_handler(stream),
                    ApplierEvent::HandlerEnded(stream) => self.links.remove(stream),
                    ApplierEvent::TooMuchUnread => self.links.close_fullest(&self.shared.core.unread),
                    ApplierEvent::Inspect(inspect) => inspect(&self.applier),
                    ApplierEvent::Stop => return,
                }
            }
            self.applier.drain(self.shared.started.elapsed(), &mut |output| perform(output, &self.shared, &self.links));
            let ran_for = clock_gettime(ClockId::ThreadCPUTime).try_into().ok();
            let mut board = self.shared.board();
            (board.applier_woken_at, board.applier_ran_for) = (None, ran_for);
        }
    }

    fn start_handler(&mut self, stream: NewStream) {
        let handler = self.applier.start_handler(stream.id, &mut self.shared.board());
        self.links.add(&stream);
        Task::spawn(handler, stream, self.shared.clone());
    }
}

fn perform(output: Output, shared: &Shared, links: &Links) {
    match output {
        Output::StoreKeys(records) => shared.keys.store(records),
        Output::SaveSnapshot(snapshot) => shared.keys.save(snapshot),
        Output::ReadPages(pages) => shared.keys.read_pages(pages),
        Output::Post(notice) => {
            // First, so that nobody is told of a revocation, or welcomed after one, while the token still works.
            if notice.view.revoked().len() != shared.board().notice.view.revoked().len() {
                shared.core.revoked.send_modify(|known| known.extend(notice.view.revoked().iter().cloned()));
            }
            if notice.is_open && shared.core.amnesia.lasts() {
                shared.core.amnesia.end();
            }
            if !shared.core.suspended.borrow().is_empty() {
                shared.core.suspended.send_modify(|tokens| tokens.retain(|_, entry| *entry > notice.view.applied));
            }
            shared.board().notice = notice;
        }
        Output::ToReplica(mail) => {
            let wakes = mail.is_urgent;
            shared.core.replica.post_with(Event::Input(Input::FromApplier(mail)), wakes);
        }
        Output::ToHandler(stream, mail) => links.send(stream, HandlerEvent::Input(handler::Input::FromApplier(mail))),
    }
}
