//! The latest value of what changes too often to be mailed to every handler. The host keeps one [`Board`], behind a
//! lock if it has threads. Nothing on it is needed for safety, and whoever reads it may find it a step out of date.

use std::{sync::Arc, time::Duration};

use crate::{
    Name,
    handler::{Directory, GatewayId, Spread},
    state::View,
    tuning::PART_HUNG,
};

pub struct Board {
    pub notice: Notice,
    pub advice: Arc<Advice>,
    /// Of all handlers together.
    pub usage: Usage,
    /// When the replica last began a step, by the handlers' clock. It takes one at each heartbeat at least.
    pub replica_stepped_at: Option<Duration>,
    /// When the replica first woke the applier since that last ended a step.
    pub applier_woken_at: Option<Duration>,
    /// The processor time that the applier has had, if the host measures that.
    pub applier_ran_for: Option<Duration>,
}

impl Board {
    pub(crate) fn new(notice: Notice) -> Self {
        let (advice, usage, replica_stepped_at, applier_woken_at) = Default::default();
        Self { notice, advice, usage, replica_stepped_at, applier_woken_at, applier_ran_for: None }
    }

    /// Whether the replica or the applier has stopped running. A closing would then reach no handler.
    pub(crate) fn has_hung_part(&self, now: Duration) -> bool {
        [self.replica_stepped_at, self.applier_woken_at].into_iter().flatten().any(|at| now > at + PART_HUNG)
    }
}

/// What the applier posts.
#[derive(Debug)]
pub struct Notice {
    pub view: Arc<View>,
    pub is_open: bool,
}

/// What the replica posts for the gateways.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Advice {
    pub(crate) leadership: Leadership,
    pub(crate) directory: Arc<Directory>,
    pub(crate) network_delay: Option<Duration>,
    /// The least time that the network adds to a commit.
    pub(crate) commit_distance: Duration,
    /// The share of the window for calls that is withheld, because the log is outrunning a home's applier.
    pub(crate) withheld_share: f64,
    pub(crate) was_found_slow: bool,
    pub(crate) outliers: Vec<GatewayId>,
    /// The gateways that should pass on streams, each with the address to pass them to.
    pub(crate) moves: Vec<(GatewayId, Name)>,
    /// Likewise for those that have more than their share of the load.
    pub(crate) spreads: Vec<(GatewayId, Spread)>,
    pub(crate) most_embedded_streams: Option<u32>,
}

/// Who leads, as far as this replica knows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Leadership {
    Leads,
    Follows,
    #[default]
    Unknown,
}

macro_rules! usage {
    ($($(#[$doc:meta])* $field:ident,)*) => {
        /// What handlers hold of the limits that they share.
        #[derive(Clone, Copy, Debug, Default)]
        pub struct Usage {
            $($(#[$doc])* pub(crate) $field: usize,)*
        }

        impl std::ops::Add for Usage {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                Self { $($field: self.$field + other.$field,)* }
            }
        }

        impl std::ops::Sub for Usage {
            type Output = Self;

            fn sub(self, other: Self) -> Self {
                Self { $($field: self.$field - other.$field,)* }
            }
        }
    };
}

usage! {
    calls,
    /// Of the calls that are neither saved nor answered.
    unsaved_bytes,
    /// Of the calls' commands that are on their way to the log, whether or not their callers still wait.
    proposed_bytes,
    /// Likewise of participants' messages.
    report_bytes,
    waiting_report_bytes,
    look_ups,
    fetching_reads,
    /// Gateways in other processes whose home this is.
    busy_gateways,
    /// Links that have carried requests or replies within `RATE_PERIOD`, and how many of those.
    active_links,
    recent_items,
    /// Of the calls that were saved within that period.
    recent_saved_bytes,
    /// Handlers that take requests, or have some to answer.
    unfinished,
}
