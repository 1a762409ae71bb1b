//! Starts a replica from its disk, and decides how far that disk can be trusted.

use gavel_core::{
    Epoch, Index, Position, Snapshot, UnixMillis,
    consensus::{Caveats, HardState, Place, RecoveredLog, SavedGenerations, Standing, Write},
};

use crate::{
    Disk, Error, Result, Witness,
    log::{Limits, Log, Mark, Replay, Testimony},
    witness::NoWitness,
};

pub struct Recovered<D: Disk, W> {
    pub log: Log<D, W>,
    pub contents: RecoveredLog,
    /// The log has no witness, and cannot tell whether its last write was torn, or acknowledged and then damaged. An
    /// operator's word that the disk is no old copy says nothing about that.
    pub may_lack_last_write: bool,
}

/// What recovery is told, besides the log, the witness and the snapshot.
#[derive(Default)]
pub struct Start {
    /// An operator's word that a disk with no witness is current.
    pub trust_disk: bool,
    pub wall: UnixMillis,
    pub place: Option<Place>,
    pub generations: SavedGenerations,
}

impl Start {
    /// Adds what this start shows to what was already known against the disk.
    fn caveats_of(&self, hard: &HardState) -> Caveats {
        let mut caveats = hard.caveats;
        caveats.is_copy |= hard.place.is_some_and(|place| Some(place) != self.place);
        caveats.lacks_generations |= !hard.is_covered_by(self.generations.version);
        // Format 4 had no versions, but a run saved the file before it wrote its generation.
        caveats.lacks_generations |=
            caveats.is_from_format_4 && hard.generation.is_some() && self.generations == SavedGenerations::default();
        caveats
    }
}

/// Starts the log of a new cluster's replica.
///
/// It is unvouched, not confirmed, so the cluster starts only when every replica has answered the roll. Formatting a
/// member of a living cluster by mistake is then no worse than giving it an old disk.
pub fn format(disk: impl Disk) -> Result<()> {
    let limits = Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };
    match Replay::run(&disk, Position::default(), None) {
        Ok(None) => Log::create(disk, NoWitness, limits, HardState::blank(Standing::Unvouched)).map(drop),
        // A server was started here too early, and has never heard from a cluster.
        Ok(Some(replay)) if replay.hard().standing == Standing::Stale && replay.hard().term == Epoch(0) => {
            let hard = HardState { standing: Standing::Unvouched, generation: None, ..replay.hard() };
            let mut log = replay.resume(disk, NoWitness, limits)?;
            log.append(&Write { hard, restart_after: None, entries: Vec::new() });
            log.sync()
        }
        Ok(Some(_)) | Err(Error::Damaged(_)) => Err(initialised_already()),
        Err(error) => Err(error),
    }
}

pub(crate) fn initialised_already() -> Error {
    Error::Unusable("it has been initialised already; to start afresh, choose an empty directory".into())
}

/// Reads the log from `snapshot` on, and durably records the disk's standing before anything else happens.
pub fn recover<D: Disk, W: Witness>(
    disk: D,
    witness: W,
    limits: Limits,
    snapshot: Option<&Snapshot>,
    start: &Start,
) -> Result<Recovered<D, W>> {
    let replay = read_log(&disk, witness.recall(), snapshot)?;
    resume(replay, disk, witness, limits, snapshot, start)
}

/// The first half of [`recover`], which changes nothing.
pub(crate) fn read_log(
    disk: &impl Disk,
    witnessed: Option<Mark>,
    snapshot: Option<&Snapshot>,
) -> Result<Option<Replay>> {
    Replay::run(disk, snapshot.map(|snapshot| snapshot.image.position()).unwrap_or_default(), witnessed)
}

