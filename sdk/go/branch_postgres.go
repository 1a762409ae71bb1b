package gavel

// A branch on PostgreSQL. Its SQL is that of the adapter's postgres/branches/joins.sql.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync/atomic"
)

const (
	// The guard is a cursor that makes a COMMIT fail, and a savepoint. The loss of either shows that the transaction has
	// been replaced, but only the savepoint can be looked for once a statement has failed.
	declareGuard = "DECLARE gavel_branch NO SCROLL CURSOR WITH HOLD FOR SELECT gavel.forbid_commit(); SAVEPOINT gavel_branch"
	closeGuard   = "CLOSE gavel_branch"
	noAdapter    = "this database takes no branches; check the connection, and start its shard with --branches"

	// A prepare succeeds even if its wait for the synchronous standbys is cancelled.
	promiseProof = "SET LOCAL gavel.awaits_standbys = on"
	proof        = "SELECT gavel.check_branch(NULL, NULL, NULL, NULL) " +
		"WHERE pg_catalog.current_setting('synchronous_standby_names') <> ''"

	// The join has taken the snapshot, so at these levels the branch would not see what a lock's last holder wrote.
	// The check fails by a cast, since the role may not be allowed PL/pgSQL.
	lateLock  = "the join took the snapshot before LOCK TABLE was granted; lock tables at READ COMMITTED"
	checkLock = "SELECT (CASE WHEN pg_catalog.current_setting('transaction_isolation') IN ('repeatable read', 'serializable') " +
		"AND %s THEN '" + lateLock + "' END)::int; "
	holdsTableLock = "EXISTS (SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND " +
		"locktype = 'relation' AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'))"

	noSuchCursor      = "34000"
	noSuchSavepoint   = "3B001"
	noTransaction     = "25P01"
	failedTransaction = "25P02"
)

// By SQLSTATE.
var (
	curesAtJoin = map[string]string{
		"3F000": noAdapter,
		"42883": noAdapter,
		"42501": "this role may not join a branch; run `GRANT USAGE ON SCHEMA gavel TO ROLE` " +
			"and `GRANT EXECUTE ON FUNCTION gavel.mark_branch TO ROLE`",
		"42P03": "this connection has been joined already; give each shard its own",
	}
	curesAtPrepare = map[string]string{noSuchCursor: endedEarly}
)

type postgresBranch struct {
	gid string // the name that it is prepared under, as SQL
	// hidesSQL says that the function's statements do not pass through screen.
	hidesSQL bool
	first    atomic.Pointer[string] // see firstOf
}

// screen returns the SQL to send for one of the function's queries.
func (p *postgresBranch) screen(query string) string {
	if p.first.Load() == nil {
		if first := firstOf(query); first != "" {
			p.first.CompareAndSwap(nil, &first)
		}
	}
	return harmless(query)
}

// lockCheck returns the SQL, if any, that refuses a LOCK which has come too late for the snapshot.
func (p *postgresBranch) lockCheck() string {
	if first := p.first.Load(); first != nil && *first == "lock" {
		return fmt.Sprintf(checkLock, "true")
	} else if p.hidesSQL {
		return fmt.Sprintf(checkLock, holdsTableLock)
	}
	return ""
}

func (p *postgresBranch) owner(tx *Tx, b *branch) string {
	return fmt.Sprintf("%s, %s, %d", literal(b.shard), literal(tx.cluster), tx.identity)
}

func (p *postgresBranch) begin(ctx context.Context, tx *Tx, b *branch, isolation string) error {
	err := b.exec(ctx, fmt.Sprintf("BEGIN %s; SELECT gavel.begin_branch(%s); %s", isolation, p.owner(tx, b), declareGuard))
	return withCure(err, curesAtJoin)
}

func (p *postgresBranch) prepare(ctx context.Context, tx *Tx, b *branch, place int) error {
	p.gid = literal(fmt.Sprintf("gavel-branch:%d:%s", place, tx.name))
	mark := p.lockCheck() + fmt.Sprintf("SELECT gavel.mark_branch(%s, %s)", p.owner(tx, b), literal(tx.name))
	err := b.exec(ctx, fmt.Sprintf("%s; %s; %s; PREPARE TRANSACTION %s; %s", closeGuard, promiseProof, mark, p.gid, proof))
	// Any other error of the server's comes after the cursor has been found.
	if state := sqlState(err); err == nil || (state != "" && state != noSuchCursor && state != failedTransaction) {
		b.continuity = intact
	}
	return withCure(err, curesAtPrepare)
}

func (p *postgresBranch) ending(verb string) string {
	return verb + " PREPARED " + p.gid
}

func (p *postgresBranch) undo(ctx context.Context, b *branch) error {
	if b.continuity == unproven {
		err := b.exec(ctx, "ROLLBACK TO SAVEPOINT gavel_branch")
		if err == nil {
			b.continuity = intact
		} else if state := sqlState(err); state == noSuchSavepoint || state == noTransaction {
			b.continuity = broken
		}
	}
	return b.exec(ctx, "ROLLBACK")
}

// sqlState is empty unless the error is the server's.
func sqlState(err error) string {
	if found, isFound := errors.AsType[serverError](err); isFound {
		return found.SQLState()
	}
	return ""
}

func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// A serverError is one of pgx's or of lib/pq's.
type serverError interface {
	error
	SQLState() string
}

// fieldOf reads what both drivers' errors have as a field, and neither as a method.
func fieldOf(err serverError, name string) string {
	if value := reflect.Indirect(reflect.ValueOf(err)); value.Kind() == reflect.Struct {
		if field := value.FieldByName(name); field.Kind() == reflect.String {
			return field.String()
		}
	}
	return err.Error()
}

func withCure(err error, cures map[string]string) error {
	found, isFound := errors.AsType[serverError](err)
	switch {
	case !isFound:
		return err
	case found.SQLState() == "GV100":
		return &Error{Code: Invalid, Detail: fieldOf(found, "Message"), cause: err}
	case strings.Contains(fieldOf(found, "Message"), lateLock):
		return &Error{Code: Invalid, Detail: lateLock, cause: err}
	case cures[found.SQLState()] != "":
		return &Error{Code: Invalid, Detail: cures[found.SQLState()], cause: err}
	}
	return err
}

// A NOWAIT has a lock timeout's code too.
func (p *postgresBranch) isConflict(err error) bool {
	found, isFound := errors.AsType[serverError](err)
	if !isFound {
		return false
	}
	state := found.SQLState()
	return state == "40001" || state == "40P01" || (state == "55P03" && fieldOf(found, "Routine") == "ProcessInterrupts")
}
