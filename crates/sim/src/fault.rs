//! What can go wrong.

use std::time::Duration;

use crate::group::Change;

/// What a crash takes with it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Nothing,
    /// Unsynced writes, and the witness.
    Power,
    Disk,
    SinceBackup,
    /// One bit of one file.
    Bit,
}

/// Replicas are numbered from 0. So are parties: the shards, then the workers, then the clients.
#[derive(Clone, Debug)]
pub enum Fault {
    Crash(usize, Loss),
    Start(usize),
    /// As SIGTERM. It is started again once it has stopped.
    Stop(usize),
    Pause(usize, Duration),
    BackUp(usize),
    /// The process dies at its disk's operation after this many more.
    CrashAtDiskOperation(usize, u32),
    FailDiskOperation(usize, u32),
    StallLog(usize, Duration),
    StallKeys(usize, Duration),
    SetClockError(usize, i64),
    TrustDisk(usize),
    /// An operator asks this replica for a change, once.
    Order(usize, Change),
    /// These replicas cannot exchange messages with the others. It replaces every earlier cut.
    Partition(Vec<usize>),
    /// Messages from the first to the second are lost.
    Cut(usize, usize),
    /// Until the next partition, each message that it sends to a replica is repeated ten times a second for 8 s.
    Echo(usize),
    Heal,
    /// Traffic between a replica and its parties is held back.
    Strand(usize, Duration),
    CrashParty(usize, Duration),
    PauseParty(usize, Duration),
    BreakStream(usize),
    /// Delivers to a shard or worker something that it was sent before.
    RepeatToParty(usize),
    CrashShardWhileSaving(usize),
    GiveShardOldDisk(usize),
}

macro_rules! kinds {
    ($($kind:ident)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub(crate) enum Kind { $($kind,)* Regroup }

        impl Kind {
            /// Those that any seed may draw.
            pub(crate) const ALL: [Self; [$(Self::$kind),*].len()] = [$(Self::$kind),*];
        }
    };
}

kinds! {
    Kill PowerLoss Blackout Amnesia AmnesiaAcrossPartition Stop Pause DiskOperation StallLog StallKeys JumpClock
    SlowClock    Partition OneWay Strand Participant SilentWorker Repeat ShardDisk
}
