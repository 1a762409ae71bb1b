//! Keeps a replica whose disk may be old from doing harm.
//!
//! An amnesiac's acknowledgements are as dangerous as its votes, so until it *counts* it gives neither. There are
//! three ways to come to count:
//!
//! 1. The witness vouches for the disk at start. Storage then reports it as [`Standing::Confirmed`].
//! 2. It applies an entry that admits this run. That entry is newer than all that its earlier runs did, and a majority
//!    stored it without their help.
//! 3. Its disk is merely unvouched, and *every* other replica answers this run. Between them they know each term it
//!    can have voted in and each entry it can have acknowledged. It then counts, within those limits, but is not
//!    confirmed until the second way admits it. Its own roster may be as old as its disk, so "every" is by the best log.

use super::{Consensus, Header, Member, RaftBody, RaftMessage, Standing};
use crate::{BootId, Epoch, Index, Position, ReplicaId};

impl Consensus {
    /// As the disk has it. An operator who sees a replica recovered may go on to replace the next.
    pub(crate) fn durable_standing(&self) -> Standing {
        self.durable_standing
    }

    pub(super) fn counts(&self) -> bool {
        self.standing == Standing::Confirmed || self.minimum.is_some()
    }

    fn is_voter(&self) -> bool {
        self.roster().has_voter(self.id)
    }

    pub(super) fn may_campaign(&self) -> bool {
        // With no roster, it has only the list that it was started with, which may be of itself alone.
        let has_no_better = |id| self.pulse_of(id).is_none_or(|pulse| pulse.last <= self.last());
        let knows_group = self.logged_roster().is_some() || self.peers().all(has_no_better);
        knows_group && self.is_voter() && self.counts() && self.minimum.is_none_or(|minimum| self.last() >= minimum)
    }

    /// Takes out of a message whatever an amnesiac, at either end, could get wrong. Returns whether any is left.
    pub(super) fn screen(&self, header: Header, message: &mut RaftMessage) -> bool {
        match &mut message.body {
            RaftBody::AskVote { last, .. } => self.counts() && self.minimum.is_none_or(|minimum| *last >= minimum),
            RaftBody::TakeOver => self.may_campaign(),
            RaftBody::Appended { through } if !header.counts => {
                *through = self.commit().min(*through);
                true
            }
            _ => true,
        }
    }

    /// A stale replica cannot campaign, so if it alone held the best log, nobody could ever be elected. It is among
    /// the lost disks that the roll allows for, and asks only that what it knows to be committed is kept. Nor can one
    /// that does not vote, and no entry rests on its word.
    pub(super) fn last_for_roll(&self) -> Position {
        let (index, term) = self.node.raft.raft_log.commit_info();
        if self.standing == Standing::Stale || !self.is_voter() {
            Position { epoch: Epoch(term), index: Index(index) }
        } else {
            self.last()
        }
    }

    pub(super) fn call_the_roll(&mut self) {
        if self.standing != Standing::Unvouched || !self.absent().is_empty() {
            return;
        }
        let answers: Vec<_> = self.peers().filter_map(|id| self.pulse_of(id)).collect();
        let best = answers.iter().map(|answer| answer.last).max().unwrap_or_default();
        if self.minimum.is_none() {
            let highest = answers.iter().map(|answer| answer.term).max().unwrap_or_default();
            tracing::info!(term = highest.0, "every replica has answered; this one now counts, pending admission");
            self.start_counting(highest);
        }
        // Any full set of answers is a valid roll. Taking the mildest spares us from waiting for a log that is gone.
        self.minimum = Some(self.minimum.map_or(best, |minimum| minimum.min(best)));
    }

    /// This run has applied its admission, or an operator has vouched for the disk. Returns whether that is news.
    pub(crate) fn confirm(&mut self) -> bool {
        if self.standing == Standing::Confirmed {
            return false;
        }
        if !self.counts() {
            self.start_counting(self.term());
        }
        self.standing = Standing::Confirmed;
        self.minimum = None;
        true
    }

    fn start_counting(&mut self, spent: Epoch) {
        let raft = &mut self.node.raft;
        // What was said before must not go out under a header that says it counts.
        raft.msgs.clear();
        if spent.0 > raft.term {
            raft.become_follower(spent.0, raft::INVALID_ID);
        }
        // An earlier run may have given this term's vote to anybody. Nobody asks us to vote for ourselves.
        raft.vote = self.id.0;
        self.timers.pulse_now();
    }

    /// The runs, this one included, that are waiting to be admitted.
    pub(crate) fn unconfirmed(&self) -> impl Iterator<Item = (ReplicaId, BootId)> {
        let waiting = self.followers().filter(|&id| self.pulse_of(id).is_some_and(|pulse| !pulse.confirmed));
        let own = (self.standing != Standing::Confirmed).then_some((self.id, self.boot));
        waiting.filter_map(|id| Some((id, self.peers[&id].boot?))).chain(own)
    }

    /// Those on the roll that have not answered this run.
    pub(crate) fn absent(&self) -> Vec<Member> {
        let own = self.pulse(self.id);
        let answers = || self.peers().filter_map(|id| self.pulse_of(id)).chain([&own]);
        let best = answers().filter(|answer| !answer.roll.is_empty()).max_by_key(|answer| answer.last);
        let roll = best.map_or(&self.roster().members, |best| &best.roll);
        // The best log need not be the one that knows the most to be committed.
        let is_excused = |id| id == self.id || answers().any(|answer| answer.removed == Some(id));
        roll.iter().filter(|member| !is_excused(member.id) && self.pulse_of(member.id).is_none()).cloned().collect()
    }
}
