//! Who may use a data directory, and what happens when a part of it is damaged.

use std::{fs, path::Path};

use gavel_core::{UnixMillis, consensus::Standing};
use gavel_storage::{DataDirectory, Error, Part, Result, Span, WitnessPlace, aside};

use crate::{
    machine::{Machine, edit, owner, rot_last_byte},
    samples::{self, entries},
};

#[track_caller]
fn assert_unusable<T>(result: Result<T>, advice: &str) {
    match result.err() {
        Some(Error::Unusable(why)) => assert!(why.contains(advice), "{why}"),
        other => panic!("expected a refusal, got {other:?}"),
    }
}

#[test]
fn only_one_process_has_it_at_a_time() {
    let machine = Machine::formatted();
    let held = machine.lock().unwrap();
    assert_unusable(machine.lock(), "in use by another process");
    drop(held);
    machine.lock().unwrap();
}

#[test]
fn another_replica_or_cluster_is_refused_and_changes_nothing() {
    let machine = Machine::used();
    for stranger in [owner("tallow", "replica-3"), owner("mallow", "replica-1")] {
        assert_unusable(DataDirectory::lock(&machine.data(), stranger), r#"replica "replica-1" of cluster "tallow""#);
    }
    assert_eq!(machine.standing(), Standing::Confirmed);
}

#[test]
fn the_list_of_replicas_cannot_change() {
    let machine = Machine::used();
    let check =
        |names: &[&str]| machine.lock()?.check_founders(&names.iter().map(|&name| name.into()).collect::<Vec<_>>());
    check(&["a", "b", "c"]).unwrap();
    for other in [&["a"][..], &["a", "b", "d"]] {
        assert_unusable(check(other), "replicas are a,b,c");
    }
    check(&["a", "b", "c"]).unwrap();
}

#[test]
fn a_newer_format_is_refused() {
    let machine = Machine::formatted();
    let identity = format!("format {}\ncluster tallow\nreplica replica-1\n", gavel_core::ClusterVersion::NEWEST.0 + 1);
    fs::write(machine.data().join("identity"), identity).unwrap();
    assert_unusable(machine.lock(), "upgrade gavel");
}

#[test]
fn an_older_format_is_refused_and_changes_nothing() {
    let machine = Machine::used();
    let text = "format 3\ncluster tallow\nreplica replica-1\n";
    let identity = format!("{text}checksum {:08x}\n", crc32fast::hash(text.as_bytes()));
    fs::write(machine.data().join("identity"), identity).unwrap();
    let files = || [machine.data().join("identity"), machine.newest_segment(), machine.witness()].map(fs::read);
    let before = files().map(|bytes| bytes.unwrap());
    assert_unusable(machine.open(), "use the gavel that wrote it");
    assert_eq!(files().map(|bytes| bytes.unwrap()), before);
    assert!(!machine.data().join("damaged").exists());
}

#[test]
fn a_backup_in_an_older_format_is_refused_before_any_key_is_taken() {
    let backup = [&b"gavel backup\n"[..], &3u32.to_le_bytes()].concat();
    assert_unusable(gavel_storage::backup::read(&backup[..], None), "the version of gavel that took it");
}

#[test]
fn formatting_again_is_refused_and_changes_nothing() {
    let machine = Machine::used();
    assert_unusable(machine.lock().unwrap().format(), "choose an empty directory");
    assert_eq!(machine.start().entries, entries(1..=3));
}

#[test]
fn nor_is_a_log_formatted_that_makes_no_sense_without_its_snapshot() {
    let machine = Machine::used();
    machine.save_snapshot(10);
    machine.acknowledge(11..=12);
    assert_unusable(machine.lock().unwrap().format(), "choose an empty directory");
    assert_eq!(machine.start().entries, entries(11..=12));
}

#[test]
fn a_log_with_no_identity_is_not_adopted() {
    let machine = Machine::used();
    fs::remove_file(machine.data().join("identity")).unwrap();
    assert_unusable(machine.lock(), "identity file is missing");
}

#[test]
fn one_rotten_bit_of_the_identity_is_mended() {
    let machine = Machine::used();
    let path = machine.data().join("identity");
    let intact = fs::read(&path).unwrap();
    rot_last_byte(&path);
    assert_eq!(machine.standing(), Standing::Confirmed);
    assert_eq!(fs::read(&path).unwrap(), intact);
}

#[test]
fn keys_that_finished_by_the_snapshot_survive_a_restart() {
    let machine = Machine::used();
    machine.save_snapshot(2);
    let (opened, (id, record)) = (machine.open().unwrap(), samples::record("done"));
    assert_eq!(opened.snapshot.unwrap().image.digest(), samples::snapshot(2).image.digest());
    let found = opened.keys.get(id).unwrap().unwrap();
    assert!(record.fingerprint.matches(found.fingerprint));
    assert_eq!(gavel_core::Record { fingerprint: record.fingerprint, ..found }, record);
}

#[test]
fn a_half_written_snapshot_leaves_the_last_one_in_force() {
    let machine = Machine::used();
    machine.save_snapshot(2);
    fs::write(machine.data().join("snapshot.new"), [0xff; 4096]).unwrap();
    assert_eq!(machine.start().entries, entries(3..=3));
    machine.save_snapshot(3);
    assert_eq!(machine.start().entries, []);
}

/// Whether any file at or under `path` has these contents.
fn holds(path: &Path, contents: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut children) => children.any(|child| holds(&child.unwrap().path(), contents)),
        Err(_) => fs::read(path).unwrap() == contents,
    }
}

