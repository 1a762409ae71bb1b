//! One connection, which calls the user's procedures and carries out decisions.
//!
//! Each transaction is one message, so an adapter that pauses never leaves one half sent. Even those that commit at
//! once are XA transactions, since the server then refuses a procedure's own `COMMIT` or DDL.

use std::{collections::HashSet, pin::pin, time::Duration};

use gavel_sdk::{Vote, proto::limits::DETAIL_BYTES};
use mysql_async::{Opts, Row};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::timeout;

use super::{
    Settings,
    session::{Attempt, Session, bytes_literal, code, explain, identifier, read, text_literal},
};
use crate::sql::{
    Error, Mode,
    book::{Conflict, Hold, Task},
    call::Call,
    driver::{self, Action, Outcome},
};

pub const SHORTEST_LOCK_SECONDS: u128 = 1;
/// A year, which is the most that every kind of lock allows.
const LONGEST_LOCK_SECONDS: u128 = 31_536_000;
const CANCELLED_WITHIN: Duration = Duration::from_secs(1);

pub struct Runner {
    session: Session,
    address: Opts,
    prefix: String,

    schema: String,
    /// The functions whose confirm and cancel are known to exist.
    complete: HashSet<String>,
    statement_timeout: Duration,
    /// The server counts only whole seconds.
    lock_seconds: u128,
}

/// A transaction that calls one procedure.
struct Script<'a> {
    action: Action,
    part: u64,
    /// That of the part's transaction.
    key: &'a str,
    call: &'a Call,
    is_hurried: bool,
}

#[derive(Deserialize)]
struct Arguments<'a> {
    #[serde(borrow)]
    args: Option<&'a RawValue>,
}

impl driver::Runner for Runner {
    fn session(&self) -> i64 {
        self.session.id().into()
    }

    async fn run(&mut self, task: Task) -> Result<Outcome, Error> {
        match task {
            Task::Prepare { part, transaction, hold: Hold { call, mode }, is_hurried } => {
                let action = if mode == Mode::Prepared { Action::Prepare } else { Action::Try };
                self.prepare(Script { action, part, key: &transaction, call: &call, is_hurried }).await
            }
            Task::Settle { part, hold: Hold { call, mode: Mode::Prepared }, commit, .. } => {
                self.end_prepared(part, &call, commit).await
            }
            Task::Settle { part, transaction, hold: Hold { call, mode: Mode::Reserve }, commit, is_hurried } => {
                let action = if commit { Action::Confirm } else { Action::Cancel };
                self.end_reservation(Script { action, part, key: &transaction, call: &call, is_hurried }).await
            }
        }
    }
}

impl Runner {
    pub async fn new(
        mut session: Session,
        address: Opts,
        prefix: String,
        settings: &Settings,
        is_mariadb: bool,
    ) -> Result<Self, Error> {
        let lock_seconds = match settings.lock_timeout.as_nanos().div_ceil(1_000_000_000) {
            0 => LONGEST_LOCK_SECONDS,
            seconds => seconds.min(LONGEST_LOCK_SECONDS),
        };
        // A prepared transaction must leave its connection free. MariaDB does that only as it would to replay a log.
        let detach = if is_mariadb { "pseudo_slave_mode" } else { "xa_detach_on_prepare" };
        // In MySQL it is on by default, and setting it needs a privilege.
        if !session.one::<bool>(&format!("SELECT @@{detach} + 0")).await? {
            session.run(&format!("SET {detach} = 1")).await?;
        }
        session.run(&format!("SET lock_wait_timeout = {lock_seconds}")).await?;
        Ok(Self {
            session,
            address,
            prefix,
            schema: settings.schema.clone(),
            complete: HashSet::new(),
            statement_timeout: Some(settings.statement_timeout).filter(|it| !it.is_zero()).unwrap_or(Duration::MAX),
            lock_seconds,
        })
    }

    fn xid(&self, part: u64) -> String {
        format!("'{}{part}'", self.prefix)
    }

