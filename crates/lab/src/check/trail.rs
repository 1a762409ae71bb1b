//! Everything that happened to one key.

use serde::{Deserialize, Serialize};

use super::{Court, Promise, Tally, Timing, tally::Elsewhere};
use crate::{
    clock::{MILLISECOND, Micros},
    history::{Act, Answer, Call, Purpose, Step},
    script::{Op, Origin},
    workload::{Kind, Node},
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Event {
    pub op: Op,
    pub at: Micros,
    pub what: What,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum What {
    Call(Call),
    Arrived(Arrived),
    Acted(Acted),
    Found { fault: u32 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrived {
    pub to: u32,
    pub epoch: u32,
    pub is_stale: bool,
    pub step: Step,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acted {
    pub by: u32,
    pub epoch: u32,
    pub act: Act,
    /// False if a crash undid it, so that it may rightly happen again.
    pub kept: bool,
    pub saving_us: u32,
}

/// A call, with its times spelled out.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    pub purpose: Purpose,
    pub replica: Option<u8>,
    pub gateway: Option<u8>,
    pub answer: Answer,
    pub due: Micros,
    pub sent: Micros,
    pub returned: Micros,
}

impl Exchange {
    /// The replica or gateway, if only one was asked.
    pub fn asked(self) -> Option<Node> {
        let node = |kind, number: Option<u8>| number.map(|number| Node { kind, index: number.into() });
        node(Kind::Replica, self.replica).or(node(Kind::Gateway, self.gateway))
    }
}

pub struct Trail<'a> {
    pub court: &'a Court<'a>,
    pub tally: &'a mut Tally,
    pub op: Op,
    /// In order of time.
    pub events: &'a [Event],
    /// The first call that tried to create it, or to create the transaction that enqueues it.
    pub original: Exchange,
}

fn calls(events: &[Event]) -> impl Iterator<Item = Exchange> + Clone {
    events.iter().filter_map(|event| {
        let What::Call(Call { purpose, replica, gateway, late_us, took_us, answer }) = event.what else { return None };
        let sent = event.at - Micros::from(took_us);
        Some(Exchange {
            purpose,
            replica,
            gateway,
            answer,
            due: sent - Micros::from(late_us),
            sent,
            returned: event.at,
        })
    })
}

impl<'a> Trail<'a> {
    /// `None`, and a violation, if no client ever submitted the key.
    pub fn open(court: &'a Court, tally: &'a mut Tally, op: Op, events: &'a [Event]) -> Option<Self> {
        let Some(original) = calls(events).find(|call| call.purpose.is_original()) else {
            let key = if op == Op::FOREIGN { "(not one of this run's)".into() } else { court.script.keys.key(op, 0) };
            tally.violate(Promise::OnlyCommittedWorkIsDelivered, key, "no client submitted it");
            return None;
        };
        Some(Self { court, tally, op, events, original })
    }

    pub fn calls(&self) -> impl Iterator<Item = Exchange> + Clone + use<'a> {
        calls(self.events)
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (Micros, Arrived)> + Clone + use<'a> {
        self.events
            .iter()
            .filter_map(|event| if let What::Arrived(it) = event.what { Some((event.at, it)) } else { None })
    }

    /// Including those that a crash undid.
    pub fn acts(&self) -> impl Iterator<Item = (Micros, Acted)> + Clone + use<'a> {
        self.events
            .iter()
            .filter_map(|event| if let What::Acted(it) = event.what { Some((event.at, it)) } else { None })
    }

    /// Whether `earlier` certainly came before `later`, although they were read on different machines.
    pub fn precedes(&self, earlier: Micros, later: Micros) -> bool {
        earlier + self.court.slack < later
    }

    pub fn violate(&mut self, promise: Promise, detail: impl Into<String>) {
        self.tally.violate(promise, self.court.script.keys.key(self.op, self.original.due), detail);
    }

    pub fn require(&mut self, holds: bool, promise: Promise, detail: &str) {
        if !holds {
            self.violate(promise, detail);
        }
    }

    /// A point for the figures, from `due` until `done`. Probes and preloads have none, and neither has work that its
    /// client walked away from.
    pub fn timing(&self, due: Micros, done: Option<Micros>) -> Option<Timing> {
        let is_abandoned = self.original.purpose == Purpose::SubmitOnce && !self.original.answer.is_saved();
        (self.op.origin() == Origin::Load && !is_abandoned).then(|| self.span(due, done))
    }

    /// Adds the timing to the `series` of each lost region that the work did not need.
    pub fn time_elsewhere(&mut self, timing: Option<Timing>, series: fn(&mut Elsewhere) -> &mut Vec<Timing>) {
        let (script, op) = (self.court.script, self.op.submitted());
        for (number, fault) in self.court.observations.faults.iter().enumerate() {
            let Some(region) = &fault.region else { continue };
            let parts = if op.is_job() { Vec::new() } else { script.transaction(op).parts };
            let shards = parts.iter().map(|part| script.workload.process_of_shard(part.shard));
            let mut needed = shards.chain([Node { kind: Kind::Client, index: op.process() }]);
            if needed.all(|node| script.workload.zone_of(node) != Some(region)) {
                series(self.tally.elsewhere.entry(number).or_default()).extend(timing);
            }
        }
    }

    /// How long the load's caller waited, if what it then got was an error.
    pub fn error_timing(&self) -> Option<Timing> {
        let last = self.calls().filter(|call| call.purpose.is_original()).last()?;
        let has_failed = self.op.origin() == Origin::Load && last.answer.code().is_some();
        has_failed.then(|| self.span(last.sent, Some(last.returned)))
    }

    fn span(&self, due: Micros, done: Option<Micros>) -> Timing {
        Timing {
            due_ms: ((due - self.court.began) / MILLISECOND).max(0) as u32,
            took_us: done.map_or(Timing::NEVER, |done| (done - due).clamp(0, Timing::NEVER.into()) as u32),
        }
    }
}
