//! What MySQL's errors mean to the shard.

use crate::sql::Error;

pub const NULL_IN_COLUMN: u16 = 1048;
pub const NO_SUCH_SESSION: u16 = 1094;
pub const SESSION_OF_ANOTHER_USER: u16 = 1095;
pub const UNKNOWN_XID: u16 = 1397;
/// What `XA RECOVER` gives to a user who lacks the privilege. The first is the documented one.
pub const MAY_NOT_RECOVER: [u16; 2] = [1227, 1401];
/// A wait that has timed out, and a NOWAIT.
pub const LOCKED: [u16; 2] = [1205, 3572];

/// The server is shutting down, or has ended the connection.
const DISCONNECTED: &[u16] = &[1053, 1152, 1158, 1159, 1160, 1161, 3032, 3169, 4031];
/// A shortage of disk, memory, connections or locks.
const SHORTAGE: &[u16] = &[1021, 1037, 1038, 1040, 1041, 1114, 1135, 1203, 1206, 1226, 1637];
/// A table that a dump is replacing, a deadlock, a read-only server, a failed commit, or a cancellation.
const INTERRUPTED: &[u16] = &[1146, 1412, 1213, 1290, 1836, 1180, 3100, 3101, 1317, 3024];

/// The server's number for the error, if it is the server's.
pub fn code(error: &Error) -> Option<u16> {
    match error {
        Error::Mysql(mysql_async::Error::Server(refusal)) => Some(refusal.code),
        _ => None,
    }
}

pub fn is_one_of(error: &Error, codes: &[u16]) -> bool {
    code(error).is_some_and(|code| codes.contains(&code))
}

/// Whether connecting again might help.
pub fn may_pass(error: &mysql_async::Error) -> bool {
    match error {
        mysql_async::Error::Server(refusal) => {
            [DISCONNECTED, SHORTAGE, INTERRUPTED, &LOCKED].iter().any(|codes| codes.contains(&refusal.code))
        }
        _ => true,
    }
}

pub fn explain(error: &mysql_async::Error) -> String {
    match error {
        mysql_async::Error::Server(refusal) => format!("{} (error {})", refusal.message, refusal.code),
        mysql_async::Error::Io(cause) => cause.to_string(),
        other => other.to_string(),
    }
}
