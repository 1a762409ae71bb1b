//! Whether the replica takes requests, and the handlers' proposals while it does.
//!
//! Closing settles the fate of every call. The replica drops its parcels, and tells the applier which of them the
//! leader may have. The applier tells each handler which of its calls those are. A proposal that was on its way here
//! meanwhile is dropped when it arrives, so a handler may refuse all its other calls outright.

use super::outbox::Outbox;
use crate::{
    BootId, Mail, Refusal, StreamId,
    handler::{starting, stopping},
    mail::{Closing, Manifest, Proposal, ReplicaToApplier, Service},
};

pub(crate) struct Intake {
    service: Service,
    closings: u64,
    pub(crate) outbox: Outbox,
    pub(crate) to_applier: Mail<ReplicaToApplier>,
}

impl Intake {
    pub(crate) fn new(boot: BootId) -> Self {
        let service = Service::Closed(starting());
        Self { service, closings: 0, outbox: Outbox::new(boot), to_applier: Mail::default() }
    }

    pub(crate) fn propose(&mut self, stream: StreamId, Proposal { closing, parcel, waiters }: Proposal) {
        if closing == self.closings {
            self.outbox.seal_departures();
            let parcel = self.outbox.push(parcel, Vec::new());
            self.to_applier.push_quietly(ReplicaToApplier::Manifest(Manifest { parcel, stream, waiters }));
        }
    }

    /// Why newcomers should go elsewhere, if they should.
    pub(super) fn refusal(&self) -> Option<Refusal> {
        match &self.service {
            Service::Open => None,
            Service::Leaving => Some(stopping()),
            Service::Closed(why) => Some(why.clone()),
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.service.is_open()
    }

    /// Handlers see through the calls that they have, whatever the service.
    pub(crate) fn serve(&mut self, service: Service) {
        if self.service != service {
            self.service = service.clone();
            self.to_applier.push(ReplicaToApplier::Serve(service));
        }
    }

    /// Says, if it is serving, whether gateways should look for another home.
    pub(super) fn set_leaving(&mut self, is_leaving: bool) {
        if self.is_open() {
            self.serve(if is_leaving { Service::Leaving } else { Service::Open });
        }
    }

    /// Refuses new requests, has every call answered at once, and detaches every participant.
    pub(crate) fn close(&mut self, why: Refusal) {
        self.closings += 1;
        let closing = Closing { number: self.closings, why: why.clone() };
        self.to_applier.push(ReplicaToApplier::Close(closing, self.outbox.abandon()));
        self.serve(Service::Closed(why));
    }
}
