// Places an order over two shards, twice, and ships it with a worker of its own.
package main

import (
	"context"
	"fmt"
	"log"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/worker"
)

func main() {
	ctx := context.Background()
	w := &worker.Worker{}
	worker.Handle(w, "parcels", func(_ context.Context, _ *worker.Attempt, item string) ([]byte, error) {
		return []byte("shipped " + item), nil
	})
	go func() { log.Fatal(w.Run(ctx)) }()

	client, err := gavel.NewClient(gavel.Options{})
	if err != nil {
		log.Fatal(err)
	}
	tea := map[string]any{"item": "tea", "add": 3}
	for range 2 {
		order, err := client.Transact(ctx, gavel.TransactionSpec{
			Key:   "order",
			Parts: []gavel.Part{{Shard: "shard-0", Payload: tea}, {Shard: "shard-1", Payload: tea}},
			Jobs:  []gavel.JobSpec{{Key: "ship", Queue: "parcels", Payload: "tea"}},
		})
		if err != nil || order.State != gavel.Committed {
			log.Fatal(order, err)
		}
	}
	job, err := client.WaitForJob(ctx, "ship", gavel.JobFinished)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(job.Result))
}
