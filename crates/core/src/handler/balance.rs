//! Says which gateway should take streams from one that is short of packets.

use crate::Name;

/// A few streams more or less are not worth a move.
const LEAST_SURPLUS: usize = 16;

/// The emptiest of `others`, if a gateway with `own` streams has well over its share, and that one well under.
pub(super) fn rebalance_to(own: usize, others: &[(&Name, usize)]) -> Option<Name> {
    let &(emptiest, fewest) = others.iter().min_by_key(|(_, streams)| streams)?;
    let mean = (own + others.iter().map(|(_, streams)| streams).sum::<usize>()) / (others.len() + 1);
    let margin = (mean / 10).max(LEAST_SURPLUS);
    (own > mean + margin && fewest + margin < mean).then(|| emptiest.clone())
}
