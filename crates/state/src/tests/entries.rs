//! What applying an entry does, whatever its commands are.

use super::{restores::plan, *};

fn next_entry(state: &State, epoch: Epoch, data: Vec<u8>) -> Entry {
    Entry { position: Position { epoch, index: state.applied().next() }, data: data.into() }
}

#[test]
fn another_replicas_parcel_takes_effect_and_gets_no_verdict() {
    let mut log = Log::new();
    let commands = Command::Enqueue(keyed("job", job_in("q")), log.check(&[])).encode();
    let parcel = Parcel { origin: BootId(2), number: 0, operations: 1, steps: 0, commands: commands.into() };
    let batch = Batch { time: log.state.time(), wall: log.wall, directives: Vec::new(), parcels: vec![parcel] };
    let entry = next_entry(&log.state, log.state.epoch(), batch.encode().into());
    let mut applied = Applied::default();
    log.state.apply(&entry, BootId(1), &mut applied);
    assert_eq!(log.job("job"), Some(JobState::Waiting));
    assert_eq!(applied.verdicts, []);
    assert_eq!([&entry.data[..], &[]].map(Batch::operations_in), [1, 0]);
}

#[test]
fn each_new_epoch_is_announced_and_only_the_latest_are_remembered() {
    let mut state = State::default();
    let mut applied = Applied::default();
    for epoch in (1..=EPOCH_HISTORY as u64 + 1).map(Epoch) {
        state.apply(&next_entry(&state, epoch, Vec::new()), BootId(1), &mut applied);
        state.obey(Directive::Introduce("leader".into()), state.time());
    }
    assert_eq!(applied.effects, Vec::from_iter((0..=EPOCH_HISTORY).map(|_| Effect::EpochOpened)));
    assert_eq!([1, 2].map(|index| state.epoch_at(Index(index))), [None, Some(Epoch(2))]);
    assert_eq!(state.reigns().len(), EPOCH_HISTORY);
}

#[test]
fn an_image_tells_where_it_was_taken_and_under_which_roster() {
    let mut log = Log::new();
    let plan = plan(&log);
    log.restore(plan.clone());
    let image = log.state.image();
    assert_eq!(image.position(), Position { epoch: log.state.epoch(), index: log.state.applied() });
    assert_eq!(image.roster().unwrap().members, [plan.first]);
    assert_eq!(log.state.settings().key_retention, RETENTION);
}
