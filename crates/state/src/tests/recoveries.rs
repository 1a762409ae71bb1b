//! Arbitrary disasters: shards that restart or lose data, and a cluster that is restored, under tiny budgets.
//!
//! The shards are models that keep the ledger's rules and read their deliveries by cursor, as a handler does.

use std::collections::BTreeSet;

use proptest::{collection::vec, prelude::*, sample::select};

use super::{
    restores::{list, plan},
    *,
};

const SHARDS: [&str; 3] = ["a", "b", "c"];
const ALL: usize = usize::MAX;

#[derive(Clone, Debug)]
enum Event {
    /// This many transactions, each with a part on these shards.
    Begin(usize, Vec<usize>),
    /// A shard acts on at most this many numbers, and reports.
    Serve(usize, usize),
    /// The same, but its report is lost with its stream.
    ServeUnheard(usize, usize),
    /// A shard sends at most this many parts of its inventory, if it has been asked for it.
    List(usize, usize),
    Restart(usize),
    CopyDisk(usize),
    /// A shard starts on the copy of its disk, and accepts the loss.
    LoseData(usize),
    Idle,
    TimeOut,
    Backup,
    /// From the last backup or, if there is none, from the state as it is.
    Restore,
    /// An operator who knows what the lost cluster decided settles every doubt.
    Settle,
}

fn event() -> impl Strategy<Value = Event> {
    let shard = || 0..SHARDS.len();
    let most = || select(&[1, 3, ALL, ALL]);
    prop_oneof![
        6 => (1..6usize, vec(shard(), 1..4)).prop_map(|(count, shards)| Event::Begin(count, shards)),
        10 => (shard(), most()).prop_map(|(shard, most)| Event::Serve(shard, most)),
        5 => (shard(), most()).prop_map(|(shard, most)| Event::ServeUnheard(shard, most)),
        8 => (shard(), most()).prop_map(|(shard, most)| Event::List(shard, most)),
        4 => shard().prop_map(Event::Restart),
        1 => shard().prop_map(Event::CopyDisk),
        2 => shard().prop_map(Event::LoseData),
        2 => Just(Event::Idle),
        1 => Just(Event::TimeOut),
        2 => Just(Event::Backup),
        1 => Just(Event::Restore),
        2 => Just(Event::Settle),
    ]
}

#[derive(Clone, Debug, Default)]
struct Disk {
    position: Sequence,
    /// The parts that await a decision, with their votes.
    held: BTreeMap<Sequence, (Key, bool)>,
    /// How many parts of each transaction it has committed.
    committed: BTreeMap<Key, usize>,
}

/// What a handler keeps for an attached shard.
#[derive(Clone, Copy)]
struct Stream {
    cursor: Sequence,
    wants_inventory: bool,
    is_woken: bool,
}

struct Shard {
    disk: Disk,
    copy: Disk,
    has_lost_data: bool,
    incarnation: u64,
    serial: u64,
    grant: Grant,
    stream: Option<Stream>,
}

struct Cluster {
    log: Log,
    shards: Vec<Shard>,
    backup: Option<Backup>,
    /// The shards of each transaction that was accepted.
    begun: BTreeMap<Key, Vec<usize>>,
    keys_used: usize,
    /// Whether each transaction commits, as anybody was first told.
    told: BTreeMap<Key, bool>,
    /// Whether due work is finished after every entry, so that no event falls in the middle of it.
    finishes_due_work: bool,
}

fn votes_yes(key: &str, shard: usize) -> bool {
    !(key.parse::<usize>().unwrap() + shard).is_multiple_of(5)
}

impl Cluster {
    fn new(steps_per_entry: usize, finishes_due_work: bool) -> Self {
        let mut log = Log::new();
        log.configure(|settings| settings.steps_per_entry = steps_per_entry);
        let shards = SHARDS.map(|name| Shard {
            disk: Disk::default(),
            copy: Disk::default(),
            has_lost_data: false,
            incarnation: 1,
            serial: 1,
            grant: log.shard(name),
            stream: None,
        });
        let shards = shards.into();
        Self {
            log,
            shards,
            backup: None,
            begun: BTreeMap::new(),
            keys_used: 0,
            told: BTreeMap::new(),
            finishes_due_work,
        }
    }

