//! However replies are repeated, reordered, stale or misaddressed, a participant acts at most once and obeys its
//! fence, and a replica accepts whatever it says in return.

use std::{collections::HashSet, io};

use gavel_proto::{
    Assignments, Deliveries, Delivery, Dispatch, SessionOpened, SessionRefused, Vote, delivery::Step, limits,
    reply::Body, request, worker_report::ending::Outcome,
};
use gavel_sdk::{
    participant::{Event, Stopped},
    shard::{Clerk, Ledger, Memory, Part, Shard, Store},
    worker::Desk,
};
use gavel_server::wire;
use proptest::{collection::vec, prelude::*, sample::select};

const CLUSTER: &str = "ours";

/// Notes each call, and gives reasons that are too long to send.
#[derive(Default)]
struct Diary(Vec<(&'static str, Part)>);

impl Shard for Diary {
    fn prepare(&mut self, _: &mut Store, part: &Part) -> io::Result<Vote> {
        self.0.push(("prepare", part.clone()));
        Ok(if part.payload == "yes" { Vote::yes("") } else { Vote::no("!".repeat(limits::DETAIL_BYTES + 1)) })
    }

    fn commit(&mut self, _: &mut Store, part: &Part) -> io::Result<()> {
        self.0.push(("decide", part.clone()));
        Ok(())
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.commit(store, part)
    }
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![30 => 0..8u64, 1 => Just(u64::MAX)]
}

fn sender() -> impl Strategy<Value = (String, u64)> {
    (prop::bool::weighted(0.9).prop_map(|ours| if ours { CLUSTER } else { "theirs" }.to_owned()), 1..4u64)
}

fn opened(session: u64, epoch: u64, position: u64, running: Vec<u64>) -> Event {
    let opened = SessionOpened {
        cluster: CLUSTER.into(),
        epoch,
        session,
        position,
        running,
        lease_ms: 4000,
        serial: u64::MAX,
        ..Default::default()
    };
    Event::Message(Body::SessionOpened(opened))
}

/// The events of one session, with `work` among them.
fn events(work: impl Strategy<Value = Body>) -> impl Strategy<Value = Vec<Event>> {
    let held = SessionRefused { reason: gavel_proto::session_refused::Reason::Held.into(), ..Default::default() };
    let event = prop_oneof![
        12 => work.prop_map(Event::Message),
        1 => (1..4u64, 0..6u64, vec(number(), 0..4)).prop_map(|(epoch, position, running)| opened(1, epoch, position, running)),
        1 => select(vec![Event::Connected { invites: false }, Event::Message(Body::SessionRefused(held))]),
    ];
    vec(event, 0..60)
        .prop_map(|rest| [vec![Event::Connected { invites: false }, opened(1, 1, 0, Vec::new())], rest].concat())
}

fn deliveries() -> impl Strategy<Value = Body> {
    let steps = vec![Step::Prepare("yes".into()), Step::Prepare("no".into()), Step::Commit(true), Step::Commit(false)];
    (sender(), number(), vec((select(steps), number()), 0..4)).prop_map(|((cluster, epoch), first, steps)| {
        let items = (0..).zip(steps).map(|(offset, (step, decided))| {
            let number = first.wrapping_add(offset);
            let part = if matches!(step, Step::Prepare(_)) { number } else { decided };
            Delivery { number, part, step: Some(step), ..Default::default() }
        });
        Body::Deliveries(Deliveries { cluster, epoch, floor: 0, items: items.collect() })
    })
}

fn assignments() -> impl Strategy<Value = Body> {
    (sender(), select(&[1, 1, 1, 2]), [(); 3].map(|()| vec(number(), 0..3))).prop_map(
        |((cluster, epoch), session, [numbers, settled, revoked])| {
            let dispatches = numbers.into_iter().map(|number| Dispatch { number, ..Default::default() }).collect();
            Body::Assignments(Assignments {
                cluster,
                epoch,
                session,
                dispatches,
                settled,
                revoked,
                ..Default::default()
            })
        },
    )
}

/// Raises the fence as a participant must. Returns whether the event may make it act.
fn passes(fence: &mut u64, event: &Event) -> bool {
    let (cluster, epoch, is_work) = match event {
        Event::Message(Body::SessionOpened(opened)) => (&opened.cluster, opened.epoch, false),
        Event::Message(Body::Deliveries(work)) => (&work.cluster, work.epoch, true),
        Event::Message(Body::Assignments(work)) => (&work.cluster, work.epoch, work.session == 1),
        _ => return false,
    };
    let is_current = cluster == CLUSTER && epoch >= *fence;
    if is_current {
        *fence = epoch;
    }
    is_current && is_work
}

/// Gives each number one payload, as a cluster does unless it has gone back. A shard stops at any other.
fn keep_first_payloads(events: &mut [Event]) {
    let mut payloads = std::collections::HashMap::new();
    for event in events {
        let Event::Message(Body::Deliveries(deliveries)) = event else { continue };
        for delivery in &mut deliveries.items {
            if let Some(Step::Prepare(payload)) = &mut delivery.step {
                *payload = payloads.entry(delivery.number).or_insert(payload.clone()).clone();
            }
        }
    }
}

fn assert_accepted(messages: Vec<request::Body>) {
    for message in messages {
        wire::request(Some(message), CLUSTER).unwrap();
    }
}

proptest! {
    #[test]
    fn a_shard_prepares_and_decides_each_part_at_most_once(mut events in events(deliveries()), is_one_past: bool) {
        if is_one_past {
            keep_first_payloads(&mut events);
        }
        let mut ledger = Ledger::open("shard", Diary::default(), Memory::default()).unwrap();
        let (mut clerk, mut fence) = (Clerk::new("shard", 1), 0);
        for event in events {
            let (calls, may_act) = (ledger.shard().0.len(), passes(&mut fence, &event));
            let answers = clerk.process(vec![event], &mut ledger);
            prop_assert!(may_act || ledger.shard().0.len() == calls);
            prop_assert_eq!(ledger.status().epoch, fence);
            match answers {
                Err(Stopped::Quarantined(_)) if may_act && !is_one_past => break,
                answers => assert_accepted(answers.unwrap()),
            }
        }
        let mut made = HashSet::new();
        for (call, part) in &ledger.shard().0 {
            prop_assert!(made.insert((*call, part.number)), "{call} {part:?} was repeated");
            prop_assert!(*call == "prepare" || (part.payload == "yes" && made.contains(&("prepare", part.number))));
        }
    }

    #[test]
    fn a_worker_starts_each_dispatch_at_most_once(events in events(assignments())) {
        let mut desk = Desk::new("worker", 1, vec!["queue".into()], 4);
        let (mut started, mut fence) = (HashSet::new(), 0);
        for event in events {
            let may_act = passes(&mut fence, &event);
            let orders = desk.take_event(event).unwrap();
            prop_assert!(may_act || orders.start.is_empty());
            prop_assert!(orders.stop.iter().all(|number| started.contains(number)));
            for Dispatch { number, .. } in orders.start {
                prop_assert!(started.insert(number), "{number} was started twice");
                if number % 2 == 0 {
                    assert_accepted(desk.report([(number, Outcome::Result("done".into()))]));
                }
            }
            assert_accepted(orders.send);
        }
    }
}
