//! A replica that is a group by itself, on a disk that the test plays.

use super::*;
use crate::{
    Found, Index, JobSpec, KeyId, Keyed, Kind, LookUp, Milestone, Retries, Sequence, StreamId, UnixMillis,
    consensus::{HardState, Member, Roster, Standing},
    handler::{Action, Call, Request},
    state::{Claim, Ending, Intent, OpenWorker, WorkerReport},
};

struct Alone {
    replica: Replica,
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
        let mut alone =
            Self { replica: Replica::new(&identity, Settings::default(), log, None, now), unstored: vec![] };
        alone.run(5000);
        alone
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            let Now { monotonic, wall } = self.replica.now;
            self.replica.advance(Now { monotonic: monotonic + Duration::from_millis(1), wall: UnixMillis(wall.0 + 1) });
            let (mut inputs, absent) = (Vec::new(), |it: LookUp| Found {
                ticket: it.ticket,
                record: None,
                taken_job: None,
                through: it.after,
            });
            self.replica.drain(&mut |output| match output {
                Output::Write(number, _) => inputs.push(Input::Written(number)),
                Output::LookUp(asked) => inputs.push(Input::Found(asked.into_iter().map(absent).collect())),
                Output::StoreKeys(records) if !records.is_empty() => self.unstored.push(records.len()),
                _ => {}
            });
            inputs.into_iter().for_each(|input| self.replica.handle(input));
        }
    }

    fn send(&mut self, id: u64, request: Request) {
        self.replica.handle(Input::Requests(StreamId(1), vec![(id, request)]));
        self.run(10);
    }
}

#[test]
fn applying_pauses_while_large_records_wait_for_the_key_store() {
    let mut alone = Alone::start();
    let claim = Claim { name: "w".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    alone.send(0, Request::OpenWorker(OpenWorker { claim, queues: vec!["q".into()], slots: 1 }, Sequence(0)));
    let spec = JobSpec {
        queue: "q".into(),
        payload: vec![0; 1 << 20].into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
    };
    for n in 1..=260 {
        let key = n.to_string();
        let action = Action::Enqueue(Box::new(Keyed::new(Kind::Job, key.as_str().into(), spec.clone())));
        let (id, until, wait) = (KeyId::new(Kind::Job, &key), Milestone::Saved, Duration::ZERO);
        let call = Call {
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
        };
        alone.send(n, Request::Call(call));
        // A failed job's record has its payload.
        let endings = [(Sequence(n), Ending::Failed { error: "".into(), permanent: true })].into_iter().collect();
        alone.send(0, Request::WorkerReport(WorkerReport { endings, goodbye: false }));
    }
    assert_eq!(alone.unstored.iter().sum::<usize>(), 256);

    std::mem::take(&mut alone.unstored).into_iter().for_each(|count| alone.replica.handle(Input::KeysStored(count)));
    alone.run(10);
    assert!(!alone.unstored.is_empty());
}

#[test]
fn applying_pauses_while_many_records_wait_for_the_key_store() {
    let mut alone = Alone::start();
    for (unstored, applies) in [((1 << 19) - 1, true), (1 << 19, false)] {
        let before = alone.replica.state.applied();
        alone.replica.unstored_keys = unstored;
        alone.run(500);
        assert_eq!(alone.replica.state.applied() > before, applies);
    }
}