    /// A shard that has lost data can make a commit look like an abort, so nothing is promised of its transactions.
    fn is_intact(&self, key: &Key) -> bool {
        self.begun[key].iter().all(|&shard| !self.shards[shard].has_lost_data)
    }

    fn tell(&mut self, key: &Key, commit: bool) {
        let first = *self.told.entry(key.clone()).or_insert(commit);
        assert!(first == commit || !self.is_intact(key), "the decision on {key} was contradicted");
    }

    /// Does what handlers do with the latest entry.
    fn take_effects(&mut self) {
        for shard in &mut self.shards {
            let id = shard_id(shard.grant);
            for effect in &self.log.effects {
                match (effect, &mut shard.stream) {
                    (Effect::Dismiss(session, _), stream) if *session == shard.grant.session => *stream = None,
                    (Effect::Deliver(to, _), Some(stream)) if *to == id => stream.is_woken = true,
                    _ => {}
                }
            }
            if let Some(stream) = shard.stream {
                let has_deliveries = self.log.state.deliveries_from(id, stream.cursor).next().is_some();
                assert!(stream.is_woken || !has_deliveries, "no effect announced a delivery");
                assert!(stream.wants_inventory || !self.log.state.wants_inventory(id), "it would never be asked");
            }
        }
        for key in Vec::from_iter(self.begun.keys().cloned()) {
            if let Some(Status::Transaction(status)) = self.log.status(Kind::Transaction, &key)
                && let Some(decision) = status.decision
            {
                self.tell(&key, decision == Decision::Commit);
            }
        }
    }

    fn after_entry(&mut self) {
        self.take_effects();
        while self.finishes_due_work && self.log.state.has_due_work() {
            self.log.entry(Vec::new(), &[]);
            self.take_effects();
        }
    }

    fn claim(&mut self, at: usize, intent: Intent) {
        let shard = &mut self.shards[at];
        shard.serial += 1;
        shard.stream = None;
        let claim = claim(SHARDS[at], shard.incarnation, shard.serial, intent);
        let open =
            OpenShard { claim, position: shard.disk.position, accept_data_loss: shard.has_lost_data, receipts: None };
        shard.grant = granted(self.log.run(Command::OpenShard(open)));
        self.after_entry();

        let shard = &mut self.shards[at];
        let id = shard_id(shard.grant);
        shard.disk.position = shard.disk.position.max(self.log.state.shard_position(id));
        let wants_inventory = self.log.state.wants_inventory(id);
        let is_woken = self.log.state.deliveries_from(id, Sequence(0)).next().is_some();
        shard.stream = Some(Stream { cursor: Sequence(0), wants_inventory, is_woken });
    }

    fn restart(&mut self, at: usize) {
        self.shards[at].incarnation += 1;
        self.claim(at, Intent::Replace(self.shards[at].grant.session));
    }

    fn attach(&mut self, at: usize) -> Stream {
        if self.shards[at].stream.is_none() {
            self.claim(at, Intent::Resume(self.shards[at].grant.session));
        }
        self.shards[at].stream.unwrap()
    }

    fn begin(&mut self, count: usize, shards: &[usize]) {
        let names = Vec::from_iter(shards.iter().map(|&shard| SHARDS[shard]));
        let keys = Vec::from_iter((self.keys_used..self.keys_used + count).map(|n| Key::from(n.to_string())));
        self.keys_used += count;
        let begin = |key: &Key| Keyed::new(Kind::Transaction, key.clone(), across(&names));
        let commands = Vec::from_iter(keys.iter().map(|key| Command::Begin(begin(key), self.log.check(&[]))));
        for (key, verdict) in keys.into_iter().zip(self.log.entry(Vec::new(), &commands)) {
            if verdict == Verdict::Accepted {
                self.begun.insert(key, shards.into());
            }
        }
        self.after_entry();
    }