/// The harm must be noticed, and once it is set aside the replica must start empty, and know that it is stale.
#[track_caller]
fn assert_rebuilt_after(harm: impl FnOnce(&Machine, &Path)) {
    let machine = Machine::used();
    machine.save_snapshot(10);
    machine.acknowledge(11..=12);
    machine.acknowledge(13..=14);
    harm(&machine, &machine.data());
    assert!(matches!(machine.open(), Err(Error::Damaged(_))));

    let evidence = fs::read(machine.newest_segment()).unwrap();
    machine.lock().unwrap().set_aside().unwrap();
    assert!(holds(&machine.data().join("damaged"), &evidence));
    let opened = machine.open().unwrap();
    assert!(opened.snapshot.is_none() && opened.keys.pin_current().unwrap().marks.keys() == 0);
    let log = opened.recovered.contents;
    assert_eq!((log.hard.standing, log.entries), (Standing::Stale, Vec::new()));
}

#[test]
fn a_rotten_snapshot_is_damage() {
    assert_rebuilt_after(|_, data| rot_last_byte(&data.join("snapshot")));
}

#[test]
fn a_file_that_is_intact_and_does_not_decode_stops_the_start_and_loses_nothing() {
    for name in ["snapshot", "generations"] {
        let machine = Machine::used();
        machine.save_snapshot(2);
        let root = machine.lock().unwrap().root();
        gavel_storage::generations::save(&root, &Default::default()).unwrap();
        let seed = u32::from_str_radix(&gavel_storage::Disk::seal(&root).to_string(), 16).unwrap();
        let path = machine.data().join(name);
        let (own, mut foreign) = (fs::read(&path).unwrap(), Vec::new());
        gavel_storage::frame::append(&mut foreign, seed, &u64::MAX);
        fs::write(&path, foreign).unwrap();
        assert_unusable(machine.open(), "cannot decode");
        fs::write(&path, own).unwrap();
        assert_eq!(machine.start().entries, entries(3..=3));
    }
}

#[test]
fn an_emptied_snapshot_is_damage() {
    assert_rebuilt_after(|_, data| edit(&data.join("snapshot"), Vec::clear));
}

#[test]
fn a_missing_snapshot_is_damage() {
    assert_rebuilt_after(|_, data| fs::remove_file(data.join("snapshot")).unwrap());
}

#[test]
fn a_rotten_segment_is_damage() {
    assert_rebuilt_after(|machine, _| {
        let segment = machine.newest_segment();
        machine.acknowledge(15..=16);
        rot_last_byte(&segment);
    });
}

#[test]
fn a_missing_key_store_is_damage() {
    assert_rebuilt_after(|_, data| fs::remove_dir_all(data.join("keys")).unwrap());
}

#[test]
fn any_missing_file_of_pages_is_damage() {
    for part in ["-kept-", "-listed-"] {
        assert_rebuilt_after(|machine, data| {
            machine.save_with_key(&samples::snapshot(10), "another");
            let mut paths = fs::read_dir(data.join("keys")).unwrap().map(|file| file.unwrap().path());
            let is_wanted = |name: &str| name.contains(part) && name.ends_with(".pages");
            fs::remove_file(paths.find(|path| is_wanted(path.to_str().unwrap())).unwrap()).unwrap();
        });
    }
}

#[test]
fn damage_found_while_running_is_acted_on_at_the_next_start() {
    assert_rebuilt_after(|machine, _| machine.lock().unwrap().note_damage("a record is unreadable").unwrap());
}

#[test]
fn what_an_interrupted_restore_leaves_is_never_used() {
    let machine = Machine::formatted();
    let directory = machine.lock().unwrap();
    fs::remove_dir_all(directory.log().path).unwrap();
    drop(directory.create_keys().unwrap());
    let limits = gavel_storage::log::Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };
    let witness = WitnessPlace { path: machine.data().with_extension("witness"), is_lasting: false };
    let opened = directory.open(&witness, limits, false, UnixMillis(0));
    assert!(matches!(opened, Err(Error::Damaged(what)) if what.contains("restore")));
}

