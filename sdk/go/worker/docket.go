package worker

import (
	"slices"
	"time"

	"gavel.example/gavel.git/sdk/go/internal/pb"
	"gavel.example/gavel.git/sdk/go/internal/session"
)

// A docket is a worker's record of its session. It starts each dispatch at most once, and keeps each ending until that
// is in the log. It does no I/O.
type docket struct {
	fence   session.Fence
	session *uint64
	// The number of the last dispatch accounted for.
	position uint64
	// At or below the position, and said to be running when the session was opened, but not yet received.
	announced map[uint64]bool
	// Started, and not yet settled.
	held map[uint64]*task
	// This stream's cluster would take the word that a worker ends its own attempts. An older one refuses that field.
	isInvited bool
}

// A task is a dispatch that has been started. Numbers begin again with each session, so only its address names it.
type task struct {
	*pb.Dispatch
	epoch  uint64
	stop   func()
	clock  clock
	ending *pb.WorkerReport_Ending
}

// isClear reports whether the cluster expects nothing more of this worker.
func (d *docket) isClear() bool { return len(d.held)+len(d.announced) == 0 }

// received returns the number through which it needs no dispatch again.
func (d *docket) received() uint64 {
	through := d.position
	for number := range d.announced {
		through = min(through, number-1)
	}
	return through
}

// open catches up with what happened while there was no stream.
func (d *docket) open(opened *pb.SessionOpened) error {
	if err := d.fence.Open(opened); err != nil {
		return err
	}
	if !d.isIn(opened.Session) {
		d.close()
		d.session, d.held = &opened.Session, map[uint64]*task{}
	}
	running, announced := map[uint64]bool{}, map[uint64]bool{}
	for _, number := range opened.Running {
		running[number] = true
		if number > d.position || d.announced[number] {
			announced[number] = true
		}
	}
	for number := range d.held {
		if number <= opened.Position && !running[number] {
			d.revoke(number)
		}
	}
	d.announced, d.position = announced, max(d.position, opened.Position)
	return nil
}

// close stops every task and forgets the session, but not the fence.
func (d *docket) close() {
	for number := range d.held {
		d.revoke(number)
	}
	*d = docket{fence: d.fence, isInvited: d.isInvited}
}

func (d *docket) isIn(session uint64) bool { return d.session != nil && *d.session == session }

func (d *docket) revoke(number uint64) {
	if task := d.held[number]; task != nil {
		task.stop()
	}
	d.forget(number)
}

func (d *docket) forget(number uint64) {
	delete(d.held, number)
	delete(d.announced, number)
}

// admits reports whether the message is for this session, and passes the fence.
func (d *docket) admits(message *pb.Assignments) bool {
	return d.fence.Admit(message.Cluster, message.Epoch) && d.isIn(message.Session)
}

// receive returns the tasks to start. After a gap it does nothing, and the session must be opened again.
func (d *docket) receive(message *pb.Assignments) (start []*task, gap bool) {
	if !d.admits(message) {
		return nil, false
	}
	last := d.position
	for _, dispatch := range message.Dispatches {
		if dispatch.Number > last+1 {
			return nil, true
		}
		last = max(last, dispatch.Number)
	}
	for _, dispatch := range message.Dispatches {
		number := dispatch.Number
		isNew := (number > d.position || d.announced[number]) && !slices.Contains(message.Revoked, number)
		delete(d.announced, number)
		if isNew && slices.Contains(message.Stop, number) {
			// So that interrupt finds it not yet begun.
			d.announced[number] = true
		} else if isNew {
			d.held[number] = &task{Dispatch: dispatch, epoch: message.Epoch, stop: func() {}}
			start = append(start, d.held[number])
		}
		d.position = max(d.position, number)
	}
	for _, number := range message.Settled {
		d.forget(number)
	}
	for _, number := range message.Revoked {
		d.revoke(number)
	}
	return start, false
}

// interrupt takes a message's stops, after the rest of it. It returns the endings of those that will now never start,
// and whether any has yet to be sent, so that the session must be opened again.
func (d *docket) interrupt(numbers []uint64) (endings []*pb.WorkerReport_Ending, hasUnseen bool) {
	for _, number := range numbers {
		if running := d.held[number]; running != nil {
			running.stop()
		} else if d.announced[number] {
			delete(d.announced, number)
			notBegun := ending(number, nil, marked{errNotBegun, notStarted})
			d.held[number] = &task{Dispatch: &pb.Dispatch{Number: number}, stop: func() {}, ending: notBegun}
			endings = append(endings, notBegun)
		} else if number > d.position {
			hasUnseen = true
		}
	}
	return endings, hasUnseen
}

// unseen returns an ending for each dispatch that may be on its way. The cluster ignores those that it has not made.
func (d *docket) unseen(slots uint32) (endings []*pb.WorkerReport_Ending) {
	for ahead := range uint64(slots) {
		endings = append(endings, ending(d.position+1+ahead, nil, marked{errStopping, notStarted}))
	}
	return endings
}

// overrun gives an ending to each task whose handler still runs this long after its timeout, and returns those.
func (d *docket) overrun(by time.Duration) (endings []*pb.WorkerReport_Ending) {
	for number, t := range d.held {
		if t.ending == nil && t.clock.hasOverrun(by) {
			overran := &pb.WorkerReport_Ending_Overran{Overran: &pb.WorkerReport_Overran{}}
			t.ending = &pb.WorkerReport_Ending{Dispatch: number, Outcome: overran}
			endings = append(endings, t.ending)
		}
	}
	return endings
}

// finish records how a task ended, and reports whether the cluster still cares.
func (d *docket) finish(t *task, ending *pb.WorkerReport_Ending) bool {
	t.ending = ending
	return d.held[t.Number] == t
}

// unsettled returns the endings to report again on a new stream.
func (d *docket) unsettled() (endings []*pb.WorkerReport_Ending) {
	for _, task := range d.held {
		if task.ending != nil {
			endings = append(endings, task.ending)
		}
	}
	return endings
}
