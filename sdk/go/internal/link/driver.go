package link

import (
	"context"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// How many attempts at one address must fail before a participant with no stream logs a warning.
const warnAfterFailures = 3

// How long the calls on a stream that was left, and is not silent, may take to finish there.
const finishCallsWithin = time.Second

// A driver is the goroutine behind a link. It opens and reads streams, as the planner directs.
type driver struct {
	*Link
	planner
	current   *stream
	dialled   map[*attempt]*stream
	greetings chan greeting
}

// A greeting is an attempt's first frame, or nil if its stream has ended without one.
type greeting struct {
	attempt *attempt
	frame   *pb.Replies
}

func (d *driver) run(ctx context.Context) {
	defer d.publish(noStream, pb.Problemf(pb.Code_CODE_INVALID, "the client has been closed; make a new one"))
	defer d.forgetAttempts()
	started := time.Now()
	advance := func() {
		need, hasCallsInFlight := d.currentNeed()
		d.advance(time.Since(started), need, hasCallsInFlight)
	}
	timer := time.NewTimer(0)
	for {
		select {
		case frame := <-d.current.frames:
			advance()
			d.takeFrame(ctx, frame)
		case greeting := <-d.greetings:
			advance()
			d.endAttempt(ctx, greeting.attempt, greeting.frame)
		case <-d.wanted:
			d.noteCall()
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		advance()
		for action, a := d.poll(); action != doNothing; action, a = d.poll() {
			d.perform(ctx, action, a)
		}
		problem := d.problem()
		d.publish(d.current, problem)
		if problem != nil && !problem.IsRetryable() {
			d.tell(ctx, &pb.Reply{Body: &pb.Reply_Problem{Problem: problem}})
		}
		timer.Reset(d.wakeAt() - time.Since(started))
	}
}

func (d *driver) perform(ctx context.Context, action action, a *attempt) {
	switch action {
	case doPing:
		d.current.sendOrClose(nil)
	case doConnect:
		if d.events != nil && d.current == noStream && a.target.failures == warnAfterFailures {
			d.options.Logger.Warn("gavel: still looking for a gateway", "why", d.lastFailure)
		}
		hello := &pb.Hello{ProtocolVersion: pb.Version, Cluster: d.options.Cluster, Zone: d.options.Zone}
		hello.SharesSearch, hello.WantsPieces = d.endpoints.mayHaveSeveral(), d.hasMetSilence
		hello.IsNewcomer = new(!d.options.SkipStreamLimit)
		hello.Identity, hello.AllowsDrill = d.identity.Load(), d.lineage.Load() == 0 && d.endpoints.areAllDrills()
		hello.Lineage = d.leastLineage.Load()
		d.dialled[a] = dial(ctx, a.target.address, d.creds, hello)
		go awaitGreeting(a, d.dialled[a], d.greetings)
	case doCancelAttempt:
		d.dialled[a].close()
		delete(d.dialled, a)
	case doGiveUp:
		d.closeStream()
	}
}

func awaitGreeting(a *attempt, s *stream, greetings chan<- greeting) {
	select {
	case greetings <- greeting{a, <-s.frames}:
	case <-s.ctx.Done():
	}
}

func (d *driver) endAttempt(ctx context.Context, a *attempt, frame *pb.Replies) {
	s, isWanted := d.dialled[a]
	if !isWanted {
		return
	}
	delete(d.dialled, a)
	wasSilent, sharedSearch := d.isSilent(), d.sharesSearch()
	if frame == nil {
		d.failAttempt(a, s.ending)
	} else if why := d.checkLineage(frame); why != nil {
		d.failAttempt(a, why)
	} else if d.takeGreeting(a, frame) {
		old := d.current
		d.current = s
		d.takeFrame(ctx, frame)
		if sharedSearch {
			trySend(old.requests, &pb.Request{Body: &pb.Request_Moved{Moved: &pb.Moved{}}})
		}
		if need, _ := d.currentNeed(); sharedSearch || (old != noStream && !wasSilent && need == needsAnswers) {
			go d.finishCalls(old)
		} else {
			old.close()
		}
		return
	} else if sharedSearch && len(frame.Items) > 0 && frame.Items[0].GetUnavailable() != nil {
		d.current.sendOrClose(&pb.Request{Body: &pb.Request_Reached{Reached: &pb.Reached{Address: a.target.address}}})
	}
	s.close()
}

// finishCalls reads a stream that was left for a while, so that its calls need not be in doubt.
func (l *Link) finishCalls(old *stream) {
	defer old.close()
	time.AfterFunc(finishCallsWithin, old.close)
	for frame := range old.frames {
		for _, reply := range frame.Items {
			l.answer(old, reply)
		}
	}
}

// checkLineage is needed because a gateway of 0.4.0 does not check it, and a Hello may have left before the restored
// cluster's Welcome came.
func (d *driver) checkLineage(frame *pb.Replies) *pb.Problem {
	for _, reply := range frame.Items {
		if welcome := reply.GetWelcome(); welcome != nil && welcome.Lineage < d.leastLineage.Load() {
			return pb.Problemf(pb.Code_CODE_NO_QUORUM,
				"a gateway serves replicas from before the restore that this program has seen; stop them")
		}
	}
	return nil
}

// takeFrame takes the current stream's next frame, or nil if it has ended.
func (d *driver) takeFrame(ctx context.Context, frame *pb.Replies) {
	var why *pb.Problem
	if frame == nil {
		why = d.current.ending
	} else {
		why = d.checkLineage(frame)
	}
	if why != nil {
		d.options.Logger.Debug("gavel: lost the stream", "why", why.Detail)
		d.loseStream(why)
		d.closeStream()
		return
	}
	d.hear(frame)
	for _, reply := range frame.Items {
		if welcome := reply.GetWelcome(); welcome != nil {
			d.options.Cluster, d.options.SkipStreamLimit = welcome.Cluster, true
			d.lineage.Store(welcome.Lineage)
			for least := d.leastLineage.Load(); least < welcome.Lineage; least = d.leastLineage.Load() {
				d.leastLineage.CompareAndSwap(least, welcome.Lineage)
			}
			d.identity.CompareAndSwap(0, welcome.Identity)
		}
	}
	d.publish(d.current, d.problem())
	for _, reply := range frame.Items {
		if reply.Id == 0 {
			d.options.Endpoints = d.endpoints.addresses()
			d.onward.Store(new(d.options))
		}
		if reply.Id == participantID || reply.GetWelcome() != nil {
			d.tell(ctx, reply)
		} else {
			d.answer(d.current, reply)
		}
	}
}

func (d *driver) closeStream() {
	// Closing it wakes its callers, who must by then find that there is no stream.
	d.publish(noStream, d.problem())
	d.current.close()
	d.current = noStream
}

// tell waits for room, so a participant that falls behind slows its stream down.
func (d *driver) tell(ctx context.Context, reply *pb.Reply) {
	if d.events != nil {
		select {
		case d.events <- reply:
		case <-ctx.Done():
		}
	}
}
