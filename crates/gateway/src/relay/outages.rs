//! How soon calls get their errors, when the links come and go in an outage.

#![allow(clippy::single_range_in_vec_init, reason = "a link may be cut only once")]

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    task::Poll,
    time::Duration,
};

use gavel_proto::{EncodedRequest, LinkReplies, LinkRequests, LinkStatus, Reply, RequestKind};

use super::*;
use crate::{Settings, TICK};

/// Every time is in milliseconds, and the majority is lost at this one.
const OUTAGE: u64 = 1000;

/// It answers no call until it stops serving.
struct Replica {
    link: LinkId,
    refuses_from: u64,
    applies_until: u64,
    saves_calls: bool,
    /// When its link carries nothing.
    cuts: Vec<Range<u64>>,
    arriving: VecDeque<LinkRequests>,
    held: Vec<u64>,
    ping: u64,
}

impl Replica {
    fn new(gateway: &mut Gateway, refuses_from: u64, cuts: Vec<Range<u64>>) -> Self {
        let (link, arriving) = (gateway.open_link(), VecDeque::new());
        Self {
            link,
            refuses_from,
            applies_until: OUTAGE,
            saves_calls: false,
            cuts,
            arriving,
            held: Vec::new(),
            ping: 0,
        }
    }

    fn step(&mut self, gateway: &mut Gateway, now: u64) {
        self.arriving.extend(gateway.poll_link(self.link));
        if self.cuts.iter().any(|cut| cut.contains(&now)) {
            return;
        }
        for item in self.arriving.drain(..).flat_map(|frame| frame.items) {
            match item.body {
                Some(link_request::Body::Request(_)) => self.held.push(item.id),
                Some(link_request::Body::Release(_)) => self.held.retain(|&id| id != item.id),
                Some(link_request::Body::Ping(_)) => self.ping = item.id,
                _ => {}
            }
        }
        let unavailable = (now >= self.refuses_from).then(|| Problem::new(Code::NoQuorum, ""));
        let body = Some(reply::Body::Problem(Problem::new(Code::OutcomeUnknown, "")));
        let answer = |id| LinkReply::from(Reply { id, body: body.clone() });
        let items = if unavailable.is_some() { self.held.drain(..).map(answer).collect() } else { Vec::new() };
        let saved_through = self.held.first().filter(|_| !self.saves_calls).map_or(self.ping, |id| id - 1);
        let (ping, window_bytes, applied_index) = (self.ping, u32::MAX, now.min(self.applies_until));
        let status =
            Some(LinkStatus { ping, applied_index, saved_through, window_bytes, unavailable, ..LinkStatus::default() });
        gateway.take_frame(self.link, LinkReplies { status, items, ..LinkReplies::default() });
    }
}

/// Sends a write or a read every 100 ms for a second of the outage. Returns how long each waited, if it was answered.
fn waits(gateway: &mut Gateway, replicas: &mut [Replica]) -> Vec<Option<u64>> {
    let mut calls = BTreeMap::new();
    for now in (0..OUTAGE + 5000).step_by(TICK.as_millis() as usize) {
        gateway.set_time(Duration::from_millis(now));
        gateway.tick();
        if (OUTAGE..OUTAGE + 1000).contains(&now) && now % 100 == 0 {
            let caller = gateway.open_stream(None);
            let kind = if now % 400 == 100 { RequestKind::Read } else { RequestKind::Write };
            gateway.take_request(caller, EncodedRequest { id: 1, kind, bytes: Bytes::new() });
            calls.insert(caller, (now, None));
        }
        replicas.iter_mut().for_each(|replica| replica.step(gateway, now));
        for (&caller, (began, waited)) in &mut calls {
            if let Poll::Ready(Ok(_)) = gateway.poll_stream(caller) {
                assert_eq!(waited.replace(now - *began), None, "it must be answered once");
            }
        }
    }
    assert_eq!(gateway.queue.len(), 0);
    calls.into_values().map(|(_, waited)| waited).collect()
}

