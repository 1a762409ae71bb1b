package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/completing"
	"gavel.example/gavel.git/sdk/go/internal/link"
	"gavel.example/gavel.git/sdk/go/internal/logging"
	"gavel.example/gavel.git/sdk/go/internal/pb"
	"gavel.example/gavel.git/sdk/go/internal/session"
)

const (
	heartbeatsPerLease = 5
	endingsPerReport   = pb.FrameBytes / pb.ResultBytes / 2
	// How long an idle worker that is shutting down waits for a cluster that does not answer.
	farewellWait = 2 * time.Second
	// How much longer it then gives its last words to get out.
	lastWordsWait = 250 * time.Millisecond
)

// A shift is a running worker: its session, its handlers, its heartbeat and its orderly end.
// One goroutine owns it, and handlers reach it only through finished.
type shift struct {
	*Worker
	link     *link.Link
	client   func() *gavel.Client
	log      *slog.Logger
	claimant *session.Claimant
	docket   docket
	slots    uint32
	// Whether the latest claim has been granted.
	isOpen    bool
	lease     time.Duration
	heartbeat *time.Ticker
	// The parent of the handlers' contexts.
	jobs       context.Context
	cancelJobs context.CancelCauseFunc
	running    int
	finished   chan finished
}

type finished struct {
	task   *task
	ending *pb.WorkerReport_Ending
}

func newShift(w *Worker, l *link.Link, client func() *gavel.Client) *shift {
	return &shift{
		Worker:    w,
		link:      l,
		client:    client,
		log:       logging.Impatient(w.Logger),
		claimant:  session.NewDatedClaimant(cmp.Or(w.Name, fmt.Sprintf("worker-%016x", rand.Uint64()))),
		slots:     cmp.Or(w.Slots, 1),
		heartbeat: time.NewTicker(time.Second),
		finished:  make(chan finished),
	}
}

func (s *shift) run(ctx context.Context) error {
	s.jobs, s.cancelJobs = context.WithCancelCause(context.WithoutCancel(ctx))
	defer func() {
		s.cancelJobs(nil)
		s.link.Close()
		for range s.running {
			<-s.finished
		}
	}()
	for ctx.Err() == nil {
		if err := s.step(ctx); err != nil {
			return err
		}
	}
	return s.windDown()
}

func (s *shift) windDown() error {
	s.slots = 0
	s.claim()
	if isOver, err := s.drain(s.Grace); isOver {
		return err
	}
	s.cancelJobs(errStopping)
	s.refuseAnnounced()
	// One that is slow to stop keeps its job, or that job and its key's next would run beside it.
	for s.running > 0 {
		if err := s.step(context.Background()); err != nil {
			return err
		}
	}
	if isOver, err := s.drain(farewellWait); isOver {
		return err
	}
	s.sayGoodbye()
	return nil
}

// refuseAnnounced gives back the jobs that are on their way, once the grace is over. They may not arrive in time.
func (s *shift) refuseAnnounced() {
	if s.jobs.Err() != nil {
		s.takeStops(slices.Sorted(maps.Keys(s.docket.announced)), false)
	}
}

// drain waits until every job has been reported, and closes the session, unless the limit comes first. Zero is no limit.
func (s *shift) drain(limit time.Duration) (isOver bool, err error) {
	ctx := context.Background()
	if limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	for lastBusy := time.Now(); ctx.Err() == nil; {
		if s.running > 0 || !s.docket.isClear() {
			lastBusy = time.Now()
		} else if s.isOpen || time.Since(lastBusy) > farewellWait {
			s.sayGoodbye()
			return true, nil
		}
		if err := s.step(ctx); err != nil {
			return true, err
		}
	}
	return false, nil
}

// sayGoodbye closes the session. If the message is lost, the lease does that instead.
func (s *shift) sayGoodbye() {
	wait := farewellWait
	if !s.isOpen {
		// The grant that would announce more jobs may be behind them on a slow link.
		s.report(s.docket.unsettled()...)
		s.report(s.docket.unseen(cmp.Or(s.Slots, 1))...)
		wait = lastWordsWait
	}
	s.docket.close()
	s.send(&pb.WorkerReport{Goodbye: true})
	for timeout := time.After(wait); ; {
		select {
		case event := <-s.link.Events():
			if event.GetSessionRefused() != nil {
				return
			}
		case <-timeout:
			return
		}
	}
}

// step waits for one thing to happen, and deals with it.
func (s *shift) step(ctx context.Context) error {
	select {
	case event := <-s.link.Events():
		return s.take(event)
	case done := <-s.finished:
		s.running--
		if s.docket.finish(done.task, done.ending) {
			s.report(done.ending)
		}
	case <-s.heartbeat.C:
		if s.claimant.IsContested() {
			s.claim()
		}
		s.send(&pb.WorkerReport{})
		s.report(s.docket.overrun(s.lease)...)
	case <-ctx.Done():
	}
	return nil
}

