package gavel

// A branch on MySQL is an XA transaction. It calls the procedures of the adapter's mysql/procedures.rs. Within one, the
// server itself refuses a COMMIT, a ROLLBACK and DDL, and every statement once a deadlock has undone it.

import (
	"context"
	"database/sql"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"
)

const (
	xaFormat       = 1734440549
	qualifierBytes = 64
	restoreSession = "SET innodb_lock_wait_timeout = CAST(COALESCE(@gavel_lock_wait, @@innodb_lock_wait_timeout) AS UNSIGNED), " +
		"lock_wait_timeout = CAST(COALESCE(@gavel_table_wait, @@lock_wait_timeout) AS UNSIGNED), " +
		"@gavel_lock_wait = NULL, @gavel_table_wait = NULL"
	noPrivilege = "this user may not join a branch; run `GRANT EXECUTE, INSERT ON DATABASE.* TO USER`"

	mysqlRefusal = 50100
	noProcedure  = 1305
	unknownXID   = 1397
	wrongXAState = 1399
)

var (
	// A lock timeout and a deadlock, and the same as XA reports them.
	mysqlConflicts = []uint64{1205, 1213, 1613, 1614}
	mysqlCures     = map[uint64]string{
		1046: "this connection has no default database; give it that of its shard",
		1305: "this database takes no branches; check the connection, and start `gavel shard mysql` there",
		1142: noPrivilege,
		1370: noPrivilege,
		1400: "this connection is in a transaction, which MySQL cannot make a branch; commit or roll back before the join",
	}
	// Whether each pool that has been joined is MySQL's.
	mysqlPools sync.Map
)

// isMySQL asks the server, once for each pool, since a driver may be wrapped, as for tracing.
func isMySQL(ctx context.Context, db *sql.DB, conn *sql.Conn) (bool, error) {
	pool := weak.Make(db)
	if known, isKnown := mysqlPools.Load(pool); isKnown {
		return known.(bool), nil
	}
	var version string
	if err := conn.QueryRowContext(ctx, "SELECT version()").Scan(&version); err != nil {
		return false, err
	}
	found := version != "" && '0' <= version[0] && version[0] <= '9'
	if _, wasKnown := mysqlPools.LoadOrStore(pool, found); !wasKnown {
		runtime.AddCleanup(db, mysqlPools.Delete, any(pool))
	}
	return found, nil
}

type mysqlBranch struct {
	conn          *sql.Conn
	xid           string // as SQL
	hasConflicted bool
}

func (m *mysqlBranch) owner(tx *Tx, b *branch) string {
	return fmt.Sprintf("X'%x', X'%x', %d", b.shard, tx.cluster, tx.identity)
}

func (m *mysqlBranch) begin(ctx context.Context, tx *Tx, b *branch, isolation string) error {
	name := strings.SplitN(tx.nameFor(b), ".", 3)
	if len(name[2]) > qualifierBytes {
		detail := fmt.Sprintf("with MySQL, the shard that is joined first needs a name of at most %d bytes", qualifierBytes)
		return &Error{Code: Invalid, Detail: detail}
	}
	var tag string
	if err := m.conn.QueryRowContext(ctx, fmt.Sprintf("CALL gavel_begin_branch(X'%x', X'%x', NULL)", b.shard, tx.cluster)).Scan(&tag); err != nil {
		return withMySQLCure(err)
	}
	m.xid = fmt.Sprintf("X'%x', X'%x', %d", name[0]+"."+name[1]+"."+tag, name[2], xaFormat)
	if isolation != "" {
		if err := b.exec(ctx, "SET TRANSACTION "+isolation); err != nil {
			return err
		}
	}
	return withMySQLCure(b.exec(ctx, "XA START "+m.xid))
}

func (m *mysqlBranch) prepare(ctx context.Context, tx *Tx, b *branch, _ int) error {
	if err := b.exec(ctx, fmt.Sprintf("CALL gavel_mark_branch(%s, X'%x')", m.owner(tx, b), tx.name)); err != nil {
		return withMySQLCure(err)
	}
	b.continuity = intact
	if err := b.exec(ctx, "XA END "+m.xid); err != nil {
		return err
	}
	if err := b.exec(ctx, "XA PREPARE "+m.xid); err != nil {
		return err
	}
	// A source that is read-only, or shutting down, answers OK to prepares that its successor will lack.
	err := b.exec(ctx, "CALL gavel_prove_branch()")
	if code, _ := mysqlError(err); code == noProcedure { // An older adapter has no proof.
		return nil
	}
	return err
}

func (m *mysqlBranch) ending(verb string) string {
	return "XA " + verb + " " + m.xid
}

func (m *mysqlBranch) undo(ctx context.Context, b *branch) error {
	if m.xid != "" {
		// A deadlock takes the savepoints with it, so the function may have returned an error about one of those.
		m.hasConflicted = m.isConflict(b.exec(ctx, "XA END "+m.xid))
		err := b.exec(ctx, "XA ROLLBACK "+m.xid)
		if err != nil {
			if code, _ := mysqlError(err); b.continuity == unproven && (code == unknownXID || code == wrongXAState) {
				b.continuity = broken
			}
			return err
		}
		b.continuity = intact
	}
	return b.exec(ctx, restoreSession)
}

func (m *mysqlBranch) isConflict(err error) bool {
	code, _ := mysqlError(err)
	return m.hasConflicted || slices.Contains(mysqlConflicts, code)
}

// mysqlError finds a *mysql.MySQLError among those that err wraps, without depending on its package.
func mysqlError(err error) (code uint64, message string) {
	if value := reflect.Indirect(reflect.ValueOf(err)); value.Kind() == reflect.Struct && value.Type().Name() == "MySQLError" {
		if number, text := value.FieldByName("Number"), value.FieldByName("Message"); number.CanUint() {
			return number.Uint(), text.String()
		}
	}
	switch wrapper := err.(type) {
	case interface{ Unwrap() error }:
		return mysqlError(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, wrapped := range wrapper.Unwrap() {
			if code, message = mysqlError(wrapped); code != 0 {
				break
			}
		}
	}
	return code, message
}

func withMySQLCure(err error) error {
	code, message := mysqlError(err)
	if code != mysqlRefusal {
		message = mysqlCures[code]
	}
	if message == "" {
		return err
	}
	return &Error{Code: Invalid, Detail: message, cause: err}
}
