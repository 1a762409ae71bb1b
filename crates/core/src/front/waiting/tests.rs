use std::collections::BTreeMap;

use super::*;
use crate::{
    BootId, Output, Settings,
    front::{Request, SWEEP_EVERY},
    state::{Claim, Intent, OpenWorker, State},
};

const STREAM: StreamId = StreamId(0);

struct Bench {
    front: Front,
    state: State,
}

#[derive(Clone, Debug, PartialEq)]
enum Told {
    Welcome,
    Wait(Vec<Name>),
    Leave,
    Nothing,
}

fn wait(stalled: &[&str]) -> Told {
    Told::Wait(stalled.iter().map(|&address| address.into()).collect())
}

fn count(told: &BTreeMap<StreamId, Vec<Told>>, last: &Told) -> usize {
    told.values().filter(|told| told.last() == Some(last)).count()
}

impl Bench {
    /// A front at "a", whose streams have just been told that it has closed, and that "b" cannot serve either.
    fn stalled(streams: u64, movable: bool, settings: Settings) -> (Self, BTreeMap<StreamId, Vec<Told>>) {
        let mut bench = Self { front: Front::new(BootId(1), settings), state: State::default() };
        bench.front.open();
        for stream in 0..streams {
            bench.ask(StreamId(stream), Request::Hello { leader_only: false, movable, district: Default::default() });
        }
        assert_eq!(count(&bench.run(20), &Told::Welcome), streams as usize);
        bench.see(&["a", "b"], 0);
        bench.front.close(Refusal::new(Code::NoQuorum, "no majority"), &bench.state);
        let told = bench.run(20);
        (bench, told)
    }

    fn with_one() -> Self {
        let (bench, told) = Self::stalled(1, true, Settings::default());
        assert_eq!(told[&STREAM], [wait(&["a", "b"])]);
        bench
    }

    fn see(&mut self, stalled: &[&str], serving: usize) {
        let others = stalled.len() - 1 + serving;
        let stalled = stalled.iter().map(|&address| address.into()).collect();
        self.front.note_outlook(Outlook { stalled, others, is_any_serving: serving > 0, streams: 0, waiting: 0 });
    }

    fn ask(&mut self, stream: StreamId, request: Request) {
        self.front.take_requests(stream, vec![(0, request)], &self.state);
    }

