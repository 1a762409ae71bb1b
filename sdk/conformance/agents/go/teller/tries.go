package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	gavel "gavel.example/gavel.git/sdk/go"
)

// A tracer calls its function before each statement.
type tracer func(sql string)

func (t tracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	t(query.SQL)
	return ctx
}

func (tracer) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

// tries prints, by name, what comes of things that must not change what a try commits. Both shards are on PostgreSQL.
func tries(client *gavel.Client) {
	ctx, errs := context.Background(), map[string]string{}
	run := func(name string, function func(*gavel.Tx) error) {
		_, err := client.RunTransaction(ctx, gavel.RunOptions{}, function)
		errs[name] = fmt.Sprint(err)
	}
	run("parcels", func(tx *gavel.Tx) error {
		parcel := map[string]int{}
		for parcel["number"] = range 3 {
			tx.Enqueue(gavel.JobSpec{Queue: "ship", Payload: parcel})
		}
		return nil
	})
	run("a payload with no contents", func(tx *gavel.Tx) error {
		tx.Enqueue(gavel.JobSpec{Queue: "ship", Payload: errors.New("no stock")})
		return nil
	})
	run("two completions", func(tx *gavel.Tx) error {
		tx.Complete(gavel.Completion{JobKey: "one", Token: 1})
		tx.Complete(gavel.Completion{JobKey: "other", Token: 2})
		return nil
	})

	const lock = "/* one at a time */ SET LOCAL work_mem = '1MB'; LOCK ledger IN EXCLUSIVE MODE"
	pool, conn := must(sql.Open("pgx", os.Args[2])), must(pgx.Connect(ctx, os.Args[2]))
	for _, level := range []sql.IsolationLevel{sql.LevelReadCommitted, sql.LevelRepeatableRead} {
		options := &sql.TxOptions{Isolation: level}
		run("a lock at "+level.String(), func(tx *gavel.Tx) error {
			_, err := must(tx.Join(ctx, os.Args[1], pool, options)).ExecContext(ctx, lock)
			return err
		})
		run("pgx's lock at "+level.String(), func(tx *gavel.Tx) error {
			must(0, gavel.JoinPgx(ctx, tx, os.Args[1], conn, options))
			_, err := conn.Exec(ctx, lock)
			return err
		})
	}

	// As a goroutine that the function has left might, this writes on the first shard once that has committed.
	var late func()
	config := must(pgx.ParseConfig(os.Args[4]))
	config.Tracer = tracer(func(sql string) {
		if strings.Contains(sql, "COMMIT PREPARED") {
			late()
		}
	})
	run("late writes", func(tx *gavel.Tx) error {
		const insert = "INSERT INTO ledger (key) VALUES ('late') RETURNING id"
		a := must(tx.Join(ctx, os.Args[1], pool, nil))
		statement := must(a.PrepareContext(ctx, insert))
		late = func() {
			_, execErr := a.ExecContext(ctx, insert)
			_, statementErr := statement.ExecContext(ctx)
			errs["exec"], errs["statement"] = fmt.Sprint(execErr), fmt.Sprint(statementErr)
			errs["row"] = fmt.Sprint(a.QueryRowContext(ctx, insert).Scan(new(int)))
		}
		_, err := tx.Join(ctx, os.Args[3], stdlib.OpenDB(*config), nil)
		return err
	})
	fmt.Println(string(must(json.Marshal(errs))))
}

// leaveGoroutine has a first try leave a write for later, and meet a conflict. The write comes during the second try.
func leaveGoroutine(client *gavel.Client) {
	ctx := context.Background()
	pool, conn := must(sql.Open("pgx", os.Args[2])), must(pgx.Connect(ctx, os.Args[2]))
	for _, way := range []string{"control", "pgx"} {
		var late func(query string) error
		must(client.RunTransaction(ctx, gavel.RunOptions{}, func(tx *gavel.Tx) error {
			exec := func(query string) error { _, err := conn.Exec(ctx, query); return err }
			if way == "pgx" {
				must(0, gavel.JoinPgx(ctx, tx, os.Args[1], conn, nil))
			} else {
				joined := must(tx.Join(ctx, os.Args[1], pool, nil))
				exec = func(query string) error { _, err := joined.ExecContext(ctx, query); return err }
			}
			if late == nil {
				late = exec
				return exec("DO $$ BEGIN RAISE serialization_failure; END $$")
			}
			done := make(chan error)
			go func() { done <- late("INSERT INTO ledger (key) VALUES ('" + way + "')") }()
			<-done
			return nil
		}))
	}
}

// leaveRows fails while a result is open: first that of a query, and then that of a prepared statement.
func leaveRows(client *gavel.Client) {
	const query = "SELECT generate_series(1, 3)"
	ctx, pool := context.Background(), must(sql.Open("pgx", os.Args[2]))
	for _, way := range []string{"query", "statement"} {
		_, err := client.RunTransaction(ctx, gavel.RunOptions{}, func(tx *gavel.Tx) error {
			if joined := must(tx.Join(ctx, os.Args[1], pool, nil)); way == "query" {
				must(joined.QueryContext(ctx, query)).Next()
			} else {
				must(must(joined.PrepareContext(ctx, query)).QueryContext(ctx)).Next()
			}
			return errors.New(way)
		})
		fmt.Println(err)
	}
}
