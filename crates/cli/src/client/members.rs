//! The commands of `gavel cluster` that change the group.

use std::time::Duration;

use gavel_sdk::{
    Code, Problem,
    proto::{AddReplicaRequest, Membership, Status},
};
use gavel_server::{GROUP_IS_FULL, MOST_MEMBERS, Peer};
use tokio::time::{Instant, sleep};

use super::Common;
use crate::{exit::Exit, output};

pub(super) const ASK_EVERY: Duration = Duration::from_millis(100);
/// A leader tries once to hand over, and only to a replica that is level with it.
const ASK_TO_LEAD_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a replica, and wait until it has caught up and votes
    ///
    /// Start it with `gavel server` on an empty directory, and without `gavel cluster init`. Nothing changes until it
    /// answers and every voter is up, for which this waits as long as --timeout. A group can grow to one less than
    /// twice the smallest that it has been: from 3 to 5, or from 5 to 9.
    Add {
        /// A name that this cluster has never used, and the address at which the other replicas reach it
        #[arg(value_name = "NAME=HOST:PORT")]
        newcomer: Peer,
        /// Every removed replica is stopped for good, and its disk is erased or destroyed. A group needs this word to grow
        /// once it has replaced a replica that was away
        #[arg(long)]
        removed_disks_erased: bool,
        #[command(flatten)]
        common: Common,
    },
    /// Remove a replica for good. It passes on its clients, and then exits
    ///
    /// This also calls off the adding of one.
    Remove {
        /// The replica's name
        replica: String,
        #[command(flatten)]
        common: Common,
    },
    /// Add a replica, and once it votes, remove another, which may be dead
    ///
    /// A group of nine has no room for a tenth, so there the other is removed first.
    Replace {
        /// The name of the replica to remove
        replica: String,
        /// As for `gavel cluster add`
        #[arg(value_name = "NAME=HOST:PORT")]
        newcomer: Peer,
        #[command(flatten)]
        common: Common,
    },
    /// Make a replica the leader
    Lead {
        /// The replica's name
        replica: String,
        #[command(flatten)]
        common: Common,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Add { newcomer, removed_disks_erased, common } => {
                let request = AddReplicaRequest { removed_disks_erased, ..addition_of(newcomer) };
                common.conclude(add(request, &common).await)
            }
            Self::Replace { replica, newcomer, common } => {
                let request = AddReplicaRequest { replaces: replica, ..addition_of(newcomer) };
                common.conclude(add(request, &common).await)
            }
            Self::Remove { replica, common } => common.conclude(remove(&replica, &common).await),
            Self::Lead { replica, common } => common.conclude(lead(&replica, &common).await),
        }
    }
}

fn membership(status: &Status, name: &str) -> Option<Membership> {
    status.members.iter().find(|member| member.name == name).map(|member| member.membership())
}

fn addition_of(Peer { name, address }: Peer) -> AddReplicaRequest {
    AddReplicaRequest { name, peer_address: address, ..Default::default() }
}

async fn add(request: AddReplicaRequest, common: &Common) -> anyhow::Result<Exit> {
    let AddReplicaRequest { name, replaces, .. } = &request;
    let ordered = match order_addition(&request, common).await {
        Err(refusal) if refusal.detail == GROUP_IS_FULL && would_make_room(replaces, common).await? => {
            remove_and_add(&request, common).await?
        }
        answer => answer?,
    };
    output::warn(format_args!("waiting for {name} to catch up"));
    let is_done = |status: &Status| {
        membership(status, name) == Some(Membership::Voting) && membership(status, replaces).is_none()
    };
    see_through(ordered, is_done, common).await
}

async fn order_addition(request: &AddReplicaRequest, common: &Common) -> Result<Status, Problem> {
    let (give_up_at, mut has_warned) = (Instant::now() + common.timeout(), false);
    loop {
        match common.order(async |admin| admin.add_replica(request.clone()).await).await {
            // It may still be starting.
            Err(problem) if problem.code() == Code::Recovering && Instant::now() < give_up_at => {
                if !std::mem::replace(&mut has_warned, true) {
                    output::warn(format_args!("trying again: {}", problem.detail));
                }
                sleep(ASK_EVERY).await;
            }
            answer => return answer,
        }
    }
}

