package shard

import (
	"errors"
	"strings"
	"testing"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/pb"
	"gavel.example/gavel.git/sdk/go/internal/session"
)

func prepareOf(number uint64, key, payload string) *pb.Delivery {
	return &pb.Delivery{Number: number, Part: number, TransactionKey: key, Step: &pb.Delivery_Prepare{Prepare: []byte(payload)}}
}

func commitOfFirst(key string) *pb.Delivery {
	return &pb.Delivery{Number: 2, Part: 1, TransactionKey: key, Step: &pb.Delivery_Commit{Commit: true}}
}

func opened(t *testing.T, shard Shard, writtenOff uint64) *ledger {
	l := open(t, shard, newDisk(t))
	if err := l.openSession(&pb.SessionOpened{Cluster: "c", Session: 7, Serial: 3, WrittenOff: &writtenOff}); err != nil {
		t.Fatal(err)
	}
	return l
}

func give(l *ledger, floor uint64, items ...*pb.Delivery) error {
	_, err := l.receive(&pb.Deliveries{Cluster: "c", Floor: floor, Items: items})
	return err
}

func TestAHeldPartIsNeverTakenForOtherWorkWithItsNumber(t *testing.T) {
	for _, other := range []*pb.Delivery{prepareOf(1, "other", "yes"), prepareOf(1, "k", "else"), commitOfFirst("other")} {
		if err := give(opened(t, diary{}, 0), 0, prepareOf(1, "k", "yes"), other); !errors.Is(err, gavel.ErrQuarantined) {
			t.Errorf("%v gave %v", other, err)
		}
	}
}

func TestWhatIsMissingStopsTheShardUnlessItWasWrittenOff(t *testing.T) {
	for writtenOff, want := range []error{gavel.ErrQuarantined, nil} {
		lacksYes := give(opened(t, diary{}, uint64(writtenOff)), 0, prepareOf(1, "k", "no"), commitOfFirst("k"))
		lacksDecision := give(opened(t, diary{}, uint64(writtenOff)), 2, prepareOf(1, "k", "yes"))
		if !errors.Is(lacksYes, want) || !errors.Is(lacksDecision, want) {
			t.Errorf("with %d written off: %v, and %v", writtenOff, lacksYes, lacksDecision)
		}
	}
}

type wordy struct{ diary }

func (wordy) Prepare(_ *Store, part Part) (Vote, error) {
	return NotNow(strings.Repeat("x", 4095+int(part.Number))), nil
}

func TestReceiptsAndACutAreSavedWithTheVote(t *testing.T) {
	l, second := opened(t, wordy{}, 0), prepareOf(2, "b", "")
	second.IssuedAtMs = 99
	for range 2 {
		received := give(l, 0, prepareOf(1, "a", ""), second)
		reports, err := l.save()
		if err := errors.Join(received, err); err != nil {
			t.Fatal(err)
		}
		whole, cut := reports[0].Votes[0].Vote, reports[0].Votes[1].Vote
		if whole.Truncated || !cut.Truncated || len(cut.Detail) != 4096 || !cut.Retryable || reports[0].Session != 7 {
			t.Fatalf("it reported %.200v", reports[0].String())
		}
		if l = open(t, wordy{}, l.backend); l.head.Receipts != (receipts{7, 3, 2, 99}) {
			t.Fatalf("it saved %v", l.head.Receipts)
		}
	}
}

func TestNoWorkIsTakenWhileAClaimAwaitsItsGrant(t *testing.T) {
	c := &clerk{ledger: opened(t, diary{}, 0), claimant: session.NewClaimant("s"), awaitsGrant: true}
	c.claimant.Claim(c.ledger.head.Fence)
	c.claimant.Claim(c.ledger.head.Fence)
	work := &pb.Deliveries{Cluster: "c", Items: []*pb.Delivery{prepareOf(1, "k", "yes")}}
	for position, serial := range []uint64{1, 2} {
		granted := c.take(&pb.Reply{Body: &pb.Reply_SessionOpened{SessionOpened: &pb.SessionOpened{Cluster: "c", Serial: serial}}})
		err := errors.Join(granted, c.take(&pb.Reply{Body: &pb.Reply_Deliveries{Deliveries: work}}))
		if err != nil || c.ledger.head.Position != uint64(position) {
			t.Fatalf("after the grant of claim %d it is at %d: %v", serial, c.ledger.head.Position, err)
		}
	}
}
