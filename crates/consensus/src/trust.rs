//! When an operator's word may stand in for a witness.
//!
//! Trust is for a power cut: the disk is where it last counted, and nothing shows that it lacks anything. Whatever
//! else is known against it must be overruled by name.

use serde::{Deserialize, Serialize};

use crate::{Consensus, Standing};

/// What recovery has found against a disk since it was last confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caveats {
    /// It was started in another place than the last time, so the original may still count.
    pub is_copy: bool,
    /// Its file of generations was missing or old, so it may count a directory that another replica has left.
    pub lacks_generations: bool,
    /// Format 4 recorded no place, and let a group grow without limit. So it may be a copy, and of a far smaller group.
    pub is_from_format_4: bool,
}

impl Caveats {
    pub const NONE: Self = Self { is_copy: false, lacks_generations: false, is_from_format_4: false };

    pub fn of_format_4() -> Self {
        Self { is_from_format_4: true, ..Self::NONE }
    }

    pub fn objection(self) -> Option<Objection> {
        if self.lacks_generations {
            Some(Objection::LacksGenerations)
        } else if self.is_copy {
            Some(Objection::Copy)
        } else {
            self.is_from_format_4.then_some(Objection::UnknownPlace)
        }
    }
}

/// What an operator states. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Assurance {
    DiskIsCurrent,
    /// No other directory of this replica will ever be started.
    OriginalIsGone,
    AcceptDataLoss,
}

/// Why a disk is not trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    Stale,
    LostEntries,
    LacksGenerations,
    Copy,
    UnknownPlace,
}

impl Objection {
    fn is_met_by(self, assurance: Assurance) -> bool {
        match self {
            Self::Stale | Self::LostEntries | Self::LacksGenerations => assurance == Assurance::AcceptDataLoss,
            Self::Copy | Self::UnknownPlace => assurance >= Assurance::OriginalIsGone,
        }
    }
}

impl Consensus {
    /// Why [`Consensus::trust`] would do nothing.
    pub fn objection_to_trust(&self, assurance: Assurance) -> Option<Objection> {
        let gravest = match self.standing {
            Standing::Confirmed => None,
            Standing::Stale => Some(Objection::Stale),
            Standing::Unvouched if self.has_lost_entries() => Some(Objection::LostEntries),
            Standing::Unvouched => self.written_hard.caveats.objection(),
        };
        gravest.filter(|objection| !objection.is_met_by(assurance))
    }

    /// Takes an operator's word for the disk. Returns whether that has changed anything.
    pub fn trust(&mut self, assurance: Assurance) -> bool {
        if self.standing == Standing::Confirmed || self.objection_to_trust(assurance).is_some() {
            return false;
        }
        if self.has_lost_entries() {
            self.past.forgiven = self.past.own;
            // What is written from now on must rank above all that the replicas are remembered to have stored.
            self.start_counting(self.term().max(self.stored().latest().epoch));
        }
        self.confirm()
    }
}
