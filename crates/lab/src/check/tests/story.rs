//! A small history in which nothing is wrong, and the means to doctor it.

use std::{collections::BTreeMap, fs};

use gavel_sdk::{Code, JobState};

use crate::{
    check::{Evidence, Findings, Promise, Sizes, check_in_piles},
    clock::{MILLISECOND, Micros},
    history::*,
    script::{Op, Origin, Script},
    workload::{Action, Fault, Kind, Node, Workload},
};

const WORKLOAD: &str = "
    warmup_s = 0
    duration_s = 60
    cluster = { replicas = 3, shards = 2, workers = 2, clients = 1 }
    transactions = { rate = 1, vote_no = 0.5, with_job = 0.5 }
    jobs = { rate = 1, fail_first = 0.5, at_most_once = 0.5, delay_ms = { 0 = 0.5, 100 = 0.5 } }";
const ZERO: Micros = 1_800_000_000_000_000;
pub const END_MS: i64 = 70_000;
pub const EPOCH: u32 = 2;
pub const LOAD: Node = Node { kind: Kind::Client, index: 0 };

#[derive(Clone, Copy)]
pub struct Line {
    pub node: Node,
    pub life: i64,
    pub ms: i64,
    pub record: Record,
}

pub struct Story {
    pub script: Script,
    pub lines: Vec<Line>,
    pub observations: Observations,
    /// Commits at 10 to 20 ms, and enqueues a job.
    pub order: Op,
    /// Refused by its first shard, at 100 to 110 ms. It too has a job.
    pub refused: Op,
    /// Saved at 200 ms, starts after a delay of 100, fails, and succeeds at the second attempt.
    pub flaky: Op,
    /// An at-most-once job, at 2,000 ms.
    pub careful: Op,
}

pub fn shard(index: u32) -> Node {
    Node { kind: Kind::Shard, index }
}

pub fn worker(index: u32) -> Node {
    Node { kind: Kind::Worker, index }
}

pub fn transaction(committed: Option<bool>, applied: bool, duplicate: bool) -> Answer {
    Answer::Transaction(TransactionStatus { committed, timed_out: false, applied, duplicate })
}

pub fn job(state: JobState, attempts: u16, result: u64) -> Answer {
    Answer::Job(JobStatus { state: state as u8, attempts, duplicate: false, result })
}

impl Story {
    pub fn new() -> Self {
        let script = Script::new(Workload::parse(WORKLOAD, &[], 1.0).unwrap());
        let find = |is_job, fits: &dyn Fn(Op) -> bool| {
            (0..).map(|serial| Op::new(Origin::Load, 0, serial, is_job)).find(|&op| fits(op)).unwrap()
        };
        let traits = |op| {
            let plan = script.job(op);
            (plan.fails_first, plan.at_most_once, plan.delay_ms)
        };
        let with_job = |op: Op, refused| {
            let plan = script.transaction(op);
            plan.has_job && traits(op.enqueued()) == (false, false, 0) && plan.parts[0].must_be_refused() == refused
        };
        let (order, refused) = (find(false, &|op| with_job(op, false)), find(false, &|op| with_job(op, true)));
        let flaky = find(true, &|op| traits(op) == (true, false, 100));
        let careful = find(true, &|op| traits(op) == (false, true, 0));
        let observations = Observations::default();
        let mut story = Self { script, lines: Vec::new(), observations, order, refused, flaky, careful };
        story.tell();
        story
    }

    fn tell(&mut self) {
        let Self { order, refused, flaky, careful, .. } = *self;
        self.add(LOAD, 0, Record::Began(ZERO));
        for index in 0..2 {
            self.add(shard(index), 0, Record::Opened { shard: index, position: 0 });
            self.add(shard(index), END_MS + 2, Record::Closed);
            self.add(worker(index), 0, Record::Message { to: index, epoch: EPOCH });
        }
        for (op, ms, commit, position) in [(order, 10, true, 0), (refused, 100, false, 2)] {
            self.call(op, Purpose::Submit, ms, ms + 5, transaction(Some(commit), false, false));
            for part in self.script.transaction(op).parts {
                let (to, yes) = (shard(part.shard), !part.must_be_refused());
                let prepare = Step::Prepare { digest: crc32fast::hash(&part.payload()) };
                self.deliver(to, ms + 2, op, prepare, Some(Act::Vote { yes }));
                self.add(to, ms + 3, Record::Saved { shard: part.shard, position: position + 1 });
                self.deliver(to, ms + 6, op, Step::Decide { commit }, yes.then_some(Act::Apply { commit }));
                self.add(to, ms + 7, Record::Saved { shard: part.shard, position: position + 2 });
                if commit {
                    let level = Record::Level { shard: part.shard, item: part.item, change: part.add, reserved: 0 };
                    self.add(to, END_MS + 1, level);
                }
            }
            self.call(op, Purpose::FinalRead, END_MS - 1, END_MS, transaction(Some(commit), true, false));
        }
        self.call(refused.enqueued(), Purpose::FinalRead, END_MS - 1, END_MS, Answer::problem(Code::NotFound));
        self.call(flaky, Purpose::Submit, 200, 202, job(JobState::Waiting, 0, 0));
        self.call(careful, Purpose::Submit, 2000, 2002, job(JobState::Waiting, 0, 0));
        self.start(0, 302, flaky, 1, 20);
        for (op, ms, attempt, token) in [(order.enqueued(), 20, 1, 10), (flaky, 1400, 2, 30), (careful, 2004, 1, 40)] {
            self.start(0, ms, op, attempt, token);
            self.call(op, Purpose::FinalRead, END_MS - 1, END_MS, job(JobState::Succeeded, attempt, token));
        }
        self.add(LOAD, END_MS + 2, Record::Closed);
    }

