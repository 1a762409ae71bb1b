//! The procedures that applications call as a branch begins, and before and after it is prepared.
//!
//! What they check against is written into their text, and is in no table. A read at the join would start a transaction,
//! in which `XA START` is refused. A read after it would fix the branch's snapshot before its own first query.

use gavel_sdk::Connection;

use super::{
    durability::{AWAITS_REPLICA, FILTERED, LOGGED_WRITES, NEVER_FALLS_BACK, UNREPLICATED},
    session::{Session, literal},
};
use crate::sql::Error;

/// SDKs report the number as `invalid`. MySQL takes at most 128 characters.
const REFUSE: &str =
    "SET refusal = LEFT(refusal, 128); SIGNAL SQLSTATE 'GV100' SET MYSQL_ERRNO = 50100, MESSAGE_TEXT = refusal";
/// The number is that of a branch that has taken too long, after which SDKs try again.
const TRY_AGAIN: &str = "SIGNAL SQLSTATE 'XA106' SET MYSQL_ERRNO = 1613, MESSAGE_TEXT";
const OWNER: &str = "shard blob, cluster blob, identity bigint unsigned";

/// Replaces those that differ. The one that applications call first comes last.
pub async fn install(session: &mut Session, shard: &str, cluster: &Connection) -> Result<(), Error> {
    let tag = session.tag.clone();
    let procedures = [
        ("gavel_check_branch", OWNER.to_owned(), check(shard, cluster, session)),
        ("gavel_prove_branch", String::new(), prove()),
        ("gavel_mark_branch", format!("{OWNER}, branch varbinary(512)"), mark(&tag)),
        ("gavel_begin_branch", OWNER.to_owned(), begin(&tag)),
    ];
    for (name, parameters, body) in procedures {
        let compare = format!(
            "SELECT SHA2({}, 256), (SELECT routine_comment FROM information_schema.routines
                WHERE routine_schema = DATABASE() AND routine_type = 'PROCEDURE' AND routine_name = '{name}')",
            literal(&body)
        );
        let (digest, installed): (String, Option<String>) = session.one(&compare).await?;
        if installed.as_ref() == Some(&digest) {
            continue;
        }
        if installed.is_some() {
            session.run(&format!("DROP PROCEDURE {name}")).await?;
        }
        session
            .run(&format!(
                "CREATE PROCEDURE {name}({parameters}) SQL SECURITY INVOKER COMMENT '{digest}' BEGIN {body} END"
            ))
            .await?;
    }
    Ok(())
}

/// Fails unless this database's adapter would end the session's branch.
fn check(shard: &str, cluster: &Connection, session: &Session) -> String {
    let Session { tag, hazards, .. } = session;
    let hazards = String::from_iter(hazards.iter().map(|(holds, cure)| format!("WHEN {holds} THEN '{cure}' ")));
    let (own_shard, own_cluster) = (literal(shard), literal(cluster.cluster().unwrap_or_default()));
    let own_identity = cluster.identity();
    format!(
        "DECLARE refusal text CHARACTER SET utf8mb4 DEFAULT CASE
            WHEN LEFT(SHA2(DATABASE(), 256), 10) <> '{tag}' THEN
                'this database is a copy, whose own adapter has not started; check the connection'
            WHEN shard <> {own_shard} THEN
                CONCAT('join each shard with a connection to its own database; this is that of ', _utf8mb4 {own_shard})
            WHEN cluster <> {own_cluster} OR (identity <> {own_identity} AND 0 NOT IN (identity, {own_identity})) THEN
                'this database belongs to another cluster; check the connection and the endpoints'
            WHEN NOT @@xa_detach_on_prepare THEN
                'the adapter could not end a branch that stays attached to its session; set xa_detach_on_prepare = ON'
            {hazards}
            WHEN @@log_bin AND NOT @@sql_log_bin THEN
                'this branch would reach no replica; set sql_log_bin = ON'
        END;
        IF refusal IS NOT NULL THEN {REFUSE}; END IF;"
    )
}

