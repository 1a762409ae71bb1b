package shard

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

var errDisk = errors.New("the disk failed")

// flaky is a backend in memory. It fails now and then, and a write that fails may have happened all the same.
type flaky struct {
	data map[string][]byte
	luck *rand.Rand
}

func (f *flaky) Get(key string) ([]byte, error) {
	if key != headKey && f.luck.IntN(30) == 0 {
		return nil, errDisk
	}
	return slices.Clone(f.data[key]), nil
}

func (f *flaky) Scan(prefix string, visit func(string, []byte) error) (err error) {
	for key, value := range f.data {
		if strings.HasPrefix(key, prefix) {
			err = errors.Join(err, visit(key, value))
		}
	}
	return err
}

func (f *flaky) Write(changes map[string][]byte) error {
	fate := f.luck.IntN(20)
	if fate != 0 {
		maps.Copy(f.data, changes)
		maps.DeleteFunc(f.data, func(_ string, value []byte) bool { return value == nil })
	}
	if fate <= 1 {
		return errDisk
	}
	return nil
}

// diary writes down each call. It votes as the payload says.
type diary struct{}

func note(store *Store, what string, part Part) {
	store.Put("diary", fmt.Appendf(store.Get("diary"), "%s %s;", what, part.TransactionKey))
}

func (diary) Prepare(store *Store, part Part) (Vote, error) {
	note(store, "prepare", part)
	return Vote{yes: string(part.Payload) == "yes", detail: part.TransactionKey}, nil
}
func (diary) Commit(store *Store, part Part) error { note(store, "commit", part); return nil }
func (diary) Abort(store *Store, part Part) error  { note(store, "abort", part); return nil }

// history makes up a shard's deliveries, and what the diary must say after each.
func history(luck *rand.Rand) (deliveries []*pb.Delivery, diaries []string) {
	var open []*pb.Delivery
	diaries = []string{""}
	for number := uint64(1); number <= 40; number++ {
		next, entry := &pb.Delivery{Number: number, Part: number, TransactionKey: fmt.Sprint("t", number)}, ""
		if len(open) > 0 && luck.IntN(2) == 0 {
			at := luck.IntN(len(open))
			yes := string(open[at].GetPrepare()) == "yes"
			commit := yes && luck.IntN(2) == 0
			next.Part, next.TransactionKey, next.Step = open[at].Part, open[at].TransactionKey, &pb.Delivery_Commit{Commit: commit}
			open = slices.Delete(open, at, at+1)
			if commit {
				entry = "commit"
			} else if yes {
				entry = "abort"
			}
		} else if open = append(open, next); luck.IntN(4) == 0 {
			next.Step = &pb.Delivery_Prepare{Prepare: []byte("no")}
		} else {
			next.Step, entry = &pb.Delivery_Prepare{Prepare: []byte("yes")}, "prepare"
		}
		if entry != "" {
			entry += " " + next.TransactionKey + ";"
		}
		deliveries, diaries = append(deliveries, next), append(diaries, diaries[number-1]+entry)
	}
	return deliveries, diaries
}

