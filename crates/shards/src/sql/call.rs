//! A part's payload: `{"function": "take", "args": {"item": "sku-1", "count": 3}, "keys": ["sku-1"]}`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, de::IgnoredAny};

/// PostgreSQL would cut a longer name short, and find another function than the one named.
const NAME_BYTES: usize = 63 - "_confirm".len();
const MOST_KEYS: usize = 1024;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Call {
    pub function: String,
    /// Only the names. The database reads the values from `json`, so that no number is rounded on the way.
    #[serde(default, deserialize_with = "null_as_empty")]
    pub args: BTreeMap<String, IgnoredAny>,
    #[serde(default, deserialize_with = "null_as_empty")]
    pub keys: BTreeSet<String>,
    #[serde(skip)]
    pub json: String,
    #[serde(skip)]
    pub traceparent: String,
}

/// Go writes an empty list or map as null.
fn null_as_empty<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(input)?.unwrap_or_default())
}

impl Call {
    /// An error is the reason for a no vote.
    pub fn parse(payload: &[u8]) -> Result<Self, String> {
        let expected = r#"expected {"function": NAME, "args": {NAME: VALUE}, "keys": [STRING]}"#;
        let json = str::from_utf8(payload).ok().filter(|json| json.trim_start().starts_with('{')).ok_or(expected)?;
        let call: Self = serde_json::from_str(json).map_err(|error| format!("{expected}: {error}"))?;
        if call.function.len() > NAME_BYTES {
            return Err(format!("a function's name may have at most {NAME_BYTES} bytes"));
        }
        if call.keys.len() > MOST_KEYS {
            return Err(format!("a part may declare at most {MOST_KEYS} keys"));
        }
        Ok(Self { json: json.into(), ..call })
    }
}
