package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5"

	gavel "gavel.example/gavel.git/sdk/go"
)

// mistakes makes each in a transaction that writes on the first shard, and prints their errors by name.
func mistakes(client *gavel.Client) {
	ctx := context.Background()
	pool := must(sql.Open("pgx", os.Args[2]))
	b := must(pgx.Connect(ctx, os.Args[4]))
	const conflict = "DO $$ BEGIN RAISE serialization_failure; END $$"
	const insert = "INSERT INTO ledger (key) VALUES ('mistake')"
	exec := func(a gavel.Querier, query string) error {
		_, err := a.ExecContext(ctx, query)
		return err
	}
	var hasConflicted, hasReplaced, hasBegun bool
	all := map[string]func(*gavel.Tx, gavel.Querier) error{
		"commit":   func(_ *gavel.Tx, a gavel.Querier) error { return exec(a, "COMMIT") },
		"rollback": func(_ *gavel.Tx, a gavel.Querier) error { return exec(a, "ROLLBACK") },
		"a rollback, and then a conflict": func(_ *gavel.Tx, a gavel.Querier) error {
			if hasConflicted {
				return nil
			}
			hasConflicted = true
			return errors.Join(exec(a, "SELECT ';'; /* ; */ ROLLBACK; "+insert), exec(a, insert), exec(a, conflict))
		},
		"SQL that only mentions an ending": func(_ *gavel.Tx, a gavel.Querier) error {
			must(0, exec(a, `SAVEPOINT s; SELECT E'\'; end', $x$; commit $$ $x$ AS "; abort"; ROLLBACK TO s -- ; end`))
			return errors.New("it ran")
		},
		"a conflict in a later transaction": func(tx *gavel.Tx, _ gavel.Querier) error {
			if hasReplaced {
				return nil
			}
			hasReplaced = true
			must(0, gavel.JoinPgx(ctx, tx, os.Args[3], b, nil))
			_, err := b.Exec(ctx, "ROLLBACK AND CHAIN; "+conflict)
			return err
		},
		"pgx's Begin, and then a conflict": func(tx *gavel.Tx, a gavel.Querier) error {
			if hasBegun {
				return nil
			}
			hasBegun = true
			must(0, gavel.JoinPgx(ctx, tx, os.Args[3], b, nil))
			must(0, must(b.Begin(ctx)).Rollback(ctx))
			return exec(a, conflict)
		},
		"a transaction of its own": func(_ *gavel.Tx, a gavel.Querier) error {
			if beginner, canBegin := a.(interface {
				BeginTx(context.Context, *sql.TxOptions) (*sql.Tx, error)
			}); canBegin {
				return errors.Join(must(beginner.BeginTx(ctx, nil)).Rollback(), exec(a, insert))
			}
			return errors.New("it cannot begin one")
		},
		"open rows": func(_ *gavel.Tx, a gavel.Querier) error {
			must(a.QueryContext(ctx, "SELECT generate_series(1, 3)")).Next()
			return errors.New("it returned early")
		},
		"an unread row": func(_ *gavel.Tx, a gavel.Querier) error {
			a.QueryRowContext(ctx, "SELECT 1")
			return errors.New("it returned early")
		},
		"the wrong database": func(tx *gavel.Tx, _ gavel.Querier) error {
			_, err := tx.Join(ctx, os.Args[3], pool, nil)
			return err
		},
		"a lost job": func(tx *gavel.Tx, _ gavel.Querier) error {
			tx.Complete(gavel.Completion{JobKey: "job", Token: 1})
			return nil
		},
	}

	report(client, pool, insert, all)
}

// mysqlMistakes is the same for a first shard on MySQL.
func mysqlMistakes(client *gavel.Client) {
	ctx := context.Background()
	pool := openMySQL(os.Args[2], steps{reach: func(string) {}})
	exec := func(query string) func(*gavel.Tx, gavel.Querier) error {
		return func(_ *gavel.Tx, a gavel.Querier) error {
			_, err := a.ExecContext(ctx, query)
			return err
		}
	}
	must(pool.Exec("CREATE TABLE legacy (id int) ENGINE = MyISAM"))
	report(client, pool, "INSERT INTO ledger (ledger.key) VALUES ('mistake')", map[string]func(*gavel.Tx, gavel.Querier) error{
		"commit":   exec("COMMIT"),
		"rollback": exec("ROLLBACK"),
		"MyISAM":   exec("INSERT INTO legacy VALUES (1)"),
		"open rows": func(_ *gavel.Tx, a gavel.Querier) error {
			must(a.QueryContext(ctx, "SELECT * FROM accounts")).Next()
			return errors.New("it returned early")
		},
		"the wrong database": func(tx *gavel.Tx, _ gavel.Querier) error {
			_, err := tx.Join(ctx, os.Args[3], pool, nil)
			return err
		},
	})
}

func report(client *gavel.Client, pool *sql.DB, insert string, all map[string]func(*gavel.Tx, gavel.Querier) error) {
	ctx := context.Background()
	errs := map[string]string{}
	for name, mistake := range all {
		_, err := client.RunTransaction(ctx, gavel.RunOptions{}, func(tx *gavel.Tx) error {
			a := must(tx.Join(ctx, os.Args[1], pool, nil))
			must(a.ExecContext(ctx, insert))
			return mistake(tx, a)
		})
		errs[name] = fmt.Sprint(err)
	}
	fmt.Println(string(must(json.Marshal(errs))))
}
