//! The identity file: the format, the cluster, the replica and the seal, as text with a checksum.

use crate::{FORMAT, Seal};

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
    pub(crate) fn identity(&self, seal: &Seal) -> String {
        with_checksum(&format!("format {FORMAT}\ncluster {}\nreplica {}\nseal {seal}\n", self.cluster, self.replica))
    }

    pub(crate) fn identity_in_format4(&self) -> String {
        with_checksum(&format!(
            "format {}\ncluster {}\nreplica {}\n",
            gavel_format4::FORMAT,
            self.cluster,
            self.replica
        ))
    }

    /// The seal in an identity, or why the identity is not this owner's.
    pub(crate) fn seal_in(&self, identity: &str) -> Result<Seal, String> {
        let seal = field(identity, "seal").and_then(|seal| seal.parse().ok());
        seal.filter(|seal| self.identity(seal) == identity).ok_or_else(|| self.describe_stranger(identity))
    }

    fn describe_stranger(&self, identity: &str) -> String {
        let field = |name| field(identity, name);
        let Self { cluster, replica } = self;
        match (field("format").and_then(|format| format.parse::<u32>().ok()), field("cluster"), field("replica")) {
            (Some(format), ..) if format > FORMAT => {
                format!("it is in format {format}, which is newer than this version's {FORMAT}; upgrade gavel")
            }
            (Some(format), ..) if format < gavel_format4::FORMAT => {
                format!("it is in format {format}, from before the first release; use the gavel that wrote it")
            }
            (_, Some(its_cluster), Some(its_replica)) if (its_cluster, its_replica) != (cluster, replica) => format!(
                "it belongs to replica {its_replica:?} of cluster {its_cluster:?}, not to {replica:?} of {cluster:?}; \
                 check --data, --name and --cluster"
            ),
            _ => "its identity file is missing or damaged; empty it, and the replica will be rebuilt from the others"
                .into(),
        }
    }
}
