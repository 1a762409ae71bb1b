//! Names a loss of data, so that a person's consent to one does not cover the next.
//!
//! A shard always starts by accepting nothing. If it is quarantined, the reason says how much it had acknowledged or
//! which transaction it lacks, and so differs for any later loss. The loss's word is a checksum of that reason.

/// The reasons of the quarantines that a person can end end with this, and no others do.
const OPTION: &str = "--accept-data-loss";

/// Succeeds if `accepted` is the word of the loss that `reason` describes. Otherwise it gives the reason, with that word.
/// `context` tells apart losses whose reasons are the same.
pub fn check_loss_accepted(reason: &str, context: &str, accepted: Option<&str>) -> Result<(), String> {
    let word = format!("{:08x}", crc32fast::hash([reason, context].concat().as_bytes()));
    match reason.strip_suffix(OPTION) {
        Some(_) if accepted == Some(&word) => Ok(()),
        Some(_) => Err(format!("{reason} {word}")),
        None => Err(reason.into()),
    }
}
