// Package shard makes your data take part in transactions. Implement [Shard], and run it with a [Server].
//
// The server saves your writes in one atomic batch with the fence and its place in the stream of deliveries. So each of
// your three methods takes effect exactly once for a part, through any crash, repeat or failover.
package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/pb"
	"gavel.example/gavel.git/sdk/go/internal/session"
)

const (
	eventsPerBatch = 256
	// How long votes may wait for the rest of their batch. Behind slow steps, a burst would otherwise time out as a whole.
	answerWithin = 50 * time.Millisecond
)

// A Shard is your logic. Calls come one at a time, in log order. An error stops the server, and nothing of that call is
// saved. Only what goes through the [Store] is covered by the promise of exactly one effect.
type Shard interface {
	// Prepare votes on a part. After a yes, Commit must be able to succeed whatever else is prepared, so reserve what it
	// needs. After a no, the call's writes are discarded and nothing more is heard of the part.
	// A payload that makes no sense deserves a no, not an error.
	Prepare(*Store, Part) (Vote, error)
	// Commit carries out a part that Prepare voted for.
	Commit(*Store, Part) error
	// Abort releases a part that Prepare voted for.
	Abort(*Store, Part) error
}

// A Part is this shard's share of a transaction.
type Part struct {
	TransactionKey string
	Payload        []byte
	// Number names the part on this shard, and grows in log order.
	Number uint64
	// Epoch is that of the message that is being acted on.
	Epoch uint64
	// Traceparent is the W3C traceparent that the transaction was submitted with, or else empty.
	Traceparent string
}

// A Vote comes from [Yes], [No] or [NotNow]. The client sees up to 4 KiB of its result or reason, and is told if
// there was more.
type Vote struct {
	yes       bool
	detail    string
	retryable bool
}

// Yes promises that the part can be committed, whatever happens.
func Yes(result []byte) Vote { return Vote{yes: true, detail: string(result)} }

// No aborts the transaction.
func No(reason string) Vote { return Vote{detail: reason} }

// NotNow is a no whose cause will pass. It aborts the transaction too, and tells the client to try a new key.
func NotNow(reason string) Vote { return Vote{detail: reason, retryable: true} }

// A Server connects a shard to a cluster.
type Server struct {
	gavel.Options
	// Name is what transactions call this shard.
	Name    string
	Shard   Shard
	Backend Backend
	// AcceptDataLoss ends a quarantine by carrying on without what the backend has forgotten.
	// Only a person should decide that. It is the word that ends the text of [gavel.ErrQuarantined], and covers no
	// other loss. With any word, a restored cluster is told not to settle its doubts by this data.
	AcceptDataLoss string

	// The cluster has opened a session in this run, which it does not for a backend that has lost anything.
	isConfirmed atomic.Bool
}

// ErrUnconfirmed is the answer to a read until the cluster has accepted the backend, which may hold old data, and
// again once [Server.Run] has returned.
var ErrUnconfirmed = errors.New("gavel: the cluster has not confirmed that this shard's data is current; try again")

// Get reads one of the shard's keys as last saved, or nil. It is safe while the server runs. See [ErrUnconfirmed].
func (s *Server) Get(key string) ([]byte, error) {
	if !s.isConfirmed.Load() {
		return nil, ErrUnconfirmed
	}
	return s.Backend.Get(userPrefix + key)
}

// Scan visits the shard's keys that start with the prefix, as last saved. It is as safe as [Server.Get].
func (s *Server) Scan(prefix string, visit func(key string, value []byte) error) error {
	if !s.isConfirmed.Load() {
		return ErrUnconfirmed
	}
	return s.Backend.Scan(userPrefix+prefix, func(key string, value []byte) error {
		return visit(key[len(userPrefix):], value)
	})
}

// Run serves until the context ends, and then returns nil, or until it cannot go on: see [gavel.ErrReplaced] and
// [gavel.ErrQuarantined]. Stopping at any moment is safe, and a later Run carries on from what was saved.
func (s *Server) Run(ctx context.Context) error {
	if s.Name == "" || s.Shard == nil || s.Backend == nil {
		return errors.New("gavel: a shard's server needs a Name, a Shard and a Backend")
	}
	ledger, err := openLedger(s.Name, s.Shard, s.Backend, s.Logger)
	if err != nil {
		return fmt.Errorf("gavel: opening shard %s: %w", s.Name, err)
	}
	ledger.acceptedWord = s.AcceptDataLoss
	if err := s.serve(ctx, ledger, false); !errors.Is(err, errMustDeclareLoss) {
		return err
	}
	return s.serve(ctx, ledger, true)
}

