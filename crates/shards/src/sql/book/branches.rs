//! The book's share of branches: their deliveries' numbers, and other shards' questions about them.

use std::mem;

use gavel_sdk::{Vote, proto::Delivery};

use super::{Book, Decision, Part, Stage};
use crate::sql::branches::{Commit, Question};

impl Book {
    /// Whether it is the commit of a branch that has yet to be acknowledged.
    pub fn is_new_branch(&self, delivery: &Delivery) -> bool {
        !delivery.branch.is_empty() && delivery.number != delivery.part && !self.done.contains(&delivery.number)
    }

    pub fn acknowledge_branch(&mut self, commit: &Commit) {
        self.acknowledge(commit.part, Decision { delivery: Some(commit.delivery), commit: true });
    }

    /// Acknowledges a branch that is missing, if an accepted loss covers it. Returns whether one does.
    pub fn write_off_branch(&mut self, commit: &Commit) -> bool {
        let is_covered = self.is_written_off(commit.part) && self.note_loss(commit.part, &commit.transaction).is_ok();
        if is_covered {
            self.acknowledge_branch(commit);
        }
        is_covered
    }

    /// A question holds nothing, whatever its vote.
    pub(super) fn take_question(&mut self, number: u64, transaction: String, context: Vec<u8>, question: Question) {
        self.parts.insert(number, Part::new(transaction, context, Stage::Preparing, None));
        self.questions.push((number, question));
    }

    /// The parts that have arrived as questions since the last call. Each needs [`Book::voted`].
    pub fn new_questions(&mut self) -> Vec<(u64, Question)> {
        mem::take(&mut self.questions)
    }

    /// In an inventory, a question that has been answered would become a doubt for a person to settle.
    pub(super) fn drop_answered_questions(&mut self) {
        let answered = self.parts.iter().filter(|(_, part)| {
            matches!(part, Part { stage: Stage::Voted(Vote { yes: true, .. }), hold: None, decision: None, .. })
        });
        for number in Vec::from_iter(answered.map(|(&number, _)| number)) {
            self.decide(number, Decision { delivery: None, commit: false });
        }
    }
}
