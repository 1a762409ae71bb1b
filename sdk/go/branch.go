package gavel

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const endedEarly = "a joined connection's transaction was ended early; return an error to roll back, and never commit"

// A Tx is one attempt at a transaction, for the function of [Client.RunTransaction]. It is for one goroutine.
type Tx struct {
	cluster  string
	identity uint64
	lineage  func() uint64
	spec     TransactionSpec
	branches []*branch
	name     string // that of the branches, once one has needed it
	first    string // the shard in that name
	isOver   bool
}

// A branch is one database's transaction, from its join to its end.
type branch struct {
	shard string
	exec  func(ctx context.Context, sql string) error
	// release gives the connection back, or closes one that may still be in a transaction.
	release    func(ctx context.Context, isClean bool)
	database   database
	isPrepared bool
	continuity continuity
}

// A database has the SQL for one branch.
type database interface {
	// isolation is a clause, or empty.
	begin(ctx context.Context, tx *Tx, b *branch, isolation string) error
	prepare(ctx context.Context, tx *Tx, b *branch, place int) error
	// ending is the statement that ends the prepared branch.
	ending(verb string) string
	// undo rolls back a branch that is not prepared, and learns its continuity. After an error, the connection is unfit.
	undo(ctx context.Context, b *branch) error
	// isConflict reports a serialization failure, a deadlock or a lock timeout.
	isConflict(failure error) bool
}

// continuity is whether all that the function ran on a connection was within the branch. The rest may have committed.
type continuity int

const (
	unproven continuity = iota
	intact
	broken
)

func (tx *Tx) has(wanted continuity) bool {
	return slices.ContainsFunc(tx.branches, func(b *branch) bool { return b.continuity == wanted })
}

// Enqueue adds a job, which is enqueued if and only if the transaction commits.
func (tx *Tx) Enqueue(job JobSpec) {
	tx.mustBeOpen()
	tx.spec.Jobs = append(tx.spec.Jobs, job)
}

// Complete has a job succeed if and only if the transaction commits, which it can do only while that attempt is the
// current one. So its SQL takes effect once for the job. Such a transaction takes no key.
func (tx *Tx) Complete(completion Completion) {
	tx.mustBeOpen()
	tx.spec.Completes = &completion
}

// A Querier runs SQL within a branch, for one goroutine. It cannot begin a transaction: the rollback of that would end
// the branch, and each later statement would then commit by itself.
type Querier interface {
	ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
	PrepareContext(ctx context.Context, query string) (*sql.Stmt, error)
}

// A querier remembers its results. One that was left open would keep the connection, and so the locks, for ever.
type querier struct {
	Querier
	closers []func() error
	// screen returns the SQL to send for a query.
	screen func(query string) string
}

func (q *querier) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	return q.Querier.ExecContext(ctx, q.screen(query), args...)
}

func (q *querier) PrepareContext(ctx context.Context, query string) (*sql.Stmt, error) {
	return q.Querier.PrepareContext(ctx, q.screen(query))
}

func (q *querier) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	rows, err := q.Querier.QueryContext(ctx, q.screen(query), args...)
	if err == nil {
		q.closers = append(q.closers, rows.Close)
	}
	return rows, err
}

func (q *querier) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	row := q.Querier.QueryRowContext(ctx, q.screen(query), args...)
	q.closers = append(q.closers, func() error { return row.Scan() })
	return row
}

func (q *querier) closeResults() {
	for _, closeResult := range q.closers {
		_ = closeResult()
	}
	q.closers = nil
}

// Join takes a connection from the pool, of PostgreSQL or MySQL, and begins this transaction's branch on that shard
// there. The options may be nil. The connection goes back to the pool when the attempt ends.
func (tx *Tx) Join(ctx context.Context, shard string, db *sql.DB, options *sql.TxOptions) (Querier, error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return nil, err
	}
	joined, database := &querier{Querier: conn, screen: harmless}, database(&postgresBranch{})
	if found, err := isMySQL(ctx, db, conn); err != nil {
		_ = conn.Close()
		return nil, err
	} else if found {
		joined.screen, database = func(query string) string { return query }, &mysqlBranch{conn: conn}
	}
	exec := func(ctx context.Context, sql string) error {
		joined.closeResults()
		_, err := conn.ExecContext(ctx, sql)
		return err
	}
	release := func(_ context.Context, isClean bool) {
		if !isClean {
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
		_ = conn.Close()
	}
	if err := tx.join(ctx, &branch{shard: shard, exec: exec, release: release, database: database}, options); err != nil {
		return nil, err
	}
	return joined, nil
}

