//! Copies of a data directory, and of single files in it: missing, older, or from another directory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gavel_core::{
    BootId, Index, ReplicaId,
    consensus::{
        Caveats, Generation, GenerationsVersion, HardState, SavedGenerations,
        Standing::{Confirmed, Unvouched},
        Write,
    },
};
use gavel_storage::{Error, Opened, generations, log, snapshot};

use crate::{machine::Machine, samples};

/// The files in a folder, or the one file. Starting `cp` or `find` would hold other tests' locks for a moment.
fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
    entries.flat_map(|entry| files(&entry.unwrap().path())).collect()
}

fn copy(from: &Path, to: &Path) {
    if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        for name in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name()) {
            copy(&from.join(&name), &to.join(&name));
        }
    } else {
        fs::copy(from, to).unwrap();
    }
}

fn remove(path: &Path) {
    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
}

/// Saves the generations as a run does. Returns the hard state that its next write would have.
fn save_generations(machine: &Machine, opened: &Opened, number: u64) -> HardState {
    let found = opened.recovered.contents.hard;
    let version = GenerationsVersion { run: found.least_claim, revision: number };
    let mut saved = SavedGenerations { version, ..Default::default() };
    saved.newest.raise(ReplicaId(3), Generation { number, boot: BootId(1) });
    generations::save(&machine.lock().unwrap().root(), &saved).unwrap();
    HardState {
        standing: Confirmed,
        generation: Some(Generation::default()),
        generations: version,
        caveats: Caveats::NONE,
        ..found
    }
}

/// One confirmed run, which learns of a generation, and acknowledges one entry.
fn run(machine: &Machine, index: u64) {
    let mut opened = machine.open().unwrap();
    let hard = save_generations(machine, &opened, index);
    opened.recovered.log.append(&Write { hard, ..samples::write(index..=index) });
    opened.recovered.log.sync().unwrap();
}

fn with_history(entries: u64) -> Machine {
    let machine = Machine::formatted();
    (1..=entries).for_each(|index| run(&machine, index));
    machine
}

#[test]
fn a_missing_or_older_file_of_generations_takes_the_vote_away_until_the_next_admission() {
    for is_missing in [true, false] {
        let mut machine = with_history(2);
        machine.trust_disk = true;
        let path = machine.data().join("generations");
        let older = fs::read(&path).unwrap();
        run(&machine, 3);
        if is_missing { fs::remove_file(&path) } else { fs::write(&path, older) }.unwrap();
        for _ in 0..2 {
            let log = machine.start();
            assert_eq!((log.hard.standing, log.hard.caveats.lacks_generations), (Unvouched, true));
            assert_eq!((log.hard.generation, log.entries), (None, samples::entries(1..=3)));
        }
        run(&machine, 4);
        assert_eq!(machine.standing(), Confirmed);
    }
}

#[test]
fn crashes_between_saving_the_generations_and_the_next_write_cost_nothing() {
    let machine = with_history(2);
    for number in 3..=5 {
        save_generations(&machine, &machine.open().unwrap(), number);
    }
    assert_eq!([machine.standing(), machine.standing()], [Confirmed; 2]);
}

#[test]
fn the_generations_of_a_copy_that_ran_for_longer_do_not_pass_for_the_originals() {
    let (machine, twin) = (with_history(2), Machine::empty());
    copy(&machine.data(), &twin.data());
    run(&machine, 3);
    (3..=6).for_each(|index| run(&twin, index));
    fs::copy(twin.data().join("generations"), machine.data().join("generations")).unwrap();
    assert_eq!(machine.standing(), Unvouched);
}

/// The other directory has the same names, positions and file names, as a restored cluster's may.
#[test]
fn any_file_from_another_directory_is_damage() {
    let prepare = || {
        let machine = with_history(3);
        machine.save_snapshot(2);
        machine
    };
    for name in ["identity", "generations", "snapshot", "keys", "log", "the newest segment"] {
        for is_rebooted in [false, true] {
            let (mut machine, other) = (prepare(), prepare());
            machine.trust_disk = true;
            let path_in = |it: &Machine| if name.contains(' ') { it.newest_segment() } else { it.data().join(name) };
            let path = path_in(&machine);
            remove(&path);
            copy(&path_in(&other), &path);
            if is_rebooted {
                machine.reboot();
            }
            let outcome = machine.open().map(|opened| opened.recovered.contents.hard);
            assert!(matches!(outcome, Err(Error::Damaged(_))), "{name}: {outcome:?}");
        }
    }
}

#[test]
fn another_directorys_keys_are_not_used_before_the_first_snapshot_either() {
    let (machine, other) = (with_history(1), with_history(3));
    other.save_snapshot(2);
    remove(&machine.data().join("keys"));
    copy(&other.data().join("keys"), &machine.data().join("keys"));
    assert_eq!(machine.open().unwrap().keys.get(samples::record("done").0).unwrap(), None);
    assert!(files(&machine.data().join("keys")).is_empty());
}