    async fn prepare(&mut self, script: Script<'_>) -> Result<Outcome, Error> {
        let part = script.part;
        let voted = |vote| Ok(Outcome::Voted { part, vote, prepared_xid: None });
        let yes = |(detail, truncated): (Vec<u8>, bool)| Vote { truncated, ..Vote::yes(detail) };
        if let Some(missing) = self.missing_procedure(&script).await? {
            return voted(Vote::no(format!("there is no procedure {missing} in the schema {}", self.schema)));
        }
        let error = match self.transact(&script).await? {
            Ok(row) => return voted(yes(read(row)?)),
            Err(error) => error,
        };

        let (code, reason) = self.recover(part, error).await?;
        // A cancellation can be noticed after a reservation has committed. It then stands, with the vote that it saved.
        let saved = format!("SELECT detail, truncated FROM gavel_votes WHERE part = {part} AND reserved");
        if let Some(saved) = self.session.all(&saved).await?.pop() {
            voted(yes(saved))
        } else if code == code::LOCK_TIMEOUT {
            let reason = format!(r#"{reason}; name the rows in "keys", so that parts wait their turn"#);
            Ok(Outcome::Conflicted { part, conflict: Conflict::Lock, reason })
        } else if code::CONFLICT.contains(&code) {
            Ok(Outcome::Conflicted { part, conflict: Conflict::Rollback, reason })
        } else {
            voted(if code::PASSING.contains(&code) { Vote::not_now(reason) } else { Vote::no(reason) })
        }
    }

    /// Nothing may be reserved that could not be settled.
    async fn missing_procedure(&mut self, script: &Script<'_>) -> Result<Option<String>, Error> {
        let function = &script.call.function;
        if script.action != Action::Try || self.complete.contains(function) {
            return Ok(None);
        }
        for action in [Action::Confirm, Action::Cancel] {
            let name = format!("{function}{}", action.suffix());
            let look_up = format!(
                "SELECT COUNT(*) = 0 FROM information_schema.routines WHERE routine_type = 'PROCEDURE'
                    AND CAST(routine_schema AS BINARY) = {} AND CAST(routine_name AS BINARY) = {}",
                bytes_literal(&self.schema),
                bytes_literal(&name),
            );
            if self.session.one(&look_up).await? {
                return Ok(Some(name));
            }
        }
        self.complete.insert(function.clone());
        Ok(None)
    }

    async fn end_prepared(&mut self, part: u64, call: &Call, commit: bool) -> Result<Outcome, Error> {
        let verb = if commit { "COMMIT" } else { "ROLLBACK" };
        let Err(error) = self.session.run(&format!("XA {verb} {}", self.xid(part))).await else {
            return Ok(Outcome::Settled { part, as_decided: true });
        };
        let has_committed = self.is_settled(part).await?;
        Ok(if has_ended(&error) {
            Outcome::Settled { part, as_decided: has_committed == commit }
        } else {
            Outcome::unsettled(part, call, commit, false, explain(&error))
        })
    }

    async fn end_reservation(&mut self, script: Script<'_>) -> Result<Outcome, Error> {
        let Script { part, call, action, .. } = script;
        if let Err(error) = self.transact(&script).await? {
            let (code, reason) = self.recover(part, error).await?;
            // A repeat fails on the first one's row.
            if !self.is_settled(part).await? {
                return Ok(Outcome::unsettled(
                    part,
                    call,
                    action == Action::Confirm,
                    code::CONFLICT.contains(&code),
                    reason,
                ));
            }
        }
        Ok(Outcome::Settled { part, as_decided: true })
    }

    async fn is_settled(&mut self, part: u64) -> Result<bool, Error> {
        self.session.one(&format!("SELECT COUNT(*) FROM gavel_settled WHERE part = {part}")).await
    }

    /// Undoes a failed transaction, even if it was prepared before the error was noticed. Gives the error's code and text.
    async fn recover(&mut self, part: u64, error: mysql_async::Error) -> Result<(u16, String), Error> {
        let (code, xid) = (code::of(&error), self.xid(part));
        if error.is_fatal() || code::DISCONNECTED.contains(&code) {
            return Err(error.into());
        }
        // It fails unless the transaction is still active, and the rollback shows whether that matters.
        _ = self.session.run(&format!("XA END {xid}")).await;
        match self.session.run(&format!("XA ROLLBACK {xid}")).await {
            Err(failure) if !has_ended(&failure) => Err(Error::Interrupted(format!("MySQL: {}", explain(&failure)))),
            _ => Ok((code, explain(&error))),
        }
    }

    /// Neither server limits the time of a whole procedure, so another connection cancels one that takes too long.
    async fn transact(&mut self, script: &Script<'_>) -> Result<Attempt<Option<Row>>, Error> {
        let (sql, kill) = (self.sql(script), format!("KILL QUERY {}", self.session.id()));
        let mut running = pin!(self.session.run(&sql));
        if let Ok(ended) = timeout(self.statement_timeout, &mut running).await {
            return Ok(ended);
        }
        Session::connect(&self.address).await?.run(&kill).await?;
        // A procedure can swallow that. The next takeover then ends its connection.
        let stubborn =
            |_| Error::Interrupted("a procedure has outlasted --statement-timeout, and cannot be cancelled".into());
        timeout(CANCELLED_WITHIN, running).await.map_err(stubborn)
    }

    fn sql(&self, &Script { action, part, key, call, is_hurried }: &Script) -> String {
        let xid = self.xid(part);
        let lock_seconds = if is_hurried { SHORTEST_LOCK_SECONDS } else { self.lock_seconds };
        let (key, trace) = (text_literal(key), text_literal(&call.traceparent));
        let start = format!(
            "SET @gavel_result = NULL, @gavel_transaction_key = {key}, @gavel_traceparent = {trace}, \
             innodb_lock_wait_timeout = {lock_seconds}; XA START {xid}"
        );

        let given: Arguments = serde_json::from_str(&call.json).expect("it has been parsed before");
        let args = text_literal(given.args.map_or("{}", RawValue::get));
        let procedure = identifier(&format!("{}{}", call.function, action.suffix()));
        let run = format!("CALL {}.{procedure}({args})", identifier(&self.schema));

        let settled = format!("INSERT INTO gavel_settled VALUES ({part})");
        let bytes = "CAST(COALESCE(@gavel_result, '') AS BINARY)";
        let result = format!("LEFT({bytes}, {DETAIL_BYTES}), LENGTH({bytes}) > {DETAIL_BYTES}");
        match action {
            Action::Prepare => format!("{start}; {settled}; {run}; XA END {xid}; XA PREPARE {xid}; SELECT {result}"),
            Action::Try => format!(
                "{start}; {run}; INSERT INTO gavel_votes VALUES ({part}, {key}, {}, true, true, false, {result}); \
                 XA END {xid}; XA COMMIT {xid} ONE PHASE; SELECT {result}",
                bytes_literal(&call.json)
            ),
            Action::Confirm | Action::Cancel => {
                format!("{start}; {settled}; {run}; XA END {xid}; XA COMMIT {xid} ONE PHASE")
            }
        }
    }
}

/// Whether an XA transaction could not be ended because it is over, or never began.
fn has_ended(error: &mysql_async::Error) -> bool {
    code::of(error) == code::UNKNOWN_XID || code::ROLLED_BACK.contains(&code::of(error))
}
