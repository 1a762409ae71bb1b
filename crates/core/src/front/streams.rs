//! The front's connections: what each is owed, and which should move elsewhere.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use super::{
    Address, Census, District, Patience, Reply, Terms,
    pace::{CROWD, Pace},
    patience::Strain,
};
use crate::{Code, HashMap, HashSet, Name, Output, Refusal, StreamId};

const CROWD_LINGERS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Stream {
    replies: Vec<(u64, Reply)>,
    /// It will be sent a frame at the next flush.
    is_due: bool,
    is_being_refused: bool,
    /// It has said hello, and has not been told to leave.
    lasting: Option<Wishes>,
    calls: usize,
    /// Its shards and workers, by their ids.
    pub(super) participants: BTreeMap<u64, Presence>,
    quiet_since: Duration,
    patience: Patience,
    /// The firm pace that it was last given, if any. Its replies then go with the answer to its next frame.
    spacing: Duration,
    /// If that has not come by this time, they go by themselves.
    held_until: Duration,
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
    pub(super) district: District,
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
    pub(super) pace: Pace,
    /// As of the last sweep.
    pub(super) census: Census,
    defers_refusals: bool,
    /// It outlasts the crowd, for the frames that send it away.
    crowded_until: Duration,
    are_mostly_clients: bool,
    swept_at: Duration,
    lone_workers: usize,
}

