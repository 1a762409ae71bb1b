// Command teller is agents/teller.py in Go. It joins through database/sql, but for a second shard on PostgreSQL: pgx.
package main

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	chance "math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	gavel "gavel.example/gavel.git/sdk/go"
)

const (
	accounts = 8
	threads  = 4
)

// steps finds a transfer's steps in its SQL. It has the two prepares take turns, so that there is a step between them.
type steps struct {
	side       string
	reach      func(step string)
	aPreparing chan struct{}
}

type isPrepare struct{}

func (s steps) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if strings.HasPrefix(query.SQL, "COMMIT PREPARED") {
		s.reach("before committing " + s.side)
	}
	if !strings.Contains(query.SQL, "PREPARE TRANSACTION") {
		return ctx
	}
	s.beforePrepare()
	return context.WithValue(ctx, isPrepare{}, true)
}

func (s steps) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryEndData) {
	if ctx.Value(isPrepare{}) != nil {
		s.afterPrepare()
	}
}

func (s steps) beforePrepare() {
	if s.side == "b" {
		<-s.aPreparing
	}
	s.reach("before preparing " + s.side)
}

func (s steps) afterPrepare() {
	if s.side == "b" {
		s.reach("before submitting")
		return
	}
	select {
	case s.aPreparing <- struct{}{}:
	default:
	}
}

// A move joins a shard, and changes an account and the ledger there.
type move func(tx *gavel.Tx, amount, account int, key, word string) error

// connect gives nothing if the database is down.
func connect(ctx context.Context, shard, address string, s steps) (_ move, closeIt func()) {
	const postgresMove = `WITH moved AS (UPDATE accounts SET balance = balance + $1 WHERE id = $2)
		INSERT INTO ledger (key, attempt) VALUES ($3, $4)`
	options := &sql.TxOptions{Isolation: sql.LevelRepeatableRead}
	if isMySQL(address) {
		pool := openMySQL(address, s)
		return func(tx *gavel.Tx, amount, account int, key, word string) error {
			joined, err := tx.Join(ctx, shard, pool, options)
			if err == nil {
				_, err = joined.ExecContext(ctx, "UPDATE accounts SET balance = balance + ? WHERE id = ?", amount, account)
			}
			if err == nil {
				_, err = joined.ExecContext(ctx, "INSERT INTO ledger VALUES (DEFAULT, ?, ?)", key, word)
			}
			return err
		}, func() { pool.Close() }
	}

	config := must(pgx.ParseConfig(address))
	config.Tracer = s
	if s.side == "a" {
		pool := stdlib.OpenDB(*config)
		return func(tx *gavel.Tx, amount, account int, key, word string) error {
			joined, err := tx.Join(ctx, shard, pool, options)
			if err == nil {
				_, err = joined.ExecContext(ctx, postgresMove, amount, account, key, word)
			}
			return err
		}, func() { pool.Close() }
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, func() {}
	}
	return func(tx *gavel.Tx, amount, account int, key, word string) error {
		err := gavel.JoinPgx(ctx, tx, shard, conn, nil)
		if err == nil {
			_, err = conn.Exec(ctx, postgresMove, amount, account, key, word)
		}
		return err
	}, func() { conn.Close(ctx) }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func transfer(client *gavel.Client, key string, account int, reach func(string)) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	aPreparing := make(chan struct{}, 1)
	moveA, closeA := connect(ctx, os.Args[1], os.Args[2], steps{"a", reach, aPreparing})
	defer closeA()
	moveB, closeB := connect(ctx, os.Args[3], os.Args[4], steps{"b", reach, aPreparing})
	defer closeB()
	if moveB == nil {
		time.Sleep(10 * time.Millisecond)
		return
	}

	attempts := []string{}
	outcome, err := client.RunTransaction(ctx, gavel.RunOptions{Key: key}, func(tx *gavel.Tx) error {
		word := rand.Text()
		attempts = append(attempts, word)
		tx.Enqueue(gavel.JobSpec{Queue: "ship", Payload: word, Key: "ship-" + key})
		if err := moveA(tx, -1, account, key, word); err != nil {
			return err
		}
		return moveB(tx, 1, account, key, word)
	})

	record := map[string]any{"key": key, "attempts": attempts, "answer": "database_error", "error": fmt.Sprint(err)}
	if refusal, isGavels := errors.AsType[*gavel.Error](err); isGavels {
		record["answer"] = refusal.Code
	} else if err == nil {
		record["answer"] = outcome.State
	}
	fmt.Println(string(must(json.Marshal(record))))
}

func once(client *gavel.Client, key string, stop []string) {
	var hasStopped atomic.Bool
	transfer(client, key, 0, func(step string) {
		if len(stop) == 0 || step != stop[0] || hasStopped.Swap(true) {
			return
		}
		// The signal may reach another thread first, so this one must not run on meanwhile.
		continued := make(chan os.Signal, 1)
		signal.Notify(continued, syscall.SIGCONT)
		signals := map[string]syscall.Signal{"SIGKILL": syscall.SIGKILL, "SIGSTOP": syscall.SIGSTOP}
		must(0, syscall.Kill(os.Getpid(), signals[stop[1]]))
		<-continued
	})
}

func rush(client *gavel.Client) {
	stall := func(string) {
		if chance.Float64() < 0.05 {
			time.Sleep(chance.N(500 * time.Millisecond))
		}
	}
	var isOver atomic.Bool
	var running sync.WaitGroup
	for range threads {
		running.Go(func() {
			for !isOver.Load() {
				transfer(client, fmt.Sprintf("key-%d-%d", time.Now().UnixMilli()/250, chance.N(16)), chance.N(accounts), stall)
			}
		})
	}
	must(io.Copy(io.Discard, os.Stdin))
	isOver.Store(true)
	running.Wait()
}

func main() {
	client := must(gavel.NewClient(gavel.Options{}))
	switch os.Args[5] {
	case "once":
		once(client, os.Args[6], os.Args[7:])
	case "goroutine":
		leaveGoroutine(client)
	case "rows":
		leaveRows(client)
	case "tries":
		tries(client)
	case "mistakes":
		if isMySQL(os.Args[2]) {
			mysqlMistakes(client)
		} else {
			mistakes(client)
		}
	default:
		rush(client)
	}
}