fn gateway(seed: u64) -> Gateway {
    Gateway::new(Settings::default(), seed, Duration::ZERO)
}

fn expect_errors_in_time(gateway: &mut Gateway, replicas: &mut [Replica]) {
    let waits = waits(gateway, replicas);
    let story = Vec::from_iter(replicas.iter().map(|replica| (replica.refuses_from, &replica.cuts)));
    let is_in_time = |wait: &Option<u64>| wait.is_some_and(|wait| wait < 1900);
    assert!(waits.iter().all(is_in_time), "each must be answered in 2 s: {waits:?} with {story:?}");
}

#[test]
fn a_call_gets_its_error_in_time_if_the_links_are_cut_just_before_the_replicas_refuse_it() {
    let mut gateway = gateway(1);
    let cuts = Vec::from_iter([OUTAGE + 1145..u64::MAX]);
    let mut replicas = [(); 3].map(|()| Replica::new(&mut gateway, OUTAGE + 1150, cuts.clone()));
    expect_errors_in_time(&mut gateway, &mut replicas);
    let doubts = gateway.take_refusals().filter(|why| why.code() == Code::OutcomeUnknown);
    assert_eq!(doubts.count(), 8, "each write may yet take effect");
}

#[test]
fn a_call_gets_its_error_in_time_however_the_links_come_and_go() {
    for seed in 0..3000 {
        let (mut gateway, mut random) = (gateway(seed), fastrand::Rng::with_seed(seed));
        let mut replica = |_| {
            let mut at = 500;
            let mut next = || (at += random.u64(10..1200), at).1;
            let cuts = Vec::from_iter((0..4).map(|_| next()..next()));
            Replica::new(&mut gateway, OUTAGE + random.u64(1100..=1450), cuts)
        };
        let mut replicas = Vec::from_iter((0..=seed % 3).map(&mut replica));
        expect_errors_in_time(&mut gateway, &mut replicas);
    }
}

#[test]
fn a_call_that_is_saved_and_waits_outlasts_short_cuts_and_a_change_of_home() {
    let mut gateway = gateway(1);
    // The second is the home from about 3,100 ms, and falls silent before it has said that it has the calls.
    let cuts = [vec![3000..3900], vec![0..900, 3090..3800]];
    let mut replicas = cuts.map(|cuts| Replica { saves_calls: true, ..Replica::new(&mut gateway, u64::MAX, cuts) });
    assert_eq!(waits(&mut gateway, &mut replicas), [None; 10]);
}

#[test]
fn a_slow_call_outlasts_a_short_cut_while_entries_are_being_applied() {
    let mut gateway = gateway(1);
    let replica = Replica::new(&mut gateway, u64::MAX, vec![3000..3300, 4000..4300]);
    assert_eq!(waits(&mut gateway, &mut [Replica { applies_until: u64::MAX, ..replica }]), [None; 10]);
}

#[test]
fn a_write_that_each_home_fails_in_turn_gets_an_error() {
    let mut gateway = gateway(1);
    let mut replicas =
        [(); 4].map(|()| Replica { applies_until: u64::MAX, ..Replica::new(&mut gateway, u64::MAX, vec![]) });
    let caller = gateway.open_stream(None);
    let is_answered = (0..OUTAGE + 5000).step_by(TICK.as_millis() as usize).any(|now| {
        gateway.set_time(Duration::from_millis(now));
        gateway.tick();
        if now == OUTAGE {
            gateway.take_request(caller, EncodedRequest { id: 1, kind: RequestKind::Write, bytes: Bytes::new() });
        }
        for replica in &mut replicas {
            if !replica.held.is_empty() {
                replica.refuses_from = replica.refuses_from.min(now + 1400);
            } else if now > replica.refuses_from.saturating_add(600) {
                replica.refuses_from = u64::MAX;
            }
            replica.step(&mut gateway, now);
        }
        matches!(gateway.poll_stream(caller), Poll::Ready(Ok(_)))
    });
    assert!(is_answered);
}
