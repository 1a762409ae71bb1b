//! Says which gateway should take streams from one that is short of packets, or is shedding calls.

use std::time::Duration;

use crate::{Name, handler::GatewayReport};

/// In a crowd, a few streams more or less are not worth a move.
const LEAST_SURPLUS: usize = 16;

/// How long [`Phase::Settling`] lasts.
pub(super) const SETTLE_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    Still,
    Moving,
    /// It has just reached its share. The gateway that took its streams may become congested only now, and lose many of
    /// them before it has spaced its frames.
    Settling,
}

/// The emptiest of `others`, if the gateway has over its share, and far more than that one.
pub(super) fn rebalance_to(report: &GatewayReport, others: &[(&Name, usize)], phase: Phase) -> Option<Name> {
    let (surplus, most_percent) = if report.is_shedding {
        // Callers that share connections can fill a gateway with a few streams.
        (1, 125)
    } else if phase == Phase::Moving {
        (LEAST_SURPLUS, 125)
    } else if phase == Phase::Settling && report.is_congested {
        (LEAST_SURPLUS, 175)
    } else if report.is_congested {
        // It takes more to begin than to go on, since the counts include streams that are already on their way out.
        (LEAST_SURPLUS, 225)
    } else {
        // Moving would cost a stream more than its company does.
        return None;
    };
    let own = report.streams;
    let &(emptiest, fewest) = others.iter().min_by_key(|(_, streams)| streams)?;
    let mean = (own + others.iter().map(|(_, streams)| streams).sum::<usize>()) / (others.len() + 1);
    (own > mean + surplus && 100 * own > most_percent * fewest).then(|| emptiest.clone())
}
