//! A careful operator, who reads the shards' own data to settle the transactions that a restore has left in doubt,
//! and reopens the cluster only when no key from after the backup will be sent again. The same operator limits queues.

use std::{collections::BTreeMap, time::Duration};

use gavel_core::{
    Key,
    state::{Doubt, Evidence, Order, QueueChange, QueueLimits},
};

use crate::{
    clock::{ms, true_wall},
    env::Event,
    party::{Party, Role},
    work::QUEUES,
    world::World,
};

const REVIEW_EVERY: Duration = ms(100);
/// Long enough for whatever is still in the network to land.
const QUIET_FOR: Duration = ms(500);

#[derive(Default)]
pub(crate) struct Operator {
    /// Whether each doubt since the latest restore is to commit. An order can be lost, and is then given again.
    verdicts: BTreeMap<Key, bool>,
    /// Since when no client has had anything left to send, with every replica serving.
    quiet_since: Option<Duration>,
    /// A shard joined after a backup and never had a part, so before cluster version 7 the cluster cannot tell that it has
    /// returned.
    must_vouch_for_shards: bool,
}

impl World {
    pub(crate) fn tell_operator_of_restore(&mut self) {
        let mut must_vouch_for_shards = self.operator.must_vouch_for_shards;
        let counts_shards = !self.env.referee.log.model.rules().prepares_name_their_shards();
        for party in (0..self.env.profile.shards).filter(|_| counts_shards) {
            let is_in_backup = self.env.referee.log.model.removal_mark(&format!("shard-{party}")).is_ok();
            must_vouch_for_shards |= !is_in_backup && self.parties[party].shard().diary().next().is_none();
        }
        self.operator = Operator { must_vouch_for_shards, ..Operator::default() };
    }

    pub(crate) fn review_doubts(&mut self) {
        self.env.schedule(self.env.now + REVIEW_EVERY, Event::ReviewDoubts);
        let serving: Vec<_> = (0..self.machines.len()).filter(|&machine| self.is_serving(machine)).collect();
        let Some(machine) = self.env.random.choice(serving) else { return };
        if self.env.referee.log.model.is_closed() && self.is_safe_to_reopen() && self.env.chance(0.3) {
            self.order_reopening(machine);
        }
        if (0..self.env.profile.shards).any(|party| self.parties[party].shard().is_on_old_disk()) {
            return;
        }
        for doubt in Vec::from_iter(self.env.referee.log.model.doubts()) {
            // Leaving some for later lets a second disaster find them open.
            if self.env.chance(0.3) {
                continue;
            }
            let earlier = self.operator.verdicts.get(&doubt.key).copied();
            let Some(commit) = earlier.or_else(|| self.reach_verdict(&doubt)) else { continue };
            let despite_silent_shards = self.operator.must_vouch_for_shards && !self.awaits_inventories();
            self.give_order(machine, Order::Settle { key: doubt.qualified_key(), commit, despite_silent_shards });
        }
    }

    /// Changes a queue's limits now and then or, once the faults are over, lifts them.
    pub(crate) fn review_limits(&mut self) {
        self.env.schedule(self.env.now + REVIEW_EVERY, Event::ReviewLimits);
        let random = &mut self.env.random;
        let (machine, queue) = (random.usize(..self.machines.len()), QUEUES[random.usize(..QUEUES.len())]);
        let mut change = QueueChange::default();
        if self.env.profile.limits_queues {
            match random.u8(..10) {
                0 | 1 => change.paused = Some(random.u8(..4) == 0),
                2 => change.max_running = random.choice([None, Some(1), Some(2), Some(5)]),
                3 => change.max_per_s = random.choice([None, Some(2.5), Some(10.), Some(45.)]),
                _ => return,
            }
        } else if self.env.referee.log.model.queue_limits(queue) == QueueLimits::default() {
            return;
        } else {
            change = QueueChange { paused: Some(false), max_running: Some(None), max_per_s: Some(None) };
        }
        self.give_order(machine, Order::LimitQueue(queue.into(), change));
    }

    fn is_safe_to_reopen(&mut self) -> bool {
        let has_ideas = |party: &Party| matches!(&party.role, Role::Client(client) if client.next_idea_at.is_some());
        let is_quiet = self.parties.iter().all(|party| party.is_done() && !has_ideas(party))
            && (0..self.machines.len()).all(|machine| self.is_serving(machine));
        let since = is_quiet.then(|| self.operator.quiet_since.unwrap_or(self.env.now));
        self.operator.quiet_since = since;
        !self.env.referee.restores.resends_everything || since.is_some_and(|since| self.env.now >= since + QUIET_FOR)
    }

    fn order_reopening(&mut self, machine: usize) {
        self.env.referee.restores.may_reopen = true;
        self.give_order(machine, Order::Reopen(Some(true_wall(self.env.now))));
    }

    /// Does what `gavel cluster reopen` does.
    pub fn reopen(&mut self) {
        let deadline = self.env.now + ms(40_000);
        while self.env.referee.log.model.is_closed() {
            assert!(self.env.now < deadline, "the cluster must reopen");
            self.order_reopening(self.restored_first.expect("it has been restored"));
            self.run(ms(5));
        }
    }

    /// Returns whether to commit, unless it is too early to say.
    fn reach_verdict(&mut self, Doubt { key, is_in_backup, parts, .. }: &Doubt) -> Option<bool> {
        let has_committed = (0..self.env.profile.shards).any(|party| self.parties[party].shard().has_committed(key));
        // A shard that has not reported is not fenced, and may yet take a commit from the lost cluster.
        let names_its_shards = self.env.referee.log.model.rules().prepares_name_their_shards();
        let may_yet_commit = if *is_in_backup || (names_its_shards && !self.operator.must_vouch_for_shards) {
            parts.iter().any(|&(_, evidence)| evidence == Evidence::NotReported)
        } else {
            self.awaits_inventories()
        };
        if may_yet_commit && !has_committed {
            return None;
        }
        let is_free_choice = *is_in_backup && parts.iter().all(|&(_, evidence)| evidence == Evidence::Held);
        let commit = has_committed || (is_free_choice && self.env.random.bool());
        self.operator.verdicts.insert(key.clone(), commit);
        self.env.referee.note_verdict(key, commit);
        Some(commit)
    }

    /// Whether the cluster has been restored, and some shard has yet to say what it holds.
    pub(crate) fn awaits_inventories(&self) -> bool {
        let model = &self.env.referee.log.model;
        let has_unknown_shard = model.shards().len() < self.env.profile.shards;
        model.restoration().is_some() && (has_unknown_shard || model.shards_owing_inventories().next().is_some())
    }
}