impl Streams {
    pub(super) fn open(&mut self, id: StreamId, now: Duration) {
        let stream = self.open.entry(id).or_default();
        // TCP would acknowledge the frame in any case, and an answer at once shares that packet.
        if !stream.spacing.is_zero() && !mem::replace(&mut stream.is_due, true) {
            self.with_replies.push(id);
        }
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

    pub(super) fn is_movable(&self, id: StreamId) -> bool {
        self.open.get(&id).and_then(|stream| stream.lasting).is_some_and(|wishes| wishes.movable)
    }

    pub(super) fn holds_replies(&self) -> bool {
        self.open.values().any(Stream::holds_replies)
    }

    pub(super) fn lasting(&self) -> usize {
        self.lasting
    }

    pub(super) fn staying(&self) -> usize {
        self.lasting - self.asked_to_move.len()
    }

    /// How much longer than usual the streams are being asked to wait.
    pub(super) fn strain(&mut self, now: Duration) -> Duration {
        self.usual_patience(now).duration() - Patience::default().duration()
    }

    fn usual_patience(&mut self, now: Duration) -> Patience {
        self.strain.patience(now).max(self.pace.patience())
    }

    pub(super) fn note_newcomer(&mut self) {
        self.strain.note_newcomer();
    }

    pub(super) fn welcome(&mut self, to: Address, wishes: Wishes) {
        if let Some(stream) = self.open.get_mut(&to.stream) {
            self.lasting += usize::from(stream.lasting.replace(wishes).is_none());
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
            // A refusal costs as many packets as an answer, and brings a retry. So it waits for the next frame.
            if self.defers_refusals && stream.lasting.is_some() && is_for_lack_of_room(&reply) {
                stream.is_being_refused = true;
            } else if !stream.may_hold(&reply) && !mem::replace(&mut stream.is_due, true) {
                self.with_replies.push(to.stream);
            }
            stream.replies.push((to.id, reply));
        }
    }

    /// Tells the lasting streams that `chosen` picks to go to another replica at once.
    pub(super) fn send_away(&mut self, why: &Refusal, chosen: impl Fn(&Stream, Wishes) -> bool) {
        for (stream, _) in self.let_go(chosen) {
            self.send(Address { stream, id: 0 }, Reply::Leave(why.clone()));
        }
    }

    /// Those that `chosen` picks are lasting no longer. They have yet to be told.
    pub(super) fn let_go(&mut self, chosen: impl Fn(&Stream, Wishes) -> bool) -> Vec<(StreamId, Wishes)> {
        let leaving = Vec::from_iter(self.open.iter_mut().filter_map(|(&id, stream)| {
            let is_chosen = chosen(stream, stream.lasting?);
            let wishes = stream.lasting.take_if(|_| is_chosen)?;
            stream.held_until = self.swept_at + scatter(id, stream.spacing / 2);
            Some((id, wishes))
        }));
        self.lasting -= leaving.len();
        for (stream, _) in &leaving {
            self.asked_to_move.remove(stream);
        }
        leaving
    }

    /// Those of a stream that has been waiting will claim again.
    pub(super) fn forget_participants(&mut self, id: StreamId) {
        self.open.entry(id).and_modify(|stream| stream.participants.clear());
    }

    /// Asks up to `most` streams to move when it suits them. None is asked twice.
    pub(super) fn ask_to_move(&mut self, most: usize, from: Option<District>, to: &Name) {
        let asked = self.open.iter_mut().filter_map(|(&id, stream)| {
            let wishes = stream.lasting.as_mut().filter(|wishes| from.is_none_or(|it| it == wishes.district))?;
            mem::take(&mut wishes.movable).then_some(id)
        });
        for stream in asked.take(most).collect::<Vec<_>>() {
            self.asked_to_move.insert(stream);
            self.send(Address { stream, id: 0 }, Reply::Move(to.clone()));
        }
    }

    /// Counts the streams, and says "still waiting" to those that need it, so that an election moves nobody.
    pub(super) fn sweep(&mut self, now: Duration) {
        (self.lone_workers, self.defers_refusals) = (0, !self.strain(now).is_zero());
        self.swept_at = now;
        if self.lasting >= CROWD {
            self.crowded_until = now + CROWD_LINGERS;
        }
        let (mut movable, mut clients) = (Vec::with_capacity(self.lasting), 0);
        for (&id, stream) in &mut self.open {
            movable.extend(stream.lasting.filter(|wishes| wishes.movable).map(|wishes| wishes.district));
            clients += usize::from(stream.lasting.is_some() && stream.participants.is_empty());
            self.lone_workers += usize::from(stream.is_one_worker());
            let is_overdue = stream.is_owed() && now >= stream.quiet_since + stream.patience.sign_of_life_after();
            let wants_frame = (is_overdue && stream.lasting.is_some()) || stream.holds_replies();
            if wants_frame && now >= stream.held_until && !mem::replace(&mut stream.is_due, true) {
                self.strain.note_sign_of_life();
                self.with_replies.push(id);
            }
        }
        self.are_mostly_clients = 2 * clients >= self.lasting;
        self.census = movable.into_iter().collect();
    }

    pub(super) fn flush(&mut self, now: Duration, out: &mut impl FnMut(Output)) {
        let usual = self.usual_patience(now);
        let (for_workers, for_clients) = (self.pace.for_workers(), self.pace.for_clients());
        // A few clients batch by themselves, however many workers there are beside them.
        let holds_clients = self.pace.is_firm() && self.are_mostly_clients;
        for id in self.with_replies.drain(..) {
            if let Some(stream) = self.open.get_mut(&id) {
                let is_being_refused = mem::take(&mut stream.is_being_refused);
                let patience = match stream {
                    _ if stream.is_one_worker() => usual.max(Patience::among_workers(self.lone_workers)),
                    // A client that has been told once to wait need not be told again soon.
                    _ if (stream.replies.is_empty() || is_being_refused) && !stream.has_participants() => {
                        usual.max(Patience::LONG)
                    }
                    _ => usual,
                };
                let pace = match stream {
                    // The frame that sends it away keeps to its pace, which then spreads out the dials.
                    _ if stream.lasting.is_none() => stream.spacing,
                    _ if stream.is_one_worker() => for_workers,
                    // A shard speaks only when spoken to, and its votes must not wait.
                    _ if stream.has_participants() => Duration::ZERO,
                    _ if is_being_refused => Pace::SLOWEST,
                    _ => for_clients,
                };
                // Shards are few, and everybody waits for them.
                let is_crowded = now < self.crowded_until && !stream.has_shard();
                let is_firm = holds_clients && !pace.is_zero() && !stream.has_participants();
                stream.spacing = if is_firm && stream.lasting.is_some() { pace } else { Duration::ZERO };
                stream.held_until = now + stream.spacing + stream.spacing / 4;
                (stream.quiet_since, stream.patience, stream.is_due) = (now, patience, false);
                out(Output::Reply(id, Terms { patience, pace, is_firm, is_crowded }, mem::take(&mut stream.replies)));
            }
        }
    }
}

/// A part of `span` that differs from one stream to the next, so that a crowd is not all sent a frame at once.
pub(super) fn scatter(stream: StreamId, span: Duration) -> Duration {
    const PARTS: u64 = 47;
    span * (stream.0 % PARTS) as u32 / PARTS as u32
}

fn is_for_lack_of_room(reply: &Reply) -> bool {
    matches!(reply, Reply::Refused(Refusal { code: Code::Overloaded | Code::ShardUnavailable, .. }))
}

impl Stream {
    fn is_owed(&self) -> bool {
        self.calls > 0 || self.is_being_refused || self.has_participants()
    }

    /// A participant that has just claimed its name is not kept waiting as the client that it seemed to be.
    fn may_hold(&self, reply: &Reply) -> bool {
        let is_for_client =
            matches!(reply, Reply::Status { .. } | Reply::Refused(_) | Reply::Leave(_) | Reply::Wait(..));
        is_for_client && !self.spacing.is_zero()
    }

    fn holds_replies(&self) -> bool {
        !self.spacing.is_zero() && !self.replies.is_empty()
    }

    fn has_participants(&self) -> bool {
        self.participants.values().any(|&presence| presence != Presence::Moved)
    }

    pub(super) fn has_shard(&self) -> bool {
        self.participants.values().any(|&presence| presence == Presence::Shard)
    }

    fn is_one_worker(&self) -> bool {
        self.calls == 0 && self.participants.values().eq([&Presence::Worker])
    }
}

#[cfg(test)]
mod tests;