    /// Has a shard act on one delivery, and adds its answer to `report`.
    fn deliver(&mut self, at: usize, delivery: Delivery, report: &mut ShardReport) {
        let Delivery { number, part, transaction, step, .. } = delivery;
        let disk = &mut self.shards[at].disk;
        assert!(number <= disk.position.next(), "{number} leaves a gap after {}", disk.position);
        let is_new = number > disk.position;
        disk.position = disk.position.max(number);
        match step {
            Step::Skip => {}
            Step::CommitBranch(_) => unreachable!("no transaction here has branches"),
            Step::Prepare(_) => {
                if is_new {
                    disk.held.insert(part, (transaction.clone(), votes_yes(&transaction, at)));
                }
                let vote = disk.held.get(&part).map(|&(_, yes)| (part, Vote::new(yes, "why".into())));
                report.votes.extend(vote);
            }
            Step::Commit | Step::Abort => {
                if let Some((key, yes)) = disk.held.remove(&part) {
                    assert_eq!(key, transaction, "a decision reached another transaction's part");
                    if yes && step == Step::Commit {
                        *disk.committed.entry(key).or_default() += 1;
                    }
                }
                report.applied.push(part);
                self.tell(&transaction, step == Step::Commit);
            }
        }
    }

    fn act(&mut self, at: usize, most: usize) -> ShardReport {
        let mut stream = self.attach(at);
        let id = shard_id(self.shards[at].grant);
        let mut report =
            ShardReport { position: Sequence(0), votes: Few::new(), applied: Few::new(), ..Default::default() };
        let issued = Vec::from_iter(self.log.state.deliveries_from(id, stream.cursor).take(most));
        stream.is_woken = issued.len() == most;
        for (number, delivery) in issued {
            stream.cursor = number.next();
            if let Some(delivery) = delivery {
                self.deliver(at, delivery, &mut report);
            }
        }

        let shard = &mut self.shards[at];
        let floor = self.log.state.floor(id);
        let released = shard.disk.held.extract_if(..floor, |_, _| true).count();
        assert!(released == 0 || shard.has_lost_data, "the floor passed a part that is held");
        shard.stream = Some(stream);
        ShardReport { position: shard.disk.position, ..report }
    }

    fn serve(&mut self, at: usize, most: usize) {
        let report = self.act(at, most);
        let grant = self.shards[at].grant;
        self.log.run(Command::ShardReport(shard_id(grant), grant.session, report));
        self.after_entry();
    }

    fn list(&mut self, at: usize, most: usize) {
        if self.attach(at).wants_inventory {
            let Shard { disk, grant, .. } = &self.shards[at];
            let held = disk.held.iter().take(most).map(|(part, (key, yes))| (part.0, key.as_str(), *yes));
            list(&mut self.log, *grant, disk.position.0, &Vec::from_iter(held), disk.held.len());
            self.after_entry();
        }
    }

    fn restore(&mut self) {
        let backup = self.backup.take().unwrap_or_else(|| self.log.backup());
        self.log.restore_from(backup, plan(&self.log));
        for shard in &mut self.shards {
            shard.stream = None;
            // Numbers are issued again after a restore, so a disk from before one is beyond any promise.
            shard.copy = shard.disk.clone();
        }
        self.after_entry();
        (0..SHARDS.len()).for_each(|at| self.restart(at));
    }

    fn settle(&mut self) {
        let order = |doubt: Doubt| {
            let commit = self.told.get(&doubt.key) == Some(&true);
            Command::Order(Order::Settle { key: doubt.qualified_key(), commit, despite_silent_shards: false })
        };
        let orders = Vec::from_iter(self.log.state.doubts().map(order));
        self.log.entry(Vec::new(), &orders);
        self.after_entry();
    }

    fn wait(&mut self, time: Duration) {
        self.log.wait(time);
        self.after_entry();
    }