/// Gives the tag for the branch's XID. No server sees a deadlock across databases, so the default timeouts, of 50 s for
/// a row and a year for a table, are shortened until the prepare. The timeouts differ, so that one side often survives.
///
/// An SDK that restores both after a rollback says so by leaving the identity null, for [`mark`] to check.
/// The casts are needed since a variable that is first set to null holds text from then on.
fn begin(tag: &str) -> String {
    format!(
        "CALL gavel_check_branch(shard, cluster, identity);
        SET @gavel_lock_wait = CAST(COALESCE(@gavel_lock_wait, @@innodb_lock_wait_timeout) AS UNSIGNED);
        IF @gavel_lock_wait = 50 THEN SET innodb_lock_wait_timeout = IF(RAND() < 0.5, 1, 2); END IF;
        SET @gavel_table_wait = IF(identity IS NULL,
            CAST(COALESCE(@gavel_table_wait, @@lock_wait_timeout) AS UNSIGNED), NULL);
        IF @gavel_table_wait = 31536000 THEN SET lock_wait_timeout = IF(RAND() < 0.5, 1, 2); END IF;
        SELECT '{tag}' AS tag;"
    )
}

/// On a session that has been reset or replaced, the marker would commit by itself, so that is refused. Only a rollback
/// tells of a write that cannot be rolled back, and one to a new savepoint undoes nothing.
///
/// A session's first marker shows whether the binary log takes this database. A replica forgets its prepared branches at
/// a crash unless it logs them. Its settings cannot be seen from here, but they are usually those of its source.
fn mark(tag: &str) -> String {
    format!(
        "DECLARE refusal text CHARACTER SET utf8mb4;
        DECLARE logged bigint unsigned;
        DECLARE awaits_replica boolean;
        DECLARE CONTINUE HANDLER FOR 1196 SET refusal =
            'this branch has written to a table that cannot roll back, and that write stands; use ENGINE = InnoDB';
        CALL gavel_check_branch(shard, cluster, identity);
        SET awaits_replica = {AWAITS_REPLICA};
        IF @gavel_lock_wait IS NULL THEN
            SET refusal = 'the transaction was ended early, as by a reset or a reconnection';
        ELSEIF awaits_replica AND NOT @@log_replica_updates THEN
            SET refusal = 'a replica could forget this branch; set log_replica_updates = ON here and on every replica';
        ELSE
            SAVEPOINT gavel_branch;
            ROLLBACK TO SAVEPOINT gavel_branch;
        END IF;
        IF refusal IS NOT NULL THEN {REFUSE}; END IF;
        IF NOT awaits_replica THEN
            IF {NEVER_FALLS_BACK} THEN {TRY_AGAIN} = '{UNREPLICATED}'; END IF;
        END IF;

        IF @@log_bin AND @gavel_logged_{tag} IS NULL THEN SET logged = {LOGGED_WRITES}; END IF;
        INSERT INTO gavel_branches (name) VALUES (branch);
        IF logged IS NOT NULL THEN
            IF logged = {LOGGED_WRITES} THEN SET refusal = '{FILTERED}'; {REFUSE}; END IF;
            SET @gavel_logged_{tag} = TRUE;
        END IF;
        SET innodb_lock_wait_timeout = CAST(@gavel_lock_wait AS UNSIGNED), @gavel_lock_wait = NULL,
            lock_wait_timeout = CAST(COALESCE(@gavel_table_wait, @@lock_wait_timeout) AS UNSIGNED), @gavel_table_wait = NULL,
            @gavel_awaits_replica = awaits_replica IS TRUE;"
    )
}

/// Follows the prepare, whose OK proves little. A server that was made read-only for a switchover still prepares. And a
/// source that gives up on its replicas, as at a shutdown, answers OK, and waits again only once they have caught up.
fn prove() -> String {
    format!(
        "IF @@read_only THEN
            SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1290,
                MESSAGE_TEXT = 'MySQL has become read-only, so its successor may lack this branch';
        ELSEIF @gavel_awaits_replica THEN
            IF {AWAITS_REPLICA} IS NOT TRUE THEN {TRY_AGAIN} = '{UNREPLICATED}'; END IF;
        END IF;"
    )
}
