package logging

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

// A gated handler writes nothing until its gate is closed.
type gated struct {
	slog.Handler
	gate chan struct{}
}

func (g gated) Handle(ctx context.Context, record slog.Record) error {
	<-g.gate
	return g.Handler.Handle(ctx, record)
}

func TestLinesAreHeldOrCountedInAStallAndWaitedForOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text bytes.Buffer
		gate := make(chan struct{})
		log := Impatient(slog.New(gated{slog.NewTextHandler(&text, nil), gate}))
		for range mostUnwritten + 7 {
			log.Info("early")
		}
		close(gate)
		synctest.Wait()
		log.Info("late")
		got := text.String()
		if strings.Count(got, "early") != mostUnwritten || !strings.Contains(got, "lines=7") || !strings.HasSuffix(got, "late\n") {
			t.Fatal(got)
		}
	})
}
