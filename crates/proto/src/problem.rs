//! Error codes, and how they travel in gRPC.

use std::fmt;

use crate::{Code, Problem};

const METADATA_KEY: &str = "gavel-code";
/// gRPC's own name for it, which a client with a retry policy obeys by itself.
const RETRY_AFTER_KEY: &str = "grpc-retry-pushback-ms";
const ENDS_AT_REOPEN_KEY: &str = "gavel-ends-at-reopen";

impl Code {
    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::NoQuorum
                | Self::Recovering
                | Self::ShardUnavailable
                | Self::Overloaded
                | Self::Conflict
                | Self::OutcomeUnknown
        )
    }

    fn grpc(self) -> tonic::Code {
        match self {
            Self::NoQuorum | Self::Recovering | Self::ShardUnavailable => tonic::Code::Unavailable,
            Self::Overloaded => tonic::Code::ResourceExhausted,
            Self::Conflict => tonic::Code::Aborted,
            Self::OutcomeUnknown => tonic::Code::DeadlineExceeded,
            Self::KeyReused => tonic::Code::AlreadyExists,
            Self::KeyExpired | Self::AttemptSuperseded => tonic::Code::FailedPrecondition,
            Self::NotFound => tonic::Code::NotFound,
            Self::Invalid | Self::TooLarge => tonic::Code::InvalidArgument,
            Self::Unauthenticated => tonic::Code::Unauthenticated,
            Self::Forbidden => tonic::Code::PermissionDenied,
            Self::Unspecified => tonic::Code::Unknown,
        }
    }
}

impl Problem {
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        Self { code: code.into(), detail: detail.into(), ..Self::default() }
    }

    /// Whether it also speaks for earlier copies of the request, which went unanswered.
    pub fn holds_for_every_copy(&self) -> bool {
        matches!(self.code(), Code::KeyReused | Code::KeyExpired | Code::OutcomeUnknown | Code::AttemptSuperseded)
            && !self.ends_at_reopen
    }

    /// Whether it says that the cluster has never had a shard of that name. Every release words that alike.
    pub fn names_unknown_shard(&self) -> bool {
        self.code() == Code::ShardUnavailable && self.detail.contains("\" has not joined")
    }

    pub fn empty_key() -> Self {
        Self::new(
            Code::Invalid,
            "a key was given but is empty, so a repeat could not be noticed; give one, or leave it out",
        )
    }

    pub fn read_too_large() -> Self {
        let most = crate::limits::READ_BYTES;
        Self::new(Code::TooLarge, format!("a read may be {most} bytes at most; send only its key and its wait"))
    }

    /// Such a take has a name that is too long, and those are invalid.
    pub fn take_too_large() -> Self {
        let most = crate::limits::TAKE_BYTES;
        Self::new(Code::Invalid, format!("a take may be {most} bytes at most; shorten its queue, worker or request"))
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code().name(), self.detail)
    }
}

impl std::error::Error for Problem {}

impl From<Problem> for tonic::Status {
    fn from(problem: Problem) -> Self {
        let code = problem.code();
        let mut status = Self::new(code.grpc(), problem.detail);
        status.metadata_mut().insert(METADATA_KEY, code.name().parse().expect("names are ASCII"));
        if problem.retry_after_ms > 0 {
            status.metadata_mut().insert(RETRY_AFTER_KEY, problem.retry_after_ms.into());
        }
        if problem.ends_at_reopen {
            status.metadata_mut().insert(ENDS_AT_REOPEN_KEY, 1.into());
        }
        status
    }
}

impl From<tonic::Status> for Problem {
    /// A status that no replica wrote, such as a broken connection, says nothing about the request's fate.
    fn from(status: tonic::Status) -> Self {
        let entry = |key| status.metadata().get(key).and_then(|value| value.to_str().ok());
        let code = entry(METADATA_KEY).and_then(|name| Code::from_str_name(&format!("CODE_{}", name.to_uppercase())));
        let retry_after_ms = entry(RETRY_AFTER_KEY).and_then(|millis| millis.parse().ok()).unwrap_or(0);
        let ends_at_reopen = entry(ENDS_AT_REOPEN_KEY).is_some();
        Self { retry_after_ms, ends_at_reopen, ..Self::new(code.unwrap_or(Code::OutcomeUnknown), status.message()) }
    }
}