func (s *shift) take(event *pb.Reply) error {
	switch body := event.Body.(type) {
	case *pb.Reply_Welcome:
		s.docket.isInvited = body.Welcome.InvitesToEndAttempts
		s.claim()
	case *pb.Reply_Problem:
		return session.Error(body.Problem)
	case *pb.Reply_SessionOpened:
		opened := body.SessionOpened
		if err := s.claimant.Opened(opened); err != nil {
			return err
		}
		if err := s.docket.open(opened); err != nil {
			return err
		}
		s.isOpen = s.isOpen || s.claimant.IsLatest(opened)
		s.heartbeat.Reset(time.Duration(max(opened.LeaseMs/heartbeatsPerLease, 1)) * time.Millisecond)
		s.lease = millis(opened.LeaseMs)
		s.report(s.docket.unsettled()...)
		// A replica that has yet to apply the raise drops a declaration, and its grant invites again.
		s.takeStops(opened.Stop, opened.InvitesToEndAttempts && s.claimant.IsLatest(opened))
		s.refuseAnnounced()
	case *pb.Reply_SessionRefused:
		again, err := s.claimant.Refused(body.SessionRefused)
		if again {
			if body.SessionRefused.Reason != pb.SessionRefused_REASON_CHALLENGED {
				s.docket.close()
			}
			s.claim()
		}
		return err
	case *pb.Reply_Assignments:
		tasks, gap := s.docket.receive(body.Assignments)
		if gap {
			s.claim()
		} else if s.docket.admits(body.Assignments) {
			s.takeStops(body.Assignments.Stop, body.Assignments.InvitesToEndAttempts && !s.docket.isInvited)
		}
		for _, task := range tasks {
			s.start(task)
		}
	}
	return nil
}

// takeStops obeys a message's stops, and answers its invitation to receive them.
func (s *shift) takeStops(stops []uint64, invites bool) {
	endings, mustClaim := s.docket.interrupt(stops)
	s.report(endings...)
	if invites {
		s.docket.isInvited, mustClaim = true, true
	}
	if mustClaim {
		s.claim()
	}
}

func millis(count uint64) time.Duration {
	return time.Duration(min(count, uint64(forEver/time.Millisecond))) * time.Millisecond
}

func (s *shift) claim() {
	s.isOpen = false
	queues := slices.Sorted(maps.Keys(s.handlers))
	open := &pb.OpenWorker{Claim: s.claimant.Claim(s.docket.fence), Queues: queues, Slots: s.slots, Received: s.docket.received()}
	open.EndsAttempts = s.docket.isInvited
	s.link.Send(&pb.Request{Body: &pb.Request_OpenWorker{OpenWorker: open}})
}

func (s *shift) report(endings ...*pb.WorkerReport_Ending) {
	for some := range slices.Chunk(endings, endingsPerReport) {
		s.send(&pb.WorkerReport{Endings: some})
	}
}

func (s *shift) send(report *pb.WorkerReport) {
	s.link.Send(&pb.Request{Body: &pb.Request_WorkerReport{WorkerReport: report}})
}

func (s *shift) start(t *task) {
	if s.jobs.Err() != nil {
		t.ending = ending(t.Number, nil, marked{errStopping, notStarted})
		s.report(t.ending)
		return
	}
	ctx, cancel := context.WithCancelCause(s.jobs)
	stop, arrived := func() { cancel(errStopped) }, time.Now()
	t.stop = stop
	s.running++
	attempt := &Attempt{
		Key: t.JobKey, Queue: t.Queue, Number: t.Attempt, Token: t.Token, Epoch: t.epoch, Traceparent: t.Traceparent,
		client: s.client, stands: ctx, clock: &t.clock,
	}
	go func() {
		if ctx.Err() != nil || (t.TimeoutMs > 0 && time.Since(arrived) >= millis(t.StartWithinMs)) {
			why := cmp.Or(context.Cause(ctx), errTooLate)
			cancel(nil)
			s.finished <- finished{t, ending(t.Number, nil, marked{why, notStarted})}
			return
		}
		var result []byte
		completion := completing.Register(ctx, t.JobKey, t.Token)
		err := errors.New("the handler ended its goroutine")
		defer func() {
			if panicked := recover(); panicked != nil {
				err = fmt.Errorf("panic: %v\n%s", panicked, debug.Stack())
			}
			isMissing, mayCommit := completion.Conclude()
			err = withCompletion(err, isMissing, mayCommit)
			// Whatever it returns, it may have left its work half done.
			switch context.Cause(ctx) {
			case errStopping:
				err = marked{errStopping, handedBack}
			case errStopped:
				err = marked{errStopped, stopped}
			}
			_, isSnoozed := find[snooze](err)
			hasFailed := err != nil && !isSnoozed && ctx.Err() == nil
			cancel(nil)
			s.finished <- finished{t, ending(t.Number, result, err)}
			if hasFailed {
				s.log.Warn("gavel: an attempt failed", "job", t.JobKey, "attempt", t.Attempt, "error", err)
			}
		}()
		if t.TimeoutMs > 0 {
			defer t.clock.start(millis(t.TimeoutMs), stop)()
		}
		result, err = within(ctx, s.hooks, s.handlers[t.Queue], attempt, t.Payload)
	}()
}
