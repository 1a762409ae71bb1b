//! The name under which an application has prepared a transaction's parts in their databases.

use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Key, KeyId, Keyed, Kind, Lineage, TransactionSpec};

const UUID_BYTES: usize = 36;
const LINEAGE_DIGITS: usize = 16;

/// `UUIDV7.LINEAGE.SHARD`. It is used once, as a key is: the first entry about it commits or dooms it for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BranchName {
    pub text: Key,
    /// No client's key has it. It carries the UUID's time, so its record expires as a key's does.
    pub id: KeyId,
    /// Only this one may commit it, and so this one may doom it although it has been restored.
    pub lineage: Lineage,
}

impl BranchName {
    /// Both records of a name have it, so a request to doom the name is a repeat of either.
    pub const FINGERPRINT: Fingerprint = Fingerprint([1; 16]);

    pub fn parse(text: &str) -> Option<Self> {
        let (uuid, rest) = text.split_once('.')?;
        let (lineage, first_shard) = rest.split_once('.')?;
        let is_lower_hex = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        let has_shape = uuid.len() == UUID_BYTES
            && uuid.bytes().all(|byte| is_lower_hex(byte) || byte == b'-')
            && lineage.len() == LINEAGE_DIGITS
            && lineage.bytes().all(is_lower_hex)
            && !first_shard.is_empty();
        let made = KeyId::as_written(Kind::Transaction, uuid).time().filter(|_| has_shape)?;
        let id = KeyId::as_written(Kind::Transaction, &format!("\0branch {text}")).dated(made);
        Some(Self { text: text.into(), id, lineage: Lineage(u64::from_str_radix(lineage, 16).ok()?) })
    }

    /// Whoever commits the branches begins with this shard's, so its database can always tell what became of them.
    pub fn first_shard(&self) -> &str {
        &self.text[UUID_BYTES + LINEAGE_DIGITS + 2..]
    }

    /// Whether it is the payload of a part that asks a shard how its branch has ended.
    pub fn is_question(payload: &[u8]) -> bool {
        let quoted = payload.strip_prefix(br#"{"gavel_branch":""#).and_then(|rest| rest.strip_suffix(br#""}"#));
        quoted.and_then(|name| Self::parse(str::from_utf8(name).ok()?)).is_some()
    }

    /// The request that dooms it: a transaction with no parts, under the name's own id.
    pub fn doom(self) -> Keyed<TransactionSpec> {
        let (key, id) = (self.text.clone(), self.id);
        let spec = TransactionSpec { branch: Some(Box::new(self)), ..Default::default() };
        Keyed { key, id, fingerprint: Self::FINGERPRINT, spec, trace: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UUID: &str = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";

    #[test]
    fn a_name_has_a_time_a_lineage_and_a_first_shard() {
        let text = format!("{UUID}.00000000000000ff.eu.orders");
        let name = BranchName::parse(&text).unwrap();
        assert_eq!((name.lineage, name.first_shard()), (Lineage(255), "eu.orders"));
        assert_eq!(name.id.time().map(|time| time.0), Some(0x017F_22E2_79B0));
        assert_ne!(name.id, KeyId::new(Kind::Transaction, &text));
    }

    #[test]
    fn a_name_has_one_spelling() {
        let uuid4 = "919108f7-52d1-4320-9bac-f847db4148a8";
        for text in [
            format!("{}.0000000000000001.a", UUID.to_uppercase()),
            format!("{uuid4}.0000000000000001.a"),
            format!("{UUID}.00000000000000FF.a"),
            format!("{UUID}.+000000000000001.a"),
            format!("{UUID}.1.a"),
            format!("{UUID}.0000000000000001."),
            UUID.into(),
        ] {
            assert_eq!(BranchName::parse(&text), None, "{text}");
        }
    }
}
