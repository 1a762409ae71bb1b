// Package link keeps one stream to one gateway at a time, and moves it when another would serve it better.
//
// A link never repeats a message. When it moves, it fails the calls that the old stream will not answer and tells
// its participant, and they decide what to send again.
package link

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	// Hello has the id 0, and calls have those after this.
	participantID   = 1
	maxUnreadEvents = 256
	maxCalls        = 1 << 17
)

// ErrRefused matches the error of a call that failed because its whole link was refused, and so through no fault of its own.
var ErrRefused = errors.New("gavel: the connection was refused")

// A Link carries the calls of a client, or the messages of one shard or worker.
type Link struct {
	creds    credentials
	events   chan *pb.Reply
	wanted   chan struct{} // tells the driver that somebody has begun to wait
	cancel   context.CancelFunc
	running  sync.WaitGroup
	onward   atomic.Pointer[Options]
	lineage  atomic.Uint64 // that of the latest Welcome
	identity atomic.Uint64 // the first that a Welcome stated
	// The highest that has welcomed it, or the link that it shares this with.
	leastLineage *atomic.Uint64

	mu      sync.Mutex
	stream  *stream
	trouble *pb.Problem   // why calls cannot be sent, if they cannot
	changed chan struct{} // closed and replaced when they can, or never will
	lastID  uint64
	calls   map[callID]chan *pb.Reply
	held    int // how many calls are waiting for a gateway that serves
}

// A callID includes the stream, because only the gateway that was sent a call can say what became of it.
type callID struct {
	stream *stream
	id     uint64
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
	return start(options, creds, 0, new(atomic.Uint64), events), nil
}

// NewClient makes a *gavel.Client of a link. Package gavel sets it, so that its own API need not name a Link.
var NewClient func(*Link) any

// ForOwnCalls starts a link for a participant's calls. It has what this one has learned, and shares its credentials,
// whose last good contents stand while their files are being replaced.
func (l *Link) ForOwnCalls() *Link {
	return start(*l.onward.Load(), l.creds, l.identity.Load(), l.leastLineage, nil)
}

// Greeting returns what gateways have said of their cluster. Until one has served, the name or the lineage is missing.
func (l *Link) Greeting() (cluster string, identity, lineage uint64) {
	return l.onward.Load().Cluster, l.identity.Load(), l.lineage.Load()
}

func start(options Options, creds credentials, identity uint64, leastLineage *atomic.Uint64, events chan *pb.Reply) *Link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Link{
		creds:   creds,
		events:  events,
		wanted:  make(chan struct{}, 1),
		cancel:  cancel,
		stream:  noStream,
		trouble: pb.Problemf(pb.Code_CODE_NO_QUORUM, "no gateway has answered yet; check the endpoints"),
		changed: make(chan struct{}),
		lastID:  participantID,
		calls:   map[callID]chan *pb.Reply{},
	}
	l.onward.Store(&options)
	l.identity.Store(identity)
	l.leastLineage = leastLineage
	known := newEndpoints(options.Endpoints, !options.FixedEndpoints)
	plan := planner{endpoints: known, options: options, stream: closed, lastFailure: l.trouble.Detail}
	d := driver{Link: l, planner: plan, current: noStream, dialled: map[*attempt]*stream{}, greetings: make(chan greeting)}
	l.running.Go(func() { d.run(ctx) })
	return l
}

// Close ends every stream, and fails the calls in flight.
func (l *Link) Close() {
	l.cancel()
	l.running.Wait()
}

// Events delivers what the participant hears, in order. After a Welcome, the gateway knows nothing of it.
func (l *Link) Events() <-chan *pb.Reply { return l.events }

// Send passes on a participant's message. It is either sent or followed by a Welcome, never just dropped.
func (l *Link) Send(request *pb.Request) {
	request.Id = participantID
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stream.sendOrClose(request)
}

// Sent is a request that is on its way. It must be awaited.
type Sent struct {
	callID
	link   *Link
	answer chan *pb.Reply
}

// Await waits for the reply. If there is none in time, it gives one with the problem outcome_unknown.
func (s Sent) Await(ctx context.Context) *pb.Reply {
	var why string
	select {
	case reply := <-s.answer:
		return reply
	case <-s.stream.ctx.Done():
		why = "the gateway was lost before it answered"
	case <-ctx.Done():
		why = "the wait ended with no answer"
	}
	unknown := pb.Problemf(pb.Code_CODE_OUTCOME_UNKNOWN, "%s; try again with the same key", why)
	s.link.answer(s.stream, &pb.Reply{Id: s.id, Body: &pb.Reply_Problem{Problem: unknown}})
	return <-s.answer
}

// Call waits for a gateway that serves, and sends one request. A problem means that it was not sent.
func (l *Link) Call(ctx context.Context, build func(lineage uint64) *pb.Request) (Sent, *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	trySend(l.wanted, struct{}{})
	for holdsCalls(l.trouble) && ctx.Err() == nil {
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
		return Sent{}, l.trouble
	} else if ctx.Err() != nil {
		return Sent{}, pb.Problemf(pb.Code_CODE_NO_QUORUM, "the context ended before the request was sent")
	}
	l.lastID++
	request := build(l.lineage.Load())
	request.Id = l.lastID
	if len(l.calls) >= maxCalls || !trySend(l.stream.requests, request) {
		return Sent{}, pb.Problemf(pb.Code_CODE_OVERLOADED, "this client has too many calls in flight; send fewer")
	}
	sent := Sent{callID{l.stream, request.Id}, l, make(chan *pb.Reply, 1)}
	l.calls[sent.callID] = sent.answer
	return sent, nil
}

// answer ends a call with the first reply that it is given.
func (l *Link) answer(from *stream, reply *pb.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := callID{from, reply.Id}
	if caller, ok := l.calls[id]; ok {
		delete(l.calls, id)
		caller <- reply
	}
}

func (l *Link) currentNeed() (_ need, hasCallsInFlight bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events != nil {
		return needsDeliveries, false
	} else if l.held+len(l.calls) > 0 {
		return needsAnswers, len(l.calls) > 0
	}
	return needsNothing, false
}

// holdsCalls reports whether calls wait for this trouble to pass. They do not once every gateway has refused the link.
func holdsCalls(trouble *pb.Problem) bool { return trouble.IsRetryable() && !trouble.HoldsEverywhere }

// publish says which stream is current, and why calls cannot be sent, if they cannot.
func (l *Link) publish(s *stream, trouble *pb.Problem) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if holdsCalls(l.trouble) && !holdsCalls(trouble) {
		close(l.changed)
		l.changed = make(chan struct{})
	}
	l.stream = s
	l.trouble = trouble
}
