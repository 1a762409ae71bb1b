//! One connection, which runs the user's functions and carries out decisions.
//!
//! Each transaction is sent as one string. The server then skips the rest of it after an error, so that success means
//! that its last statement succeeded; and an adapter that pauses can never leave a transaction half sent.

use std::{collections::HashMap, time::Duration};

use gavel_sdk::{Vote, proto::limits::DETAIL_BYTES};
use postgres_protocol::escape::escape_literal;
use tokio_postgres::{SimpleQueryMessage, error::SqlState, types::Type};

use super::{
    Error, Mode, Settings,
    backend::{Attempt, Backend},
    error::{explain, is_other_backend},
};
use crate::sql::{
    self,
    book::{Conflict, Hold, Task},
    call::Call,
    driver::{self, Action, Outcome},
};

const MOST_STATEMENTS: usize = 256;
const HURRIED_LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '20ms';";
/// For a part that has waited for its lock before. Such parts share a few connections, so each takes a short turn.
const RETRY_LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '100ms';";
/// Left to the end of the transaction, they would run with no statement timeout.
const RUN_DEFERRED_TRIGGERS: &str = "SET CONSTRAINTS ALL IMMEDIATE;";

/// A function's result, and the id of its transaction if that is to be prepared.
type Answer = (String, Option<i64>);

/// Joins a call to the record of it. `$1` is the part, `$2` its payload, and `$3` its transaction's key in hex.
/// `call` ends in a WHERE clause.
fn with_record(action: Action, call: &str) -> String {
    match action {
        Action::Prepare => format!("SELECT result, pg_current_xact_id() FROM ({call}) call"),
        Action::Try => format!(
            "WITH call AS MATERIALIZED ({call}), record AS (
                    INSERT INTO gavel.votes (part, yes, detail, truncated, payload, reserved, key)
                    SELECT $1, true, substr(detail, 1, {DETAIL_BYTES}), length(detail) > {DETAIL_BYTES},
                        convert_to($2, 'UTF8'), true, decode($3, 'hex')
                    FROM call, convert_to(coalesce(result, ''), 'UTF8') detail
                ) SELECT result FROM call"
        ),
        Action::Confirm | Action::Cancel => format!(
            "WITH record AS (INSERT INTO gavel.settled VALUES ($1) ON CONFLICT DO NOTHING RETURNING part)
                {call} AND EXISTS (SELECT FROM record)"
        ),
    }
}

/// A prepared statement. Its text has the types that the function had when it was looked up.
#[derive(Clone)]
struct Statement {
    number: usize,
    /// An SQL condition: the name still means that function, and no other.
    is_current: String,
}

/// A transaction that calls one function.
struct Script<'a> {
    action: Action,
    part: u64,
    /// That of the part's transaction.
    key: &'a str,
    call: &'a Call,
    /// The SQL before the call, and after it.
    settings: &'a str,
    end: &'a str,
}

pub struct Runner {
    backend: Box<Backend>,
    schema: String,
    gid_prefix: String,
    /// This connection's, by function and the names of its arguments.
    statements: HashMap<(Action, String, Vec<String>), Statement>,
}

impl driver::Runner for Runner {
    fn session(&self) -> i64 {
        self.backend.pid.into()
    }

    async fn run(&mut self, task: Task) -> Result<Outcome, sql::Error> {
        Ok(match task {
            Task::Prepare { part, transaction, hold, is_hurried } => {
                match self.prepare(part, &transaction, &hold, is_hurried).await {
                    Ok((result, prepared_xid)) => Outcome::Voted { part, vote: Vote::yes(result), prepared_xid },
                    Err(error) => self.judge_failed_prepare(part, error).await?,
                }
            }
            Task::Settle { part, transaction, hold, commit, is_hurried } => {
                match self.settle(part, &transaction, &hold, commit, is_hurried).await {
                    Ok(as_decided) => Outcome::Settled { part, as_decided },
                    Err(error) => {
                        let is_conflict = is_of_class(&error, &["40"]);
                        Outcome::unsettled(part, &hold.call, commit, is_conflict, self.recover(error).await?)
                    }
                }
            }
        })
    }
}

impl Runner {
    pub async fn new(backend: Backend, settings: &Settings, gid_prefix: String) -> Result<Self, Error> {
        // The checkpoint waits for the disk and the standbys, so a row need not stay locked for that.
        let [lock, statement] = [settings.lock_timeout, settings.statement_timeout].map(timeout_setting);
        let session =
            format!("SET synchronous_commit = off; SET lock_timeout = {lock}; SET statement_timeout = {statement}");
        backend.execute(&session).await?;
        Ok(Self { backend: Box::new(backend), schema: settings.schema.clone(), gid_prefix, statements: HashMap::new() })
    }

