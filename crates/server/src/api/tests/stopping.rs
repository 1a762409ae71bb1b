//! A core that stops between saving a change and being asked for its result.

use gavel_core::{
    BootId, Entry, Epoch, Index, LogTime, Now, Position, Replica, Settings, Snapshot, UnixMillis,
    applier::Applier,
    consensus::{HardState, Identity, RecoveredLog, Standing},
    handler::{Frame, Reply, Request},
    state::{Batch, Claim, Command, Intent, OpenShard, Parcel, State},
};
use gavel_proto as proto;

use super::*;
use crate::handle::{ApplierEvent, HandlerEvent};

fn applier_with_a_shard() -> Applier {
    let claim = Claim { name: "shard".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    let open = OpenShard { claim, position: Default::default(), accept_data_loss: false, receipts: None };
    let commands = Command::OpenShard(open).encode().into();
    let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
    let wall = UnixMillis(1 << 40);
    let batch = Batch { time: LogTime(1), wall, directives: Vec::new(), parcels };
    let mut state = State::default();
    for (index, data) in [(1, Default::default()), (2, batch.encode())] {
        let position = Position { epoch: Epoch(1), index: Index(index) };
        state.apply(&Entry { position, data }, BootId(1), &mut Default::default());
    }

    let own = group::member("a", "a:1");
    let identity =
        Identity { id: own.id, boot: BootId(1), founders: group::founders(vec![own]), generations: Default::default() };
    let hard = HardState { term: Epoch(1), commit: Index(2), ..HardState::blank(Standing::Confirmed) };
    let log = RecoveredLog { hard, base: Index(2), entries: Vec::new() };
    let snapshot = Snapshot { term: Epoch(1), image: state.image() };
    Replica::new(&identity, Settings::default(), log, Some(snapshot), Now { monotonic: Duration::ZERO, wall }).1
}

/// Plays a core that obeys every request, and stops as soon as it has obeyed an order. Returns the call's error.
async fn error_once_saved<T>(inboxes: &Inboxes, call: impl Future<Output = Result<T, proto::Problem>>) -> Code {
    let applier = applier_with_a_shard();
    let core = async {
        let (mut streams, mut has_stopped) = (Vec::new(), false);
        loop {
            for event in inboxes.applier.events.try_iter().filter(|_| !has_stopped) {
                match event {
                    ApplierEvent::Inspect(look) => look(&applier),
                    ApplierEvent::StreamOpened(stream) => streams.push(stream),
                    _ => {}
                }
            }
            for stream in &mut streams {
                let Ok(HandlerEvent::Requests(requests, _)) = stream.events.try_recv() else { continue };
                has_stopped |= requests.iter().any(|(_, request)| matches!(request, Request::Order(_)));
                let frame = Frame { status: None, directory: None, items: vec![(0, Reply::Obeyed)] };
                stream.replies.push(frame).into_iter().for_each(Waker::wake);
            }
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        answer = call => answer.err().expect("the core has stopped").code(),
        never = core => never,
    }
}

#[tokio::test]
async fn a_change_that_was_saved_just_before_the_replica_stopped_is_not_called_refused() {
    let (service, inboxes, _directory) = service();
    let caller = &Caller::UNRESTRICTED;
    let job = Some(proto::JobSpec::new("q", ""));
    let spec = Some(proto::ScheduleSpec { cron: "@daily".into(), job, ..Default::default() });
    let put = proto::PutScheduleRequest { name: "s".into(), spec };
    let pause = proto::UpdateQueueRequest { name: "q".into(), paused: Some(true), ..Default::default() };
    let removal = proto::RemoveShardRequest { name: "shard".into(), ..Default::default() };
    let codes = [
        error_once_saved(&inboxes, service.put_schedule(caller, put, &[])).await,
        error_once_saved(&inboxes, service.update_queue(caller, pause, &[])).await,
        error_once_saved(&inboxes, service.remove_shard(caller, removal)).await,
    ];
    assert_eq!(codes, [Code::OutcomeUnknown; 3]);
}
