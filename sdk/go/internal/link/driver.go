package link

import (
	"context"
	"time"

	"gavel/internal/pb"
)

// How many attempts at one address must fail before a participant with no stream logs a warning.
const warnAfterFailures = 3

// How long the calls on a stream that was left, and is not silent, may take to finish there.
const finishCallsWithin = time.Second

// A driver is the goroutine behind a link. It opens and reads streams, as the planner directs.
type driver struct {
	*Link
	planner
	creds            credentials
	current, attempt *stream
}

func (d *driver) run(ctx context.Context) {
	defer d.publish(noStream, pb.Problemf(pb.Code_CODE_INVALID, "the client has been closed; make a new one"))
	started := time.Now()
	advance := func() { d.advance(time.Since(started), d.currentNeed()) }
	timer := time.NewTimer(0)
	for {
		select {
		case frame := <-d.current.frames:
			advance()
			d.takeFrame(ctx, frame)
		case frame := <-d.attempt.frames:
			advance()
			d.endAttempt(ctx, frame)
		case <-d.wanted:
			d.noteCall()
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		advance()
		for action := d.poll(); action != doNothing; action = d.poll() {
			d.perform(ctx, action)
		}
		problem := d.problem()
		d.publish(d.current, problem)
		if problem != nil && !problem.IsRetryable() {
			d.tell(ctx, &pb.Reply{Body: &pb.Reply_Problem{Problem: problem}})
		}
		timer.Reset(d.wakeAt() - time.Since(started))
	}
}

func (d *driver) perform(ctx context.Context, action action) {
	switch action {
	case doPing:
		d.current.sendOrClose(nil)
	case doConnect:
		if d.events != nil && d.current == noStream && d.search.target.failures == warnAfterFailures {
			d.options.Logger.Warn("gavel: still looking for a gateway", "why", d.lastFailure)
		}
		hello := &pb.Hello{ProtocolVersion: pb.Version, Cluster: d.options.Cluster}
		d.attempt = dial(ctx, d.search.target.address, d.creds, hello)
	case doCancelAttempt:
		d.attempt.close()
		d.attempt = noStream
	case doGiveUp:
		d.closeStream()
	}
}

// endAttempt takes the attempt's first frame, or nil if it has ended without one.
func (d *driver) endAttempt(ctx context.Context, frame *pb.Replies) {
	attempt := d.attempt
	d.attempt = noStream
	wasSilent := d.isSilent()
	if frame == nil {
		d.failAttempt(attempt.ending)
	} else if d.takeGreeting(frame) {
		old := d.current
		d.current = attempt
		d.takeFrame(ctx, frame)
		if old != noStream && !wasSilent && d.currentNeed() == needsAnswers {
			go d.finishCalls(old)
		} else {
			old.close()
		}
		return
	}
	attempt.close()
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

// takeFrame takes the current stream's next frame, or nil if it has ended.
func (d *driver) takeFrame(ctx context.Context, frame *pb.Replies) {
	if frame == nil {
		d.options.Logger.Debug("gavel: lost the stream", "why", d.current.ending.Detail)
		d.loseStream(d.current.ending)
		d.closeStream()
		return
	}
	d.hear(frame)
	d.publish(d.current, d.problem())
	for _, reply := range frame.Items {
		if welcome := reply.GetWelcome(); welcome != nil {
			d.options.Cluster = welcome.Cluster
		}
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
