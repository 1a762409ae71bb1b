//! An operator's word for a disk that no witness vouches for.

use gavel_core::{
    Input, Replica,
    consensus::{Assurance, Objection, Standing},
};
use gavel_proto::{self as proto, Code, Problem};

use super::service::{Result, Service};

pub(crate) const MAY_LACK_LAST_WRITE: &str = "this replica's last write is incomplete, and it cannot tell \
    whether its machine stopped amid that write, or it was acknowledged and then damaged; bring back the others, or run \
    `gavel cluster trust-disk` with --accept-data-loss";

const HAS_ONE_CLOCK: &str = "this replica has been restored, and only its own clock says which epochs and fencing \
    tokens the lost cluster can have used; start a second replica first, or restore again with --now and --trust-now";

/// Says why a disk is not trusted, and what to do.
pub(crate) fn explain_objection(objection: Objection) -> String {
    const LOSS: &str = "bring back a majority of the others, or run `gavel cluster trust-disk` with --accept-data-loss";
    const COPY: &str = "bring back the others or, if no other directory of this replica will ever be started again, run \
        `gavel cluster trust-disk` with --original-is-gone";
    let (why, remedy) = match objection {
        Objection::Stale => ("is known to be empty, damaged or behind", LOSS),
        Objection::LostEntries => ("is an old copy: it lacks entries that the others remember it storing", LOSS),
        Objection::LacksGenerations => ("has lost its file `generations`, or has an old one", LOSS),
        Objection::Copy => ("is a copy, or is on another machine than when it last counted", COPY),
        Objection::UnknownPlace => {
            ("has not counted since its upgrade from format 4, so it cannot be told from a copy", COPY)
        }
    };
    format!("this replica's disk {why}; {remedy}")
}

impl Service {
    pub(super) async fn trust_disk(&self, request: proto::TrustDiskRequest) -> Result<proto::Status> {
        let assurance = if request.accept_data_loss {
            Assurance::AcceptDataLoss
        } else if request.original_is_gone {
            Assurance::OriginalIsGone
        } else {
            Assurance::DiskIsCurrent
        };
        let may_lack_last_write = self.may_lack_last_write && !request.accept_data_loss;
        let objection = move |replica: &Replica| {
            if replica.stays_out() {
                return replica.refusal().map(|refusal| refusal.detail);
            } else if replica.awaits_second_clock() {
                return Some(HAS_ONE_CLOCK.into());
            } else if may_lack_last_write && replica.status().standing == Standing::Unvouched {
                return Some(MAY_LACK_LAST_WRITE.into());
            }
            replica.objection_to_trust(assurance).map(explain_objection)
        };
        if let Some(detail) = self.inspect(objection).await? {
            return Err(Problem::new(Code::Invalid, detail));
        }
        self.core.send(Input::TrustDisk(assurance));
        // The replica may have learned more since it was asked, and then takes no notice.
        match self.inspect(move |replica| replica.objection_to_trust(assurance)).await? {
            Some(objection) => Err(Problem::new(Code::Invalid, explain_objection(objection))),
            None => self.status().await,
        }
    }
}
