//! Carries a log of format 4 over to today's rules.
//!
//! Replicas' snapshots are at different entries, and the entries after them mean what the old rules say. So the frozen
//! copy in `gavel-format4` applies everything up to the log's [`Upgrade`] entry, where every replica converts the same
//! image. Until then the state has no rows of its own, and follows only what consensus needs. The replica does not serve.
//!
//! An empty log may yet turn out to be of format 4, so every log begins that way. One with no batch of that format has
//! nothing to convert, and needs no such entry: today's rules hold from its first batch.

use std::sync::Arc;

use bytes::Bytes;
use gavel_format4 as old;
use gavel_types::{ClusterVersion, Entry, Index, LogTime, Name, Record, UnixMillis};

use super::{Effect, Image, Snapshot, State, encoding::READABLE, image::OldImage};

/// The entry from which a cluster version's rules and encodings hold. Every release can read it, and so stops before
/// any entry that it cannot. After one that leaves format 4, a leader appends nothing until it has been applied.
pub struct Upgrade(pub ClusterVersion);

impl Upgrade {
    /// No other entry starts with this byte.
    const MARK: u8 = b'U';

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(&self.0, vec![Self::MARK]).expect("a number always encodes").into()
    }

    pub fn of(entry: &Entry) -> Option<Self> {
        entry.data.strip_prefix(&[Self::MARK]).map(|version| Self(postcard::from_bytes(version).expect(READABLE)))
    }
}

/// Today's form of the open work. It must depend on the image alone.
fn convert(image: &old::state::Image) -> Image {
    let mut image = Image::from(old::convert::<OldImage>(image));
    image.head.bound_growth_of_format_4();
    image.head.import_keys();
    image.head.import_restoration();
    image.head.failed_jobs_kept_from = image.horizon();
    image
}

/// Today's form of a finished key's record. It must depend on the record alone.
pub fn convert_record(record: &old::Record) -> Record {
    old::convert(record)
}

impl From<old::Snapshot> for Snapshot {
    fn from(old::Snapshot { term, image }: old::Snapshot) -> Self {
        Self { term: old::convert(&term), image: Image::of_format4(image) }
    }
}

impl Image {
    /// The state before a log's first entry.
    pub fn of_empty_log() -> Self {
        Self::of_format4(old::state::Image::default())
    }

    pub(super) fn of_format4(image: old::state::Image) -> Self {
        let mut wrapper = Self::default();
        wrapper.head = convert(&image).head;
        wrapper.format4 = Some(Arc::new(image));
        wrapper
    }

    /// For a history that no more entries of format 4 can follow, such as a backup's.
    #[must_use]
    pub fn upgraded(self) -> Self {
        self.format4.as_deref().map(convert).unwrap_or(self)
    }
}

impl State {
    /// Whether the log's [`Upgrade`] entry is still to be applied.
    pub fn awaits_upgrade(&self) -> bool {
        self.format4.is_some() && self.time() > LogTime(0)
    }

    /// Converts the state if `entry` is the first that format 4 could not have written.
    pub(super) fn upgrade_before(&mut self, entry: &Entry) {
        let is_of_format4 = matches!(entry.data.first(), None | Some(b'B' | b'R'));
        let Some(frozen) = self.format4.as_ref().filter(|_| !is_of_format4) else { return };
        assert!(Upgrade::of(entry).is_some() || !self.awaits_upgrade(), "nothing new comes before the upgrade");

        *self = Self::restore(convert(&frozen.image()));
        assert_eq!(self.applied().next(), entry.position.index, "the converted image is of the entry before");
    }

    /// Applies an entry of format 4.
    pub(super) fn apply_format4(&mut self, mut frozen: Box<old::state::State>, entry: &Entry) {
        let position =
            old::Position { epoch: old::Epoch(entry.position.epoch.0), index: old::Index(entry.position.index.0) };
        let mut applied = old::state::Applied::default();
        frozen.apply(&old::consensus::Entry { position, data: entry.data.clone() }, old::BootId(0), &mut applied);
        for (id, record) in &applied.finished {
            self.out.finished.push(gavel_types::KeyId(id.0), convert_record(record));
        }
        self.out.steps += applied.steps;
        if entry.position.epoch > self.epoch() {
            self.out.effects.push(Effect::EpochOpened);
        }

        self.head.applied = entry.position;
        self.follow(&frozen);
        self.format4 = Some(frozen);
    }

    /// Copies what the replica acts on while it does not serve.
    fn follow(&mut self, frozen: &old::state::State) {
        assert_eq!(self.applied(), Index(frozen.applied().0));
        self.head.time = LogTime(frozen.time().0);
        self.head.wall = UnixMillis(frozen.wall().0);
        self.head.counters.operations = frozen.operations();
        self.head.roster = old::convert(&frozen.roster());
        self.head.orders.wishes = old::convert(frozen.wishes());
        if frozen.revoked().len() > self.revoked().len() {
            self.head.orders.revoked.clone_from(frozen.revoked());
        }
        for id in frozen.roster().into_iter().flat_map(|roster| roster.ids()) {
            if let Some(generation) = frozen.admitted(id) {
                self.head.admitted.raise(old::convert(&id), old::convert(&generation));
            }
        }
    }
}

/// How many transactions and jobs an entry of format 4 submits.
pub(super) fn operations_in(data: &[u8]) -> u64 {
    old::state::Batch::operations_in(data)
}

/// The leader that an entry of format 4 introduces, and that entry's time.
pub(super) fn leader_introduced_in(data: &[u8]) -> Option<(Name, UnixMillis)> {
    let batch = old::state::Batch::decode(data).ok()?;
    batch.directives.into_iter().find_map(|directive| match directive {
        old::state::Directive::Introduce(leader) => Some((leader, UnixMillis(batch.wall.0))),
        _ => None,
    })
}
