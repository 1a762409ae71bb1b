// This program lets the conformance suite drive the Go SDK. sdk/conformance/README.md describes what it must do.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/shard"
	"gavel.example/gavel.git/sdk/go/worker"
)

type object = map[string]any

func say(event object) { fmt.Println(string(must(json.Marshal(event)))) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func options() (o gavel.Options) {
	if millis := os.Getenv("KEEPALIVE_TIMEOUT_MS"); millis != "" {
		o.KeepaliveTimeout = must(time.ParseDuration(millis + "ms"))
	}
	return o
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var err error
	switch args := os.Args[1:]; args[0] {
	case "client":
		answerCalls()
	case "worker":
		w := &worker.Worker{Options: options(), Name: args[1], Slots: 16}
		if millis := os.Getenv("GRACE_MS"); millis != "" {
			w.Grace = must(time.ParseDuration(millis + "ms"))
		}
		worker.Handle(w, args[2], work)
		err = w.Run(ctx)
	case "shard":
		disk := must(shard.OpenDisk(filepath.Join(args[2], "data")))
		server := shard.Server{Options: options(), Name: args[1], Shard: counter{}, Backend: disk}
		if len(args) > 3 {
			server.AcceptDataLoss = args[3]
		}
		err = server.Run(ctx)
	}
	why := fmt.Sprint(err)
	for name, known := range map[string]error{
		"shutdown": nil, "replaced": gavel.ErrReplaced, "quarantined": gavel.ErrQuarantined, "refused": gavel.ErrRefused,
	} {
		if errors.Is(err, known) {
			why = name
		}
	}
	say(object{"exit": why, "error": fmt.Sprint(err)})
	if os.Getenv("STAYS") != "" {
		must(io.Copy(io.Discard, os.Stdin))
	}
}

type millis int64

func (ms millis) duration() time.Duration { return time.Duration(ms) * time.Millisecond }

// An order is a call to make, a job to submit, or the payload of one.
type order struct {
	ID, Client                  int
	Do, Wait, Queue, Gate, Text string
	Key                         any
	Traceparent                 string
	Payload                     any
	Parts                       []gavel.Part
	Jobs, Calls                 []order
	Each                        string
	Priority                    int32
	Deadline                    millis `json:"deadline_ms"`
	VoteTimeout                 millis `json:"vote_timeout_ms"`
	Delay                       millis `json:"delay_ms"`
	Timeout                     millis `json:"timeout_ms"`
	Backoff                     millis `json:"backoff_ms"`
	MaxAttempts                 uint32 `json:"max_attempts"`
	AtMostOnce                  bool   `json:"at_most_once"`
	Stubborn, Late, Branches    bool
	RollBack                    bool `json:"roll_back"`
	controls

	Name, Cron, Timezone string
	Job                  *order
	Missed               gavel.MissedTicks
	WriteOff             string `json:"write_off"`
}

func (o order) job() gavel.JobSpec {
	return gavel.JobSpec{
		Key: o.Key, Queue: o.Queue, Payload: o.Payload, Priority: o.Priority, Delay: o.Delay.duration(),
		Timeout: o.Timeout.duration(), MaxAttempts: o.MaxAttempts, Backoff: o.Backoff.duration(), AtMostOnce: o.AtMostOnce,
		Traceparent: o.Traceparent, RunAt: o.RunAt, ConcurrencyKey: o.ConcurrencyKey, ConcurrencyLimit: o.ConcurrencyLimit,
	}
}

func (o order) transaction() gavel.TransactionSpec {
	spec := gavel.TransactionSpec{Key: o.Key, Parts: o.Parts, VoteTimeout: o.VoteTimeout.duration(), Traceparent: o.Traceparent}
	for _, job := range o.Jobs {
		spec.Jobs = append(spec.Jobs, job.job())
	}
	return spec
}

func answerCalls() {
	clients := map[int]*gavel.Client{0: must(gavel.NewClient(options()))}
	for input := json.NewDecoder(os.Stdin); ; {
		var call order
		if input.Decode(&call) != nil {
			return
		}
		if clients[call.Client] == nil {
			clients[call.Client] = must(gavel.NewClient(options()))
		}
		client := clients[call.Client]
		go func() {
			answer := makeCall(client, call)
			answer["id"] = call.ID
			say(answer)
		}()
	}
}

func makeCall(client *gavel.Client, call order) object {
	ctx, cancel := context.WithTimeout(context.Background(), call.Deadline.duration())
	defer cancel()
	if answer := scheduleOrStuckCall(ctx, client, call); answer != nil {
		return answer
	}
	transactionWait := map[string]gavel.TransactionWait{
		"saved": gavel.TransactionSaved, "decided": gavel.TransactionDecided, "applied": gavel.TransactionApplied,
	}[call.Wait]
	jobWait := map[string]gavel.JobWait{
		"saved": gavel.JobSaved, "started": gavel.JobStarted, "finished": gavel.JobFinished,
	}[call.Wait]
	switch call.Do {
	case "batch":
		return makeBatch(ctx, client, call, transactionWait, jobWait)
	case "transact":
		return transaction(client.SubmitTransaction(ctx, call.transaction(), transactionWait))
	case "get_transaction":
		return transaction(client.WaitForTransaction(ctx, call.Key.(string), transactionWait))
	case "enqueue":
		return job(client.SubmitJob(ctx, call.job(), jobWait))
	case "get_job":
		return job(client.WaitForJob(ctx, call.Key.(string), jobWait))
	case "cancel_job":
		return job(client.CancelJob(ctx, call.Key.(string)))
	}
	return runQueues(ctx, client, call)
}

func makeBatch(ctx context.Context, client *gavel.Client, batch order, transactionWait gavel.TransactionWait, jobWait gavel.JobWait) object {
	var transactions []gavel.TransactionSpec
	var jobs []gavel.JobSpec
	var keys []string
	for _, call := range batch.Calls {
		transactions, jobs, keys = append(transactions, call.transaction()), append(jobs, call.job()), append(keys, fmt.Sprint(call.Key))
	}
	ofTransactions, ofJobs := describer[gavel.Transaction](transaction), describer[gavel.Job](job)
	switch batch.Each {
	case "transact":
		return ofTransactions.all(client.SubmitTransactions(ctx, transactions, transactionWait, ofTransactions.came))
	case "get_transaction":
		return ofTransactions.all(client.WaitForTransactions(ctx, keys, transactionWait, ofTransactions.came))
	case "enqueue":
		return ofJobs.all(client.SubmitJobs(ctx, jobs, jobWait, ofJobs.came))
	}
	return ofJobs.all(client.WaitForJobs(ctx, keys, jobWait, ofJobs.came))
}

type describer[T any] func(*T, error) object

func (describe describer[T]) came(_ int, answer *T, err error) {
	say(object{"came": describe(answer, err)["key"]})
}

func (describe describer[T]) all(answers []*T, err error) object {
	results := make([]object, len(answers))
	for i, answer := range answers {
		if answer != nil {
			results[i] = describe(answer, nil)
		} else {
			results[i] = failure(err.(*gavel.BatchError).Failed[i])
		}
	}
	return object{"results": results}
}

func transaction(t *gavel.Transaction, err error) object {
	if err != nil {
		return failure(err)
	}
	return object{
		"key": t.Key, "state": t.State, "duplicate": t.Duplicate, "applied": t.Applied, "jobs": t.Jobs, "reason": t.Reason(),
		"retryable": t.Retryable, "written_off": t.WrittenOff,
	}
}

func job(j *gavel.Job, err error) object {
	if err != nil {
		return failure(err)
	}
	return object{
		"key": j.Key, "state": j.State, "duplicate": j.Duplicate, "attempts": j.Attempts, "result": string(j.Result),
		"error": j.Error, "wait_reason": j.WaitReason, "due_at": unixMillis(j.DueAt),
	}
}

func failure(err error) object {
	kind := "other"
	if errors.Is(err, gavel.ErrRefused) {
		kind = "refused"
	} else if errors.Is(err, gavel.OutcomeUnknown) {
		kind = "unknown"
	}
	failed, _ := errors.AsType[*gavel.Error](err)
	return object{"key": failed.Key, "code": failed.Code, "kind": kind, "message": err.Error()}
}

func exists(file string) error {
	_, err := os.Stat(file)
	return err
}

func work(ctx context.Context, attempt *worker.Attempt, o order) (string, error) {
	say(object{
		"started": attempt.Key, "attempt": attempt.Number, "token": attempt.Token, "epoch": attempt.Epoch,
		"traceparent": attempt.Traceparent,
	})
	cancelled := ctx.Done()
	if o.Stubborn {
		cancelled = nil
	}
	for o.Gate != "" && exists(o.Gate) != nil {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-cancelled:
			say(object{"stopped": attempt.Key})
			return "", ctx.Err()
		}
	}
	if o.Late {
		<-ctx.Done()
	}
	switch o.Do {
	case "complete":
		complete(context.WithoutCancel(ctx), attempt, o)
	case "fail":
		return "", errors.New(o.Text)
	case "give_up":
		return "", worker.Permanent(errors.New(o.Text))
	case "snooze":
		if attempt.Number <= 3 {
			return "", worker.Snooze(o.Delay.duration())
		}
	case "crash":
		panic(o.Text)
	case "finish":
		return "", attempt.Finish(ctx, o.Text, o.transaction())
	}
	return o.Text, nil
}

