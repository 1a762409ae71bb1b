package shard

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/logging"
	"gavel.example/gavel.git/sdk/go/internal/pb"
	"gavel.example/gavel.git/sdk/go/internal/session"
)

const (
	format      = 1
	headKey     = "h"
	votedPrefix = "v"

	votesPerReport            = 64
	acknowledgementsPerReport = 1 << 15
	heldPerInventory          = 1 << 10
	contextBytesPerInventory  = 1 << 18
)

// A ledger is the participant's side of two-phase commit. It does no I/O but through its backend, and after any error
// it must be opened again.
//
// Deliveries are numbered from the log, and the ledger acts only on the one after its position. That one number is the
// record of every decision applied and the tombstone of every abort: a prepare at or below it is never run again, and a
// decision cannot overtake its prepare. Only parts that await a decision need records of their own.
type ledger struct {
	shard   Shard
	backend Backend
	log     *slog.Logger
	// Called after each delivery, when it is safe to save.
	afterStep func() error

	head, savedHead head
	voted           map[uint64]voted
	floor           uint64
	unsaved         map[string][]byte

	// The word of the loss that a person has accepted, and whether that has proved to be this data's.
	acceptedWord    string
	hasAcceptedLoss bool
	// An accepted loss may have taken parts up to this number. Until the cluster has said, it may have taken any.
	writtenOff uint64

	votesOwed            []*pb.ShardReport_PartVote
	acknowledgementsOwed []uint64
}

type head struct {
	Format   int           `json:"format"`
	Name     string        `json:"name"`
	Fence    session.Fence `json:"fence"`
	Position uint64        `json:"position"`
	Receipts receipts      `json:"receipts"`
}

// Receipts let the cluster tell that it and the shard have the same past, where their positions alone would agree.
type receipts struct {
	// The latest claim that was granted. A copy of the data that was left behind has an earlier one.
	Session uint64 `json:"session"`
	Serial  uint64 `json:"serial"`
	// The last delivery that was taken. A cluster that has gone back gives its number out again at another time.
	Delivery   uint64 `json:"delivery"`
	IssuedAtMs uint64 `json:"issued_at_ms"`
}

func (r *receipts) noteOpened(opened *pb.SessionOpened) {
	if cmp.Or(cmp.Compare(opened.Session, r.Session), cmp.Compare(opened.Serial, r.Serial)) > 0 {
		r.Session, r.Serial = opened.Session, opened.Serial
	}
	if opened.WantsInventory {
		// IssuedAtMs stays, since it tells how many shards to wait for if the restore has to be repeated.
		r.Delivery = 0
	}
}

func (r receipts) message() *pb.Receipts {
	return &pb.Receipts{Session: r.Session, Serial: r.Serial, Delivery: r.Delivery, IssuedAtMs: r.IssuedAtMs}
}

// A voted part awaits its decision.
type voted struct {
	Number         uint64 `json:"number"`
	TransactionKey string `json:"key"`
	Yes            bool   `json:"yes"`
	Detail         []byte `json:"detail"`
	Payload        []byte `json:"payload"`
	Retryable      bool   `json:"retryable,omitempty"`
	// IsWhole is absent from old records, where a detail that fills the limit was almost certainly longer.
	IsWhole bool `json:"whole"`
	// Context is that of its prepare, which only the cluster reads.
	Context []byte `json:"context,omitempty"`
}

func (v voted) vote() *pb.Vote {
	truncated := !v.IsWhole && len(v.Detail) == pb.DetailBytes
	return &pb.Vote{Yes: v.Yes, Detail: v.Detail, Retryable: v.Retryable, Truncated: truncated}
}

// check fails if a delivery with this part's number is about other work. Answering it would vote for, or commit, the
// wrong payload.
func (v voted) check(delivery *pb.Delivery) error {
	prepare, isPrepare := delivery.Step.(*pb.Delivery_Prepare)
	isOtherPayload := isPrepare && v.Yes && !bytes.Equal(prepare.Prepare, v.Payload)
	if v.TransactionKey == delivery.TransactionKey && !isOtherPayload {
		return nil
	}
	return fmt.Errorf("%w: the cluster has lost saved work: part %d belongs to transaction %q here, and to another, %q, in "+
		`the cluster. Keep this shard's data, and see "A shard that is ahead of the cluster" in the operations guide`,
		gavel.ErrQuarantined, v.Number, v.TransactionKey, delivery.TransactionKey)
}

func votedKey(number uint64) string { return fmt.Sprint(votedPrefix, number) }

