//! How much the API asks of a core that never answers.

mod stopping;

use std::{
    pin::Pin,
    task::{Context, Waker},
};

use gavel_core::Kind;
use gavel_proto::{Code, JobState, ListJobsRequest, RetryJobRequest};
use tempfile::TempDir;

use super::{access::Caller, *};
use crate::{group, handle::Inboxes};

pub(super) fn service() -> (Arc<Service>, Inboxes, TempDir) {
    let (core, events) = Handle::new();
    let (directory, keys) = crate::samples::key_keeper(&core);
    let own = group::member("a", "a:1");
    let group = Group::new("c".into(), own.clone(), group::founders(vec![own]), None);
    (Arc::new(Service::new(core, keys, false, Arc::new(group))), events, directory)
}

/// Starts a call, which must not end.
fn start<F: Future>(call: F) -> Pin<Box<impl Future>> {
    let mut call = Box::pin(tokio::task::unconstrained(call));
    assert!(call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    call
}

/// How many of 200 calls get as far as the core.
fn at_once<F: Future>(events: &Inboxes, call: impl Fn() -> F) -> usize {
    let _calls = Vec::from_iter((0..200).map(|_| start(call())));
    events.replica.events.try_iter().count() + events.applier.events.try_iter().count()
}

#[tokio::test]
async fn calls_that_hold_a_record_take_turns_and_those_for_the_status_share_a_look() {
    let (service, events, directory) = service();
    let gateway = GatewayHandle::start(&tokio::runtime::Handle::current(), Default::default());
    let monitor = Monitor::new(service.clone(), gateway, "a:2".into(), directory.path().into(), false);
    let retry = RetryJobRequest { key: "j".into(), ..Default::default() };
    let search = ListJobsRequest { state: JobState::Failed.into(), ..Default::default() };
    let counts = [
        at_once(&events, || service.retry_job(&Caller::UNRESTRICTED, retry.clone(), Default::default())),
        at_once(&events, || monitor.history(&Caller::UNRESTRICTED, Kind::Job, "j".into())),
        at_once(&events, || service.list_jobs(&Caller::UNRESTRICTED, search.clone())),
        at_once(&events, || monitor.status()),
    ];
    assert_eq!(counts, [64, 64, 64, 1]);
}

#[tokio::test]
async fn a_replica_gives_one_backup_at_a_time() {
    let (service, _events, _directory) = service();
    let backup = || service.clone().backup(Caller::UNRESTRICTED, Default::default(), false);
    let first = start(backup());
    let second = tokio::time::timeout(Duration::ZERO, backup()).await.expect("it was not refused");
    assert_eq!(second.err().map(|why| why.code()), Some(Code::Overloaded));
    drop(first);
    drop(start(backup()));
}
