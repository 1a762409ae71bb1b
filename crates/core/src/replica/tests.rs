//! A replica that is a group by itself, on a disk that the test plays.

use super::*;
use crate::{
    Found, Index, JobSpec, KeyId, Keyed, Kind, LookUp, Milestone, Retries, Sequence, StreamId, UnixMillis, applier,
    consensus::{HardState, Member, Roster, Standing},
    handler::{self, Action, Call, Handler, Request},
    state::{Claim, Ending, Intent, OpenWorker, WorkerReport},
};

const LINK: StreamId = StreamId(1);

struct Alone {
    replica: Replica,
    applier: Applier,
    handler: Handler,
    board: Board,
    now: Now,
    /// The ids of the requests that have been answered.
    answered: Vec<u64>,
    /// How many records there were in each batch that the key store has been given.
    unstored: Vec<usize>,
}

impl Alone {
    fn start() -> Self {
        let member = Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true };
        let founders = Roster { members: vec![member], ..Roster::default() };
        let identity = Identity { id: ReplicaId(1), boot: BootId(1), founders, generations: Default::default() };
        let hard = HardState::blank(Standing::Confirmed);
        let log = RecoveredLog { hard, base: Index(0), entries: Vec::new() };
        let now = Now { monotonic: Duration::ZERO, wall: UnixMillis(1 << 40) };
        let (replica, mut applier, mut board) = Replica::new(&identity, Settings::default(), log, None, now);
        let handler = applier.start_handler(LINK, &mut board);
        let mut alone = Self { replica, applier, handler, board, now, answered: vec![], unstored: vec![] };
        alone.run(5000);
        alone
    }

    fn pass(&mut self, time: Duration) {
        self.now = Now { monotonic: self.now.monotonic + time, wall: self.now.wall + time };
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.pass(Duration::from_millis(1));
            self.replica.advance(self.now, &self.board);
            self.step_handler();
            self.step_replica();
            self.step_applier();
        }
    }

    fn step_handler(&mut self) {
        self.handler.advance(self.now.monotonic, &self.board);
        let through = self.applier.state().applied();
        let absent = |it: LookUp| Found {
            ticket: it.ticket,
            record: None,
            retried_as: None,
            shelved: None,
            taken_job: None,
            through,
        };
        let found = self.handler.take_look_ups().into_iter().flatten().map(absent).collect();
        self.handler.handle(handler::Input::Found(found));
        self.handler.drain(&mut |output| match output {
            handler::Output::ToApplier(mail) => self.applier.handle(applier::Input::FromHandler(LINK, mail)),
            handler::Output::ToReplica(mail) => self.replica.handle(Input::FromHandler(LINK, mail)),
            handler::Output::Reply(frame) => self.answered.extend(frame.items.iter().map(|(id, _)| id)),
        });
    }

    fn step_replica(&mut self) {
        let mut written = Vec::new();
        self.replica.drain(&mut |output| match output {
            Output::Write(number, _) => written.push(Input::Written(number)),
            Output::ToApplier(mail) => self.applier.handle(applier::Input::FromReplica(mail)),
            _ => {}
        });
        written.into_iter().for_each(|input| self.replica.handle(input));
    }

    fn step_applier(&mut self) {
        self.applier.drain(self.now.monotonic, &mut |output| match output {
            applier::Output::StoreKeys(records) if !records.is_empty() => self.unstored.push(records.len()),
            applier::Output::Post(notice) => self.board.notice = notice,
            applier::Output::ToReplica(mail) => self.replica.handle(Input::FromApplier(mail)),
            applier::Output::ToHandler(_, mail) => self.handler.handle(handler::Input::FromApplier(mail)),
            _ => {}
        });
    }

    fn send(&mut self, id: u64, request: Request) {
        self.handler.handle(handler::Input::Requests(vec![(id, request)]));
        self.run(10);
    }
}

fn enqueue(n: u64, until: Milestone, wait: Duration) -> Request {
    let spec = JobSpec {
        queue: "q".into(),
        payload: vec![0; 1 << 20].into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    let key = n.to_string();
    let action = Action::Enqueue(Box::new(Keyed::new(Kind::Job, key.as_str().into(), spec)));
    let id = KeyId::new(Kind::Job, &key);
    let call = Call {
        actor: None,
        key: key.into(),
        id,
        action,
        until,
        wait,
        on_behalf_of: None,
        relayed_bytes: 0,
        lineage: None,
        is_key_new: false,
        completed_job: None,
        queue_check: None,
    };
    Request::Call(call)
}

#[test]
fn a_wait_counts_the_time_in_which_the_replica_did_not_run() {
    let mut alone = Alone::start();
    alone.send(1, enqueue(1, Milestone::Finished, Duration::from_secs(3600)));
    for (pause_s, answered) in [(3599, &[][..]), (1, &[1])] {
        alone.pass(Duration::from_secs(pause_s));
        alone.run(10);
        assert_eq!(alone.answered, answered);
    }
}

#[test]
fn applying_pauses_while_large_records_wait_for_the_key_store() {
    let mut alone = Alone::start();
    let claim = Claim { name: "w".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    alone.send(0, Request::OpenWorker(OpenWorker { claim, queues: vec!["q".into()], slots: 1 }, Sequence(0)));
    for n in 1..=260 {
        alone.send(n, enqueue(n, Milestone::Saved, Duration::ZERO));
        // A failed job's record has its payload.
        let endings = [(Sequence(n), Ending::Failed { error: "".into(), permanent: true })].into_iter().collect();
        alone.send(0, Request::WorkerReport(WorkerReport { endings, goodbye: false }));
    }
    assert_eq!(alone.unstored.iter().sum::<usize>(), 256);

    std::mem::take(&mut alone.unstored)
        .into_iter()
        .for_each(|count| alone.applier.handle(applier::Input::KeysStored(count)));
    alone.run(10);
    assert!(!alone.unstored.is_empty());
}

#[test]
fn applying_pauses_while_many_records_wait_for_the_key_store() {
    let mut alone = Alone::start();
    for (unstored, applies) in [((1 << 19) - 1, true), (1 << 19, false)] {
        let before = alone.applier.state().applied();
        alone.applier.unstored_keys = unstored;
        alone.run(500);
        assert_eq!(alone.applier.state().applied() > before, applies);
    }
}

#[test]
fn the_last_gateway_in_a_zone_is_not_sent_all_of_its_streams() {
    let Alone { mut replica, .. } = Alone::start();
    for (on_last, on_others, is_listed) in
        [(2999, 0, true), (3000, 1000, false), (5000, 4000, true), (8000, 4000, false)]
    {
        for (n, zone, streams) in [(10, "a", on_last), (11, "b", on_others), (12, "b", on_others)] {
            let name = crate::Name::from(n.to_string());
            let id = handler::GatewayId {
                address: name.clone(),
                name,
                zone: zone.into(),
                is_embedded: false,
                build: Default::default(),
            };
            replica.take_from_handler(StreamId(n), HandlerToReplica::Hello(id));
            replica.take_from_handler(
                StreamId(n),
                HandlerToReplica::Ping(handler::GatewayReport { streams, ..Default::default() }),
            );
        }
        assert_eq!(replica.destinations().iter().any(|it| &*it.zone == "a"), is_listed, "with {on_last}");
    }
}
