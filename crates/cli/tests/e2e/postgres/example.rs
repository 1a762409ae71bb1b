//! The reserve-mode functions that readers copy: those of `docs/guides/postgres.md`.

use super::*;

/// Until its cancel, a negative reservation would free stock that others have reserved.
#[tokio::test]
async fn a_negative_quantity_reserves_nothing() {
    let guide = guide::GUIDE.split("<<'SQL'\n").skip(1).map(|rest| rest.split_once("\nSQL\n").unwrap().0);
    let site = Site::claim();
    let server = Server::create(site.first_port + 60, "").await.unwrap();
    let shop = server.connect("postgres").await.unwrap();
    shop.batch_execute(&String::from_iter(guide)).await.unwrap();
    let reserve = async |quantity: &str| shop.batch_execute(&format!("SELECT api.take_try('sku-1', {quantity})")).await;
    reserve("10").await.unwrap();
    for quantity in ["-10", "NULL"] {
        assert!(reserve(quantity).await.is_err(), "it reserved {quantity}");
    }
}
