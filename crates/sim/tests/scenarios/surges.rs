//! Loads that outrun the cluster and do not drop, from callers that retry until they are answered.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_gateway::HomePolicy;
use gavel_proto::reply::Body;
use gavel_sim::{Fault::*, Order, Slowness, World, ms};

use crate::{GATEWAY, REPLICAS, Script};

const STEP: Duration = ms(10);
const BACKOFF: Duration = ms(500);

/// Scripted clients that ask at a set rate, whatever they are told, and repeat each refused call after a pause.
struct Callers {
    /// Each with how many of its answers have been seen.
    clients: Vec<(usize, usize)>,
    calls: usize,
    /// When each call that has not been served was first due.
    due: BTreeMap<String, Duration>,
    retries: VecDeque<(Duration, usize, String)>,
}

/// What came of the calls that were answered in one period.
#[derive(Debug, Default)]
struct Period {
    served: usize,
    longest_wait: Duration,
    refused: usize,
    slowest_refusal: Duration,
}

impl Callers {
    fn new(world: &mut World, nodes: &[usize]) -> Self {
        let clients = Vec::from_iter(nodes.iter().map(|&node| (world.add_client(node), 0)));
        world.run(ms(100));
        Self { clients, calls: 0, due: BTreeMap::new(), retries: VecDeque::new() }
    }

    fn offer(&mut self, world: &mut World, per_second: usize, span: Duration) -> Period {
        let (mut period, end) = (Period::default(), world.now() + span);
        while world.now() < end {
            for _ in 0..per_second / 100 {
                self.calls += 1;
                let key = format!("call-{}", self.calls);
                world.submit(self.clients[self.calls % self.clients.len()].0, [Order::job(&key)]);
                self.due.insert(key, world.now());
            }
            while let Some((_, client, key)) = self.retries.pop_front_if(|(at, ..)| *at <= world.now()) {
                world.submit(client, [Order::job(&key)]);
            }
            world.run(STEP);
            self.take_answers(world, &mut period);
        }
        period
    }

    fn take_answers(&mut self, world: &World, period: &mut Period) {
        for (client, seen) in &mut self.clients {
            for answer in &world.answers(*client)[*seen..] {
                if let Body::Problem(why) = &answer.body
                    && why.code().is_retryable()
                {
                    period.refused += 1;
                    period.slowest_refusal = period.slowest_refusal.max(answer.took);
                    self.retries.push_back((world.now() + BACKOFF, *client, answer.key.clone()));
                } else {
                    period.served += 1;
                    let due = self.due.remove(&answer.key).expect("each call is served once");
                    period.longest_wait = period.longest_wait.max(world.now() - due);
                }
            }
            *seen = world.answers(*client).len();
        }
    }
}

fn set_syncs(world: &mut World, time: Duration) {
    world.all(REPLICAS.map(|replica| SlowDown(replica, Slowness::Syncs(time))));
}

/// One gateway, whose window is the limit: it carries about [`CAPACITY`] jobs a second.
fn narrow_cluster() -> (World, Callers) {
    let mut world = World::calm_with_gateways(5, 1, HomePolicy::Follower, 0);
    set_syncs(&mut world, ms(40));
    let callers = Callers::new(&mut world, &[GATEWAY; 4]);
    (world, callers)
}

const CAPACITY: usize = 2900;

#[test]
fn a_backlog_that_can_be_cleared_in_time_is_served_in_order_and_ends_with_the_load_on() {
    for disks_slow in [false, true] {
        let (mut world, mut callers) = narrow_cluster();
        let steady = CAPACITY * 6 / 10;
        let calm = callers.offer(&mut world, steady, ms(2000));
        set_syncs(&mut world, ms(if disks_slow { 100 } else { 40 }));
        let surge = callers.offer(&mut world, if disks_slow { steady } else { CAPACITY * 14 / 10 }, ms(1500));
        set_syncs(&mut world, ms(40));
        let clearing = callers.offer(&mut world, steady, ms(2000));
        let afterwards = callers.offer(&mut world, steady, ms(1000));

        let story = format!("{calm:?}, {surge:?}, {clearing:?}, {afterwards:?}");
        assert_eq!(surge.refused + clearing.refused + afterwards.refused, 0, "{story}");
        assert!(clearing.longest_wait > calm.longest_wait + ms(200), "there must have been a backlog: {story}");
        assert!(clearing.longest_wait < ms(1000), "no call must wait for longer than the backlog takes: {story}");
        assert!(afterwards.longest_wait <= calm.longest_wait + ms(50), "it must be over: {story}");
    }
}

