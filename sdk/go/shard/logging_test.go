package shard

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// An unreadLog takes a line, and does not return until the test is over.
type unreadLog struct {
	over       <-chan struct{}
	hasStalled atomic.Bool
}

func (l *unreadLog) Write(line []byte) (int, error) {
	l.hasStalled.Store(true)
	<-l.over
	return len(line), nil
}

func newDisk(t *testing.T) *Disk {
	disk, err := OpenDisk(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	return disk
}

func TestAShardGoesOnLookingForAGatewayWhileNobodyReadsItsLog(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	log := &unreadLog{over: t.Context().Done()}
	options := gavel.Options{Endpoints: []string{listener.Addr().String()}, Logger: slog.New(slog.NewTextHandler(log, nil))}
	server := &Server{Options: options, Name: "s", Shard: diary{}, Backend: newDisk(t)}
	go server.Run(t.Context())

	for dialsSince := 0; dialsSince < 2; {
		listener.SetDeadline(time.Now().Add(30 * time.Second))
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal("it has stopped dialling")
		}
		connection.Close()
		if log.hasStalled.Load() {
			dialsSince++
		}
	}
}

func TestALedgerGoesOnAfterAFencedMessageWhileNobodyReadsItsLog(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	log := &unreadLog{over: ctx.Done()}
	l, err := openLedger("s", diary{}, newDisk(t), slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	if err := l.openSession(&pb.SessionOpened{Cluster: "c", Epoch: 2}); err != nil {
		t.Fatal(err)
	}
	for range 5000 {
		if _, err := l.receive(&pb.Deliveries{Cluster: "c", Epoch: 1}); err != nil {
			t.Fatal(err)
		}
	}
	if ctx.Err() != nil {
		t.Fatal("it waited for the log")
	}
	for !log.hasStalled.Load() {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatal("it logged nothing")
		}
	}
}
