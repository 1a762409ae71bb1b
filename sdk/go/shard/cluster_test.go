//go:build cluster

// These tests need a cluster at $GAVEL_ENDPOINTS, which sdk/test provides.

package shard

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
)

func TestNothingIsReadFromABackendThatTheClusterHasNotAccepted(t *testing.T) {
	disk, err := OpenDisk(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	server := &Server{Name: gavel.NewKey(), Shard: diary{}, Backend: disk}
	refuses := func() bool {
		_, ofGet := server.Get("diary")
		ofScan := server.Scan("", func(string, []byte) error { return nil })
		return errors.Is(ofGet, ErrUnconfirmed) && errors.Is(ofScan, ErrUnconfirmed)
	}
	if !refuses() {
		t.Error("it reads before it has a session")
	}

	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	go func() {
		defer stop()
		for refuses() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	if err := server.Run(ctx); err != nil || ctx.Err() != context.Canceled {
		t.Errorf("it never read: %v", err)
	}
	if !refuses() {
		t.Error("it reads after it has stopped")
	}
}
