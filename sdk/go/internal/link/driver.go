package link

import (
	"cmp"
	"context"
	"time"

	"gavel/internal/pb"
)

const (
	// How long a move that is not urgent waits for a moment with no call in flight.
	moveWithin = 300 * time.Millisecond
	// How long a link that nobody is waiting for lets the others redial first, on average.
	idleRedialAfter = 1500 * time.Millisecond
	lingerFor       = 30 * time.Second
	// Links that cannot reach the replica with room would otherwise be passed to and fro among the rest for ever.
	mostBlindMoves = 3
)

// A driver is the goroutine that finds a live replica, listens to it, and moves on when it fails.
type driver struct {
	*Link
	options   Options
	creds     credentials
	addresses addresses
	// Where the last replica asked it to go, until it has another stream.
	aim      string
	patience patience
	// The zero search, whose channels never deliver, unless one is under way.
	search search
	// The stream that was in use and has been told to wait, until a search takes it over.
	waiting   *answer
	lingering map[string]*stream
	// How many times running it has been sent to an address that it was not given, and has not got there.
	blindMoves int
}

func newDriver(l *Link, options Options, creds credentials) *driver {
	return &driver{
		Link: l, options: options, creds: creds, addresses: newAddresses(options.Endpoints),
		patience: patience{least: options.Patience}, lingering: map[string]*stream{},
	}
}

func (d *driver) run(ctx context.Context) {
	for current := d.find(ctx, 0); current != nil; {
		since := time.Now()
		d.adopt(ctx, current)
		next, leave := d.listen(ctx, current)
		if next == nil && leave.Problem == nil {
			// The replica is well, and has only asked for the stream to go where there is room.
			current.close()
			d.aimFor(leave.Address)
		} else if len(leave.GetStalled()) > 0 {
			d.blindMoves, d.waiting = 0, &answer{current, leave.Problem, leave.Stalled}
		} else {
			d.blindMoves = 0
			d.retire(ctx, current)
		}
		if next == nil {
			trouble := cmp.Or(leave.Problem, pb.Problemf(pb.Code_CODE_NO_QUORUM, "the connection is moving; try again"))
			d.options.Logger.Debug("gavel: leaving a replica", "endpoint", current.endpoint, "why", trouble.Detail)
			wasOwed := d.isOwed()
			d.switchTo(nil, trouble)
			if time.Since(since) < firstPause {
				Sleep(ctx, firstPause)
			}
			if !wasOwed {
				d.waitUntilWanted(ctx)
			}
			var pause time.Duration
			if leave.Problem != nil {
				pause = d.patience.firstPause()
			}
			next = d.find(ctx, pause)
		}
		current = next
	}
	d.stopSearching()
	d.switchTo(nil, pb.Problemf(pb.Code_CODE_INVALID, "the client has been closed; make a new one"))
	if d.waiting != nil {
		d.waiting.stream.close()
	}
	for _, old := range d.lingering {
		old.close()
	}
}

func (d *driver) waitUntilWanted(ctx context.Context) {
	select {
	case <-d.wanted:
	case <-time.After(Jitter(idleRedialAfter)):
	case <-ctx.Done():
	}
}

func (d *driver) startSearching(pause time.Duration) {
	if d.search.cancel == nil {
		choices := d.addresses.order(d.aim)
		// A replica lists the others before it sends anyone to them.
		movable := (len(choices) > 1 || !d.options.FixedEndpoints) && d.blindMoves < mostBlindMoves
		hello := &pb.Hello{ProtocolVersion: pb.Version, Cluster: d.options.Cluster, Movable: movable}
		d.search, d.waiting = newSearch(choices, d.creds, hello, &d.patience, d.waiting, pause), nil
	}
}

func (d *driver) stopSearching() {
	if d.search.cancel != nil {
		d.search.cancel()
		d.search = search{}
	}
}

// find returns a welcomed stream, or nil once the link is closed.
func (d *driver) find(ctx context.Context, pause time.Duration) *stream {
	for refusals := 0; ctx.Err() == nil; refusals++ {
		d.startSearching(pause)
		select {
		case found := <-d.search.found:
			return found
		case trouble := <-d.search.troubles:
			d.switchTo(nil, trouble)
			if !trouble.IsRetryable() {
				d.tell(ctx, Event{Reply: &pb.Reply{Body: &pb.Reply_Problem{Problem: trouble}}})
			} else if d.events != nil && refusals == d.search.endpoints {
				d.options.Logger.Warn("gavel: still looking for a replica", "why", trouble.Detail)
			}
		case <-ctx.Done():
		}
	}
	return nil
}

