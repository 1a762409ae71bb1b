//! Ties each file to the data directory that it was written in.
//!
//! A snapshot, a segment or a key store from another cluster is intact, and may fit by its positions. So each directory
//! has a random *seal*, which seeds the checksums of its files. A file from elsewhere fails them, and is damage.

use std::{fmt, str::FromStr, sync::Arc};

use serde::de::DeserializeOwned;

use crate::{FORMAT, frame};

#[derive(Clone, Debug, PartialEq)]
pub struct Seal {
    pub(crate) seed: u32,
    /// The checksums of the files that the directory held when it left format 4, which had no seals.
    pub(crate) inherited: Arc<[u32]>,
}

/// For what belongs to no directory, such as a snapshot in a backup.
impl Default for Seal {
    fn default() -> Self {
        Self::new(FORMAT)
    }
}

impl Seal {
    pub fn new(seed: u32) -> Self {
        Self { seed, inherited: Arc::default() }
    }

    /// Whether a file's first frame is as this directory stored it, in either format.
    pub(crate) fn vouches_for(&self, mut bytes: &[u8]) -> bool {
        frame::is_intact(bytes, self.seed) || self.take_inherited::<()>(&mut bytes).is_some()
    }

    /// Takes the first frame off a file of format 4, if the file is this directory's own.
    pub(crate) fn take_inherited<T: DeserializeOwned>(&self, bytes: &mut &[u8]) -> Option<T> {
        frame::stated_checksum(bytes).filter(|checksum| self.inherited.contains(checksum))?;
        frame::take(bytes, gavel_format4::FORMAT).map(|(value, _)| value)
    }
}

impl fmt::Display for Seal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:08x}", self.seed)?;
        self.inherited.iter().try_for_each(|checksum| write!(out, " {checksum:08x}"))
    }
}

impl FromStr for Seal {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Vec<_> = text.split(' ').map(|word| u32::from_str_radix(word, 16)).collect::<Result<_, _>>()?;
        Ok(Self { seed: numbers[0], inherited: numbers[1..].into() })
    }
}
