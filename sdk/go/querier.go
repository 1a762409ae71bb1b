package gavel

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"sync"
)

// A Querier runs SQL within a branch, for one goroutine at a time, until the transaction's function returns.
// It cannot begin a transaction: the rollback of that would end the branch, and each later statement would then commit
// by itself.
type Querier interface {
	ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
	PrepareContext(ctx context.Context, query string) (*sql.Stmt, error)
}

// A querier remembers its results and statements. A result that was left open would keep the connection, and so the
// locks, for ever. A statement would let a goroutine write after the branch has ended.
type querier struct {
	tx   *Tx
	conn *sql.Conn
	// screen returns the SQL to send for a query.
	screen func(query string) string

	mu         sync.Mutex
	results    []func() error
	statements []*sql.Stmt
}

// use returns what to run a statement on, which stays so until done is called.
func (q *querier) use() (_ Querier, done func()) {
	q.tx.inUse.RLock()
	if q.tx.isOver {
		return refusing(), q.tx.inUse.RUnlock
	}
	return q.conn, q.tx.inUse.RUnlock
}

func (q *querier) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	conn, done := q.use()
	defer done()
	return conn.ExecContext(ctx, q.screen(query), args...)
}

func (q *querier) PrepareContext(ctx context.Context, query string) (*sql.Stmt, error) {
	conn, done := q.use()
	defer done()
	statement, err := conn.PrepareContext(ctx, q.screen(query))
	if err == nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.statements = append(q.statements, statement)
	}
	return statement, err
}

func (q *querier) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	conn, done := q.use()
	defer done()
	rows, err := conn.QueryContext(ctx, q.screen(query), args...)
	if err == nil {
		q.remember(rows.Close)
	}
	return rows, err
}

func (q *querier) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	conn, done := q.use()
	defer done()
	row := conn.QueryRowContext(ctx, q.screen(query), args...)
	q.remember(func() error { return row.Scan() })
	return row
}

func (q *querier) remember(closeResult func() error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.results = append(q.results, closeResult)
}

// closeAll closes the results first, since a driver sends nothing while one is open.
func (q *querier) closeAll() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, closeResult := range q.results {
		_ = closeResult()
	}
	for _, statement := range q.statements {
		_ = statement.Close()
	}
	q.results, q.statements = nil, nil
}

// refusing is a pool that fails every statement. Only database/sql can put an error in a [sql.Row].
var refusing = sync.OnceValue(func() *sql.DB { return sql.OpenDB(refuser{}) })

type refuser struct{}

func (refuser) Connect(context.Context) (driver.Conn, error) { return nil, errOver() }
func (refuser) Open(string) (driver.Conn, error)             { return nil, errOver() }
func (r refuser) Driver() driver.Driver                      { return r }

func errOver() error {
	return &Error{Code: Invalid, Detail: "this transaction's function has returned; have it wait for its goroutines"}
}
