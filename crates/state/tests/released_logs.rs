//! Until the cluster version is raised, this build shares a cluster with a release, and must apply each entry as that does.
//!
//! `fixtures/README.md` says where the logs and their digests come from.

use std::{fs, panic::catch_unwind, path::Path, process::Command};

use gavel_state::{Applied, Image, State};
use gavel_types::{BootId, Entry};

/// Covers the state after each entry, all that is stored beside it, and the length of the last snapshot.
fn digest_of_replay(log: &[u8]) -> String {
    let (image, mut rest) = postcard::take_from_bytes::<Image>(log).unwrap();
    let (mut state, mut hasher) = (State::restore(image), blake3::Hasher::new());
    while !rest.is_empty() {
        let (entry, mut applied): (Entry, _);
        ((entry, rest), applied) = (postcard::take_from_bytes(rest).unwrap(), Applied::default());
        state.apply(&entry, BootId(0), &mut applied);
        let (image, finished) = (state.image(), &applied.finished);
        let stored = (Vec::from_iter(finished.records()), finished.pages(), finished.dropped());
        hasher = postcard::to_io(&(image.digest(), image.horizon(), stored), hasher).unwrap();
    }
    format!("{:.16} {}", hasher.finalize().to_hex(), postcard::to_stdvec(&state.image()).unwrap().len())
}

fn check_logs(format: &str) {
    let logs = format!("{}/../../fixtures/{format}/logs.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["-xf", &logs, "-C"]).arg(folder.path()).status().unwrap().success());
    let expected = fs::read_to_string(folder.path().join("digests")).unwrap();
    let replay = |line: &str| {
        let name = line.split(' ').next().unwrap();
        let log = fs::read(folder.path().join(name)).unwrap();
        format!("{name} {}\n", catch_unwind(|| digest_of_replay(&log)).as_deref().unwrap_or("panicked"))
    };
    let found = String::from_iter(expected.lines().map(replay));
    fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("digests-{format}")), &found).unwrap();
    let differences = Vec::from_iter(expected.lines().zip(found.lines()).filter(|(expected, found)| expected != found));
    assert!(differences.is_empty() && !found.is_empty(), "{differences:#?}");
}

#[test]
fn logs_of_cluster_version_5_are_applied_as_their_release_applied_them() {
    check_logs("format-5");
}

#[test]
fn logs_of_cluster_version_6_are_applied_as_their_release_applied_them() {
    check_logs("format-6");
}

#[test]
fn logs_of_cluster_version_7_are_applied_as_their_release_applied_them() {
    check_logs("format-7");
}
