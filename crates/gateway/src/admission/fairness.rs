//! How much goes ahead of a caller that sends little.

use gavel_proto::EncodedRequest;

use super::*;
use crate::StreamId;

fn call(sender: u64, token: u64, bytes: usize) -> Box<Call> {
    let request = EncodedRequest { id: 1, kind: RequestKind::Write, bytes: vec![0; bytes].into() };
    Call::new(StreamId(sender), TokenDigest(token), request, Duration::ZERO)
}

#[test]
#[should_panic(expected = "a quiet token waits for")]
fn known_issue_a_quiet_token_waits_for_a_turn_of_every_busy_one() {
    let mut queue = AdmissionQueue::default();
    for busy in (1..=1200).flat_map(|token| [token; 4]) {
        assert!(queue.push(call(busy, busy, 8 << 10), Duration::ZERO).is_ok());
    }
    assert!(queue.push(call(0, 0, 100), Duration::ZERO).is_ok());
    let ahead = std::iter::from_fn(|| queue.admit(|_| true)).take_while(|call| call.stream != StreamId(0));
    let bytes: usize = ahead.map(|call| call.bytes).sum();
    assert!(bytes < 1 << 20, "a quiet token waits for {bytes} bytes");
}
