//! Places an order over two shards, twice, and ships it with a worker of its own.

use gavel_sdk::{Client, Connection, JobSpec, JobWait, TransactionSpec, TransactionState, worker::Worker};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let connection = Connection::open(std::env::var("GAVEL_ENDPOINTS")?.split(','))?;
    let worker = Worker::new(&connection, ["parcels"]);
    tokio::spawn(worker.run(|attempt| async move { Ok([b"shipped ", &attempt.payload[..]].concat().into()) }));

    let client = Client::new(connection);
    let tea = r#"{"item": "tea", "add": 3}"#;
    for _ in 0..2 {
        let order = TransactionSpec::default().key("order").part("shard-0", tea).part("shard-1", tea);
        let order = client.transact(order.job(JobSpec::new("parcels", "tea").key("ship"))).await?;
        assert_eq!(order.state(), TransactionState::Committed);
    }
    println!("{}", str::from_utf8(&client.wait_for_job("ship", JobWait::Finished).await?.result)?);
    Ok(())
}
