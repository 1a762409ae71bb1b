//! The way from the applying thread to each handler's task.

use std::{sync::Arc, task::Waker};

use foldhash::HashMap;
use gavel_core::StreamId;
use tokio::sync::mpsc;

use crate::{
    handle::{HandlerEvent, NewStream},
    loops::Spawner,
    unread::{Totals, Unread},
};

struct Link {
    handler: mpsc::UnboundedSender<HandlerEvent>,
    replies: Arc<Unread>,
    spawner: Spawner,
}

#[derive(Default)]
pub(super) struct Links(HashMap<StreamId, Link>);

impl Link {
    fn send(&self, event: HandlerEvent) {
        // A handler may end while mail is on its way.
        let _ = self.handler.send(event);
    }
}

impl Links {
    pub(super) fn add(&mut self, NewStream { id, sender, replies, spawner, .. }: &NewStream) {
        self.0.insert(*id, Link { handler: sender.clone(), replies: replies.clone(), spawner: spawner.clone() });
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }

    pub(super) fn send(&self, stream: StreamId, event: HandlerEvent) {
        if let Some(link) = self.0.get(&stream) {
            link.send(event);
        }
    }

    pub(super) fn close_fullest(&self, totals: &Totals) {
        while totals.is_over_limit()
            && let Some(fullest) = self.0.values().max_by_key(|link| link.replies.bytes())
        {
            fullest.replies.end().into_iter().for_each(Waker::wake);
            let unread = fullest.replies.clear();
            // Freeing so much would take too long on this thread.
            fullest.spawner.spawn(async move { drop(unread) });
            fullest.send(HandlerEvent::Close);
        }
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.0.values().for_each(|link| link.send(HandlerEvent::Stop));
    }
}

#[cfg(test)]
mod tests {
    use gavel_core::handler::Frame;

    use super::*;
    use crate::handle::{ApplierEvent, Handle};

    #[tokio::test]
    async fn when_all_links_together_leave_too_much_unread_the_fullest_is_closed() {
        let (core, inboxes) = Handle::new();
        let mut links = Links::default();
        // A frame counts as 16 KiB.
        let streams = [100, 120, 100, 100, 100].map(|mib| {
            let (stream, replies) = core.open_stream();
            let Ok(ApplierEvent::StreamOpened(opened)) = inboxes.applier.events.try_recv() else { unreachable!() };
            links.add(&opened);
            (0..mib * 64).for_each(|_| drop(replies.push(Frame::default())));
            links.close_fullest(&core.unread);
            (stream, replies)
        });
        assert_eq!(streams.map(|(_, replies)| !replies.has_ended()), [true, false, true, true, true]);
    }
}
