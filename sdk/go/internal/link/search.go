package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"gavel/internal/pb"
)

const longestHeadStart = 2 * time.Second

// A search dials replicas until one welcomes it.
type search struct {
	endpoints int
	found     chan *stream
	troubles  chan *pb.Problem // the most telling refusal so far
	cancel    context.CancelFunc
}

// A seeker is a search's goroutine. It dials the next endpoint whenever a dial has failed, or has had its head start.
type seeker struct {
	round
	creds   credentials
	hello   *pb.Hello
	answers chan answer
	// It doubles, since slow dials are more often a crowd than several dead replicas.
	headStart time.Duration
	// Until when the next dial waits for an earlier one. It is zero if the way is clear.
	heldUntil time.Time
	// It is one of a crowd, and has yet to find a replica that cannot be reached.
	mustStandBack bool
}

// newSearch takes over the stream that was in use, if that has been told to wait, and hears it from the start.
// It dials nothing until after the pause.
func newSearch(choices []choice, creds credentials, hello *pb.Hello, p *patience, waiting *answer, pause time.Duration) search {
	ctx, cancel := context.WithCancel(context.Background())
	s := search{len(choices), make(chan *stream), make(chan *pb.Problem), cancel}
	k := &seeker{
		round: newRound(choices, pause), creds: creds, hello: hello, answers: make(chan answer),
		headStart: p.headStart(), mustStandBack: p.isInCrowd,
	}
	if waiting != nil {
		k.takeRefusal(ctx, *waiting)
	}
	go k.run(ctx, s)
	return s
}

func (k *seeker) run(ctx context.Context, s search) {
	var troubles chan *pb.Problem // nil unless there is news, so that a busy driver holds up no dial
	for ctx.Err() == nil {
		k.startDials(ctx)
		select {
		case answer := <-k.answers:
			if answer.problem == nil {
				handOver(ctx, s.found, answer.stream, answer.stream)
				return
			}
			k.takeRefusal(ctx, answer)
			troubles = s.troubles
		case troubles <- k.mostTelling():
			troubles = nil
		case <-k.alarm():
		case <-ctx.Done():
		}
	}
}

func (k *seeker) startDials(ctx context.Context) {
	if !k.isClear() && !k.heldUntil.After(time.Now()) {
		k.heldUntil, k.headStart = time.Time{}, min(2*k.headStart, longestHeadStart)
	}
	for due := k.takeDue(k.isClear()); due != nil; due = k.takeDue(k.isClear()) {
		if due.holdsUpOthers {
			k.heldUntil = time.Now().Add(k.headStart)
		}
		go k.await(ctx, dial(due.endpoint, k.creds, k.hello))
	}
}

func (k *seeker) isClear() bool { return k.heldUntil.IsZero() }

// alarm rings when another dial may be due.
func (k *seeker) alarm() <-chan time.Time {
	times := k.dueTimes(k.isClear())
	if !k.isClear() {
		times = append(times, k.heldUntil)
	}
	if len(times) == 0 {
		return nil
	}
	return time.After(time.Until(slices.MinFunc(times, time.Time.Compare)))
}

func (k *seeker) takeRefusal(ctx context.Context, refusal answer) {
	stop := k.stopAt(refusal.stream.endpoint)
	if stop.holdsUpOthers {
		k.heldUntil = time.Time{}
		if k.mustStandBack && isUnreachable(refusal.problem) {
			// Several are down, so the crowd is that much larger, and those that are left are fewer.
			k.heldUntil, k.mustStandBack = time.Now().Add(Jitter(k.headStart)), false
		}
	}
	if k.noteRefusal(stop, refusal) {
		go k.await(ctx, refusal.stream)
	} else {
		refusal.stream.close()
	}
}

func (k *seeker) await(ctx context.Context, s *stream) {
	handOver(ctx, k.answers, s.nextAnswer(ctx), s)
}

// handOver closes the stream if the search ends first.
func handOver[T any](ctx context.Context, to chan<- T, value T, s *stream) {
	select {
	case to <- value:
	case <-ctx.Done():
		s.close()
	}
}

// Sleep waits for about that long, so that crowds spread out. It returns false if the context ends first.
func Sleep(ctx context.Context, about time.Duration) bool {
	select {
	case <-time.After(Jitter(about)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Jitter is from half to one and a half times that long.
func Jitter(about time.Duration) time.Duration { return about/2 + rand.N(about) }