// openLedger carries on from what the backend holds, which must be nothing or this shard's data.
func openLedger(name string, shard Shard, backend Backend, log *slog.Logger) (*ledger, error) {
	log = logging.Impatient(log).With("shard", name)
	l := &ledger{shard: shard, backend: backend, log: log, voted: map[uint64]voted{}, unsaved: map[string][]byte{}}
	l.writtenOff, l.afterStep = math.MaxUint64, func() error { return nil }
	saved, err := backend.Get(headKey)
	if err != nil {
		return nil, err
	}
	if saved == nil {
		l.head = head{Format: format, Name: name}
	} else if json.Unmarshal(saved, &l.head) != nil || l.head.Format != format {
		return nil, errors.New("its data is damaged, or in a format that needs a newer SDK")
	} else if l.head.Name != name {
		return nil, fmt.Errorf("this data belongs to shard %q; give each shard its own", l.head.Name)
	}
	l.savedHead = l.head
	return l, backend.Scan(votedPrefix, func(_ string, record []byte) error {
		var part voted
		err := json.Unmarshal(record, &part)
		l.voted[part.Number] = part
		return err
	})
}

func (l *ledger) openSession(opened *pb.SessionOpened) error {
	if err := l.head.Fence.Open(opened); err != nil {
		return err
	}
	l.head.Receipts.noteOpened(opened)
	if opened.WrittenOff != nil {
		l.writtenOff = *opened.WrittenOff
	}
	if l.hasAcceptedLoss && opened.Position > l.head.Position {
		l.log.Warn("gavel: carrying on without forgotten deliveries", "lost", opened.Position-l.head.Position)
		l.head.Position = opened.Position
	}
	return nil
}

// receive acts on a message. Nothing is durable, and nothing is answered, until save.
// After a gap, the session must be opened again.
func (l *ledger) receive(message *pb.Deliveries) (gap bool, err error) {
	if !l.head.Fence.Admit(message.Cluster, message.Epoch) {
		l.log.Info("gavel: the fence rejected a message", "epoch", message.Epoch, "fence", l.head.Fence.Epoch)
		return false, nil
	}
	for _, delivery := range message.Items {
		if delivery.Number > l.head.Position+1 {
			return true, nil
		}
		if err := l.take(delivery, message.Epoch); err != nil {
			return false, fmt.Errorf("gavel: transaction %s: %w", delivery.TransactionKey, err)
		}
		if err := l.afterStep(); err != nil {
			return false, err
		}
	}
	return false, l.releaseBelow(message.Floor, message.Epoch)
}

func (l *ledger) take(delivery *pb.Delivery, epoch uint64) error {
	held, isHeld := l.voted[delivery.Part]
	if isHeld {
		if err := held.check(delivery); err != nil {
			return err
		}
	}
	isNew := delivery.Number > l.head.Position
	if isNew {
		l.head.Position = delivery.Number
		l.head.Receipts.Delivery, l.head.Receipts.IssuedAtMs = delivery.Number, delivery.IssuedAtMs
	}
	switch step := delivery.Step.(type) {
	case *pb.Delivery_Prepare:
		if isNew {
			if err := l.prepare(Part{delivery.TransactionKey, step.Prepare, delivery.Part, epoch, delivery.Traceparent}, delivery.Context); err != nil {
				return err
			}
		}
		// A repeat gets the same vote, or none if the part has since been decided.
		if part, ok := l.voted[delivery.Part]; ok {
			l.votesOwed = append(l.votesOwed, &pb.ShardReport_PartVote{Part: part.Number, Vote: part.vote()})
		}
	case *pb.Delivery_Commit:
		if step.Commit && !held.Yes && (isNew || isHeld) {
			if err := l.noteLoss(delivery.Part, delivery.TransactionKey, "the yes that it voted"); err != nil {
				return err
			}
			l.log.Error("gavel: a committed part may be among the data lost; check it", "key", delivery.TransactionKey)
		}
		l.acknowledgementsOwed = append(l.acknowledgementsOwed, delivery.Part)
		return l.decide(delivery.Part, step.Commit, epoch, delivery.Traceparent)
	case *pb.Delivery_Skip_:
	default:
		return errors.New("a delivery is of an unknown kind; upgrade the SDK")
	}
	return nil
}

// noteLoss is called when the data lacks something about a part. It fails unless a person has accepted the loss.
func (l *ledger) noteLoss(part uint64, key, what string) error {
	if part <= l.writtenOff || l.hasAcceptedLoss {
		return nil
	}
	return l.judgeLoss(fmt.Errorf("%w: this data lacks %s in transaction %q, so it is not the copy that the cluster last heard from; "+
		"start the shard on its current data, or accept the loss with %s", gavel.ErrQuarantined, what, key, lossOption))
}

