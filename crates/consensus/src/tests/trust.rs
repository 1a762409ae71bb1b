//! What an operator must state before a disk is trusted.

use super::*;

fn rebooted_with(caveats: Caveats) -> Cluster {
    let mut cluster = Cluster::new(3);
    let mut disk = cluster.backup(C);
    disk.hard.caveats = caveats;
    cluster.partition(&[C]);
    cluster.start(C, disk, Standing::Unvouched);
    cluster.run(50);
    cluster
}

#[test]
fn each_caveat_needs_its_own_assurance_and_outlasts_a_restart() {
    let all = [Assurance::DiskIsCurrent, Assurance::OriginalIsGone, Assurance::AcceptDataLoss];
    for (caveats, needed) in [
        (Caveats::NONE, Assurance::DiskIsCurrent),
        (Caveats { is_copy: true, ..Caveats::NONE }, Assurance::OriginalIsGone),
        (Caveats::of_format_4(), Assurance::OriginalIsGone),
        (Caveats { is_copy: true, lacks_generations: true, ..Caveats::NONE }, Assurance::AcceptDataLoss),
    ] {
        for assurance in all {
            let mut cluster = rebooted_with(caveats);
            cluster.restart(C, Standing::Unvouched);
            assert_eq!(cluster[C].trust(assurance), assurance >= needed, "{caveats:?} with {assurance:?}");
            assert_eq!(cluster[C].counts(), assurance >= needed);
        }
    }
}

#[test]
fn a_copy_that_has_been_admitted_is_trusted_after_the_next_power_cut() {
    let mut cluster = rebooted_with(Caveats { is_copy: true, ..Caveats::NONE });
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    cluster.restart(C, Standing::Unvouched);
    assert!(cluster[C].trust(Assurance::DiskIsCurrent));
}

#[test]
fn a_disk_whose_loss_is_accepted_goes_on_from_the_latest_epoch_that_anybody_is_known_to_have_stored() {
    let mut cluster = Cluster::new(3);
    let backup = cluster.backup(C);
    cluster[A].hand_over(B);
    cluster.run(100);
    cluster.drop_if(|packet| packet.raft().is_some() || packet.header.from == B);
    cluster.start(C, backup, Standing::Unvouched);
    cluster.run(50);
    assert_eq!(cluster[C].term(), Epoch(1));
    assert!(!cluster[C].trust(Assurance::OriginalIsGone) && cluster[C].trust(Assurance::AcceptDataLoss));
    assert_eq!(cluster[C].term(), Epoch(2));
}