    fn happen(&mut self, event: &Event) {
        // How far a limit reaches depends on the order of the numbers, which the budget may change.
        let limit = |most: usize| if self.finishes_due_work { ALL } else { most };
        match *event {
            Event::Begin(count, ref shards) => self.begin(count, shards),
            Event::Serve(at, most) => self.serve(at, limit(most)),
            Event::ServeUnheard(at, most) => {
                self.act(at, limit(most));
                self.shards[at].stream = None;
            }
            Event::List(at, most) => self.list(at, most),
            Event::Restart(at) => self.restart(at),
            Event::CopyDisk(at) => self.shards[at].copy = self.shards[at].disk.clone(),
            Event::LoseData(at) => {
                self.shards[at].disk = self.shards[at].copy.clone();
                self.shards[at].has_lost_data = true;
                self.restart(at);
            }
            Event::Idle => self.wait(seconds(1)),
            Event::TimeOut => self.wait(VOTE_TIMEOUT),
            Event::Backup => self.backup = Some(self.log.backup()),
            Event::Restore => self.restore(),
            Event::Settle => self.settle(),
        }
    }

    /// Has everybody do all that they are asked, and requires that nothing is left open or half done.
    fn heal(&mut self) {
        self.finishes_due_work = true;
        self.wait(Duration::ZERO);
        (0..SHARDS.len()).for_each(|at| self.list(at, ALL));
        self.settle();
        for _ in 0..3 {
            (0..SHARDS.len()).for_each(|at| self.serve(at, ALL));
        }

        let state = &self.log.state;
        assert_eq!((state.open_transactions(), state.transaction_bytes()), (0, 0));
        assert!(state.shards().all(|shard| (shard.parts, shard.bytes) == (0, 0)));
        for (at, shard) in self.shards.iter().enumerate() {
            assert!(shard.disk.held.is_empty(), "a part is held for ever");
            for (key, shards) in self.begun.iter().filter(|(key, _)| self.is_intact(key)) {
                let parts = shards.iter().filter(|&&shard| shard == at).count();
                let expected = if self.told.get(key) == Some(&true) { parts } else { 0 };
                assert_eq!(shard.disk.committed.get(key).copied().unwrap_or(0), expected, "{key} on shard {at}");
            }
        }
    }

    /// All that must not depend on the budget, once due work is finished.
    fn outcomes(&self) -> String {
        let held = |disk: &Disk| BTreeSet::from_iter(disk.held.values().cloned());
        let disks = self.shards.iter().map(|Shard { disk, .. }| (disk.position, held(disk), &disk.committed));
        let state = &self.log.state;
        let doubts = Vec::from_iter(state.doubts());
        format!("{:?}", (&self.told, Vec::from_iter(disks), doubts, state.tally(), state.open_transactions()))
    }
}

#[test]
fn a_part_that_was_applied_and_is_held_again_after_a_loss_is_not_taken_for_a_second_transaction() {
    use Event::*;
    let mut cluster = Cluster::new(1, false);
    for event in
        [Begin(2, vec![0, 0]), Serve(0, ALL), CopyDisk(0), Begin(1, vec![0]), Serve(0, 3), LoseData(0), Restore]
    {
        cluster.happen(&event);
    }
    cluster.heal();
    assert_eq!(cluster.shards[0].disk.committed["1"], 2);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn disasters_in_the_middle_of_due_work_contradict_nothing_and_leave_nothing_stuck(
        steps_per_entry in select(&[1, 2, 5]),
        events in vec(event(), 0..60),
    ) {
        let mut cluster = Cluster::new(steps_per_entry, false);
        events.iter().for_each(|event| cluster.happen(event));
        cluster.heal();
    }

    #[test]
    fn a_tiny_budget_ends_where_a_huge_one_does(steps_per_entry in select(&[1, 2, 5]), events in vec(event(), 0..40)) {
        let mut tiny = Cluster::new(steps_per_entry, true);
        let mut huge = Cluster::new(usize::MAX, true);
        for event in &events {
            tiny.happen(event);
            huge.happen(event);
            prop_assert_eq!(tiny.outcomes(), huge.outcomes());
        }
        tiny.heal();
        huge.heal();
        prop_assert_eq!(tiny.outcomes(), huge.outcomes());
    }
}
