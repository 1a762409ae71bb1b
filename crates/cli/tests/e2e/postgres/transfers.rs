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

pub async fn two_banks(cluster: &Cluster) -> [Bank; 2] {
    // Fewer prepared transactions than clients, so that parts are waiting for those when a fault comes.
    let settings = "max_prepared_transactions = 32";
    [Bank::create(cluster, NAMES[0], 0, settings).await, Bank::create(cluster, NAMES[1], 1, settings).await]
}
