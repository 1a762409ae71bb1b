use super::*;
use crate::front::SWEEP_EVERY;

const CLIENT: StreamId = StreamId(46);
const OTHER: StreamId = StreamId(1);

struct Bench {
    streams: Streams,
    now: Duration,
}

#[derive(Debug, PartialEq)]
struct Frame {
    after_ms: u128,
    is_firm: bool,
    ids: Vec<u64>,
}

fn frame(after_ms: u128, is_firm: bool, ids: &[u64]) -> Frame {
    Frame { after_ms, is_firm, ids: ids.to_vec() }
}

fn refusal() -> Refusal {
    Refusal::new(Code::Invalid, "no")
}

impl Bench {
    /// Two clients, that have just been given a firm pace of a second.
    fn firm() -> Self {
        let mut bench = Self { streams: Streams::default(), now: Duration::ZERO };
        bench.streams.pace.brace();
        for stream in [CLIENT, OTHER] {
            bench.streams.open(stream, bench.now);
            let wishes = Wishes { leader_only: false, movable: true, district: Default::default() };
            bench.streams.welcome(Address { stream, id: 0 }, wishes);
        }
        assert_eq!(bench.run(CLIENT, 20), [frame(20, true, &[0])]);
        bench
    }

    fn answer(&mut self, stream: StreamId, id: u64) {
        self.streams.send(Address { stream, id }, Reply::Refused(refusal()));
    }

    fn run(&mut self, watched: StreamId, millis: u64) -> Vec<Frame> {
        let (began, mut frames) = (self.now, Vec::new());
        while self.now < began + Duration::from_millis(millis) {
            self.now += SWEEP_EVERY;
            let after_ms = (self.now - began).as_millis();
            self.streams.sweep(self.now);
            self.streams.flush(self.now, &mut |output| match output {
                Output::Reply(stream, Terms { is_firm, .. }, replies) if stream == watched => {
                    frames.push(Frame { after_ms, is_firm, ids: replies.into_iter().map(|(id, _)| id).collect() })
                }
                _ => {}
            });
        }
        frames
    }
}

#[test]
fn a_firm_pace_holds_replies_in_order_for_the_next_frame_or_a_quarter_longer_than_itself() {
    let mut bench = Bench::firm();
    [1, 2].into_iter().for_each(|id| bench.answer(CLIENT, id));
    assert_eq!(bench.run(CLIENT, 1000), []);
    bench.streams.open(CLIENT, bench.now);
    assert_eq!(bench.run(CLIENT, 20), [frame(20, true, &[1, 2])]);
    bench.answer(CLIENT, 3);
    assert_eq!(bench.run(CLIENT, 3000), [frame(1260, true, &[3])]);

    bench.streams.pace = Pace::default();
    bench.answer(CLIENT, 4);
    assert_eq!(bench.run(CLIENT, 20), [frame(20, false, &[4])]);
    bench.answer(CLIENT, 5);
    assert_eq!(bench.run(CLIENT, 20), [frame(20, false, &[5])]);
}

#[test]
fn a_firm_pace_holds_nothing_for_a_participant_or_a_single_call() {
    for presence in [Some(Presence::Shard), Some(Presence::Worker), None] {
        let mut bench = Bench::firm();
        let stream = if presence.is_some() { OTHER } else { StreamId(2) };
        bench.streams.open(stream, bench.now);
        presence.into_iter().for_each(|presence| bench.streams.set_participant(Address { stream, id: 0 }, presence));
        for id in [1, 2] {
            bench.answer(stream, id);
            assert_eq!(bench.run(stream, 20), [frame(20, false, &[id])]);
        }
    }
}

#[test]
fn a_client_that_is_sent_away_gets_what_was_held_within_half_its_pace() {
    let mut bench = Bench::firm();
    bench.answer(CLIENT, 1);
    bench.streams.send_away(&refusal(), |_, _| true);
    assert_eq!(bench.run(CLIENT, 3000), [frame(500, true, &[1, 0])]);
}
