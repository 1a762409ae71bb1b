// Package link keeps one stream to one live replica, and moves it when that replica fails.
//
// A link never repeats a message. When it moves, it fails the calls in flight and tells its participant,
// and they decide what to send again.
package link

import (
	"context"
	"sync"
	"sync/atomic"

	"gavel/internal/pb"
)

const (
	// Hello has the id 0, and calls have those after this.
	participantID   = 1
	maxUnreadEvents = 256
	maxCalls        = 1 << 17
)

// A Link carries the calls of a client, or the messages of one shard or worker.
type Link struct {
	events chan Event
	wanted chan struct{} // tells the driver that somebody has begun to wait
	cancel context.CancelFunc
	done   chan struct{}
	onward atomic.Pointer[Options]

	mu      sync.Mutex
	stream  *stream
	trouble *pb.Problem   // why there is no stream
	changed chan struct{} // closed and replaced when either of those changes
	lastID  uint64
	// A call stays here when its caller stops waiting, or a run of impatient callers would never notice a silence.
	calls map[uint64]chan *pb.Reply
}

// An Event is what a participant hears. A Welcome means that there is a new stream, which knows nothing of it.
type Event struct {
	*pb.Reply
	// Late marks a reply from a stream that was given up. Only its work and its epoch still matter.
	Late bool
}

// ForClient starts connecting a link that carries calls.
func ForClient(options Options) (*Link, error) { return open(options, nil) }

// ForParticipant starts connecting a link for a shard or a worker, which must keep reading Events.
func ForParticipant(options Options) (*Link, error) {
	return open(options, make(chan Event, maxUnreadEvents))
}

func open(options Options, events chan Event) (*Link, error) {
	creds, err := newCredentials(options)
	if err != nil {
		return nil, err
	}
	options, err = options.complete(creds.ca != nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &Link{
		events:  events,
		wanted:  make(chan struct{}, 1),
		cancel:  cancel,
		done:    make(chan struct{}),
		trouble: pb.Problemf(pb.Code_CODE_NO_QUORUM, "no replica has answered yet; check the endpoints"),
		changed: make(chan struct{}),
		lastID:  participantID,
		calls:   map[uint64]chan *pb.Reply{},
	}
	l.onward.Store(&options)
	go func() {
		defer close(l.done)
		newDriver(l, options, creds).run(ctx)
	}()
	return l, nil
}

// Close ends every stream, and fails the calls in flight.
func (l *Link) Close() {
	l.cancel()
	<-l.done
}

// Onward returns the options for another link to the same cluster, with what this one has learned.
func (l *Link) Onward() Options { return *l.onward.Load() }

// Events delivers what the participant hears, in order.
func (l *Link) Events() <-chan Event { return l.events }

// Send passes on a participant's message. It is either sent or followed by a new stream, never just dropped.
func (l *Link) Send(request *pb.Request) {
	request.Id = participantID
	l.mu.Lock()
	s := l.stream
	l.mu.Unlock()
	if s != nil && !s.send(request) {
		s.close()
	}
}

// Call waits for a stream, sends one request and waits for its reply.
// Once the request is on its way, the only problem that the link itself reports is outcome_unknown.
func (l *Link) Call(ctx context.Context, build func() *pb.Request) (*pb.Reply, *pb.Problem) {
	answer, problem := l.place(ctx, build)
	if problem != nil {
		return nil, problem
	}
	why := "the replica was lost before it answered"
	select {
	case reply, ok := <-answer:
		if ok {
			return reply, reply.GetProblem()
		}
	case <-ctx.Done():
		why = "the wait ended with no answer"
	}
	return nil, pb.Problemf(pb.Code_CODE_OUTCOME_UNKNOWN, "%s; try again with the same key", why)
}

func (l *Link) place(ctx context.Context, build func() *pb.Request) (<-chan *pb.Reply, *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.stream == nil {
		if ctx.Err() != nil || !l.trouble.IsRetryable() {
			return nil, l.trouble
		}
		l.wake()
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	if ctx.Err() != nil {
		return nil, pb.Problemf(pb.Code_CODE_NO_QUORUM, "the context ended before the request was sent")
	}
	l.lastID++
	request := build()
	request.Id = l.lastID
	if len(l.calls) >= maxCalls || !l.stream.send(request) {
		return nil, pb.Problemf(pb.Code_CODE_OVERLOADED, "this client has too many calls in flight; send fewer")
	}
	if len(l.calls) == 0 {
		l.wake()
	}
	l.calls[l.lastID] = make(chan *pb.Reply, 1)
	return l.calls[l.lastID], nil
}

func (l *Link) wake() {
	select {
	case l.wanted <- struct{}{}:
	default:
	}
}

func (l *Link) answer(reply *pb.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if caller, ok := l.calls[reply.Id]; ok {
		delete(l.calls, reply.Id)
		caller <- reply
	}
}

func (l *Link) hasCalls() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.calls) > 0
}

// isOwed reports whether the replica owes this link an answer or a sign of life.
func (l *Link) isOwed() bool { return l.events != nil || l.hasCalls() }

// switchTo makes a stream current, or else says why there is none. Either way the calls in flight have lost theirs.
func (l *Link) switchTo(s *stream, trouble *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stream, l.trouble = s, trouble
	for _, caller := range l.calls {
		close(caller)
	}
	clear(l.calls)
	close(l.changed)
	l.changed = make(chan struct{})
}
