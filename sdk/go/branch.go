package gavel

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"gavel.example/gavel.git/sdk/go/internal/completing"
	"gavel.example/gavel.git/sdk/go/internal/payload"
)

const endedEarly = "a joined connection's transaction was ended early; return an error to roll back, and never commit"

// A Tx is one attempt at a transaction, for the function of [Client.RunTransaction].
// That may share it with goroutines, and must wait for them.
type Tx struct {
	cluster  string
	identity uint64
	lineage  func() uint64
	spec     TransactionSpec
	branches []*branch
	name     string // that of the branches, once one has needed it
	first    string // the shard in that name

	completing *completing.Attempt
	// mistake is why the attempt must fail, whatever its function returns.
	mistake string
	// inUse is held for reading during each join and statement. Joins take turns under joining, and mu guards the spec.
	inUse       sync.RWMutex
	joining, mu sync.Mutex
	// isOver is set under both inUse and mu.
	isOver bool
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
	querier    *querier // nil for a connection of pgx's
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

// Enqueue adds a job, which is enqueued if and only if the transaction commits. Its payload is encoded at once, and the
// transaction fails if it cannot be.
func (tx *Tx) Enqueue(job JobSpec) {
	encoded, err := payload.Encode(job.Payload)
	job.Payload = encoded
	tx.gather(func() {
		tx.spec.Jobs = append(tx.spec.Jobs, job)
		if err != nil {
			tx.mistake = cmp.Or(tx.mistake, fmt.Sprintf("the payload for queue %s: %v", job.Queue, err))
		}
	})
}

// Complete has a job succeed if and only if the transaction commits, which it can do only while that attempt is the
// current one, and its handler has not been asked to stop. So its SQL takes effect once for the job.
// Such a transaction takes no key, and fails if it is given a second completion.
func (tx *Tx) Complete(completion Completion) {
	completion.Result = payload.EncodeResult(completion.Result)
	tx.gather(func() {
		owner := completing.Find(completion.JobKey, completion.Token)
		owner.Begin()
		if tx.spec.Completes != nil {
			tx.mistake = cmp.Or(tx.mistake, "a transaction can complete only one job")
			return
		}
		tx.spec.Completes, tx.completing = &completion, owner
		if tx.spec.Key != nil {
			detail := "a transaction that completes a job takes no key: an attempt that came too late would spend it"
			tx.mistake = cmp.Or(tx.mistake, detail)
		}
	})
}

func (tx *Tx) gather(change func()) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if tx.isOver {
		panic("gavel: a Tx was used after its function had returned")
	}
	change()
}

// close follows the function's end. Once it returns, no goroutine that the function has left can run any more SQL.
func (tx *Tx) close() {
	isIdle := tx.inUse.TryLock()
	if !isIdle {
		tx.inUse.Lock()
	}
	defer tx.inUse.Unlock()
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if !tx.isOver && !isIdle {
		tx.mistake = cmp.Or(tx.mistake, "the function has returned while its SQL is still running; wait for all of it")
	}
	tx.isOver = true
	for _, b := range tx.branches {
		if b.querier != nil {
			b.querier.closeAll()
		}
	}
}

// Join takes a connection from the pool, of PostgreSQL or MySQL, and begins this transaction's branch on that shard
// there. The options may be nil. The connection goes back to the pool when the attempt ends.
func (tx *Tx) Join(ctx context.Context, shard string, db *sql.DB, options *sql.TxOptions) (Querier, error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return nil, err
	}
	postgres := &postgresBranch{}
	joined, database := &querier{tx: tx, conn: conn, screen: postgres.screen}, database(postgres)
	if found, err := isMySQL(ctx, db, conn); err != nil {
		_ = conn.Close()
		return nil, err
	} else if found {
		joined.screen, database = func(query string) string { return query }, &mysqlBranch{conn: conn}
	}
	exec := func(ctx context.Context, sql string) error {
		_, err := conn.ExecContext(ctx, sql)
		return err
	}
	release := func(_ context.Context, isClean bool) {
		if !isClean {
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
		_ = conn.Close()
	}
	b := &branch{shard: shard, exec: exec, release: release, database: database}
	b.querier = joined
	if err := tx.join(ctx, b, options); err != nil {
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
	return tx.join(ctx, &branch{shard: shard, exec: exec, release: release, database: &postgresBranch{hidesSQL: true}}, options)
}

func (tx *Tx) join(ctx context.Context, b *branch, options *sql.TxOptions) error {
	tx.inUse.RLock()
	defer tx.inUse.RUnlock()
	if tx.isOver {
		b.release(ctx, true)
		return errOver()
	}
	tx.joining.Lock()
	defer tx.joining.Unlock()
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
