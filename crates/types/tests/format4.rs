//! Ids are stored, so a key must keep the one that format 4 gave its text.

use gavel_types::{KeyId, Kind};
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
