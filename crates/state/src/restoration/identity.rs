//! The cluster's identity, which a restore keeps and a drill does not.

use gavel_types::{ClusterIdentity, ClusterVersion, Tag};

use crate::{Head, Image, State};

/// Stands in place of the identity that follows from the secret. Only a restore sets it, and no rule of the log reads
/// it, so a replica of version 5 that carries it along unread stays in step.
const IDENTITY: Tag<ClusterIdentity> = Tag::new(ClusterVersion::SIXTH, 30);

impl Head {
    fn identity(&self) -> ClusterIdentity {
        let of_secret = || Some(ClusterIdentity::of_secret(self.archive_format?.secret));
        self.additions.get(&IDENTITY).or_else(of_secret).unwrap_or_default()
    }

    fn set_identity(&mut self, identity: ClusterIdentity) {
        self.additions = std::mem::take(&mut self.additions).with(&IDENTITY, Some(identity));
    }
}

impl Image {
    pub fn identity(&self) -> ClusterIdentity {
        self.head.identity()
    }

    /// Makes a backup, before it is restored, that of a cluster which nobody takes for the one that was backed up.
    #[must_use]
    pub fn for_drill(mut self, random: u64) -> Self {
        self.head.set_identity(ClusterIdentity::of_drill(random));
        self
    }
}

impl State {
    /// It has none before its first batch, which is before it takes any work.
    pub fn identity(&self) -> ClusterIdentity {
        self.head.identity()
    }

    /// A backup of format 4 has no secret, and the lost cluster may have drawn one since. Its callers would refuse
    /// the identity of another, so the restored cluster states none.
    pub(super) fn keep_identity(&mut self) {
        if self.archive_format().is_none() {
            self.head.set_identity(self.identity());
        }
    }
}