func complete(ctx context.Context, attempt *worker.Attempt, o order) {
	defer say(object{"tried": attempt.Key})
	client := must(gavel.NewClient(options()))
	defer client.Close()
	completion := gavel.Completion{JobKey: attempt.Key, Token: attempt.Token, Result: o.Text}
	if !o.Branches {
		_, _ = client.Transact(ctx, gavel.TransactionSpec{Parts: o.Parts, Completes: &completion})
		return
	}
	_, _ = client.RunTransaction(ctx, gavel.RunOptions{}, func(tx *gavel.Tx) error {
		if tx.Complete(completion); o.RollBack {
			return errors.New("it was told to roll back")
		}
		return nil
	})
}

type counter struct{}

type change struct {
	Add, Sleep          int
	Refuse, Needs, Mark string
}

// add adds the part's amount, times each factor, to the total and to what is held. It returns what they were.
func add(store *shard.Store, method string, part shard.Part, toTotal, toHeld int) (c change, before []byte, err error) {
	say(object{method: part.TransactionKey, "traceparent": part.Traceparent})
	if before = store.Get("count"); before == nil {
		before = []byte("[0,0]")
	}
	var count [2]int
	err = errors.Join(json.Unmarshal(part.Payload, &c), json.Unmarshal(before, &count))
	store.Put("count", fmt.Appendf(nil, "[%d,%d]", count[0]+toTotal*c.Add, count[1]+toHeld*c.Add))
	return c, before, err
}

func (counter) Prepare(store *shard.Store, part shard.Part) (shard.Vote, error) {
	c, before, err := add(store, "prepare", part, 0, 1)
	time.Sleep(time.Duration(c.Sleep) * time.Millisecond)
	store.Get(c.Mark)
	if c.Refuse == "not now" {
		return shard.NotNow(c.Refuse), err
	}
	if c.Refuse != "" {
		return shard.No(c.Refuse), err
	}
	return shard.Yes(before), err
}

func (counter) Commit(store *shard.Store, part shard.Part) error {
	c, _, err := add(store, "commit", part, 1, -1)
	store.Put(c.Mark, nil)
	if c.Needs != "" {
		return exists(c.Needs)
	}
	return err
}

func (counter) Abort(store *shard.Store, part shard.Part) error {
	_, _, err := add(store, "abort", part, 0, -1)
	return err
}