/// A witness that is `/dev/full` stands in for a disk with no room: the start fails as it writes the log.
#[test]
fn a_start_frees_a_partial_copy_before_it_writes() {
    let machine = Machine::used();
    machine.save_snapshot(2);
    let keys = machine.open().unwrap().keys;
    let before = gavel_storage::bytes_under(&machine.data().join("keys"));
    let large = |nth: u32| samples::record(&format!("{nth:0200}"));
    keys.append((0..200).map(large), Some(samples::ARCHIVE_FORMAT)).unwrap();
    let page_bytes = || {
        let files = fs::read_dir(machine.data().join("keys")).unwrap().map(|file| file.unwrap().path());
        files.filter(|it| it.extension().unwrap() == "pages").map(|it| it.metadata().unwrap().len()).sum::<u64>()
    };
    assert!(page_bytes() > before);
    fs::write(machine.data().join("snapshot.new"), [0xff; 4096]).unwrap();

    machine.reboot();
    std::os::unix::fs::symlink("/dev/full", machine.witness()).unwrap();
    assert!(matches!(machine.open(), Err(Error::Io(error)) if error.kind() == std::io::ErrorKind::StorageFull));
    assert!(page_bytes() <= before && !machine.data().join("snapshot.new").exists());
}

#[test]
fn what_a_lone_replica_may_have_decided_is_never_freed() {
    let machine = Machine::used();
    for what in [aside::FORKED, "a record is unreadable"] {
        machine.acknowledge(1..=3);
        machine.lock().unwrap().note_damage(what).unwrap();
        machine.lock().unwrap().set_aside().unwrap();
    }
    let root = machine.lock().unwrap().root();
    aside::free_logs(&root).and_then(|()| aside::free_all(&root)).unwrap();
    assert_eq!(["1/log", "2"].map(|it| machine.data().join("damaged").join(it).exists()), [true, false]);
}

#[test]
fn a_page_that_was_set_aside_is_freed_only_once_a_good_copy_has_come() {
    let [machine, peer] = [(); 2].map(|()| {
        let machine = Machine::used();
        let keys = machine.open().unwrap().keys;
        keys.append((0..50).map(|nth| samples::record(&nth.to_string())), Some(samples::ARCHIVE_FORMAT)).unwrap();
        keys.save_first(&machine.lock().unwrap().root(), &samples::snapshot(2)).unwrap();
        machine
    });
    machine.lock().unwrap().set_aside().unwrap();
    let mut files = fs::read_dir(machine.data().join("damaged/1/keys")).unwrap().map(|file| file.unwrap().path());
    let old = files.find(|path| path.to_str().unwrap().ends_with("kept-000000000000.pages")).unwrap();
    let mut expected = fs::read(&old).unwrap();

    let (keys, source) = (machine.open().unwrap().keys, peer.open().unwrap().keys);
    let incoming = keys.expect(source.pin_saved().unwrap().marks).unwrap();
    let piece = Span { pages: 0..3, ..incoming.span(Part::Kept) };
    incoming.receive(&piece, &source.pages(&piece).unwrap()).unwrap();
    aside::free_replaced(&machine.lock().unwrap().root(), &keys, &incoming).unwrap();
    expected[..3 * 128].fill(0);
    assert!(fs::read(&old).unwrap() == expected);
}

#[test]
fn nor_is_one_freed_whose_copy_was_damaged_before_a_restart() {
    let machine = Machine::used();
    let keys = machine.open().unwrap().keys;
    keys.append((0..50).map(|nth| samples::record(&nth.to_string())), Some(samples::ARCHIVE_FORMAT)).unwrap();
    keys.save_first(&machine.lock().unwrap().root(), &samples::snapshot(2)).unwrap();
    let [own, old] = ["keys", "damaged/1/keys"].map(|it| machine.data().join(it));
    let names = |folder| Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name()));
    fs::create_dir_all(&old).unwrap();
    names(&own).iter().for_each(|name| _ = fs::copy(own.join(name), old.join(name)).unwrap());
    let pages = names(&own).into_iter().find(|it| it.to_str().unwrap().ends_with("kept-000000000000.pages")).unwrap();
    let first_page = fs::read(own.join(&pages)).unwrap()[..128].to_vec();
    edit(&own.join(&pages), |bytes| bytes[20] ^= 1);

    let keys = machine.open().unwrap().keys;
    assert_eq!(keys.damage().unwrap(), [], "a start does not meet it");
    aside::free_replaced(&machine.lock().unwrap().root(), &keys, &keys.pin_saved().unwrap()).unwrap();
    assert_eq!(fs::read(old.join(&pages)).unwrap(), first_page);
    assert!(!names(&old).iter().any(|name| name.to_str().unwrap().ends_with(".index")));
}