    async fn judge_failed_prepare(&mut self, part: u64, error: tokio_postgres::Error) -> Result<Outcome, Error> {
        let conflict = match error.code() {
            Some(&SqlState::LOCK_NOT_AVAILABLE) => Some(Conflict::Lock),
            _ => is_of_class(&error, &["40"]).then_some(Conflict::Rollback),
        };
        let was_cancelled = error.code() == Some(&SqlState::QUERY_CANCELED);
        // By class: another server's connection, resources, a timeout or an operator, the system.
        let may_pass = is_of_class(&error, &["08", "53", "57", "58"])
            || matches!(error.code(), Some(&SqlState::OBJECT_IN_USE | &SqlState::READ_ONLY_SQL_TRANSACTION));
        let reason = self.recover(error).await?;
        if let Some(conflict) = conflict {
            return Ok(Outcome::Conflicted { part, conflict, reason });
        }
        let done = if was_cancelled { self.vote_if_done(part).await? } else { None };
        let vote = done.unwrap_or_else(|| if may_pass { Vote::not_now(reason) } else { Vote::no(reason) });
        Ok(Outcome::Voted { part, vote, prepared_xid: None })
    }

    /// Returns what to say of an error. If the connection still answers, the work was undone, unless it was cancelled.
    async fn recover(&mut self, error: tokio_postgres::Error) -> Result<String, Error> {
        if is_other_backend(&error) {
            return Err(error.into());
        }
        // A failure of another class may mean that the function has changed since it was looked up.
        let is_routine = is_of_class(&error, &["P0", "23", "40", "55"]);
        self.backend.execute_unchecked("ROLLBACK").await?;
        if !is_routine {
            self.forget_statements().await?;
        }
        Ok(match error.code() {
            Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                format!(r#"{}; name the rows in "keys", so that parts wait their turn"#, explain(&error))
            }
            _ => explain(&error),
        })
    }

