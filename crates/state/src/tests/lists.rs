//! Whatever shards list, after any sequence of restores, is taken or refused, and leaves nothing stuck.

use proptest::{collection::vec, prelude::*, sample::select};

use super::{
    branches::{commit_with, fresh_name, open_for_branches},
    restores::{list, plan},
    *,
};

const SHARDS: [&str; 2] = ["a", "b"];

/// A part's number, its key, its vote, and which context it has.
type Listed = (u64, u8, bool, u8);

#[derive(Clone, Debug)]
enum Event {
    Begin(u8),
    Branch(u8),
    /// A shard votes for, and acknowledges, the part with this number.
    Answer(usize, u64),
    /// A shard gives its highest number, some parts, and how many are still to come.
    List(usize, u64, Vec<Listed>, usize),
    LoseData(usize),
    Remove(usize),
    Settle(bool),
    Idle,
    /// A worker runs what it is given, and leaves.
    Work,
    Backup,
    Restore,
}

fn event() -> impl Strategy<Value = Event> {
    let (shard, key, number) = (|| 0..SHARDS.len(), || 0..6u8, || 0..9u64);
    let parts = vec((number(), key(), any::<bool>(), 0..5u8), 0..5);
    prop_oneof![
        6 => key().prop_map(Event::Begin),
        6 => key().prop_map(Event::Branch),
        4 => (shard(), number()).prop_map(|(shard, part)| Event::Answer(shard, part)),
        16 => (shard(), select(&[0, 1, 2, 4, 8, 1 << 61]), parts, select(&[0, 0, 0, 1]))
            .prop_map(|(shard, highest, parts, more)| Event::List(shard, highest, parts, more)),
        2 => shard().prop_map(Event::LoseData),
        1 => shard().prop_map(Event::Remove),
        4 => any::<bool>().prop_map(Event::Settle),
        4 => Just(Event::Idle),
        2 => Just(Event::Work),
        4 => Just(Event::Backup),
        6 => Just(Event::Restore),
    ]
}

struct Cluster {
    log: Log,
    grants: [Grant; 2],
    backup: Option<Backup>,
    incarnation: u64,
}

impl Cluster {
    fn new(version: ClusterVersion, steps_per_entry: usize) -> Self {
        let mut log = Log::at_version(version);
        log.configure(|settings| settings.steps_per_entry = steps_per_entry);
        // Listed parts may name the first.
        for key in ["j", "k"] {
            log.enqueue(key, JobSpec { concurrency: sharing("line", 1), ..job_in("q") });
        }
        let grants = SHARDS.map(|name| open_for_branches(&mut log, name, 1, 0));
        Self { log, grants, backup: None, incarnation: 1 }
    }

    fn restart(&mut self, at: usize, accept_data_loss: bool) {
        self.incarnation += 1;
        let claim = claim(SHARDS[at], self.incarnation, 1, Intent::Replace(self.grants[at].session));
        let position = self.log.state.shard_position(shard_id(self.grants[at]));
        let position = if accept_data_loss { Sequence(0) } else { position };
        let open = OpenShard { claim, position, accept_data_loss, receipts: None };
        if let Verdict::Opened(grant) = self.log.run(Command::OpenForBranches(open)) {
            self.grants[at] = grant;
        }
    }

    fn list(&mut self, at: usize, highest: u64, parts: &[Listed], more: usize) {
        let has_origins = self.log.state.rules().doubts_name_one_transaction();
        let held = parts.iter().map(|&(part, key, voted_yes, context)| {
            let names = Context::new([SHARDS[1 - at]]);
            let context = match context {
                0 => None,
                2.. if has_origins => {
                    Some(names.with_origin(Origin(context.into()), (context > 2).then(|| KeyId::new(Kind::Job, "j"))))
                }
                _ => Some(names),
            };
            Held { part: Sequence(part), key: format!("t{key}").into(), voted_yes, context }
        });
        let highest = Sequence(parts.iter().map(|part| part.0).fold(highest, u64::max));
        let total = BTreeMap::from_iter(parts.iter().map(|part| (part.0, ()))).len() + more;
        let inventory = Inventory { highest, held: held.collect(), total, token: None };
        self.log.run(Command::Inventory(shard_id(self.grants[at]), self.grants[at].session, inventory));
    }

