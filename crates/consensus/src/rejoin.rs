//! Keeps a replica whose disk may be old from doing harm.
//!
//! An amnesiac's acknowledgements are as dangerous as its votes, so until it *counts* it gives neither. There are
//! three ways to come to count:
//!
//! 1. The witness vouches for the disk at start. Storage then reports it as [`Standing::Confirmed`].
//! 2. It applies an entry that admits its generation. That entry is newer than all that its earlier runs did, and a majority
//!    stored it without their help.
//! 3. Its disk is merely unvouched, and *every* other replica answers this run. Between them they know each term it
//!    can have voted in and each entry it can have acknowledged. It then counts, within those limits, but is not
//!    confirmed until the second way admits it. Its own roster may be as old as its disk, so "every" is by the best log.
//!    The rules for growth, in `membership`, see to it that a minority of old disks is never all of an earlier group.
//!
//! A disk that has given way to a newer generation is stale, but takes the third way too if no other has a better log,
//! and a majority counts without it.

use gavel_types::{Epoch, Index, Position, ReplicaId};

use super::{Consensus, Generation, Header, Member, Pulse, RaftBody, RaftMessage, Roster, Standing};

impl Consensus {
    /// Begins a run. `witnessed` is the last run's generation, if the witness vouches for the disk.
    pub(super) fn rejoin(&mut self, witnessed: Option<Generation>) {
        // The first epoch is one run's, so it has one history. A disk that is being rebuilt has its leader's later term.
        let is_being_rebuilt = self.standing == Standing::Stale && self.term() > self.last().epoch;
        self.may_have_forked = self.roster().ids().eq([self.id]) && self.last().epoch > Epoch(1) && !is_being_rebuilt;
        // With no other voter, nobody need have been told if this directory was left for another.
        let has_company = self.roster().members.len() > 1 || self.unknown_to_log().next().is_some();
        if witnessed.is_some() && self.standing == Standing::Confirmed && self.is_alone() && has_company {
            (self.standing, self.durable_standing) = (Standing::Unvouched, Standing::Unvouched);
        }
        match witnessed.filter(|_| self.standing == Standing::Confirmed) {
            Some(generation) => self.generation = generation,
            None => self.claim_generation(),
        }
    }

    /// Only a lone voter can begin to add another. So if it has not heard of a voter, its disk is from before then,
    /// and whatever it has decided by itself is no part of the group's history, although the positions may match.
    pub(super) fn shows_fork(&self, from: ReplicaId, pulse: &Pulse) -> bool {
        let is_stranger = |roster: &Roster| roster.member(from).is_none() && !roster.removed.contains(&from);
        let may_have_decided = self.may_campaign() || self.may_have_forked;
        pulse.votes && self.is_alone() && self.logged_roster().is_some_and(is_stranger) && may_have_decided
    }

    /// If so, it takes no more messages, and must be stopped.
    pub fn has_forked(&self) -> bool {
        self.has_forked
    }

    /// As the disk has it. An operator who sees a replica recovered may go on to replace the next.
    pub fn durable_standing(&self) -> Standing {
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
        let counts = header.counts && !self.is_superseded(header.from, header.generation);
        match &mut message.body {
            RaftBody::AskVote { last, .. } => self.counts() && self.minimum.is_none_or(|minimum| *last >= minimum),
            _ if !self.knows_as_much_as(header) => false,
            // It was overtaken, or else its leader has been set back, and is giving old positions to new entries.
            RaftBody::Append { commit, .. } => *commit >= self.peers[&header.from].applied,
            RaftBody::Vote { granted: true, .. } => counts,
            RaftBody::TakeOver => self.may_campaign(),
            RaftBody::Appended { through } if !counts => {
                *through = self.commit().min(*through);
                true
            }
            _ => true,
        }
    }

    /// A stale replica cannot campaign, so if it alone held the best log, nobody could ever be elected. It is among
    /// the lost disks that the roll allows for, and asks only that what it knows to be committed is kept. Nor can one
    /// that does not vote, and no entry rests on its word. But one that has only given way may not be a lost disk at all.
    pub(super) fn last_for_roll(&self) -> Position {
        let (index, term) = self.node.raft.raft_log.commit_info();
        if self.is_lost_disk() || !self.is_voter() {
            Position { epoch: Epoch(term), index: Index(index) }
        } else {
            self.last()
        }
    }

    fn is_lost_disk(&self) -> bool {
        self.standing == Standing::Stale && !self.has_given_way
    }

    pub(super) fn is_calling_the_roll(&self) -> bool {
        self.standing == Standing::Unvouched || (self.has_given_way && self.leader().is_none())
    }

    pub(super) fn call_the_roll(&mut self) {
        if !self.is_calling_the_roll() || !self.absent().is_empty() {
            return;
        }
        let answers: Vec<_> = self.peers().filter_map(|id| self.pulse_of(id)).collect();
        let best = answers.iter().map(|answer| answer.last).max().unwrap_or_default();
        // A directory that was left has missed what came since, so it must not make up a majority. But if the others
        // are one, and none has more, they may need this one to lead.
        let others_count = || self.roster().has_majority(|id| id != self.id && self.is_present(id));
        if self.has_given_way && (self.last_for_roll() < best || !others_count()) {
            return;
        }
        if self.minimum.is_none() {
            let highest = answers.iter().map(|answer| answer.term).max().unwrap_or_default();
            tracing::info!(term = highest.0, "every replica has answered; this one now counts, pending admission");
            self.start_counting(highest);
        }
        (self.standing, self.has_given_way) = (Standing::Unvouched, false);
        // Any full set of answers is a valid roll. Taking the mildest spares us from waiting for a log that is gone.
        self.minimum = Some(self.minimum.map_or(best, |minimum| minimum.min(best)));
    }

    /// This run has applied its admission, or an operator has vouched for the disk. Returns whether that is news.
    pub fn confirm(&mut self) -> bool {
        if self.standing == Standing::Confirmed {
            return false;
        }
        if !self.counts() {
            self.start_counting(self.term());
        }
        (self.standing, self.has_given_way) = (Standing::Confirmed, false);
        self.minimum = None;
        true
    }

    pub(super) fn start_counting(&mut self, spent: Epoch) {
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
    pub fn unconfirmed(&self) -> impl Iterator<Item = (ReplicaId, Generation)> {
        let is_waiting =
            |&id: &ReplicaId| self.pulse_of(id).is_some_and(|pulse| !pulse.confirmed) && self.is_current(id);
        let own = (self.standing != Standing::Confirmed).then_some((self.id, self.generation));
        self.followers().filter(is_waiting).map(|id| (id, self.peers[&id].generation)).chain(own)
    }

    /// Those on the roll that have not answered this run.
    pub fn absent(&self) -> Vec<Member> {
        let own = self.pulse(self.id);
        let answers = || self.peers().filter_map(|id| self.pulse_of(id)).chain([&own]);
        let best = answers().filter(|answer| !answer.roll.is_empty()).max_by_key(|answer| answer.last);
        let roll = best.map_or(&self.roster().members, |best| &best.roll);
        // The best log need not be the one that knows the most to be committed.
        let is_excused = |id| id == self.id || answers().any(|answer| answer.removed == Some(id));
        let unknown = self.unknown_to_log().filter(|listed| roll.iter().all(|member| member.id != listed.id));
        let is_absent = |member: &&Member| !is_excused(member.id) && !self.has_saved_own_generation(member.id);
        roll.iter().chain(unknown).filter(is_absent).cloned().collect()
    }
}
