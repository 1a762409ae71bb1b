//! Says which gateway should take streams from one that is short of packets.

use crate::Name;

/// A few streams more or less are not worth a move.
const LEAST_SURPLUS: usize = 16;

/// The emptiest of `others`, if a gateway with `own` streams has over its share, and far more than that one.
/// It takes more to begin than to go on, since the counts include streams that are already on their way out.
pub(super) fn rebalance_to(own: usize, others: &[(&Name, usize)], has_begun: bool) -> Option<Name> {
    let &(emptiest, fewest) = others.iter().min_by_key(|(_, streams)| streams)?;
    let mean = (own + others.iter().map(|(_, streams)| streams).sum::<usize>()) / (others.len() + 1);
    let most_percent = if has_begun { 125 } else { 225 };
    (own > mean + LEAST_SURPLUS && 100 * own > most_percent * fewest).then(|| emptiest.clone())
}
