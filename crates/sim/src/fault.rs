//! What can go wrong.

use std::time::Duration;

use gavel_core::consensus::Assurance;

use crate::group::Change;

/// What a crash takes with it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Nothing,
    /// Unsynced writes, and the witness.
    Power,
    Disk,
    SinceBackup,
    /// It goes back to its first disk, which may be from a smaller group, or from just after a restore.
    SinceBirth,
    /// It goes back to the directory and the witness that it left in a move.
    SinceMove,
    /// It goes back to its backup, and so does its witness.
    WithWitness,
    /// The same, and its process goes back too, so it starts again under the same boot id.
    WithMemory,
    /// One bit of one file, or several of the archive's.
    Bit,
    /// One file is replaced, and the rest stay as they are.
    File(File, Substitute),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum File {
    Generations,
    Snapshot,
    /// Any one, with its persist record.
    Segment,
    Witness,
}

/// What takes a file's place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Substitute {
    Nothing,
    /// The one in the machine's backup.
    Older,
    /// The one that this machine has.
    Another(usize),
}

/// What a replica finds on the machine that it is moved to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    ToEmptyDisk,
    ByCopy,
    /// It is started there with `--trust-disk`.
    ByTrustedCopy,
    /// It is trusted there, on an operator's word that the original is gone.
    ByVouchedCopy,
}

/// How a node is slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Slowness {
    /// It runs for 20 ms in every 100.
    Processor,
    /// Each disk operation takes about this much longer.
    Disk(Duration),
    /// Each sync of the log takes exactly this long, and a write that comes during one waits for the next.
    Syncs(Duration),
    /// Its applier takes this long over each row.
    Rows(Duration),
    /// Each packet, in or out, takes this much longer.
    Link(Duration),
    /// It passes only this many packets a second, in and out together.
    Packets(u32),
    /// A standalone gateway's links lose this share of their packets, and TCP backs off as it sends them again.
    LinkLoss(f64),
}

/// Nodes are numbered from 0: the replicas' machines, then the standalone gateways. So are parties: the shards, then
/// the workers, then the clients. A fault of a process or a network may strike either kind of node.
#[derive(Clone, Debug)]
pub enum Fault {
    Crash(usize, Loss),
    Start(usize),
    /// As SIGTERM. It is started again once it has stopped.
    Stop(usize),
    Pause(usize, Duration),
    BackUp(usize),
    /// Kills a replica, and gives it another directory and witness.
    Move(usize, Move),
    /// The process dies at its disk's operation after this many more.
    CrashAtDiskOperation(usize, u32),
    FailDiskOperation(usize, u32),
    /// Whether the disk is full, so that no file can grow.
    FillDisk(usize, bool),
    /// Every replica is told whether the disks are all in their reserve, with no room for a result.
    RunShortOfRoom(bool),
    StallLog(usize, Duration),
    StallKeys(usize, Duration),
    /// One part of the core does not run for this long, and the others do.
    StallThread(usize, Part, Duration),
    SetClockError(usize, i64),
    TrustDisk(usize, Assurance),
    /// From its next start, every replica is also told of one that never joins.
    ListStranger,
    /// An operator asks this replica for a change, once.
    Order(usize, Change),
    /// These replicas cannot exchange messages with the others. It replaces every earlier cut.
    Partition(Vec<usize>),
    /// Messages from the first to the second are lost.
    Cut(usize, usize),
    /// Until the next heal, frames that fill a packet are lost on this gateway's links, or on their way to this
    /// replica, as behind a wrong MTU.
    LoseLargeFrames(usize),
    /// Until the next partition, each message that it sends to a replica is repeated ten times a second for 8 s.
    Echo(usize),
    Heal,
    /// Traffic on the streams and links that were opened to a node is held back.
    Strand(usize, Duration),
    SlowDown(usize, Slowness),
    /// Ends every slowness of a node.
    SpeedUp(usize),
    /// Resets a gateway's link to a replica. What is on its way still arrives.
    BreakLink(usize, usize),
    /// What is sent on that link's present connection arrives only after this long.
    HangLink(usize, usize, Duration),
    CrashParty(usize, Duration),
    PauseParty(usize, Duration),
    BreakStream(usize),
    /// Delivers to a shard or worker something that it was sent before.
    RepeatToParty(usize),
    CrashShardWhileSaving(usize),
    GiveShardOldDisk(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Replica,
    Applier,
    Handlers,
}

macro_rules! kinds {
    ($($kind:ident)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub(crate) enum Kind { $($kind,)* Regroup, Gateway, Link, LargeFrames, SlowSyncs, FullDisk }

        impl Kind {
            /// Those that any seed may draw.
            pub(crate) const ALL: [Self; [$(Self::$kind),*].len()] = [$(Self::$kind),*];
        }
    };
}

kinds! {
    Kill PowerLoss Blackout Amnesia AmnesiaAcrossPartition Stop Pause DiskOperation StallLog StallKeys JumpClock
    SlowClock Partition OneWay Strand Participant SilentWorker Repeat ShardDisk SlowNode MoveAndReturn FirstDisk SickDisks
    Revert SwapFile StallThread
}
