//! Decides when the disks are too full for new work, so that the rest of the room goes to finishing the old.

use gavel_proto::{Condition, ReplicaView};

use super::words::Quorum;

/// The reserve is one part in this many of a disk. An alert fires at twice that.
const RESERVE_DIVISOR: u64 = 20;
/// Enough for two snapshots of a full backlog, and the log between them.
const LARGEST_RESERVE: u64 = 4 << 30;

fn is_in_reserve(replica: &ReplicaView) -> bool {
    let space = replica.disk_free_bytes.zip(replica.disk_size_bytes);
    space.is_some_and(|(free, size)| free < (size / RESERVE_DIVISOR).min(LARGEST_RESERVE))
}

/// Whether every majority needs a replica that is down to its reserve. A minority may fill up and stop, as any may fail.
pub(super) fn are_too_full(replicas: &[ReplicaView]) -> bool {
    let Quorum { in_touch, needed, .. } = Quorum::among(replicas);
    let voters = replicas.iter().filter(|replica| replica.votes && replica.condition() != Condition::Silent);
    let full = voters.filter(|replica| is_in_reserve(replica)).count();
    full > 0 && in_touch - full < needed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_work_is_refused_only_once_no_majority_has_room() {
        // In GiB, of 1,000. With none, the replica has stopped.
        let replica = |free: u64| ReplicaView {
            votes: true,
            condition: if free == 0 { Condition::Silent.into() } else { 0 },
            disk_free_bytes: Some(free << 30),
            disk_size_bytes: Some(1000 << 30),
            ..ReplicaView::default()
        };
        let verdicts = [[4, 4, 4], [3, 9, 9], [3, 3, 9], [0, 3, 9], [0, 0, 9]].map(|it| are_too_full(&it.map(replica)));
        assert_eq!(verdicts, [false, false, true, true, false]);
    }
}