func open(t *testing.T, shard Shard, backend Backend) *ledger {
	l, err := openLedger("s", shard, backend, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestEachStepTakesEffectOnceThroughRepeatsGapsStaleEpochsAndFailures(t *testing.T) {
	for seed := range uint64(300) {
		luck := rand.New(rand.NewPCG(seed, 0))
		deliveries, diaries := history(luck)
		disk := &flaky{map[string][]byte{headKey: []byte(`{"format":1,"name":"s","fence":{"cluster":"c","epoch":1}}`)}, luck}
		l, savedEpoch := open(t, diary{}, disk), uint64(1)
		for round := 0; l.savedHead.Position < uint64(len(deliveries)); round++ {
			from := min(max(int(l.head.Position)+luck.IntN(8)-5, 0), len(deliveries))
			message := &pb.Deliveries{Cluster: "c", Epoch: uint64(round/5 + 1), Items: deliveries[from:min(from+luck.IntN(8), len(deliveries))]}
			if luck.IntN(5) == 0 {
				forged := &pb.Delivery{Number: l.head.Position + 1, Step: &pb.Delivery_Prepare{Prepare: []byte("yes")}}
				message.Epoch, message.Items = savedEpoch-1, []*pb.Delivery{forged}
			}
			var reports []*pb.ShardReport
			_, err := l.receive(message)
			if err == nil && luck.IntN(2) == 0 {
				if reports, err = l.save(); err == nil {
					savedEpoch = max(savedEpoch, message.Epoch)
				}
			}

			saved := open(t, diary{}, disk)
			if got, want := string(disk.data[userPrefix+"diary"]), diaries[saved.head.Position]; got != want {
				t.Fatalf("seed %d: the diary says %q, want %q", seed, got, want)
			}
			for _, report := range reports {
				if report.Position != saved.head.Position {
					t.Fatalf("seed %d: reported position %d, and saved %d", seed, report.Position, saved.head.Position)
				}
				for _, cast := range report.Votes {
					prepare := deliveries[cast.Part-1]
					if cast.Vote.Yes != (string(prepare.GetPrepare()) == "yes") || string(cast.Vote.Detail) != prepare.TransactionKey {
						t.Fatalf("seed %d: got %v for %v", seed, cast, prepare)
					}
				}
			}
			if err != nil || luck.IntN(10) == 0 {
				l = saved
			}
		}
	}
}

// keeper stores each payload as a key with an empty value, and votes no if it is there already.
type keeper struct{ diary }

func (keeper) Prepare(store *Store, part Part) (Vote, error) {
	isNew := store.Get(string(part.Payload)) == nil
	store.Put(string(part.Payload), nil)
	return Vote{yes: isNew}, nil
}

func TestOddKeysAndValuesOnARealDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	disk, err := OpenDisk(path)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	longest := strings.Repeat("k", MaxKeyBytes)
	for i, step := range []struct {
		key string
		yes bool
	}{{"", true}, {"", false}, {headKey, true}, {longest, true}, {longest, false}, {longest + longest + longest, false}} {
		l, number := open(t, keeper{}, disk), uint64(i+1)
		prepare := &pb.Delivery{Number: number, Part: number, Step: &pb.Delivery_Prepare{Prepare: []byte(step.key)}}
		_, failed := l.receive(&pb.Deliveries{Items: []*pb.Delivery{prepare}})
		if reports, err := l.save(); failed != nil || err != nil || reports[0].Votes[0].Vote.Yes != step.yes {
			t.Fatalf("step %d: got %v, %v, %v", i, reports, failed, err)
		}
	}
	if _, err := openLedger("another", keeper{}, disk, nil); err == nil {
		t.Error("another shard was allowed this one's data")
	}
	if _, err := OpenDisk(path); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("opening it twice: got %v", err)
	}
}

func TestOnlyAcceptingALossSkipsDeliveries(t *testing.T) {
	for accept, want := range map[bool]uint64{false: 0, true: 7} {
		l := open(t, diary{}, &flaky{})
		l.hasAcceptedLoss = accept
		if err := l.openSession(&pb.SessionOpened{Cluster: "c", Position: 7}); err != nil || l.head.Position != want {
			t.Errorf("accepting: %v; got position %d and %v, want %d", accept, l.head.Position, err, want)
		}
	}
}

// The floor is above a part whose commit is in the gap.
func TestAFloorBeyondAGapReleasesNothing(t *testing.T) {
	disk, err := OpenDisk(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	prepare := func(number uint64) *pb.Delivery {
		return &pb.Delivery{Number: number, Part: number, Step: &pb.Delivery_Prepare{Prepare: []byte("yes")}}
	}
	l := open(t, diary{}, disk)
	gap, err := l.receive(&pb.Deliveries{Floor: 3, Items: []*pb.Delivery{prepare(1), prepare(3)}})
	if _, isHeld := l.voted[1]; !gap || err != nil || !isHeld {
		t.Errorf("got a gap: %v; the part held: %v; %v", gap, isHeld, err)
	}
}
