//! States and outcomes, as HTTP, the CLI and gRPC metadata spell them.

use crate::{
    AbortCause, BulkAction, Code, Condition, Evidence, JobState, Membership, Role, Transaction, TransactionState,
    WaitReason,
};

macro_rules! names {
    ($($type:ty: $prefix:literal, $example:literal;)*) => {$(
        impl $type {
            #[doc = concat!("Such as `", $example, "`.")]
            pub fn name(self) -> String {
                self.as_str_name().trim_start_matches($prefix).to_lowercase()
            }
        }
    )*};
}

names! {
    BulkAction: "BULK_ACTION_", "retry";
    Code: "CODE_", "no_quorum";
    Condition: "CONDITION_", "silent";
    Evidence: "EVIDENCE_", "held";
    JobState: "JOB_STATE_", "succeeded";
    Membership: "MEMBERSHIP_", "joining";
    crate::MissedTicks: "MISSED_TICKS_", "latest";
    Role: "ROLE_", "leader";
    TransactionState: "TRANSACTION_STATE_", "committed";
    WaitReason: "WAIT_REASON_", "pause";
}

impl JobState {
    /// Whether the job will never change again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed | Self::Cancelled | Self::Lost)
    }
}

/// A user's bytes as text for people. One that is not UTF-8 is written as `\xff`, so that different ones stay different.
pub fn readable(bytes: &[u8]) -> String {
    bytes.utf8_chunks().map(|chunk| format!("{}{}", chunk.valid(), chunk.invalid().escape_ascii())).collect()
}

impl Transaction {
    /// Why it was aborted, in a sentence.
    pub fn reason(&self) -> Option<String> {
        match self.abort_cause() {
            AbortCause::Unspecified => None,
            AbortCause::Refused => self.parts.iter().find_map(|part| {
                let vote = part.vote.as_ref().filter(|vote| !vote.yes)?;
                Some(format!("{} refused: {}", part.shard, readable(&vote.detail)))
            }),
            AbortCause::TimedOut => {
                let silent = self.parts.iter().filter(|part| part.vote.is_none());
                let names: Vec<_> = silent.map(|part| part.shard.as_str()).collect();
                // One that had every vote was waiting for a quarantine to end.
                if names.is_empty() {
                    return Some("its vote timeout passed".into());
                }
                Some(format!("{} did not vote in time", names.join(", ")))
            }
            AbortCause::StaleAttempt => Some("the attempt that it would complete is not the job's current one".into()),
            AbortCause::Operator => Some("an operator aborted it".into()),
            AbortCause::ShardRemoved => Some("one of its shards was removed".into()),
            AbortCause::Restored => Some("it was in doubt after the cluster was restored from a backup".into()),
        }
    }
}
