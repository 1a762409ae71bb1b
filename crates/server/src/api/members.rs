//! Operators' changes to the group.

use gavel_core::{Replica, state::Order};
use gavel_proto::{self as proto, Code, Problem};

use super::service::{Result, Service};
use crate::{
    config::Peer,
    group::{id_of, member},
    wire,
};

impl Service {
    pub(super) async fn add_replica(&self, add: proto::AddReplicaRequest) -> Result<proto::Status> {
        let Peer { name, address } =
            Peer::new(&add.name, &add.peer_address).map_err(|why| Problem::new(Code::Invalid, why))?;
        let replaces = (!add.replaces.is_empty()).then(|| id_of(&add.replaces));
        let newcomer = member(&name, &address);
        // If the newcomer votes already, this is only a removal.
        let removal = move |replica: &Replica| {
            let old = replaces.filter(|_| replica.roster().has_voter(newcomer.id));
            old.map_or(Ok(()), |old| replica.check_removal(old))
        };
        self.check_ready().await?;
        self.inspect(removal).await?.map_err(wire::problem)?;
        self.order(Order::Add { newcomer, replaces }).await?;
        self.status().await
    }

    pub(super) async fn remove_replica(&self, name: &str) -> Result<proto::Status> {
        let id = id_of(name);
        self.check_ready().await?;
        self.inspect(move |replica| replica.check_removal(id)).await?.map_err(wire::problem)?;
        self.order(Order::Remove(id)).await?;
        self.status().await
    }

    pub(super) async fn move_leadership(&self, name: &str) -> Result<proto::Status> {
        self.order(Order::Lead(id_of(name))).await?;
        self.status().await
    }
}
