//! The reserve-mode functions that readers copy: those of `examples/tallowbrook`, and of `docs/postgres.md`.

use super::*;

const INVENTORY: &str = include_str!("../../../../../examples/tallowbrook/inventory.sql");

/// Until its cancel, a negative reservation would free stock that others have reserved.
#[tokio::test]
async fn a_negative_quantity_reserves_nothing() {
    let guide = guide::GUIDE.split("<<'SQL'\n").skip(1).map(|rest| rest.split_once("\nSQL\n").unwrap().0);
    let site = Site::claim();
    let server = Server::create(site.first_port + 60, "").await.unwrap();
    for (name, schema, item) in [("example", INVENTORY.into(), "taper"), ("guide", String::from_iter(guide), "sku-1")] {
        server.connect("postgres").await.unwrap().batch_execute(&format!("CREATE DATABASE {name}")).await.unwrap();
        let shop = server.connect(name).await.unwrap();
        shop.batch_execute(&schema).await.unwrap();
        let reserve =
            async |quantity: &str| shop.batch_execute(&format!("SELECT api.take_try('{item}', {quantity})")).await;
        reserve("10").await.unwrap();
        for quantity in ["-10", "NULL"] {
            assert!(reserve(quantity).await.is_err(), "the {name} reserved {quantity}");
        }
    }
}
