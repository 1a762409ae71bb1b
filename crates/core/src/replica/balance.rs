//! Says which gateway should take streams from one that is short of packets, or is shedding calls.

use crate::{Name, handler::GatewayReport};

/// In a crowd, a few streams more or less are not worth a move.
const LEAST_SURPLUS: usize = 16;

/// The emptiest of `others`, if the gateway has over its share, and far more than that one.
pub(super) fn rebalance_to(report: &GatewayReport, others: &[(&Name, usize)], has_begun: bool) -> Option<Name> {
    let (surplus, most_percent) = if report.is_shedding {
        // Callers that share connections can fill a gateway with a few streams.
        (1, 125)
    } else if has_begun {
        (LEAST_SURPLUS, 125)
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