func (s *Server) serve(ctx context.Context, ledger *ledger, declaresLoss bool) error {
	options := link.Options(s.Options)
	// A shard that has joined before is no newcomer, and transactions may be waiting for it.
	options.SkipStreamLimit = options.SkipStreamLimit || ledger.head.Fence.Cluster != ""
	l, err := link.ForParticipant(options)
	if err != nil {
		return err
	}
	defer l.Close()
	defer s.isConfirmed.Store(false)
	c := &clerk{link: l, ledger: ledger, claimant: session.NewClaimant(s.Name), declaresLoss: declaresLoss}
	ledger.afterStep = c.reportIfDue
	for {
		select {
		case event := <-l.Events():
			if err := c.process(event); err != nil {
				s.isConfirmed.Store(false)
				if !errors.Is(err, errMustDeclareLoss) {
					s.reportStop(ctx, err)
				}
				return err
			}
			s.isConfirmed.Store(c.hasOpened)
		case <-ctx.Done():
			return nil
		}
	}
}

// reportStop tells the cluster of an error that is the shard's own. A shard must stop soon, even if nobody can be told.
func (s *Server) reportStop(ctx context.Context, why error) {
	var refusal *gavel.Error
	if errors.Is(why, gavel.ErrReplaced) || errors.Is(why, gavel.ErrQuarantined) || errors.As(why, &refusal) {
		return
	}
	client, err := gavel.NewClient(s.Options)
	if err != nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = client.ReportTrouble(ctx, s.Name, "it has stopped: "+why.Error())
}

// A clerk carries messages between a link and a ledger.
type clerk struct {
	link          *link.Link
	ledger        *ledger
	claimant      *session.Claimant
	declaresLoss  bool
	hasOpened     bool
	mustClaim     bool
	owesInventory bool
	// The cluster judges the shard's past by its latest claim, so work from an earlier stream would escape the check.
	// None is taken until that claim is granted, which brings all that still stands.
	awaitsGrant bool
	reportAt    time.Time
}

// process acts on an event and on those that wait behind it, saves the result, and only then answers.
func (c *clerk) process(first *pb.Reply) error {
	c.reportAt = time.Now().Add(answerWithin)
	err := c.take(first)
	for taken := 1; err == nil && taken < eventsPerBatch && len(c.link.Events()) > 0; taken++ {
		err = c.take(<-c.link.Events())
	}
	if err != nil {
		return err
	}
	if err := c.report(); err != nil {
		return err
	}
	if c.owesInventory {
		c.owesInventory = false
		for _, message := range c.ledger.inventory() {
			c.link.Send(&pb.Request{Body: &pb.Request_Inventory{Inventory: message}})
		}
	}
	if c.mustClaim {
		c.mustClaim, c.awaitsGrant = false, true
		c.link.Send(&pb.Request{Body: &pb.Request_OpenShard{OpenShard: &pb.OpenShard{
			Claim:          c.claimant.Claim(c.ledger.head.Fence),
			Position:       c.ledger.head.Position,
			Cluster:        c.ledger.head.Fence.Cluster,
			AcceptDataLoss: c.declaresLoss,
			Receipts:       c.ledger.head.Receipts.message(),
		}}})
	}
	return nil
}

func (c *clerk) reportIfDue() error {
	if time.Now().Before(c.reportAt) {
		return nil
	}
	return c.report()
}

func (c *clerk) report() error {
	reports, err := c.ledger.save()
	if err != nil {
		return fmt.Errorf("gavel: saving the shard's data: %w", err)
	}
	for _, report := range reports {
		c.link.Send(&pb.Request{Body: &pb.Request_ShardReport{ShardReport: report}})
	}
	c.reportAt = time.Now().Add(answerWithin)
	return nil
}

func (c *clerk) take(event *pb.Reply) (err error) {
	mustClaim := false
	switch body := event.Body.(type) {
	case *pb.Reply_Welcome:
		mustClaim = true
	case *pb.Reply_Problem:
		err = session.Error(body.Problem)
	case *pb.Reply_SessionOpened:
		if err := c.claimant.Opened(body.SessionOpened); err != nil {
			return err
		}
		// A backup cannot show that a disk has lost what came after it, so there may have been no quarantine.
		if body.SessionOpened.WantsInventory && !c.declaresLoss && c.ledger.acceptedWord != "" {
			return errMustDeclareLoss
		}
		c.hasOpened = true
		c.awaitsGrant = c.awaitsGrant && !c.claimant.IsLatest(body.SessionOpened)
		c.owesInventory = body.SessionOpened.WantsInventory
		err = c.ledger.openSession(body.SessionOpened)
	case *pb.Reply_SessionRefused:
		mustClaim, err = c.claimant.Refused(body.SessionRefused)
		if errors.Is(err, gavel.ErrQuarantined) && !c.declaresLoss {
			return cmp.Or(c.ledger.judgeLoss(err), errMustDeclareLoss)
		}
	case *pb.Reply_Deliveries:
		deliveries := body.Deliveries
		if c.awaitsGrant {
			deliveries = &pb.Deliveries{Cluster: deliveries.Cluster, Epoch: deliveries.Epoch}
		}
		mustClaim, err = c.ledger.receive(deliveries)
	}
	c.mustClaim = c.mustClaim || mustClaim
	return err
}
