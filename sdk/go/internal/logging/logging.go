// Package logging keeps a log that nobody reads from stopping a shard, a worker or a connection.
package logging

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// A line that takes longer shows that the log has stalled. No more are waited for until one has been written.
	patience = 100 * time.Millisecond
	// Lines beyond these are dropped and counted.
	mostUnwritten = 1024
)

// Impatient returns a logger that writes to this one, or to slog's if it is nil. It waits for each line while the log is
// being read, so that none is left behind when the program ends.
func Impatient(logger *slog.Logger) *slog.Logger {
	return slog.New(handler{cmp.Or(logger, slog.Default()).Handler(), &backlog{}})
}

type handler struct {
	slog.Handler
	*backlog
}

type backlog struct {
	unwritten, dropped atomic.Int64
	hasStalled         atomic.Bool
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.backlog}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.backlog}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if h.unwritten.Add(1) > mostUnwritten {
		h.unwritten.Add(-1)
		h.dropped.Add(1)
		return nil
	}
	written := make(chan error, 1)
	go h.write(ctx, record.Clone(), written)
	if h.hasStalled.Load() {
		return nil
	}
	select {
	case err := <-written:
		return err
	case <-time.After(patience):
		h.hasStalled.Store(true)
		return nil
	}
}

func (h handler) write(ctx context.Context, record slog.Record, written chan<- error) {
	defer h.unwritten.Add(-1)
	err := h.Handler.Handle(ctx, record)
	h.hasStalled.Store(false)
	written <- err
	if dropped := h.dropped.Swap(0); dropped > 0 {
		slog.New(h.Handler).Warn("gavel: dropped from the log, because it was not being read", "lines", dropped)
	}
}