#[test]
fn the_rate_that_is_carried_never_falls_as_more_is_offered_and_the_rest_is_refused_at_once() {
    let (mut world, mut callers) = narrow_cluster();
    let mut most_served = 0;
    for tenths in [5, 10, 15, 30] {
        let period = callers.offer(&mut world, CAPACITY * tenths / 10, ms(2000));
        assert!(period.served * 100 >= most_served * 95, "{period:?} at {tenths} tenths, after {most_served}");
        assert!(period.slowest_refusal < ms(100), "{period:?} at {tenths} tenths");
        assert!(period.refused > 0 || tenths < 30, "this load must be too much");
        most_served = most_served.max(period.served);
    }
}

#[test]
fn a_streams_backlog_holds_up_neither_another_stream_of_its_token_nor_a_call_over_http() {
    let (mut world, mut callers) = narrow_cluster();
    let bystander = world.add_client(GATEWAY);
    assert!(callers.offer(&mut world, 2 * CAPACITY, ms(2000)).refused > 0, "this load must be too much");
    let mut parties = vec![bystander];
    for nth in 0..10 {
        world.submit(bystander, [Order::job(&format!("on-a-stream-{nth}"))]);
        parties.push(world.send(GATEWAY, Order::job(&format!("over-http-{nth}"))));
        callers.offer(&mut world, 2 * CAPACITY, ms(50));
    }
    callers.offer(&mut world, 2 * CAPACITY, ms(300));

    let answers = Vec::from_iter(parties.into_iter().flat_map(|party| world.answers(party)));
    assert_eq!(answers.len(), 20);
    for answer in answers {
        assert!(matches!(answer.body, Body::Job(_)) && answer.took < ms(300), "{answer:?}");
    }
}

#[test]
fn a_call_behind_a_backlog_gets_its_error_within_two_seconds_of_an_outage() {
    let (mut world, mut callers) = narrow_cluster();
    callers.offer(&mut world, 2 * CAPACITY, ms(2000));
    assert!(world.gateway_stats(GATEWAY).queue_delay > ms(600), "there must be a backlog");
    let home = world.home_of(GATEWAY);
    world.all(REPLICAS.into_iter().filter(|&it| Some(it) != home).take(3).map(|it| StallLog(it, ms(7000))));
    callers.offer(&mut world, 0, ms(2000));
    let stats = world.gateway_stats(GATEWAY);
    assert_eq!((stats.queued_calls, stats.forwarded_calls), (0, 0));
}

/// The window that each replica's own gateway has.
fn windows(world: &World) -> [usize; 5] {
    REPLICAS.map(|replica| world.gateway_stats(replica).links[0].window_bytes)
}

#[test]
fn a_home_that_stalls_in_a_heavy_load_narrows_every_window_and_they_reopen_as_soon_as_it_has_caught_up() {
    let mut world = World::calm_with_settings(0, Default::default(), 0);
    let slow = (world.leader().expect("there is one") + 1) % 5;
    let price = |replica, micros| SlowDown(replica, Slowness::Rows(Duration::from_micros(micros)));
    world.all(REPLICAS.map(|replica| price(replica, 100)));
    let mut callers = Callers::new(&mut world, &REPLICAS);
    callers.offer(&mut world, 2000, ms(1000));
    let open = windows(&world)[0];

    world.inject(price(slow, 400));
    callers.offer(&mut world, 2000, ms(400));
    assert!(windows(&world).iter().all(|&bytes| bytes < open / 8), "{:?} of {open}", windows(&world));

    world.inject(price(slow, 0));
    let has_reopened = (0..8).any(|_| {
        callers.offer(&mut world, 2000, ms(100));
        windows(&world).iter().all(|&bytes| bytes > open * 9 / 10)
    });
    assert!(has_reopened, "{:?} of {open}", windows(&world));
}
