//! Exit codes. Scripts depend on these numbers.

use std::fmt;

use gavel_sdk::{Code, Problem};

pub const HELP: &str = "\
Exit codes:
  0  done
  1  some other failure
  2  bad arguments or a bad request; nothing was done
  3  the transaction aborted, or the job did not end as asked
  4  no such key
  5  the key is on record for a different request, or is too old to check; work may have been done under it
  6  the cluster cannot take this now; nothing was done, so try again
  7  the outcome is unknown; try again with the same key
  8  saved, but the wait ran out
  9  the token is missing or bad, or does not allow this; nothing was done";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    Failure = 1,
    Invalid = 2,
    Unsuccessful = 3,
    NotFound = 4,
    KeyRefused = 5,
    Unavailable = 6,
    OutcomeUnknown = 7,
    StillWaiting = 8,
    Denied = 9,
}

/// As an error's context, this says that the machine is at fault, and not the request.
#[derive(Debug)]
pub struct LocalFault;

impl fmt::Display for LocalFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("nothing was sent")
    }
}

impl Exit {
    pub fn of_error(error: &anyhow::Error) -> Self {
        error.downcast_ref::<Problem>().map_or(Self::Failure, |problem| Self::of_code(problem.code()))
    }

    pub fn of_code(code: Code) -> Self {
        match code {
            Code::Invalid | Code::TooLarge => Self::Invalid,
            Code::NotFound => Self::NotFound,
            Code::KeyReused | Code::KeyExpired => Self::KeyRefused,
            Code::NoQuorum | Code::Recovering | Code::ShardUnavailable | Code::Overloaded | Code::Conflict => {
                Self::Unavailable
            }
            Code::OutcomeUnknown => Self::OutcomeUnknown,
            Code::Unauthenticated | Code::Forbidden => Self::Denied,
            Code::Unspecified | Code::AttemptSuperseded => Self::Failure,
        }
    }
}
