//! A weighted choice among a few values.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

type Table = BTreeMap<String, f64>;

/// Values and their shares, such as `{ 256 = 0.9, 4096 = 0.1 }`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Table", into = "Table")]
pub struct Mix(Vec<(u32, f64)>);

impl Mix {
    pub fn always(value: u32) -> Self {
        Self(vec![(value, 1.0)])
    }

    pub fn values(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|&(value, _)| value)
    }

    pub fn largest(&self) -> u32 {
        self.values().max().expect("a mix is never empty")
    }

    pub fn mean(&self) -> f64 {
        self.0.iter().map(|&(value, share)| f64::from(value) * share).sum::<f64>() / self.total_share()
    }

    fn total_share(&self) -> f64 {
        self.0.iter().map(|(_, share)| share).sum()
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u32 {
        let mut left = rng.random::<f64>() * self.total_share();
        let drawn = self.0.iter().find(|(_, share)| {
            left -= share;
            left < 0.0
        });
        drawn.unwrap_or(&self.0[0]).0
    }
}

impl TryFrom<Table> for Mix {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        let mut entries = Vec::new();
        for (value, share) in table {
            let value = value.parse().map_err(|_| format!("{value:?} in a mix must be a whole number"))?;
            if !(share.is_finite() && share >= 0.0) {
                return Err(format!("the share of {value} must not be negative"));
            }
            entries.extend((share > 0.0).then_some((value, share)));
        }
        if entries.is_empty() { Err("a mix needs a value whose share is above 0".into()) } else { Ok(Self(entries)) }
    }
}

impl From<Mix> for Table {
    fn from(mix: Mix) -> Self {
        mix.0.into_iter().map(|(value, share)| (value.to_string(), share)).collect()
    }
}
