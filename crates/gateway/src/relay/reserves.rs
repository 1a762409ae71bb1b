//! What still reaches a replica while its window is used up.

use std::time::Duration;

use gavel_proto::{
    Completion, EncodedRequest, LinkReplies, LinkStatus, Request, RequestKind, SubmitTransactionRequest,
    TransactionSpec, request,
};

use super::*;
use crate::Settings;

/// A gateway whose home acknowledges each frame, has room for one call, and commits only when the test says.
struct Fixture {
    gateway: Gateway,
    link: LinkId,
    stream: StreamId,
    status: LinkStatus,
}

impl Fixture {
    fn with_full_window() -> Self {
        let mut gateway = Gateway::new(Settings::default(), 1, Duration::ZERO);
        let status = LinkStatus { window_bytes: 1, ..LinkStatus::default() };
        let mut fixture = Self { link: gateway.open_link(), stream: gateway.open_stream(None), gateway, status };
        fixture.passed_on();
        assert_eq!(fixture.offer(&sized(RequestKind::Write, 100), 2), 1);
        fixture
    }

    /// How many of the copies are passed on before the rest are shed.
    fn offer(&mut self, request: &EncodedRequest, copies: usize) -> usize {
        self.send(request, copies);
        let passed = self.passed_on().len();
        assert_eq!(self.gateway.take_refusals().filter(|why| why.code() == Code::Overloaded).count(), copies - passed);
        passed
    }

    fn send(&mut self, request: &EncodedRequest, copies: usize) {
        (0..copies).for_each(|_| self.gateway.take_request(self.stream, request.clone()));
    }

    /// The size of each request that leaves in the next second.
    fn passed_on(&mut self) -> Vec<usize> {
        let mut sizes = Vec::new();
        for _ in 0..100 {
            self.gateway.set_time(self.gateway.clock + Duration::from_millis(10));
            for item in self.gateway.poll_link(self.link).unwrap_or_default().items {
                match item.body {
                    Some(link_request::Body::Request(request)) => sizes.push(request.len()),
                    Some(link_request::Body::Ping(_)) => self.status.ping = item.id,
                    _ => {}
                }
            }
            self.gateway.take_frame(self.link, LinkReplies { status: Some(self.status.clone()), ..Default::default() });
            self.gateway.tick();
        }
        sizes
    }

    fn commit(&mut self) {
        self.status.saved_through = self.status.ping;
    }
}

fn sized(kind: RequestKind, bytes: usize) -> EncodedRequest {
    EncodedRequest { id: 1, kind, bytes: vec![0; bytes].into() }
}

fn transaction(completes: Option<Completion>) -> EncodedRequest {
    let transaction = Some(TransactionSpec { completes, ..Default::default() });
    let body = request::Body::SubmitTransaction(SubmitTransactionRequest { transaction, ..Default::default() });
    Request { body: Some(body), ..Request::default() }.into()
}

#[test]
fn a_slow_commit_sheds_new_work_but_nothing_that_keeps_or_ends_an_attempt() {
    let mut fixture = Fixture::with_full_window();
    assert_eq!(fixture.offer(&sized(RequestKind::AttemptReport, 50), 1000), 1000);
    assert_eq!(fixture.offer(&sized(RequestKind::AttemptReport, limits::RESULT_BYTES), 10), 10);
    assert_eq!(fixture.offer(&transaction(Some(Completion::default())), 10), 10);
    assert_eq!(fixture.offer(&transaction(None), 10), 0);
}

#[test]
fn each_reserve_is_bounded_and_a_flood_of_results_sheds_no_heartbeat() {
    let mut fixture = Fixture::with_full_window();
    // With its overhead, each is 64 KiB, and then half a KiB.
    assert_eq!(fixture.offer(&sized(RequestKind::AttemptReport, (64 << 10) - 256), 100), 16);
    assert_eq!(fixture.offer(&sized(RequestKind::AttemptReport, 256), 10_000), 8192);
}

#[test]
fn a_commit_refills_the_reserve_and_a_flood_of_results_leaves_new_work_its_turns() {
    let mut fixture = Fixture::with_full_window();
    for _ in 0..3 {
        fixture.commit();
        fixture.send(&sized(RequestKind::AttemptReport, limits::RESULT_BYTES), 100);
        fixture.send(&sized(RequestKind::Write, 100), 1);
        fixture.status.window_bytes = 256 << 10;
        let sizes = fixture.passed_on();
        assert!(sizes.contains(&100) && sizes.len() > 16, "{sizes:?}");
    }
}
