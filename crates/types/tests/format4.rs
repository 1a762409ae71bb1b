//! Ids and fingerprints are stored, so each must stay as format 4 made it.

use gavel_format4::convert;
use gavel_types::{Fingerprinted, KeyId, Kind, TransactionSpec};
use proptest::prelude::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]
    #[test]
    fn a_key_has_the_id_that_format_4_gave_it(
        stem in "[0-9a-fA-F]{7}[0-9a-gA-G-]-[0-9a-fA-F]{4}-[47][0-9a-f]{3}[-0][78abAB][0-9a-f]{3}-[0-9a-f]{11,12}|0[0-9A-Hj-k]{25}",
        suffix in "(|\\.job-[0-9x]{0,2}){2}",
    ) {
        let key = stem + &suffix;
        prop_assert_eq!(KeyId::as_written(Kind::Job, &key).0, gavel_format4::KeyId::new(gavel_format4::Kind::Job, &key).0);
    }
}

/// Each way that JSON can end, near misses, and lengths on both sides of where hashing goes piecemeal.
const PAYLOAD: &str = r#"[ \n]?(true|false|null|-?[0-9]{1,2}|\[1, 2\]|\{"b": 1, "a": 2\}|"(\\u0061)?x{0,3000}"|[a-z]{0,3})[ \t\r\n\x0c]{0,2}"#;

proptest! {
    #[test]
    fn a_transaction_has_the_fingerprint_that_format_4_gave_it(payloads in prop::collection::vec(PAYLOAD, 0..64)) {
        let part = |payload: String| gavel_format4::PartSpec { shard: "s".into(), payload: payload.into() };
        let parts = payloads.into_iter().map(part).collect();
        let old = gavel_format4::TransactionSpec { parts, jobs: Vec::new(), completes: None, vote_timeout: Default::default() };
        let expected = convert(&gavel_format4::Fingerprinted::fingerprint(&old));
        prop_assert_eq!(convert::<TransactionSpec>(&old).fingerprint(), expected);
    }
}