/// Whatever happens to one of the archive's files, each key is found, or else is known to be damaged.
#[test]
fn no_single_file_of_the_key_store_can_hide_a_key() {
    let prepare = |keys: [&str; 3]| {
        let (machine, older) = (with_history(3), tempfile::tempdir().unwrap());
        for (index, key) in (1..).zip(keys) {
            copy(&machine.data().join("keys"), &older.path().join("keys"));
            machine.save_with_key(&samples::snapshot(index), key);
        }
        (machine, older)
    };
    let (own_keys, (other, _)) = (["a", "b", "c"], prepare(["x", "y", "z"]));
    let names = |machine: &Machine| {
        let found = files(&machine.data().join("keys"));
        let mut names = Vec::from_iter(found.iter().map(|file| file.strip_prefix(machine.data()).unwrap().to_owned()));
        names.sort();
        names
    };
    let others = names(&other);
    assert!(["pages", "index"].iter().all(|kind| others.iter().any(|file| file.extension().unwrap() == *kind)));
    for (nth, substitute) in (0..others.len()).flat_map(|nth| ["nothing", "older", "another"].map(|it| (nth, it))) {
        let (machine, older) = prepare(own_keys);
        let name = &names(&machine)[nth];
        // Another directory's file has another name.
        let (source, copy_name) = match substitute {
            "older" => (older.path().join(name), name),
            _ => (other.data().join(&others[nth]), &others[nth]),
        };
        let _ = fs::remove_file(machine.data().join(name));
        if substitute != "nothing" && source.exists() {
            copy(&source, &machine.data().join(copy_name));
        }
        for key in own_keys {
            let outcome = machine.open().and_then(|opened| opened.keys.get(samples::record(key).0));
            let is_right = matches!(outcome, Ok(Some(_)) | Err(Error::Damaged(_) | Error::Unavailable(_)));
            assert!(is_right, "{name:?} replaced by {substitute}: {outcome:?}");
        }
    }
}

/// A key that finished after the snapshot is stored again from the log. One from before it has no other source.
#[test]
fn no_mix_of_a_directorys_own_ages_starts_without_a_key_from_before_its_snapshot() {
    let (machine, ages) = (Machine::formatted(), tempfile::tempdir().unwrap());
    let at = |age: u64| ages.path().join(age.to_string());
    let record = |index: u64| samples::record(&index.to_string());
    copy(&machine.data(), &at(0));
    for index in 1..=2 {
        run(&machine, index);
        machine.save_with_key(&samples::snapshot(index), &index.to_string());
        copy(&machine.data(), &at(index));
    }
    for (rest, snapshot, keys) in (0..27).map(|mix| (mix / 9, mix / 3 % 3, mix % 3)) {
        remove(&machine.data());
        copy(&at(rest), &machine.data());
        for (name, age) in [("snapshot", snapshot), ("keys", keys)] {
            let (path, source) = (machine.data().join(name), at(age).join(name));
            if path.exists() {
                remove(&path);
            }
            if source.exists() {
                copy(&source, &path);
            }
        }
        let has_all = |opened: Opened| {
            (1..=snapshot).try_fold(true, |all, nth| Ok(opened.keys.get(record(nth).0)?.is_some() && all))
        };
        let outcome = machine.open().and_then(has_all);
        let is_right = matches!(
            (keys >= snapshot, &outcome),
            (true, Ok(true)) | (false, Err(Error::Damaged(_) | Error::Unavailable(_)))
        );
        assert!(is_right, "snapshot {snapshot}, keys {keys}, the rest {rest}: {outcome:?}");
    }
}

/// A restart does not read it, but a follower that is behind would be sent its entries.
#[test]
fn an_old_segment_from_another_directory_is_never_read_back() {
    let (machine, other) = (with_history(4), with_history(4));
    machine.save_snapshot(4);
    let holder_of_first = Path::new("log/000000000002.log");
    let read_first = || {
        let segments = machine.open().unwrap().recovered.log.locate(Index(1));
        log::read(&machine.lock().unwrap().log(), &segments, samples::entries(1..=1)[0].position, Index(1)).unwrap()
    };
    assert_eq!(read_first(), samples::entries(1..=1));
    fs::copy(other.data().join(holder_of_first), machine.data().join(holder_of_first)).unwrap();
    assert_eq!(read_first(), []);
}

#[test]
fn a_snapshot_is_sent_to_other_replicas_without_its_seal() {
    let machine = with_history(2);
    machine.save_snapshot(2);
    let sent = snapshot::read_encoded(&machine.lock().unwrap().root(), || {}).unwrap().unwrap();
    assert_eq!(snapshot::decode(&sent).unwrap().1.image.position().index, Index(2));
}

#[test]
fn trust_holds_after_a_reboot_and_a_rename_but_not_for_a_copy() {
    let [mut original, mut copied, mut renamed] = [with_history(2), Machine::empty(), Machine::empty()];
    (original.trust_disk, copied.trust_disk, renamed.trust_disk) = (true, true, true);
    copy(&original.data(), &copied.data());
    assert_eq!([copied.standing(), copied.standing()], [Unvouched; 2]);
    assert!(copied.start().hard.caveats.is_copy);

    original.reboot();
    assert_eq!(original.standing(), Confirmed);
    fs::rename(original.data(), renamed.data()).unwrap();
    assert_eq!(renamed.standing(), Confirmed);

    run(&copied, 3);
    copied.reboot();
    assert_eq!(copied.standing(), Confirmed, "once it has been admitted, it is the original");
}

#[test]
fn a_log_that_is_copied_back_into_its_directory_is_not_trusted() {
    let (mut machine, aside) = (with_history(2), tempfile::tempdir().unwrap());
    machine.trust_disk = true;
    let log = machine.data().join("log");
    copy(&log, &aside.path().join("log"));
    fs::rename(&log, aside.path().join("original")).unwrap();
    copy(&aside.path().join("log"), &log);
    machine.reboot();
    assert_eq!(machine.standing(), Unvouched);
}