    fn claim(&mut self) {
        let claim = Claim { name: "w".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
        self.ask(STREAM, Request::OpenWorker(OpenWorker { claim, queues: vec!["q".into()], slots: 1 }));
    }

    fn run(&mut self, millis: u64) -> BTreeMap<StreamId, Vec<Told>> {
        let mut told = BTreeMap::<_, Vec<_>>::new();
        let end = self.front.now + Duration::from_millis(millis);
        while self.front.now < end {
            self.front.set_time(self.front.now + SWEEP_EVERY);
            self.front.flush(&self.state, &mut |output| {
                let Output::Reply(stream, _, replies) = output else { panic!("it has nothing to look up") };
                let told = told.entry(stream).or_default();
                told.extend(replies.is_empty().then_some(Told::Nothing));
                told.extend(replies.into_iter().map(|(_, reply)| match reply {
                    Reply::Welcome(_) => Told::Welcome,
                    Reply::Wait(_, stalled) => Told::Wait(stalled.to_vec()),
                    Reply::Leave(_) => Told::Leave,
                    other => panic!("{other:?}"),
                }));
            });
        }
        told
    }
}

#[test]
fn each_is_reminded_within_every_two_seconds_of_who_is_stalled_now() {
    let (mut bench, _) = Bench::stalled(50, true, Settings::default());
    for stalled in [&["a"][..], &["a", "c"], &["a", "b"]] {
        bench.see(stalled, 0);
        let told = bench.run(1980);
        assert_eq!(count(&told, &wait(stalled)), 50);
        assert!(told.values().all(|told| told.len() <= 3), "reminders must be few");
    }
}

#[test]
fn a_claim_that_crossed_the_order_to_wait_is_dropped_and_one_after_the_welcome_is_not() {
    let mut bench = Bench::with_one();
    bench.claim();
    bench.front.open();
    bench.claim();
    assert_eq!(bench.run(1000)[&STREAM], [Told::Welcome]);
    assert!(bench.front.next_relay().is_none());
    assert_eq!((bench.front.streams(), bench.front.waiting()), (1, 0));
    bench.claim();
    assert!(bench.front.next_relay().is_some());
}

#[test]
fn a_stream_that_is_welcomed_again_is_owed_nothing_for_its_old_participants() {
    let mut bench = Bench::with_one();
    bench.front.open();
    bench.run(20);
    bench.claim();
    assert!(bench.run(3000)[&STREAM].contains(&Told::Nothing));
    bench.front.close(Refusal::new(Code::NoQuorum, "no majority"), &bench.state);
    bench.front.open();
    assert_eq!(bench.run(3000)[&STREAM], [wait(&["a", "b"]), Told::Welcome]);
}

#[test]
fn they_are_sent_away_when_a_neighbour_serves_or_this_replica_is_stopping() {
    for change in [|bench: &mut Bench| bench.see(&["a"], 1), |bench: &mut Bench| bench.front.start_leaving()] {
        let mut bench = Bench::with_one();
        change(&mut bench);
        assert_eq!(bench.run(3000)[&STREAM], [Told::Leave]);
        assert_eq!((bench.front.streams(), bench.front.waiting()), (0, 0));
    }
}

#[test]
fn only_so_many_may_wait_and_one_that_hangs_up_makes_room() {
    let (mut bench, told) = Bench::stalled(5, true, Settings { most_waiting: 3, ..Settings::default() });
    assert_eq!([wait(&["a", "b"]), Told::Leave].map(|last| count(&told, &last)), [3, 2]);
    let (&waiter, _) = told.iter().find(|(_, told)| **told != [Told::Leave]).unwrap();
    bench.front.close_stream(waiter);
    let newcomers = [StreamId(5), StreamId(6)];
    for stream in newcomers {
        bench.ask(stream, Request::Hello { leader_only: false, movable: true, district: Default::default() });
    }
    let told = bench.run(20);
    assert_eq!(newcomers.map(|stream| told[&stream].clone()), [[wait(&["a", "b"])], [Told::Leave]]);
}

#[test]
fn it_keeps_only_its_share_of_a_crowd_that_can_move_and_lets_all_out_within_three_seconds() {
    for (streams, movable, kept) in [(900, true, 300 * 5 / 7), (900, false, 900), (90, true, 90)] {
        let (mut bench, _) = Bench::stalled(streams, movable, Settings::default());
        bench.see(&["a"], 2);
        bench.front.open();
        assert!(bench.run(20).len() <= 6, "they must come out a few at a time");
        bench.run(2980);
        assert_eq!((bench.front.streams(), bench.front.waiting()), (kept, 0));
    }
}

#[test]
fn a_follower_keeps_more_than_a_leader_and_each_counts_the_streams_of_the_others() {
    for (follows, kept) in [(true, 700 * 8 / 7), (false, 700 * 5 / 7)] {
        let (mut bench, _) = Bench::stalled(900, true, Settings::default());
        let stalled = ["a".into()].into();
        bench.front.note_outlook(Outlook { stalled, others: 2, is_any_serving: true, streams: 500, waiting: 700 });
        bench.front.set_following(follows);
        bench.front.open();
        let told = bench.run(3000);
        assert_eq!([Told::Welcome, Told::Leave].map(|last| count(&told, &last)), [kept, 900 - kept]);
    }
}

#[test]
fn those_who_have_yet_to_be_let_out_are_still_reminded() {
    let (mut bench, _) = Bench::stalled(900, false, Settings::default());
    bench.run(1000);
    bench.see(&["a"], 2);
    bench.front.open();
    let told = bench.run(980);
    assert_eq!(told.len(), 900);
    assert_eq!(count(&told, &wait(&["a", "b"])), bench.front.waiting());
    assert!(bench.front.waiting() > 500);
}

#[test]
fn a_front_that_stops_under_a_firm_pace_has_not_finished_until_it_has_sent_what_it_held() {
    let (mut bench, _) = Bench::stalled(200, false, Settings::default());
    bench.front.open();
    assert_eq!(count(&bench.run(1000), &Told::Welcome), 200);
    bench.front.start_leaving();
    bench.front.wind_down(crate::front::stopping());
    let mut told = 0;
    for _ in 0..25 {
        assert_eq!(bench.front.has_finished(), told == 200);
        told += count(&bench.run(20), &Told::Leave);
    }
    assert!(bench.front.has_finished() && told == 200);
}