func (d *driver) aimFor(address string) {
	if d.aim = address; d.addresses.wasGiven(address) {
		d.blindMoves = 0
	} else {
		d.blindMoves++
	}
}

func (d *driver) learn(welcome *pb.Welcome) {
	if !d.options.FixedEndpoints {
		d.addresses.learn(welcome.Addresses)
	}
	onward := d.options
	onward.Endpoints = d.addresses.usable()
	d.onward.Store(&onward)
}

func (d *driver) adopt(ctx context.Context, s *stream) {
	d.stopSearching()
	d.addresses.adopt(s.endpoint)
	d.options.Cluster = s.welcome.Cluster
	d.learn(s.welcome)
	if d.addresses.leadsTo(s.endpoint, d.aim) {
		d.blindMoves = 0
	}
	d.aim = ""
	d.switchTo(s, nil)
	d.tell(ctx, Event{Reply: &pb.Reply{Body: &pb.Reply_Welcome{Welcome: &pb.Welcome{}}}})
}

// listen serves a stream until there is a better one, or until it has to be left. It returns the one, or why.
func (d *driver) listen(ctx context.Context, s *stream) (*stream, *pb.Leave) {
	silence := time.NewTimer(d.patience.now())
	var leave *pb.Leave
	var leaveBy, giveUpBy <-chan time.Time
	// The frame that the welcome came in is acted on like any other.
	frames := make(chan *pb.Replies, 1)
	frames <- s.greeting
	for {
		select {
		case frame, ok := <-frames:
			frames = s.frames
			if !ok {
				return nil, &pb.Leave{Problem: unreachable(s.endpoint, "the stream broke")}
			}
			d.stopSearching()
			giveUpBy = nil
			if asked := d.route(ctx, frame); asked != nil {
				leave, leaveBy = asked, time.After(moveWithin)
			}
			d.patience.grant(frame)
			if leave != nil && (leave.Problem != nil || !d.hasCalls()) {
				return nil, leave
			}
			silence.Reset(d.patience.now())
		case <-d.wanted:
			silence.Reset(d.patience.now())
		case <-silence.C:
			// A silence is often one lost packet, and leaving means sending everything again. So the stream is kept meanwhile.
			if giveUpBy == nil && d.isOwed() {
				d.startSearching(0)
				d.patience.noteSilence()
				giveUpBy = time.After(d.patience.benefitOfDoubt())
			}
		case next := <-d.search.found:
			return next, nil
		case <-giveUpBy:
			return nil, &pb.Leave{Problem: unreachable(s.endpoint, "it does not answer")}
		case <-leaveBy:
			return nil, leave
		case <-ctx.Done():
			return nil, &pb.Leave{}
		}
	}
}

// route hands over a frame, and returns the replica's request to leave, if it has one.
func (d *driver) route(ctx context.Context, frame *pb.Replies) (leave *pb.Leave) {
	for _, reply := range frame.Items {
		if reply.GetLeave() != nil {
			leave = reply.GetLeave()
		} else if reply.GetWelcome() != nil {
			d.learn(reply.GetWelcome())
		} else if reply.Id == participantID {
			d.tell(ctx, Event{Reply: reply})
		} else {
			d.answer(reply)
		}
	}
	return leave
}

// retire closes a client's stream, and goes on reading a participant's. The replica may only have been slow, and what
// it sends is committed work. If it has been deposed meanwhile, it is for the fence to say so.
func (d *driver) retire(ctx context.Context, s *stream) {
	if d.events == nil {
		s.close()
		return
	}
	if older := d.lingering[s.endpoint]; older != nil {
		older.close()
	}
	d.lingering[s.endpoint] = s
	go func() {
		defer s.close()
		defer time.AfterFunc(lingerFor, s.close).Stop()
		for frame := range s.frames {
			for _, reply := range frame.Items {
				switch reply.Body.(type) {
				case *pb.Reply_Deliveries, *pb.Reply_Assignments, *pb.Reply_SessionOpened:
					d.tell(ctx, Event{Reply: reply, Late: true})
				}
			}
		}
	}()
}

// tell waits for room, so a participant that falls behind slows its stream down.
func (d *driver) tell(ctx context.Context, event Event) {
	if d.events != nil {
		select {
		case d.events <- event:
		case <-ctx.Done():
		}
	}
}
