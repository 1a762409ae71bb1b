//! The front's connections: what each is owed, and which should move elsewhere.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{Address, Patience, Reply, patience::Strain};
use crate::{HashMap, HashSet, Name, Output, Refusal, StreamId};

#[derive(Default)]
pub(super) struct Stream {
    replies: Vec<(u64, Reply)>,
    /// It has said hello, and has not been told to leave.
    lasting: Option<Wishes>,
    calls: usize,
    /// Its shards and workers, by their ids.
    pub(super) participants: BTreeMap<u64, Presence>,
    quiet_since: Duration,
    patience: Patience,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presence {
    Shard,
    Worker,
    /// It has claimed its session elsewhere, although it may still be reading this stream.
    Moved,
}

#[derive(Clone, Copy)]
pub(super) struct Wishes {
    pub(super) leader_only: bool,
    pub(super) movable: bool,
}

#[derive(Default)]
pub(super) struct Streams {
    open: HashMap<StreamId, Stream>,
    with_replies: Vec<StreamId>,
    lasting: usize,
    asked_to_move: HashSet<StreamId>,
    /// Where clients reach the replicas.
    addresses: Arc<[Name]>,
    strain: Strain,
    /// As of the last sweep.
    lone_workers: usize,
}

impl Streams {
    pub(super) fn open(&mut self, id: StreamId, now: Duration) {
        let stream = self.open.entry(id).or_default();
        if !stream.is_owed() {
            stream.patience = stream.patience.after_idling(now - stream.quiet_since);
            stream.quiet_since = now;
        }
    }

    pub(super) fn close(&mut self, id: StreamId) -> Option<Stream> {
        self.asked_to_move.remove(&id);
        self.open.remove(&id).inspect(|stream| self.lasting -= usize::from(stream.lasting.is_some()))
    }

    pub(super) fn is_open(&self, id: StreamId) -> bool {
        self.open.contains_key(&id)
    }

    pub(super) fn is_lasting(&self, id: StreamId) -> bool {
        self.open.get(&id).is_some_and(|stream| stream.lasting.is_some())
    }

    pub(super) fn lasting(&self) -> usize {
        self.lasting
    }

    pub(super) fn staying(&self) -> usize {
        self.lasting - self.asked_to_move.len()
    }

    /// How much longer than usual the streams are being asked to wait.
    pub(super) fn strain(&mut self, now: Duration) -> Duration {
        self.strain.patience(now).duration() - Patience::default().duration()
    }

    pub(super) fn welcome(&mut self, to: Address, wishes: Wishes) {
        if let Some(stream) = self.open.get_mut(&to.stream) {
            self.lasting += usize::from(stream.lasting.replace(wishes).is_none());
            self.strain.note_newcomer();
            self.send(to, Reply::Welcome(self.addresses.clone()));
        }
    }

    pub(super) fn announce(&mut self, addresses: &[Name]) {
        if *self.addresses != *addresses {
            self.addresses = addresses.into();
            let lasting = self.open.iter().filter(|(_, stream)| stream.lasting.is_some()).map(|(&id, _)| id);
            for stream in lasting.collect::<Vec<_>>() {
                self.send(Address { stream, id: 0 }, Reply::Welcome(self.addresses.clone()));
            }
        }
    }

    pub(super) fn set_participant(&mut self, at: Address, presence: Presence) {
        if let Some(stream) = self.open.get_mut(&at.stream) {
            stream.participants.insert(at.id, presence);
        }
    }

    pub(super) fn add_call(&mut self, stream: StreamId) {
        if let Some(stream) = self.open.get_mut(&stream) {
            stream.calls += 1;
        }
    }

    pub(super) fn end_call(&mut self, to: Address, reply: Reply) {
        if let Some(stream) = self.open.get_mut(&to.stream) {
            stream.calls -= 1;
            self.send(to, reply);
        }
    }

    pub(super) fn send(&mut self, to: Address, reply: Reply) {
        if let Some(stream) = self.open.get_mut(&to.stream) {
            if stream.replies.is_empty() {
                self.with_replies.push(to.stream);
            }
            stream.replies.push((to.id, reply));
        }
    }

    /// Tells the lasting streams that `chosen` picks to go to another replica at once.
    pub(super) fn send_away(&mut self, why: &Refusal, chosen: impl Fn(Wishes) -> bool) {
        let leaving = self
            .open
            .iter_mut()
            .filter_map(|(&id, stream)| stream.lasting.take_if(|wishes| chosen(*wishes)).map(|_| id));
        for stream in leaving.collect::<Vec<_>>() {
            self.lasting -= 1;
            self.asked_to_move.remove(&stream);
            self.send(Address { stream, id: 0 }, Reply::Leave(why.clone()));
        }
    }

    /// Asks up to `most` streams to move when it suits them. None is asked twice.
    pub(super) fn ask_to_move(&mut self, most: usize, to: &Name) {
        let asked = self
            .open
            .iter_mut()
            .filter_map(|(&id, stream)| std::mem::take(&mut stream.lasting.as_mut()?.movable).then_some(id));
        for stream in asked.take(most).collect::<Vec<_>>() {
            self.asked_to_move.insert(stream);
            self.send(Address { stream, id: 0 }, Reply::Move(to.clone()));
        }
    }

    /// Says "still waiting", so that an election moves nobody.
    pub(super) fn show_signs_of_life(&mut self, now: Duration) {
        self.lone_workers = 0;
        for (&id, stream) in &self.open {
            self.lone_workers += usize::from(stream.is_one_worker());
            let is_due = stream.is_owed() && now >= stream.quiet_since + stream.patience.sign_of_life_after();
            if is_due && stream.lasting.is_some() && stream.replies.is_empty() {
                self.strain.note_sign_of_life();
                self.with_replies.push(id);
            }
        }
    }

    pub(super) fn flush(&mut self, now: Duration, out: &mut impl FnMut(Output)) {
        let usual = self.strain.patience(now);
        for id in self.with_replies.drain(..) {
            if let Some(stream) = self.open.get_mut(&id) {
                let patience = match stream {
                    _ if stream.is_one_worker() => usual.max(Patience::among_workers(self.lone_workers)),
                    // A client that has been told once to wait need not be told again soon.
                    _ if stream.replies.is_empty() && !stream.has_participants() => usual.max(Patience::LONG),
                    _ => usual,
                };
                (stream.quiet_since, stream.patience) = (now, patience);
                out(Output::Reply(id, patience, std::mem::take(&mut stream.replies)));
            }
        }
    }
}

impl Stream {
    fn is_owed(&self) -> bool {
        self.calls > 0 || self.has_participants()
    }

    fn has_participants(&self) -> bool {
        self.participants.values().any(|&presence| presence != Presence::Moved)
    }

    fn is_one_worker(&self) -> bool {
        self.calls == 0 && self.participants.values().eq([&Presence::Worker])
    }
}