/// The second.
pub(crate) fn resume<D: Disk, W: Witness>(
    replay: Option<Replay>,
    disk: D,
    witness: W,
    limits: Limits,
    snapshot: Option<&Snapshot>,
    start: &Start,
) -> Result<Recovered<D, W>> {
    let (snapshot_term, position) =
        snapshot.map(|snapshot| (snapshot.term, snapshot.image.position())).unwrap_or_default();
    let mut may_lack_last_write = false;
    let (mut log, mut hard, entries) = match replay {
        Some(mut replay) => {
            may_lack_last_write = replay.is_in_doubt() && replay.testimony != Testimony::Reached(Standing::Confirmed);
            // A restored disk is merely new too, and must hear the others' clocks before it chooses its first epoch.
            let is_new = replay.last() <= position && snapshot.is_some_and(|it| it.image.awaits_first_epoch());
            // The lost cluster's witness has nothing to say of it.
            if is_new && replay.testimony == Testimony::Missed && witness.is_of_another_directory() {
                replay.testimony = Testimony::Absent;
            }
            // Nor has one that this directory stopped using so long ago that its mark has been trimmed.
            if replay.has_outrun_witness && !witness.is_of_another_directory() {
                replay.testimony = Testimony::Absent;
            }
            let caveats = start.caveats_of(&replay.hard());
            let is_trusted = start.trust_disk && !may_lack_last_write && !is_new && caveats.objection().is_none();
            let mut standing = judge(replay.hard(), replay.testimony, replay.last(), is_trusted);
            // The witness speaks for the log alone. An admission or a roll call brings the generations back.
            if caveats.lacks_generations && standing == Standing::Confirmed {
                tracing::warn!(
                    "the file of generations is missing or old, so this disk counts only once it is admitted"
                );
                standing = Standing::Unvouched;
            }
            let is_witnessed = standing == Standing::Confirmed && replay.testimony == Testimony::Reached(standing);
            let generation = replay.hard().generation.filter(|_| is_witnessed);
            let has_given_way = replay.hard().has_given_way && replay.testimony != Testimony::Missed;
            let hard = HardState { standing, has_given_way, generation, caveats, ..replay.hard() };
            let entries = replay.entries.take();
            replay.trim(&disk, limits)?;
            (replay.resume(disk, witness, limits)?, hard, entries)
        }
        None => (
            Log::create(disk, witness, limits, HardState::blank(Standing::Stale))?,
            HardState::blank(Standing::Stale),
            None,
        ),
    };
    // A fetched snapshot reaches the disk before the log hears of it.
    if snapshot_term > hard.term {
        (hard.term, hard.vote) = (snapshot_term, None);
    }
    // A claim that died before it was widely heard of would unseat a lower one later. The clock is for those that were
    // made on another disk. Safety depends on neither.
    hard.least_claim = start.wall.0.max(hard.least_claim.saturating_add(1));
    hard.generations = start.generations.version;
    hard.place = start.place;
    log.append(&Write { hard, restart_after: entries.is_none().then_some(position), entries: Vec::new() });
    log.sync()?;
    let contents = RecoveredLog { hard, base: log.base(), entries: entries.unwrap_or_default() };
    Ok(Recovered { log, contents, may_lack_last_write })
}

/// A run that was not confirmed may have started on an old or empty disk, and written again a frame from long ago.
/// Every copy taken since then passes through that mark, so only a confirmed run's mark vouches for a disk.
///
/// Nor does trust outlast a run that saved no generation. This may be a directory that the replica has since left,
/// and it would claim the newest.
fn judge(hard: HardState, testimony: Testimony, last: Position, trust_disk: bool) -> Standing {
    let recorded = hard.standing;
    match (recorded, testimony) {
        (Standing::Stale, _) | (_, Testimony::Missed) => Standing::Stale,
        (Standing::Confirmed, Testimony::Reached(Standing::Confirmed)) if hard.generation.is_some() => {
            Standing::Confirmed
        }
        // A disk that has never held an entry is merely new, whatever the operator believes of it.
        _ if last.index == Index(0) => Standing::Unvouched,
        (_, Testimony::Reached(Standing::Stale)) => Standing::Stale,
        _ if trust_disk => Standing::Confirmed,
        _ => Standing::Unvouched,
    }
}
