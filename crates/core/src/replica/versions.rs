//! This replica's part in raising the cluster version, and its refusal to run under one that it does not support.
//!
//! The data directory carries a *version mark*, and a binary that does not support that version refuses to open it.
//! A replica consents to a proposed version only once its mark says so, and keeps the mark until it has applied the
//! proposal's end. So while a leader may still count a consent, no older binary can start on that directory.

use std::time::Duration;

use super::Replica;
use crate::{
    ClusterVersion, Code, Index, Output, Refusal, ReplicaId, Tag,
    consensus::{Entry, Member},
    handler::GatewayId,
    state::{ProposedVersion, Upgrade},
};

/// In a [`PeerReport`](crate::PeerReport): the entry of the proposal that its sender consents to.
pub(super) const CONSENT: Tag<Index> = Tag::new(ClusterVersion::FIRST, 1);
/// A proposal is called off after this long, so that it cannot take effect when the operator has long given up.
const CONSENT_WITHIN: Duration = Duration::from_secs(5);

pub(super) struct Versions {
    /// Absent while the mark is being written.
    mark: Option<ClusterVersion>,
    /// The last entry on the disk at the start. A mark from an earlier run may be for any entry up to it.
    last_at_start: Index,
    /// A version that the log has put in force, and that this replica does not support.
    unsupported: Option<ClusterVersion>,
}

impl Versions {
    pub(super) fn new(last_at_start: Index) -> Self {
        Self { mark: Some(ClusterVersion::FIRST), last_at_start, unsupported: None }
    }

    pub(super) fn note_mark(&mut self, version: ClusterVersion) {
        self.mark = Some(version);
    }

    /// Whether the next committed entry may be applied. After one that may not, none may.
    pub(super) fn admit(&mut self, entry: &Entry, newest: ClusterVersion) -> bool {
        if let Some(Upgrade(version)) = Upgrade::of(entry)
            && version > newest
        {
            self.unsupported = Some(version);
        }
        self.unsupported.is_none()
    }
}

impl Replica {
    /// The cluster version, if it has been raised beyond what this replica supports. The host must stop it.
    pub fn unsupported_version(&self) -> Option<ClusterVersion> {
        self.versions.unsupported
    }

    pub(super) fn tend_version_mark(&mut self, out: &mut impl FnMut(Output)) {
        let Some(mark) = self.versions.mark else { return };
        let versions = self.view.versions();
        let proposed = versions.proposed.map(|proposed| proposed.version);
        let wanted = proposed.filter(|&version| version <= self.settings.newest_version).unwrap_or(versions.current);
        // An earlier release would let a replica that stays out join.
        let wanted = if self.stays_out() { wanted.max(ClusterVersion::EIGHTH) } else { wanted };
        let may_lower = proposed.is_none() && self.view.applied >= self.versions.last_at_start && self.intake.is_open();
        if wanted > mark || (wanted < mark && may_lower) {
            self.versions.mark = None;
            out(Output::MarkVersion(wanted));
        }
    }

    /// The entry of the proposal that this replica consents to, for itself and for the gateways that it hears.
    pub(super) fn consent(&self) -> Option<Index> {
        let ProposedVersion { version, entry, .. } = self.view.versions().proposed?;
        (self.versions.mark >= Some(version) && self.gateways_below(version).next().is_none()).then_some(entry)
    }

    /// A silent gateway may be gone for good, so it holds nothing up. If it returns too old, it stops by itself.
    fn gateways_below(&self, version: ClusterVersion) -> impl Iterator<Item = &GatewayId> {
        let heard = self.gateways.linked().filter(|gateway| !gateway.is_silent).map(|gateway| &gateway.id);
        heard.filter(move |id| !id.is_embedded && id.build.newest < version)
    }

    /// On the leader: ends a proposal, if it is time to.
    pub(super) fn review_proposed_version(&mut self) {
        let Some(proposed) = self.view.versions().proposed else { return };
        let consent_of = |id| if id == self.id { self.consent() } else { self.reports.get(&id)?.tagged.get(&CONSENT) };
        let is_agreed = self.view.group().members().all(|member| consent_of(member.id) == Some(proposed.entry));
        if let Some(sequencer) = &mut self.sequencer
            && (is_agreed || self.view.time.since(proposed.since) > CONSENT_WITHIN)
        {
            sequencer.end_proposal(proposed, is_agreed);
        }
    }

    /// The newest version that a replica supports, if it is in touch.
    fn newest_version_of(&self, id: ReplicaId) -> Option<ClusterVersion> {
        if id == self.id {
            return Some(self.settings.newest_version);
        }
        self.reports.get(&id).filter(|_| self.consensus.is_in_touch(id)).map(|report| report.newest_version)
    }

    /// The version to propose: the `wanted` one, or else the newest that any member supports. It is refused unless all
    /// seem able to consent, so that an upgrade that is asked for too soon marks no directory.
    pub fn plan_upgrade(&self, wanted: Option<ClusterVersion>) -> Result<ClusterVersion, Refusal> {
        let (current, members) = (self.view.versions().current, || self.view.group().members());
        let newest = members().filter_map(|member| self.newest_version_of(member.id)).max();
        let version = wanted.or(newest).unwrap_or(current);
        if version < current {
            let detail = format!("the cluster is at version {current}, and that cannot be lowered to {version}");
            return Err(Refusal::new(Code::Invalid, detail));
        } else if version == current {
            return Ok(version);
        }

        let names = |is_named: &dyn Fn(&Member) -> bool| {
            Vec::from_iter(members().filter(|member| is_named(member)).map(|member| member.name.as_str()))
        };
        let mut too_old = names(&|member| self.newest_version_of(member.id).is_some_and(|newest| newest < version));
        too_old.extend(self.gateways_below(version).map(|gateway| gateway.name.as_str()));
        if !too_old.is_empty() {
            let detail = format!(
                "cluster version {version} is not supported by {}, so nothing has changed; start a newer gavel there first",
                too_old.join(", ")
            );
            return Err(Refusal::new(Code::Invalid, detail));
        }

        let serves = |id| self.consensus.is_in_touch(id) && self.reports.get(&id).is_some_and(|it| it.is_serving);
        let absent = names(&|member| member.id != self.id && !serves(member.id));
        if !absent.is_empty() {
            let detail = format!(
                "the cluster version is raised only while every replica serves, so nothing has changed; wait for {}, \
                 or remove what will not return",
                absent.join(", ")
            );
            return Err(Refusal::new(Code::Recovering, detail));
        }
        Ok(version)
    }
}
