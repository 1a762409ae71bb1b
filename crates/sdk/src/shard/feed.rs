//! The fence and the claim without a ledger, for a shard that keeps its own records.

use gavel_proto::{Deliveries, Inventory, OpenShard, ShardReport, inventory::Held, reply, request};

use super::Receipts;
use crate::{
    Connection,
    connection::Line,
    participant::{Claimant, Event, Fence, Stopped, unique_number},
};

/// What a [`Feed`] brings.
#[derive(Debug)]
pub enum Arrival {
    /// Call [`Feed::claim`].
    MustClaim,
    /// The cluster has accepted a claim. `position` is the highest that this shard has ever reported.
    /// If the cluster has been restored, it `wants_inventory`, and sends nothing until [`Feed::list`].
    Opened { position: u64, wants_inventory: bool },
    /// Work that has passed the fence. It may repeat, or overtake, what came before.
    Deliveries(Deliveries),
}

/// A shard's conversation with the cluster. Its user must do what a [`Ledger`](super::Ledger) otherwise would: act on
/// each delivery once, and save the effect, the fence and a position before reporting it.
pub struct Feed {
    name: String,
    line: Line,
    claimant: Claimant,
    fence: Fence,
    is_open: bool,
    receipts: Receipts,
    saved_receipts: Option<Receipts>,
    written_off: Option<u64>,
    takes_branches: bool,
}

impl Feed {
    /// Starts a claim on `name`, from the fence that was last saved.
    pub fn new(connection: &Connection, name: &str, fence: Fence) -> Self {
        let claimant = Claimant::new(name, unique_number());
        Self {
            name: name.into(),
            line: connection.shard_line(fence.cluster().is_some()),
            claimant,
            fence,
            is_open: false,
            receipts: Receipts::default(),
            saved_receipts: None,
            written_off: None,
            takes_branches: false,
        }
    }

    /// Keeps the session, but drops whatever is on its way. All that has no answer comes again, in order.
    pub fn rewind(self, connection: &Connection) -> Self {
        Self { line: connection.line(), is_open: false, ..self }
    }

    pub fn fence(&self) -> &Fence {
        &self.fence
    }

    /// Carries on from the receipts that were last saved. Call it before the first claim, and after a rewind. Without
    /// it, the cluster refuses the shard.
    pub fn with_receipts(self, saved: Receipts) -> Self {
        Self { receipts: saved, saved_receipts: Some(saved), ..self }
    }

    /// Declares whether the shard ends applications' branches. Call it before the first claim.
    pub fn taking_branches(self, takes_branches: bool) -> Self {
        Self { takes_branches, ..self }
    }

    /// Those of all that has arrived. Save them with the position, and then call [`Feed::note_saved`].
    pub fn receipts(&self) -> Receipts {
        self.receipts
    }

    /// Later claims and reports carry these.
    pub fn note_saved(&mut self, receipts: Receipts) {
        self.saved_receipts = Some(receipts);
    }

    /// An accepted loss may have taken parts and deliveries up to this number, if the cluster has said.
    pub fn written_off(&self) -> Option<u64> {
        self.written_off
    }

    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Arrival, Stopped> {
        loop {
            match self.line.events.next().await {
                Event::Connected { .. } => return Ok(Arrival::MustClaim),
                Event::Refused(problem) | Event::Message(reply::Body::Problem(problem)) => return Err(problem.into()),
                Event::Message(reply::Body::SessionOpened(opened)) => {
                    self.claimant.check_epoch(&opened, &self.fence)?;
                    self.fence.open(&opened)?;
                    self.claimant.opened(&opened);
                    // What is done for an inventory would harm the work of any later cluster.
                    if opened.wants_inventory && opened.epoch < self.fence.epoch() {
                        return Ok(Arrival::MustClaim);
                    }
                    self.is_open = true;
                    self.receipts.note_opened(&opened);
                    self.written_off = opened.written_off;
                    return Ok(Arrival::Opened { position: opened.position, wants_inventory: opened.wants_inventory });
                }
                Event::Message(reply::Body::SessionRefused(refused)) => {
                    if self.claimant.refused(refused)? {
                        return Ok(Arrival::MustClaim);
                    }
                }
                Event::Message(reply::Body::Deliveries(deliveries)) => {
                    match self.fence.admit(&deliveries.cluster, deliveries.epoch) {
                        Ok(()) if self.is_open && !self.claimant.awaits_grant() => {
                            deliveries.items.iter().for_each(|delivery| self.receipts.note_delivery(delivery));
                            return Ok(Arrival::Deliveries(deliveries));
                        }
                        verdict => log!(DEBUG, "deliveries dropped", shard = self.name, why = format!("{verdict:?}")),
                    }
                }
                Event::Epoch { cluster, epoch } => _ = self.fence.admit(&cluster, epoch),
                Event::Message(_) => {}
            }
        }
    }

    /// Asks for a session. A new one is refused if `position` is behind one reported, or above the deliveries made.
    pub fn claim(&mut self, position: u64, accept_data_loss: bool) {
        let (claim, cluster) =
            (Some(self.claimant.claim(&self.fence)), self.fence.cluster().unwrap_or_default().into());
        // A delivery that has arrived since the last save may be acted on, so the cluster must judge that too.
        let receipts = self.saved_receipts.map(|saved| Receipts { claim: saved.claim, ..self.receipts }.message());
        self.line.send(request::Body::OpenShard(OpenShard {
            claim,
            position,
            accept_data_loss,
            cluster,
            receipts,
            takes_branches: self.takes_branches,
        }));
    }

    /// Says which parts await decisions. The fence must be saved, and `position` with it. No delivery above that may have
    /// left a trace, and none at or below it is sent again.
    pub fn list(&self, position: u64, held: &[Held]) {
        for message in Inventory::in_messages(position, held) {
            self.line.send(request::Body::Inventory(message));
        }
    }

    pub fn report(&self, report: ShardReport) {
        self.line.send(request::Body::ShardReport(self.saved_receipts.unwrap_or_default().attach_to(report)));
    }
}