func (l *ledger) prepare(part Part, context []byte) error {
	record := voted{Number: part.Number, TransactionKey: part.TransactionKey, Payload: bytes.Clone(part.Payload), Context: context}
	store := l.store()
	vote, err := l.shard.Prepare(store, part)
	if err := cmp.Or(store.err, err); err != nil {
		return err
	}
	if store.hasOverlongKey {
		vote = No(fmt.Sprintf("the shard cannot store a key of over %d bytes", MaxKeyBytes))
	}
	record.Yes, record.Detail = vote.yes, []byte(vote.detail[:min(len(vote.detail), pb.DetailBytes)])
	record.Retryable, record.IsWhole = vote.retryable, len(vote.detail) <= pb.DetailBytes
	if vote.yes {
		maps.Copy(l.unsaved, store.written)
	} else {
		record.Payload = nil
	}
	l.voted[part.Number] = record
	l.unsaved[votedKey(part.Number)], err = json.Marshal(record)
	return err
}

// decide does nothing unless the part awaits its decision, which it does at most once.
func (l *ledger) decide(number uint64, commit bool, epoch uint64, traceparent string) error {
	record, ok := l.voted[number]
	if !ok {
		return nil
	}
	delete(l.voted, number)
	l.unsaved[votedKey(number)] = nil
	if !record.Yes {
		return nil
	}
	apply, store := l.shard.Abort, l.store()
	if commit {
		apply = l.shard.Commit
	}
	err := apply(store, Part{record.TransactionKey, record.Payload, number, epoch, traceparent})
	maps.Copy(l.unsaved, store.written)
	return cmp.Or(store.err, err)
}

// releaseBelow aborts the parts that the cluster has finished with. Only a shard that has accepted data loss has any.
func (l *ledger) releaseBelow(floor, epoch uint64) error {
	if floor <= l.floor {
		return nil
	}
	l.floor = floor
	var lost []uint64
	for number := range l.voted {
		if number < floor {
			lost = append(lost, number)
		}
	}
	slices.Sort(lost)
	for _, number := range lost {
		if err := l.noteLoss(number, l.voted[number].TransactionKey, "the decision that it acknowledged"); err != nil {
			return err
		}
		l.log.Error("gavel: releasing a part whose decision was lost; check its outcome", "key", l.voted[number].TransactionKey)
		if err := l.decide(number, false, epoch, ""); err != nil {
			return err
		}
	}
	return nil
}

func (l *ledger) store() *Store {
	return &Store{backend: l.backend, unsaved: l.unsaved, written: map[string][]byte{}}
}

// save writes the shard's changes, the fence and the position in one atomic batch, and returns the answers now due.
func (l *ledger) save() (reports []*pb.ShardReport, err error) {
	if l.head != l.savedHead || len(l.unsaved) > 0 {
		if l.unsaved[headKey], err = json.Marshal(l.head); err != nil {
			return nil, err
		}
		if err := l.backend.Write(l.unsaved); err != nil {
			return nil, err
		}
		l.savedHead, l.unsaved = l.head, map[string][]byte{}
	}
	for votes := range slices.Chunk(l.votesOwed, votesPerReport) {
		reports = append(reports, &pb.ShardReport{Position: l.head.Position, Votes: votes})
	}
	for applied := range slices.Chunk(l.acknowledgementsOwed, acknowledgementsPerReport) {
		reports = append(reports, &pb.ShardReport{Position: l.head.Position, Applied: applied})
	}
	for _, report := range reports {
		report.Session, report.Serial = l.head.Receipts.Session, l.head.Receipts.Serial
	}
	l.votesOwed, l.acknowledgementsOwed = nil, nil
	return reports, nil
}

// inventory is what a restored cluster asks for, in one message or more. It is true of the backend once save has returned.
func (l *ledger) inventory() (messages []*pb.Inventory) {
	var held []*pb.Inventory_Held
	longestContext := 1
	for _, part := range l.voted {
		longestContext = max(longestContext, len(part.Context))
		held = append(held, &pb.Inventory_Held{Part: part.Number, TransactionKey: part.TransactionKey, VotedYes: part.Yes, Context: part.Context})
	}
	if len(held) == 0 {
		return []*pb.Inventory{{Highest: l.head.Position}}
	}
	for some := range slices.Chunk(held, max(1, min(heldPerInventory, contextBytesPerInventory/longestContext))) {
		messages = append(messages, &pb.Inventory{Highest: l.head.Position, Held: some, Total: uint64(len(held))})
	}
	return messages
}