// A PgxConn is a *pgx.Conn. That of a pool's connection is its Conn(). A pool itself is none, since each of its
// statements may take another connection.
type PgxConn[Tag any] interface {
	Exec(ctx context.Context, sql string, arguments ...any) (Tag, error)
	Close(ctx context.Context) error
}

// JoinPgx is [Tx.Join] for a connection of pgx's. Keep that until [Client.RunTransaction] has returned, and do not
// call its Begin: the end of that transaction would be the branch's, and each later statement would commit by itself.
func JoinPgx[Tag any](ctx context.Context, tx *Tx, shard string, conn PgxConn[Tag], options *sql.TxOptions) error {
	exec := func(ctx context.Context, sql string) error {
		_, err := conn.Exec(ctx, sql)
		return err
	}
	release := func(ctx context.Context, isClean bool) {
		if !isClean {
			_ = conn.Close(ctx)
		}
	}
	return tx.join(ctx, &branch{shard: shard, exec: exec, release: release, database: &postgresBranch{}}, options)
}

func (tx *Tx) join(ctx context.Context, b *branch, options *sql.TxOptions) error {
	tx.mustBeOpen()
	isolation, err := tx.checkJoin(b.shard, options)
	if err != nil {
		b.release(ctx, true)
		return &Error{Code: Invalid, Detail: err.Error()}
	}
	if err := b.database.begin(ctx, tx, b, isolation); err != nil {
		ending, cancel := forEnding(ctx)
		defer cancel()
		b.leave(ending)
		return err
	}
	tx.branches = append(tx.branches, b)
	return nil
}

// checkJoin returns the clause that sets the isolation level, if the options have one.
func (tx *Tx) checkJoin(shard string, options *sql.TxOptions) (string, error) {
	if shard == "" || strings.ContainsRune(shard, 0) {
		return "", fmt.Errorf("%q is not the name of a shard", shard)
	}
	for _, joined := range tx.branches {
		if joined.shard == shard {
			return "", fmt.Errorf("shard %q has been joined already; a shard has one connection", shard)
		}
	}
	if options == nil {
		return "", nil
	}
	if options.ReadOnly {
		return "", errors.New("a branch writes its marker, so it cannot be read-only")
	}
	switch options.Isolation {
	case sql.LevelDefault:
		return "", nil
	case sql.LevelReadCommitted, sql.LevelRepeatableRead, sql.LevelSerializable:
		return "ISOLATION LEVEL " + options.Isolation.String(), nil
	}
	return "", fmt.Errorf("a branch cannot have the isolation level %q", options.Isolation)
}

func (tx *Tx) mustBeOpen() {
	if tx.isOver {
		panic("gavel: a Tx was used after its function had returned")
	}
}

// nameFor gives the name that all the branches share, with one that is joining or has. It is made late, since it ages
// as a key does.
func (tx *Tx) nameFor(b *branch) string {
	if len(tx.branches) > 0 {
		b = tx.branches[0]
	}
	// The first join may have failed since the name was made.
	if tx.first != b.shard {
		tx.first, tx.name = b.shard, fmt.Sprintf("%s.%016x.%s", NewKey(), tx.lineage(), b.shard)
	}
	return tx.name
}

func (tx *Tx) prepare(ctx context.Context, place int, b *branch) error {
	err := b.database.prepare(ctx, tx, b, place)
	b.isPrepared = err == nil
	return err
}

// mayBeRepeated reports whether the attempt has failed for a conflict, and is known to have left nothing.
func (tx *Tx) mayBeRepeated(failure error) bool {
	isConflict := func(b *branch) bool { return b.database.isConflict(failure) }
	return slices.ContainsFunc(tx.branches, isConflict) && !tx.has(unproven)
}

// end ends the prepared branch, with COMMIT or ROLLBACK. After an error, the adapter has done so or will.
func (b *branch) end(ctx context.Context, verb string) error {
	if !b.isPrepared {
		return errors.New("it is not known to be prepared")
	}
	return b.exec(ctx, b.database.ending(verb))
}

// leave gives the connection back. It never touches a branch that is prepared.
func (b *branch) leave(ctx context.Context) {
	b.release(ctx, b.isPrepared || b.database.undo(ctx, b) == nil)
}
