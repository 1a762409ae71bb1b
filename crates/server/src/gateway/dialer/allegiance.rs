//! Keeps a gateway to the first cluster that serves it, whatever comes to listen at the addresses that it dials.

use std::collections::BTreeMap;

use gavel_core::ClusterIdentity;
use gavel_proto::{Code, LinkStatus, Problem};

pub(super) struct Allegiance {
    own: Option<ClusterIdentity>,
    /// The cluster that last answered at each address that the gateway was given.
    given: BTreeMap<String, ClusterIdentity>,
}

impl Allegiance {
    pub(super) fn new(given: &[String]) -> Self {
        Self { own: None, given: given.iter().map(|address| (address.clone(), Default::default())).collect() }
    }

    /// Whether to believe a frame with this status. A drill is chosen only if every given address leads to it, since
    /// one may be that of a machine which has left the live cluster.
    pub(super) fn check(&mut self, address: &str, status: &LinkStatus) -> Result<(), Problem> {
        let found = ClusterIdentity { number: status.identity, is_drill: status.is_drill };
        if self.own == Some(found) {
            return Ok(());
        }
        self.given.get_mut(address).into_iter().for_each(|last| *last = found);
        let detail = match self.own {
            Some(own) if !own.admits(found) => {
                format!("it is in {found}, and this gateway serves {own} until it is restarted")
            }
            None if found.is_drill && self.given.values().any(|&other| other != found) => {
                format!("it is in {found}, which not every address in --replicas answers for")
            }
            _ => {
                if status.unavailable.is_none() && self.own.is_none_or(|own| own.number == 0) {
                    self.own = Some(found);
                }
                return Ok(());
            }
        };
        Err(Problem::new(Code::Invalid, detail))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these answers a new gateway, given `a` and `b`, believes. Each is an address, an identity, and whether that is a drill's.
    fn believed<const N: usize>(answers: [(&str, u64, bool); N]) -> [bool; N] {
        let mut allegiance = Allegiance::new(&["a".into(), "b".into()]);
        answers.map(|(at, identity, is_drill)| {
            allegiance.check(at, &LinkStatus { identity, is_drill, ..Default::default() }).is_ok()
        })
    }

    #[test]
    fn a_gateway_keeps_to_its_cluster_whose_older_replicas_state_no_identity() {
        let answers = [("a", 0, false), ("b", 9, true), ("a", 7, false), ("b", 0, false), ("b", 8, false)];
        assert_eq!(believed(answers), [true, false, true, true, false]);
    }

    #[test]
    fn a_new_gateway_joins_a_drill_only_if_all_its_addresses_lead_there() {
        assert_eq!(
            believed([("a", 9, true), ("c", 9, true), ("b", 7, false), ("b", 9, true)]),
            [false, false, true, false]
        );
        assert_eq!(
            believed([("a", 9, true), ("b", 9, true), ("c", 7, false), ("c", 0, false)]),
            [false, true, false, false]
        );
    }
}
