//! The identity file: the version mark, the cluster, the replica and the seal, as text with a checksum.

use gavel_core::ClusterVersion;

use crate::Seal;

pub(crate) const NAME: &str = "identity";

/// Whose data it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: String,
    pub replica: String,
}

pub(crate) fn with_checksum(text: &str) -> String {
    format!("{text}checksum {:08x}\n", crc32fast::hash(text.as_bytes()))
}

/// Undoes one flipped bit in what [`with_checksum`] wrote. Any other text is returned as it is.
pub(crate) fn mend(found: &[u8]) -> String {
    let if_intact = |bytes: &[u8]| {
        let text = str::from_utf8(bytes).ok()?;
        Some(with_checksum(text.rsplit_once("checksum ")?.0)).filter(|expected| expected == text)
    };
    let with_flip = |bit: usize| {
        let mut bytes = found.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if_intact(&bytes)
    };
    // Trying every bit of a long file, which is none of ours, would take for ever.
    let bits = 0..8 * found.len().min(16 << 10);
    if_intact(found)
        .or_else(|| bits.into_iter().find_map(with_flip))
        .unwrap_or_else(|| String::from_utf8_lossy(found).into())
}

fn field<'a>(identity: &'a str, name: &str) -> Option<&'a str> {
    identity.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
}

impl Owner {
    pub(crate) fn identity(&self, seal: &Seal, version: ClusterVersion) -> String {
        with_checksum(&format!("format {version}\ncluster {}\nreplica {}\nseal {seal}\n", self.cluster, self.replica))
    }

    pub(crate) fn identity_in_format4(&self) -> String {
        with_checksum(&format!(
            "format {}\ncluster {}\nreplica {}\n",
            gavel_format4::FORMAT,
            self.cluster,
            self.replica
        ))
    }

    /// The seal and the version mark in an identity, or why the identity is not this owner's.
    pub(crate) fn read(&self, identity: &str) -> Result<(Seal, ClusterVersion), String> {
        let seal = field(identity, "seal").and_then(|seal| seal.parse().ok());
        let version = field(identity, "format").and_then(|format| format.parse().ok()).map(ClusterVersion);
        let version = version.filter(|version| (ClusterVersion::FIRST..=ClusterVersion::NEWEST).contains(version));
        let found = seal.zip(version).filter(|(seal, version)| self.identity(seal, *version) == identity);
        found.ok_or_else(|| self.describe_stranger(identity))
    }

    fn describe_stranger(&self, identity: &str) -> String {
        let field = |name| field(identity, name);
        let Self { cluster, replica } = self;
        match (field("format").and_then(|format| format.parse::<u32>().ok()), field("cluster"), field("replica")) {
            (Some(format), ..) if format > ClusterVersion::NEWEST.0 => format!(
                "it is marked for {}. Nothing has been changed; upgrade gavel. If the cluster's version was never \
                 raised, the newer gavel takes the mark off once it serves again",
                ClusterVersion(format).beyond_this_build()
            ),
            (Some(format), ..) if format < gavel_format4::FORMAT => {
                format!("it is in format {format}, from before the first release; use the gavel that wrote it")
            }
            (_, Some(its_cluster), Some(its_replica)) if (its_cluster, its_replica) != (cluster, replica) => format!(
                "it belongs to replica {its_replica:?} of cluster {its_cluster:?}, not to {replica:?} of {cluster:?}; \
                 check --data, --name and --cluster"
            ),
            _ => "its identity file is missing or damaged. If the other replicas serve without it, empty it, and it will \
                  be rebuilt. Otherwise it may be the only copy; move it away, and restore a backup"
                .into(),
        }
    }
}
