//! Two servers, and transfers between them.

use super::*;

pub const CLIENTS: u64 = 48;
pub const ACCOUNTS: i32 = 100;
const NAMES: [&str; 2] = ["east", "west"];

/// An account and an amount on each server.
pub type Sides = [(i32, i64); 2];

pub fn transfer(key: &str, sides: Sides) -> TransactionSpec {
    NAMES.into_iter().zip(sides).fold(TransactionSpec::default().key(key), |spec, (name, (account, amount))| {
        let mut payload = add(account, amount);
        payload["args"]["tag"] = key.into();
        spec.part(name, payload.to_string())
    })
}

pub async fn two_banks<S: Dialect>(cluster: &Cluster) -> [Bank<S>; 2] {
    let bank =
        |nth: u16| Bank::with_settings(cluster, NAMES[usize::from(nth)], nth, S::SETTINGS_UNDER_LOAD[usize::from(nth)]);
    [bank(0).await, bank(1).await]
}
