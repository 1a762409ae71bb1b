package link

import (
	"context"
	"time"

	"gavel/internal/pb"
)

// How many attempts at one address must fail before a participant with no stream logs a warning.
const warnAfterFailures = 3

// A driver is the goroutine behind a link. It opens and reads streams, as the planner directs.
type driver struct {
	*Link
	planner
	creds            credentials
	current, attempt *stream
}

func (d *driver) run(ctx context.Context) {
	defer d.switchTo(nil, pb.Problemf(pb.Code_CODE_INVALID, "the client has been closed; make a new one"))
	started := time.Now()
	advance := func() { d.advance(time.Since(started), d.currentNeed()) }
	timer := time.NewTimer(0)
	for {
		select {
		case frame := <-d.current.incoming():
			advance()
			d.takeFrame(ctx, frame)
		case frame := <-d.attempt.incoming():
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
		d.setTrouble(problem)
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
		if d.events != nil && d.current == nil && d.search.target.failures == warnAfterFailures {
			d.options.Logger.Warn("gavel: still looking for a gateway", "why", d.lastFailure)
		}
		hello := &pb.Hello{ProtocolVersion: pb.Version, Cluster: d.options.Cluster}
		d.attempt = dial(ctx, d.search.target.address, d.creds, hello)
	case doCancelAttempt:
		d.attempt.close()
		d.attempt = nil
	case doGiveUp:
		d.replaceStream(nil)
	}
}

// endAttempt takes the attempt's first frame, or nil if it has ended without one.
func (d *driver) endAttempt(ctx context.Context, frame *pb.Replies) {
	attempt := d.attempt
	d.attempt = nil
	if frame == nil {
		d.failAttempt(attempt.ending)
	} else if d.takeGreeting(frame) {
		d.replaceStream(attempt)
		d.takeFrame(ctx, frame)
		return
	}
	attempt.close()
}

// takeFrame takes the current stream's next frame, or nil if it has ended.
func (d *driver) takeFrame(ctx context.Context, frame *pb.Replies) {
	if frame == nil {
		d.options.Logger.Debug("gavel: lost the stream", "why", d.current.ending.Detail)
		d.loseStream(d.current.ending)
		d.replaceStream(nil)
		return
	}
	d.hear(frame)
	d.setTrouble(d.problem())
	for _, reply := range frame.Items {
		if welcome := reply.GetWelcome(); welcome != nil {
			d.options.Cluster = welcome.Cluster
		}
		if reply.Id == 0 {
			onward := d.options
			onward.Endpoints = d.endpoints.addresses()
			d.onward.Store(&onward)
		}
		if reply.Id == participantID || reply.GetWelcome() != nil {
			d.tell(ctx, reply)
		} else {
			d.answer(reply)
		}
	}
}

func (d *driver) replaceStream(next *stream) {
	// A new stream takes no calls until its greeting has been heard.
	d.switchTo(next, pb.Problemf(pb.Code_CODE_NO_QUORUM, "the connection is moving to another gateway; try again"))
	d.current.close()
	d.current = next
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
