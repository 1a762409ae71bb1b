// Package link keeps one stream to one gateway at a time, and moves it when another would serve it better.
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
	events chan *pb.Reply
	wanted chan struct{} // tells the driver that somebody has begun to wait
	cancel context.CancelFunc
	done   chan struct{}
	lastID atomic.Uint64
	onward atomic.Pointer[Options]

	mu      sync.Mutex
	stream  *stream
	trouble *pb.Problem   // why calls cannot be sent, if they cannot
	changed chan struct{} // closed and replaced when they can, or never will
	calls   map[uint64]chan *pb.Reply
	held    int // how many calls are waiting for a gateway that serves
}

// ForClient starts connecting a link that carries calls.
func ForClient(options Options) (*Link, error) { return open(options, nil) }

// ForParticipant starts connecting a link for a shard or a worker, which must keep reading Events.
func ForParticipant(options Options) (*Link, error) {
	return open(options, make(chan *pb.Reply, maxUnreadEvents))
}

func open(options Options, events chan *pb.Reply) (*Link, error) {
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
		trouble: pb.Problemf(pb.Code_CODE_NO_QUORUM, "no gateway has answered yet; check the endpoints"),
		changed: make(chan struct{}),
		calls:   map[uint64]chan *pb.Reply{},
	}
	l.lastID.Store(participantID)
	l.onward.Store(&options)
	known := newEndpoints(options.Endpoints, !options.FixedEndpoints)
	plan := planner{endpoints: known, options: options, lastFailure: l.trouble.Detail}
	go func() {
		defer close(l.done)
		(&driver{Link: l, planner: plan, creds: creds}).run(ctx)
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

// Events delivers what the participant hears, in order. After a Welcome, the gateway knows nothing of it.
func (l *Link) Events() <-chan *pb.Reply { return l.events }

// Send passes on a participant's message. It is either sent or followed by a Welcome, never just dropped.
func (l *Link) Send(request *pb.Request) {
	request.Id = participantID
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stream.sendOrClose(request)
}

// Call waits for a gateway that serves, sends one request and waits for its reply.
// Once the request is on its way, the only problem that the link itself reports is outcome_unknown.
func (l *Link) Call(ctx context.Context, build func() *pb.Request) (*pb.Reply, *pb.Problem) {
	id := l.lastID.Add(1)
	defer l.forget(id)
	answer, problem := l.place(ctx, id, build)
	if problem != nil {
		return nil, problem
	}
	why := "the gateway was lost before it answered"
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

func (l *Link) forget(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.calls, id)
}

func (l *Link) place(ctx context.Context, id uint64, build func() *pb.Request) (<-chan *pb.Reply, *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case l.wanted <- struct{}{}:
	default:
	}
	for l.trouble.IsRetryable() && ctx.Err() == nil {
		changed := l.changed
		l.held++
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mu.Lock()
		l.held--
	}
	if l.trouble != nil {
		return nil, l.trouble
	} else if ctx.Err() != nil {
		return nil, pb.Problemf(pb.Code_CODE_NO_QUORUM, "the context ended before the request was sent")
	}
	request := build()
	request.Id = id
	if len(l.calls) >= maxCalls || !l.stream.send(request) {
		return nil, pb.Problemf(pb.Code_CODE_OVERLOADED, "this client has too many calls in flight; send fewer")
	}
	l.calls[id] = make(chan *pb.Reply, 1)
	return l.calls[id], nil
}

func (l *Link) answer(reply *pb.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if caller, ok := l.calls[reply.Id]; ok {
		delete(l.calls, reply.Id)
		caller <- reply
	}
}

func (l *Link) currentNeed() need {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events != nil {
		return needsDeliveries
	} else if l.held+len(l.calls) > 0 {
		return needsAnswers
	}
	return needsNothing
}

// setTrouble says why calls cannot be sent, or with nil that they can.
func (l *Link) setTrouble(trouble *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trouble.IsRetryable() && !trouble.IsRetryable() {
		close(l.changed)
		l.changed = make(chan struct{})
	}
	l.trouble = trouble
}

// switchTo makes a stream current, or none, and fails the calls in flight. New ones get the trouble until that is lifted.
func (l *Link) switchTo(s *stream, trouble *pb.Problem) {
	l.setTrouble(trouble)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stream = s
	for _, caller := range l.calls {
		close(caller)
	}
	clear(l.calls)
}
