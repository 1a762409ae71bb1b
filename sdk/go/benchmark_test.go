//go:build cluster

package gavel_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
)

var smallJob = gavel.JobSpec{Queue: "benchmark", Payload: strings.Repeat("x", 100)}

func BenchmarkLoneEnqueues(b *testing.B) {
	client := connect(b)
	var waits []time.Duration
	for range 500 * b.N {
		began := time.Now()
		if _, err := client.Enqueue(b.Context(), smallJob); err != nil {
			b.Fatal(err)
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "ms-p50")
}

func BenchmarkBatchOfEnqueues(b *testing.B) {
	client, specs := connect(b), slices.Repeat([]gavel.JobSpec{smallJob}, 50_000)
	for b.Loop() {
		if _, err := client.SubmitJobs(b.Context(), specs, gavel.JobSaved, nil); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*len(specs))/b.Elapsed().Seconds(), "jobs/s")
}