    pub fn add(&mut self, node: Node, ms: i64, record: Record) {
        self.lines.push(Line { node, life: 0, ms, record });
    }

    pub fn call(&mut self, op: Op, purpose: Purpose, sent_ms: i64, returned_ms: i64, answer: Answer) {
        let took_us = ((returned_ms - sent_ms) * MILLISECOND) as u32;
        self.add(
            LOAD,
            returned_ms,
            Record::Call(op, Call { purpose, replica: None, gateway: None, late_us: 0, took_us, answer }),
        );
    }

    pub fn deliver(&mut self, to: Node, ms: i64, op: Op, step: Step, act: Option<Act>) {
        self.add(to, ms, Record::Message { to: to.index, epoch: EPOCH });
        self.add(to, ms, Record::Item(op, step));
        if let Some(act) = act {
            self.add(to, ms, Record::Acted { by: to.index, op, epoch: EPOCH, act });
        }
    }

    pub fn start(&mut self, on: u32, ms: i64, op: Op, attempt: u16, token: u64) {
        let digest = crc32fast::hash(&self.script.job(op).payload());
        self.deliver(
            worker(on),
            ms,
            op,
            Step::Dispatch { attempt, token, digest },
            Some(Act::Start { attempt, token }),
        );
    }

    /// A probe that a gateway does not save.
    pub fn probe_gateway(&mut self, gateway: u8, sent_ms: i64, returned_ms: i64, answer: Answer) {
        let line = self.lines.len();
        self.write(Some(0), sent_ms, returned_ms, answer, false);
        let Record::Call(_, call) = &mut self.lines[line].record else { unreachable!("a write starts with its call") };
        call.replica = None;
        call.gateway = Some(gateway);
    }

    /// A new job, which runs if `on_record`. A probe if it names a replica.
    pub fn write(&mut self, replica: Option<u8>, sent_ms: i64, returned_ms: i64, answer: Answer, on_record: bool) {
        let origin = if replica.is_some() { Origin::Probe } else { Origin::Load };
        let mut candidates = (1000 * self.lines.len() as u64..).map(|serial| Op::new(origin, 0, serial, true));
        let op = candidates.find(|&op| (self.script.job(op).fails_first, self.script.job(op).delay_ms) == (false, 0));
        let (op, took_us) = (op.unwrap(), ((returned_ms - sent_ms) * MILLISECOND) as u32);
        let purpose = if answer.is_saved() && replica.is_none() { Purpose::Submit } else { Purpose::SubmitOnce };
        self.add(
            LOAD,
            returned_ms,
            Record::Call(op, Call { purpose, replica, gateway: None, late_us: 0, took_us, answer }),
        );
        let last = if on_record { job(JobState::Succeeded, 1, 99) } else { Answer::problem(Code::NotFound) };
        self.call(op, Purpose::FinalRead, END_MS - 1, END_MS, last);
        if on_record {
            self.start(1, returned_ms + 1, op, 1, 99);
        }
    }

    pub fn reanswer(&mut self, op: Op, purpose: Purpose, answer: Answer) {
        for line in &mut self.lines {
            if let Record::Call(called, call) = &mut line.record
                && (*called, call.purpose) == (op, purpose)
            {
                call.answer = answer;
            }
        }
    }

    /// The shard's process dies just before `ms`, and starts again with its disk at `position`.
    pub fn restart_shard(&mut self, index: u32, ms: i64, position: u64) {
        self.lines.iter_mut().filter(|line| line.node == shard(index) && line.ms >= ms).for_each(|line| line.life = 1);
        self.lines
            .insert(0, Line { node: shard(index), life: 1, ms, record: Record::Opened { shard: index, position } });
    }

    pub fn fault(&mut self, action: Action, nodes: &[Node], from_ms: i64, to_ms: i64) {
        let (began, lifted) = (ZERO + from_ms * MILLISECOND, ZERO + to_ms * MILLISECOND);
        let fault = Injected::new(&Fault { action, ..Fault::default() }, nodes.to_vec(), began);
        self.observations.faults.push(Injected { lifting: lifted, lifted, ..fault });
    }

    /// Goes through real files, and through several piles, most of which are written out.
    pub fn check(mut self) -> Findings {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        fs::write(directory.join(WORKLOAD_FILE), self.script.workload.as_run()).unwrap();
        self.observations.write(&directory.join(OBSERVATIONS_FILE)).unwrap();
        self.lines.sort_by_key(|line| line.ms);
        let mut files = BTreeMap::new();
        for Line { node, life, ms, record } in self.lines {
            let header = Header { node, started: ZERO + life, clock_error: 0 };
            let create = || Recorder::create(&directory.join(HISTORY_FOLDER), header).unwrap();
            files.entry((node, life)).or_insert_with(create).record_at(ZERO + ms * MILLISECOND, [record]);
        }
        files.values().for_each(Recorder::flush);
        check_in_piles(&Evidence::open(directory).unwrap(), Sizes { events_per_pile: 10, buffer_bytes: 256 }).unwrap()
    }

    pub fn broken(self) -> Vec<Promise> {
        self.check().tally.violation_counts.into_keys().collect()
    }
}