async fn would_make_room(old: &str, common: &Common) -> Result<bool, Problem> {
    let status = common.ask(async |admin| admin.status().await).await?;
    let voters = status.members.iter().filter(|it| it.membership() == Membership::Voting).count();
    Ok(voters >= MOST_MEMBERS && membership(&status, old).is_some())
}

/// A full group has no room for a replica beside its replacement.
async fn remove_and_add(request: &AddReplicaRequest, common: &Common) -> Result<Status, Problem> {
    let AddReplicaRequest { name, replaces: old, .. } = request;
    output::warn(format_args!("removing {old} first, since a group has {MOST_MEMBERS} replicas at most"));
    let ordered = common.order(async |admin| admin.remove_replica(old).await).await?;
    // From here on, no error may say that nothing has changed.
    let half_done = |detail| Problem::new(Code::OutcomeUnknown, detail);
    let removed = watch(ordered, |status| membership(status, old).is_none(), common.timeout(), common).await;
    removed
        .ok_or_else(|| half_done(format!("{old} has yet to leave, so {name} has not been added; run this again")))?;
    let added = order_addition(request, common).await;
    added.map_err(|why| half_done(format!("{old} has been removed; run this again, since adding {name} gave: {why}")))
}

async fn remove(name: &str, common: &Common) -> anyhow::Result<Exit> {
    let ordered = common.order(async |admin| admin.remove_replica(name).await).await?;
    see_through(ordered, |status| membership(status, name).is_none(), common).await
}

async fn see_through(ordered: Status, is_done: impl Fn(&Status) -> bool, common: &Common) -> anyhow::Result<Exit> {
    let Some(status) = watch(ordered, is_done, common.timeout(), common).await else {
        let detail =
            "the change is saved and has not finished yet; it goes on by itself, and `gavel cluster status` shows it";
        return Err(Problem::new(Code::OutcomeUnknown, detail).into());
    };
    common.format.print(&status, |status| format!("the replicas are now {}", status.replicas.join(", ")));
    Ok(Exit::Success)
}

async fn lead(name: &str, common: &Common) -> anyhow::Result<Exit> {
    let give_up_at = Instant::now() + common.timeout();
    while Instant::now() < give_up_at {
        let ordered = common.order(async |admin| admin.move_leadership(name).await).await?;
        if let Some(status) = watch(ordered, |status| status.leader == name, ASK_TO_LEAD_EVERY, common).await {
            common.format.print(&status, |_| format!("{name} leads"));
            return Ok(Exit::Success);
        }
    }
    let detail = format!("{name} has not taken over; check in `gavel cluster status` that it is running and level");
    Err(Problem::new(Code::Recovering, detail).into())
}

/// Asks whichever replica answers, since the change may stop any of them.
async fn watch(
    mut status: Status,
    is_done: impl Fn(&Status) -> bool,
    within: Duration,
    common: &Common,
) -> Option<Status> {
    let give_up_at = Instant::now() + within;
    let mut endpoints = common.endpoints.clone();
    while !is_done(&status) {
        if Instant::now() > give_up_at {
            return None;
        }
        sleep(ASK_EVERY).await;
        let told = status.members.iter().map(|member| &member.address);
        let new: Vec<_> =
            told.filter(|told| !told.is_empty() && !endpoints.addresses.contains(told)).cloned().collect();
        endpoints.addresses.extend(new);
        let answers = super::survey::survey(&endpoints, |_| false).await.unwrap_or_default();
        let answers = answers.into_iter().filter_map(|seen| seen.status).filter(|seen| seen.cluster == status.cluster);
        status = answers.chain([status.clone()]).max_by_key(|status| status.applied_index)?;
    }
    Some(status)
}