    /// A cancellation can be noticed after the transaction has ended well. A reservation then stands, with the vote that
    /// it saved. A prepared transaction is rolled back, since its result is gone.
    async fn vote_if_done(&self, part: u64) -> Attempt<Option<Vote>> {
        match self.backend.execute_unchecked(&format!("ROLLBACK PREPARED '{}{part}'", self.gid_prefix)).await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_OBJECT) => {}
            ended => _ = ended?,
        }
        let saved = "SELECT detail, truncated FROM gavel.votes WHERE part = $1";
        let saved = self.backend.query(saved, &[(&(part as i64), Type::INT8)]).await?;
        Ok(saved.first().map(|row| Vote { truncated: row.get(1), ..Vote::yes(row.get::<_, Vec<u8>>(0)) }))
    }

    async fn prepare(&mut self, part: u64, key: &str, Hold { call, mode }: &Hold, is_hurried: bool) -> Attempt<Answer> {
        let settings = if is_hurried { RETRY_LOCK_TIMEOUT } else { "" };
        match mode {
            Mode::Prepared => {
                // Only the role that prepares a transaction may end it, and the function may have taken another.
                let end =
                    format!("RESET ROLE; {RUN_DEFERRED_TRIGGERS} PREPARE TRANSACTION '{}{part}'", self.gid_prefix);
                self.transact(Script { action: Action::Prepare, part, key, call, settings, end: &end }).await
            }
            Mode::Reserve => {
                // Nothing may be reserved that could not be settled.
                self.statement(Action::Confirm, call).await?;
                self.statement(Action::Cancel, call).await?;
                let end = format!("{RUN_DEFERRED_TRIGGERS} COMMIT");
                self.transact(Script { action: Action::Try, part, key, call, settings, end: &end }).await
            }
        }
    }

    /// Returns whether the database now agrees with the decision. Doing it twice is harmless.
    async fn settle(
        &mut self,
        part: u64,
        key: &str,
        Hold { call, mode }: &Hold,
        commit: bool,
        is_hurried: bool,
    ) -> Attempt<bool> {
        if *mode == Mode::Reserve {
            let action = if commit { Action::Confirm } else { Action::Cancel };
            let settings = if is_hurried { HURRIED_LOCK_TIMEOUT } else { "" };
            let end = format!("{RUN_DEFERRED_TRIGGERS} COMMIT");
            return self.transact(Script { action, part, key, call, settings, end: &end }).await.map(|_| true);
        }
        let verb = if commit { "COMMIT" } else { "ROLLBACK" };
        match self.backend.execute_unchecked(&format!("{verb} PREPARED '{}{part}'", self.gid_prefix)).await {
            // It has ended already, and only the server's memory of its id tells which way.
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_OBJECT) => {
                let rows =
                    self.backend.query("SELECT gavel.has_committed($1)", &[(&(part as i64), Type::INT8)]).await?;
                Ok(rows[0].get::<_, bool>(0) == commit)
            }
            ended => ended.map(|_| true),
        }
    }

    /// If it fails because the function has been replaced, it is run again with the new one.
    async fn transact(&mut self, script: Script<'_>) -> Attempt<Answer> {
        let Statement { number, is_current } = self.statement(script.action, script.call).await?;
        let error = match self.execute(number, &script).await {
            // By class: the statement's own check, a call that no longer parses, a function dropped while it ran.
            Err(error) if is_of_class(&error, &["22", "42", "XX"]) => error,
            ended => return ended,
        };
        self.backend.execute_unchecked("ROLLBACK").await?;
        if self.backend.query(&format!("SELECT ({is_current}) IS TRUE"), &[]).await?[0].get(0) {
            return Err(error);
        }
        self.forget_statements().await?;
        let Statement { number, .. } = self.statement(script.action, script.call).await?;
        self.execute(number, &script).await
    }

    async fn execute(&self, statement: usize, script: &Script<'_>) -> Attempt<Answer> {
        let Script { part, key, call, settings, end, .. } = script;
        let payload = escape_literal(&call.json);
        let trace = match call.traceparent.as_str() {
            "" => String::new(),
            traceparent => format!(" SET LOCAL gavel.traceparent = {};", escape_literal(traceparent)),
        };
        // As hex, since the database's encoding may lack its characters.
        let key = String::from_iter(key.bytes().map(|byte| format!("{byte:02x}")));
        let name = self.statement_name(statement);
        let sql = format!("BEGIN;{settings}{trace} EXECUTE {name}({part}, {payload}, '{key}'); {end}");
        let answer = self.backend.execute_unchecked(&sql).await?;
        let column = |index: usize| {
            answer.iter().find_map(|message| match message {
                // A function can make the server send what is not UTF-8.
                SimpleQueryMessage::Row(row) => row.try_get(index).unwrap_or_default(),
                _ => None,
            })
        };
        Ok((column(0).unwrap_or_default().into(), column(1).and_then(|id| id.parse().ok())))
    }

    /// No other backend has a statement of this name, and the statement checks its backend as well.
    fn statement_name(&self, number: usize) -> String {
        format!("call_{}_{number}", self.backend.mark)
    }

    async fn statement(&mut self, action: Action, call: &Call) -> Attempt<Statement> {
        let key = (action, format!("{}{}", call.function, action.suffix()), Vec::from_iter(call.args.keys().cloned()));
        if let Some(statement) = self.statements.get(&key) {
            return Ok(statement.clone());
        }
        if self.statements.len() >= MOST_STATEMENTS {
            self.forget_statements().await?;
        }
        let (number, (_, function, args)) = (self.statements.len(), &key);
        // A function's types cannot change without its id. The id is read first, so it is never the newer of the two.
        let look_up =
            "SELECT format('to_regproc(%L)::oid = %L', name, to_regproc(name)::oid), gavel.call_query($1, $2, $3)
            FROM format('%I.%I', $1::text, $2::text::name) name";
        let found = self
            .backend
            .query(look_up, &[(&self.schema, Type::TEXT), (function, Type::TEXT), (args, Type::TEXT_ARRAY)])
            .await?;
        let (is_current, query): (String, &str) = (found[0].get(0), found[0].get(1));
        // Or the server would cast the old types to the new, silently. Plain SQL can only raise an error by a bad cast.
        let check =
            format!("(CASE WHEN {is_current} THEN 'true' ELSE 'the function is replaced or overloaded' END)::bool");
        let note_key = "set_config('gavel.key_in_hex', $3, true) IS NOT NULL";
        let text =
            with_record(action, &format!("{query} WHERE {} AND {check} AND {note_key}", self.backend.condition()));
        self.backend.execute(&format!("PREPARE {}(bigint, text, text) AS {text}", self.statement_name(number))).await?;
        let statement = Statement { number, is_current };
        self.statements.insert(key, statement.clone());
        Ok(statement)
    }

    async fn forget_statements(&mut self) -> Attempt<()> {
        self.statements.clear();
        self.backend.execute("DEALLOCATE ALL").await
    }
}

/// In milliseconds, rounded up, so that only zero becomes PostgreSQL's "no limit".
fn timeout_setting(time: Duration) -> i32 {
    i32::try_from(time.as_nanos().div_ceil(1_000_000)).unwrap_or(i32::MAX)
}

fn is_of_class(error: &tokio_postgres::Error, classes: &[&str]) -> bool {
    error.code().is_some_and(|code| classes.contains(&&code.code()[..2]))
}
