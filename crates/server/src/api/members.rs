//! Operators' changes to the group.

use gavel_core::{
    Replica, ReplicaId,
    consensus::Member,
    state::{GROUP_IS_FULL, Order, State},
};
use gavel_proto::{self as proto, Code, Problem};

use super::{
    access::Caller,
    service::{Result, Service, stopped},
};
use crate::{
    config::Peer,
    group::{id_of, member},
    peers, wire,
};

impl Service {
    pub(super) async fn add_replica(&self, caller: &Caller, add: proto::AddReplicaRequest) -> Result<proto::Status> {
        let Peer { name, address } =
            Peer::new(&add.name, &add.peer_address).map_err(|why| Problem::new(Code::Invalid, why))?;
        let replaces = (!add.replaces.is_empty()).then(|| id_of(&add.replaces));
        let newcomer = member(&name, &address);
        self.check_ready().await?;
        if add.removed_disks_erased {
            self.catch_up().await?;
            if self.inspect_state(State::most_voters_until_erased).await?.is_some() {
                self.order(caller, Order::VouchErased).await?;
            }
        }
        self.check_newcomer(newcomer.clone(), replaces).await?;
        self.order(caller, Order::Add { newcomer, replaces }).await?;
        self.status().await
    }

    /// Every roll call waits for a newcomer from the moment that it is added, so one that does not answer is not.
    async fn check_newcomer(&self, newcomer: Member, replaces: Option<ReplicaId>) -> Result<()> {
        let asked = newcomer.clone();
        let is_known = move |state: &State| {
            state.check_addition(&asked, replaces)?;
            state.check_replacement(&asked, replaces).map(|()| state.members().any(|member| member.id == asked.id))
        };
        let mut verdict = self.inspect_state(is_known.clone()).await?;
        if verdict.is_err() {
            // A refusal is final, so it must not rest on a group that has since changed.
            self.catch_up().await?;
            verdict = self.inspect_state(is_known).await?;
        }
        if replaces.is_some() && verdict.as_ref().is_err_and(|why| why == GROUP_IS_FULL) {
            // That refusal has the caller remove the old replica, so it must be the only obstacle.
            self.probe(newcomer.clone()).await?;
        }
        if verdict.map_err(|why| Problem::new(Code::Invalid, why))? {
            return Ok(());
        }
        self.inspect(move |replica| replica.check_voters_for_growth(replaces)).await?.map_err(wire::problem)?;
        self.probe(newcomer).await
    }

    async fn probe(&self, newcomer: Member) -> Result<()> {
        let (group, turn) = (self.group.clone(), self.probes.clone().acquire_owned().await);
        let probe = move || {
            let (_turn, Member { name, address, .. }) = (turn, &newcomer);
            peers::probe(&group, &newcomer).map_err(|error| {
                let detail = format!(
                    "{name} does not answer at {address} as a newcomer ({error}), so nothing has changed; start it \
                     there with `gavel server`, on an empty directory"
                );
                Problem::new(Code::Recovering, detail)
            })
        };
        tokio::task::spawn_blocking(probe).await.map_err(|_| stopped())?
    }

    pub(super) async fn remove_replica(&self, caller: &Caller, name: &str) -> Result<proto::Status> {
        let id = id_of(name);
        self.check_ready().await?;
        self.catch_up().await?;
        let absent = self.inspect(Replica::absent_voters).await?;
        self.order(caller, Order::RemoveIfSpare { id, absent }).await?;
        self.status().await
    }

    pub(super) async fn move_leadership(&self, caller: &Caller, name: &str) -> Result<proto::Status> {
        self.order(caller, Order::Lead(id_of(name))).await?;
        self.status().await
    }
}
