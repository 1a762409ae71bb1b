// Command transfers is the load of scripts/versus-xa. Each call updates one row, chosen by Zipf's law, in each of two
// databases in turn, and ends when both have committed.
//
//	transfers SYSTEM CALLERS WARM_S MEASURED_S SHARD_A URL_A SHARD_B URL_B
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	gavel "gavel.example/gavel.git/sdk/go"
)

const (
	rows = 100_000
	skew = 0.99
	add  = "SELECT api.add($1, $2)"
)

var (
	ctx     = context.Background()
	shards  = [2]string{os.Args[5], os.Args[7]}
	urls    = [2]string{os.Args[6], os.Args[8]}
	amounts = [2]int{-1, 1}
	client  = must(gavel.NewClient(gavel.Options{}))
)

type transfer struct {
	conns    [2]*pgx.Conn
	accounts [2]int
}

var systems = map[string]func(transfer){
	"bare":           transfer.bare,
	"branches":       func(t transfer) { t.branches(nil) },
	"keyed_branches": func(t transfer) { t.branches(gavel.NewKey()) },
	"functions":      transfer.functions,
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// bare is two-phase commit with no log, and so no recovery. It is the limit for any coordinator.
func (t transfer) bare() {
	for side, conn := range t.conns {
		var batch pgx.Batch
		batch.Queue("BEGIN")
		batch.Queue(add, t.accounts[side], amounts[side])
		must(0, conn.SendBatch(ctx, &batch).Close())
	}
	name := gavel.NewKey()
	for _, verb := range []string{"PREPARE TRANSACTION", "COMMIT PREPARED"} {
		sql := fmt.Sprintf("%s '%s'", verb, name)
		first, second := t.conns[0].PgConn().Exec(ctx, sql), t.conns[1].PgConn().Exec(ctx, sql)
		must(0, errors.Join(first.Close(), second.Close()))
	}
}

func (t transfer) branches(key any) {
	mustBeApplied(client.RunTransaction(ctx, gavel.RunOptions{Key: key}, func(tx *gavel.Tx) error {
		// Both first, so that no row stays locked through a join.
		for side, conn := range t.conns {
			if err := gavel.JoinPgx(ctx, tx, shards[side], conn, nil); err != nil {
				return err
			}
		}
		for side, conn := range t.conns {
			if _, err := conn.Exec(ctx, add, t.accounts[side], amounts[side]); err != nil {
				return err
			}
		}
		return nil
	}))
}

func (t transfer) functions() {
	var spec gavel.TransactionSpec
	for side, account := range t.accounts {
		const call = `{"function":"add","args":{"account":%d,"amount":%d},"keys":["%[1]d"]}`
		spec.Parts = append(spec.Parts, gavel.Part{Shard: shards[side], Payload: fmt.Appendf(nil, call, account, amounts[side])})
	}
	mustBeApplied(client.SubmitTransaction(ctx, spec, gavel.TransactionApplied))
}

func mustBeApplied(outcome *gavel.Transaction, err error) {
	if must(outcome, err).State != gavel.Committed || !outcome.Applied {
		panic(fmt.Sprintf("not applied: %+v", outcome))
	}
}

func seconds(text string) time.Duration {
	return time.Duration(must(strconv.ParseFloat(text, 64)) * float64(time.Second))
}

func main() {
	system, callers, measured := systems[os.Args[1]], make([]transfer, must(strconv.Atoi(os.Args[2]))), seconds(os.Args[4])
	sums, sum := make([]float64, rows), 0.0
	for row := range sums {
		sum += math.Pow(float64(row+1), -skew)
		sums[row] = sum
	}
	zipf := func() int { return sort.SearchFloat64s(sums, rand.Float64()*sum) }
	for i := range callers {
		callers[i].conns = [2]*pgx.Conn{must(pgx.Connect(ctx, urls[0])), must(pgx.Connect(ctx, urls[1]))}
	}

	var total, counted atomic.Int64
	var running sync.WaitGroup
	start := time.Now().Add(seconds(os.Args[3]))
	end := start.Add(measured)
	for _, t := range callers {
		running.Go(func() {
			for time.Now().Before(end) {
				t.accounts = [2]int{zipf(), zipf()}
				system(t)
				total.Add(1)
				if now := time.Now(); now.After(start) && now.Before(end) {
					counted.Add(1)
				}
			}
		})
	}
	running.Wait()
	fmt.Printf("{\"per_s\":%.1f,\"total\":%d}\n", float64(counted.Load())/measured.Seconds(), total.Load())
}