    fn settle(&mut self, commit: bool) {
        for doubt in Vec::from_iter(self.log.state.doubts()) {
            let key = doubt.qualified_key();
            self.log.run(Command::Order(Order::Settle { key, commit, despite_silent_shards: true }));
        }
    }

    fn happen(&mut self, event: &Event) {
        let log = &mut self.log;
        let is_new = |log: &Log, key| log.status(Kind::Transaction, &format!("t{key}")).is_none();
        match *event {
            Event::Begin(key) if is_new(log, key) => _ = log.begin(&format!("t{key}"), across(&SHARDS)),
            Event::Branch(key) if is_new(log, key) => {
                let name = fresh_name(log);
                commit_with(log, &format!("t{key}"), &name, across(&[]));
            }
            Event::Begin(_) | Event::Branch(_) => {}
            Event::Answer(at, part) => {
                log.vote(self.grants[at], part, true);
                log.acknowledge(self.grants[at], part);
            }
            Event::List(at, highest, ref parts, more) => self.list(at, highest, parts, more),
            Event::LoseData(at) => self.restart(at, true),
            Event::Remove(at) => {
                if let Ok(mark) = log.state.removal_mark(SHARDS[at]) {
                    log.run(Command::Order(Order::RemoveShard(SHARDS[at].into(), mark, None)));
                }
            }
            Event::Settle(commit) => self.settle(commit),
            Event::Idle => _ = log.finish_due_work(),
            Event::Work => {
                let worker = log.worker("w", &["q"], 1);
                log.finish_due_work();
                log.end(worker, 1, failure());
                log.run(Command::WorkerReport(worker, WorkerReport { endings: Default::default(), goodbye: true }));
            }
            Event::Backup => self.backup = Some(log.backup()),
            Event::Restore => {
                let backup = self.backup.get_or_insert_with(|| log.backup()).clone();
                log.restore_from(backup, RestorePlan { rerun_jobs: true, ..plan(log) });
                log.reopen();
                (0..SHARDS.len()).for_each(|at| self.restart(at, false));
            }
        }
    }

    fn heal(&mut self) {
        self.log.finish_due_work();
        (0..SHARDS.len()).for_each(|at| self.list(at, 0, &[], 0));
        self.log.wait(VOTE_TIMEOUT);
        self.log.finish_due_work();
        self.settle(false);
        self.log.finish_due_work();
        for grant in self.grants {
            self.log.owed(grant).into_iter().for_each(|(_, part, _)| self.log.acknowledge(grant, part));
        }
        assert_eq!((self.log.state.open_transactions(), self.log.state.transaction_bytes()), (0, 0));
    }
}

#[test]
fn a_stray_may_have_the_number_that_a_branch_has_in_the_backup() {
    // A log that has stopped release 0.4.0 is at version 7.
    for version in [ClusterVersion::SEVENTH, ClusterVersion::NEWEST] {
        let mut cluster = Cluster::new(version, 100);
        cluster.happen(&Event::Branch(0));
        cluster.happen(&Event::Restore);
        let (log, a) = (&mut cluster.log, cluster.grants[0]);
        list(log, a, 1, &[(1, "stray", true)], 1);
        let [(2, 2, Step::Skip), (3, 2, Step::CommitBranch(_))] = &log.owed(a)[..] else { panic!("{:?}", log.owed(a)) };
        assert_eq!(Vec::from_iter(log.state.doubts().map(|doubt| doubt.key)), ["stray"]);
        cluster.heal();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn any_list_after_any_restores_is_taken_or_refused(
        version in select(&[ClusterVersion::SEVENTH, ClusterVersion::NEWEST]),
        steps_per_entry in select(&[1, 2, 100]),
        events in vec(event(), 0..30),
    ) {
        let mut cluster = Cluster::new(version, steps_per_entry);
        events.iter().for_each(|event| cluster.happen(event));
        cluster.heal();
    }
}
