//! What operators have asked for. A change to the group is kept as a wish until some leader has carried it out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gavel_types::{
    ClusterVersion, Code, Entry, Index, LogTime, MOST_MEMBERS, Member, Name, Refusal, ReplicaId, Roster,
};
use serde::{Deserialize, Serialize};

use super::{
    BatchView, Command, Order, State, Verdict,
    encoding::{CommandView, List},
};

/// A copy of an [`Order::Once`] is noticed until this many others have been obeyed.
const ORDERS_REMEMBERED: usize = 4096;

/// The refusal of a newcomer whose name and address are in order.
pub const GROUP_IS_FULL: &str = "a cluster has at most 9 replicas; remove one first";
const _: () = assert!(MOST_MEMBERS == 9);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Orders {
    pub(super) revoked: BTreeSet<Name>,
    pub(super) wishes: BTreeMap<ReplicaId, Wish>,
    /// The bound that the group's past sets on its growth. See [`State::most_voters`].
    #[serde(default)]
    pub(super) most_voters: Option<usize>,
    /// The digests of the latest [`Order::Once`]s, oldest first.
    #[serde(default)]
    obeyed: VecDeque<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    /// Once it votes, the one that it replaces is to leave.
    Join { newcomer: Member, replaces: Option<ReplicaId> },
    /// It cannot be taken back.
    Leave { since: LogTime },
}

impl Wish {
    /// A newcomer does not vote until it has caught up.
    pub(super) fn join(newcomer: Member, replaces: Option<ReplicaId>) -> Self {
        Self::Join { newcomer: Member { votes: false, ..newcomer }, replaces }
    }
}

/// The roster that was last applied, and the changes to it that are pending.
#[derive(Clone, Copy)]
pub struct Group<'a> {
    pub roster: Option<&'a Roster>,
    pub wishes: &'a BTreeMap<ReplicaId, Wish>,
}

impl<'a> Group<'a> {
    /// The members, and those that are about to be.
    pub fn members(self) -> impl Iterator<Item = &'a Member> {
        let members = self.roster.map_or(&[][..], |roster| &roster.members);
        let newcomers = self.wishes.values().filter_map(move |wish| match wish {
            Wish::Join { newcomer, .. } if members.iter().all(|member| member.id != newcomer.id) => Some(newcomer),
            _ => None,
        });
        members.iter().chain(newcomers)
    }

    pub fn is_leaving(self, id: ReplicaId) -> bool {
        matches!(self.wishes.get(&id), Some(Wish::Leave { .. }))
    }

    fn will_stay(self, id: ReplicaId) -> bool {
        self.roster.is_some_and(|roster| roster.has_voter(id)) && !self.is_leaving(id)
    }

    /// Whether a newcomer would enlarge the group, rather than take the place of a voter.
    pub fn is_growth(self, replaces: Option<ReplicaId>) -> bool {
        !replaces.is_some_and(|old| self.will_stay(old))
    }
}

/// The tokens that these entries will revoke if they are committed, each with its entry. The others are `revoked` already.
pub fn revocations_in(entries: &[Entry], revoked: &BTreeSet<Name>) -> BTreeMap<Name, Index> {
    let mut found = BTreeMap::new();
    for entry in entries {
        let parcels = BatchView::decode(&entry.data).into_iter().flat_map(|batch| batch.parcels);
        for command in parcels.flat_map(|parcel| List::of(parcel.commands).checked_items().map_while(|view| view)) {
            let CommandView::Rare(command) = command else { continue };
            let order = match command.deserialize() {
                Some(Command::Order(Order::WithToken(id, _))) if revoked.contains(&id) || found.contains_key(&id) => {
                    continue;
                }
                Some(Command::Order(Order::WithToken(_, order))) => *order,
                Some(Command::Order(order)) => order,
                _ => continue,
            };
            if let Order::Revoke(id) = order {
                found.entry(id).or_insert(entry.position.index);
            }
        }
    }
    found
}

impl State {
    pub fn group(&self) -> Group<'_> {
        Group { roster: self.roster(), wishes: self.wishes() }
    }

    /// Repeating an order changes nothing, and is not refused.
    pub(super) fn take_order(&mut self, order: Order) -> Verdict {
        let outcome = match order {
            Order::Once(digest, order) => return self.take_order_once(digest, *order),
            Order::Recorded { request, through, order } => return self.take_recorded_order(request, through, *order),
            Order::WithToken(id, _) if self.revoked().contains(&id) => {
                return Verdict::Refused(Refusal::new(Code::Forbidden, format!("token {id} has been revoked")));
            }
            Order::WithToken(_, order) => return self.take_order(*order),
            Order::EndBulk(bulk) => return self.end_bulk(bulk),
            Order::Revoke(credential) => return self.revoke(credential),
            Order::LimitQueue(queue, change) => return self.limit_queue(&queue, change),
            Order::ProposeVersion(version) => return self.propose_version(version),
            Order::Reopen(operators_time) => return self.reopen(operators_time),
            Order::NoteLostKeys(digests) => return self.note_lost_keys(digests),
            Order::VouchErased => return self.vouch_erased(),
            Order::Add { newcomer, replaces } => self.wish_to_add(newcomer, replaces),
            Order::Remove(id) => self.wish_to_remove(id),
            Order::RemoveIfSpare { id, absent } => {
                self.check_removal(id, &absent).and_then(|()| self.wish_to_remove(id))
            }
            Order::Schedule(change) => return self.change_schedule(*change, None).into(),
            Order::Abort(transaction, by) => self.abort_for_operator(transaction, by),
            Order::RemoveShard(name, mark, by) => return self.remove_shard(name, mark, by).into(),
            Order::NoteTrouble(shard, trouble) => return self.note_trouble(&shard, *trouble).into(),
            Order::Settle { key, commit, despite_silent_shards } => self.settle(&key, commit, despite_silent_shards),
            Order::Lead(id) if self.group().will_stay(id) => return self.name_successor(id),
            Order::Lead(_) => Err("only a replica that votes, and is not leaving, can lead".into()),
        };
        outcome.map_or_else(|why| Verdict::Refused(Refusal::new(Code::Invalid, why)), |()| Verdict::Done)
    }

    fn take_order_once(&mut self, digest: u64, order: Order) -> Verdict {
        // Schedules keep their own record, which has the deletions that found nothing too.
        if self.versions().current >= ClusterVersion::SIXTH
            && let Order::Schedule(change) = order
        {
            return self.change_schedule(*change, Some(digest)).into();
        }
        if self.head.orders.obeyed.contains(&digest) {
            return Verdict::Done;
        }
        let verdict = self.take_order(order);
        if matches!(verdict, Verdict::Done) {
            let obeyed = &mut self.head.orders.obeyed;
            if obeyed.len() == ORDERS_REMEMBERED {
                obeyed.pop_front();
            }
            obeyed.push_back(digest);
        }
        verdict
    }

    fn revoke(&mut self, credential: Name) -> Verdict {
        self.discard_lists_of(&credential);
        self.head.orders.revoked.insert(credential);
        Verdict::Done
    }

    fn name_successor(&mut self, id: ReplicaId) -> Verdict {
        self.out.successor = Some(id);
        Verdict::Done
    }

    fn settled_roster(&self) -> &Roster {
        self.roster().expect("a log has a roster before its first command")
    }

    /// Why an order to add this replica would be refused.
    pub fn check_addition(&self, newcomer: &Member, replaces: Option<ReplicaId>) -> Result<(), String> {
        // The order would wait for the first roster, and be checked then.
        let (Some(roster), Member { id, name, address, .. }) = (self.roster(), newcomer) else { return Ok(()) };
        let others: Vec<_> = self.members().filter(|member| member.id != *id).collect();
        let known = self.members().find(|member| member.id == *id);
        if roster.removed.contains(id) || self.is_leaving(*id) {
            return Err(format!("{name} has been removed, and a name is used only once; choose another"));
        } else if let Some(known) = known.filter(|known| (&known.name, &known.address) != (name, address)) {
            return Err(format!("{} is a replica already, at {}; choose another name", known.name, known.address));
        } else if let Some(twin) = others.iter().find(|other| other.address == *address && Some(other.id) != replaces) {
            return Err(format!("{address} is the address of {}; choose another", twin.name));
        } else if others.len() >= MOST_MEMBERS {
            return Err(GROUP_IS_FULL.into());
        } else if replaces.is_some_and(|old| old == *id || !(roster.has_voter(old) || roster.removed.contains(&old))) {
            return Err("only another replica, and one that votes, can be replaced; see `gavel cluster status`".into());
        }
        self.check_growth(*id, replaces)
    }

    /// Refuses to replace one voter with another, which would only shrink the group. A repeated order passes, since
    /// the old replica is leaving from the moment that its replacement votes.
    pub fn check_replacement(&self, newcomer: &Member, replaces: Option<ReplicaId>) -> Result<(), String> {
        if self.group().will_stay(newcomer.id) && replaces.is_some_and(|old| self.group().will_stay(old)) {
            return Err(format!(
                "{} votes already, so it can take no other's place; name a new replica, or shrink the group with \
                 `gavel cluster remove`",
                newcomer.name
            ));
        }
        Ok(())
    }

    /// Refuses a removal that would have to wait for `absent` replicas to come back.
    pub fn check_removal(&self, id: ReplicaId, absent: &[ReplicaId]) -> Result<(), String> {
        let group = self.group();
        let left = Vec::from_iter(group.members().filter(|member| member.id != id && group.will_stay(member.id)));
        let down = Vec::from_iter(left.iter().filter(|it| absent.contains(&it.id)).map(|it| it.name.as_str()));
        if down.is_empty() || 2 * down.len() < left.len() || !group.will_stay(id) {
            return Ok(());
        }
        let (left, down) = (left.len(), down.join(" and "));
        Err(format!(
            "without {down}, the {left} replicas that would be left have no majority; bring back or remove those first"
        ))
    }

    fn wish_to_add(&mut self, newcomer: Member, replaces: Option<ReplicaId>) -> Result<(), String> {
        self.check_addition(&newcomer, replaces)?;
        if self.versions().current >= ClusterVersion::SIXTH {
            self.check_replacement(&newcomer, replaces)?;
        }
        if self.settled_roster().has_voter(newcomer.id) {
            return replaces.map_or(Ok(()), |old| self.wish_to_remove(old));
        }
        self.head.orders.wishes.insert(newcomer.id, Wish::join(newcomer, replaces));
        Ok(())
    }

    pub(super) fn wish_to_remove(&mut self, id: ReplicaId) -> Result<(), String> {
        let (roster, since) = (self.settled_roster(), self.time());
        if roster.member(id).is_none() {
            let was_known = roster.removed.contains(&id) | self.head.orders.wishes.remove(&id).is_some();
            return was_known
                .then_some(())
                .ok_or_else(|| "there is no such replica; see `gavel cluster status`".into());
        } else if !roster.voters().any(|other| other != id && self.group().will_stay(other)) {
            return Err("no replica that votes would be left; swap this one with `gavel cluster replace`".into());
        } else if !self.is_leaving(id) {
            self.head.orders.wishes.insert(id, Wish::Leave { since });
        }
        Ok(())
    }

    pub(super) fn take_roster(&mut self, roster: Roster) {
        self.track_replacements(&roster);
        let is_granted = |&id: &ReplicaId, wish: &mut Wish| match wish {
            Wish::Join { .. } => roster.has_voter(id),
            Wish::Leave { .. } => roster.member(id).is_none(),
        };
        let granted: Vec<_> = self.head.orders.wishes.extract_if(.., is_granted).collect();
        self.head.roster = Some(roster);
        for (_, wish) in granted {
            if let Wish::Join { replaces: Some(old), .. } = wish {
                self.wish_to_remove(old).expect("it has been a voter, and the newcomer stays");
            }
        }
        self.bound_growth();
    }

    /// The roster that was last applied.
    pub fn roster(&self) -> Option<&Roster> {
        self.head.roster.as_ref()
    }

    /// The members, and those that are about to be.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.group().members()
    }

    pub fn wishes(&self) -> &BTreeMap<ReplicaId, Wish> {
        &self.head.orders.wishes
    }

    pub fn is_leaving(&self, id: ReplicaId) -> bool {
        self.group().is_leaving(id)
    }

    /// The ids of the credentials that have been revoked. The set only grows.
    pub fn revoked(&self) -> &BTreeSet<Name> {
        &self.head.orders.revoked
    }
}
