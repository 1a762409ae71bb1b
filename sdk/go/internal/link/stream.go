package link

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gavel/internal/pb"
)

const (
	exchangeMethod = "/gavel.v1.Gavel/Exchange"
	dialWithin     = 4 * time.Second
	// A frame is closed once it is this big.
	frameTargetBytes = 256 << 10
	maxUnsent        = 1 << 14
	slowestPace      = 2 * time.Second
)

// LargestRequest leaves room in a frame for the items before it.
const LargestRequest = pb.FrameBytes - 2*frameTargetBytes

// A stream is one Exchange call, on a connection of its own to one replica.
type stream struct {
	endpoint string
	welcome  *pb.Welcome
	greeting *pb.Replies // the frame that the welcome came in
	requests chan *pb.Request
	frames   chan *pb.Replies // closed when the stream has ended
	ending   error            // why, once frames is closed
	paceMs   atomic.Uint32    // what the last frame asked for
	heard    chan struct{}    // a frame without a firm pace has come since the last was sent
	close    func()
}

func connect(endpoint string, creds credentials) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, append(creds.dialOptions(),
		grpc.WithNoProxy(),
		// An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*pb.FrameBytes)))...)
}

// An answer is how a dial stands. It has been welcomed if there is no problem.
type answer struct {
	stream  *stream
	problem *pb.Problem
	stalled []string // the replicas that cannot serve, if it may wait for them
}

// dial starts to open a stream. If that fails, the stream ends.
func dial(endpoint string, creds credentials, hello *pb.Hello) *stream {
	life, cancel := context.WithCancel(context.Background())
	s := &stream{
		endpoint: endpoint,
		requests: make(chan *pb.Request, maxUnsent),
		frames:   make(chan *pb.Replies),
		heard:    make(chan struct{}, 1),
		close:    cancel,
	}
	s.requests <- &pb.Request{Body: &pb.Request_Hello{Hello: hello}}
	go func() {
		defer close(s.frames)
		s.ending = s.run(life, creds)
	}()
	return s
}

func (s *stream) run(ctx context.Context, creds credentials) error {
	conn, err := connect(s.endpoint, creds)
	if err != nil {
		return err
	}
	defer conn.Close()
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, exchangeMethod)
	if err != nil {
		return err
	}
	go s.write(ctx, call)
	return s.read(ctx, call)
}

// nextAnswer waits for a welcome or a refusal, on a stream that is new or has been told to wait.
func (s *stream) nextAnswer(ctx context.Context) answer {
	ctx, done := context.WithTimeout(ctx, dialWithin)
	defer done()
	for {
		select {
		case <-ctx.Done():
			return answer{stream: s, problem: unreachable(s.endpoint, "it does not answer")}
		case frame, ok := <-s.frames:
			if !ok {
				return answer{stream: s, problem: s.whyEnded()}
			}
			var welcome *pb.Welcome
			for _, reply := range frame.Items {
				switch leave := reply.GetLeave(); {
				case reply.GetWelcome() != nil:
					welcome = reply.GetWelcome()
				case leave.GetProblem() != nil:
					return answer{s, leave.Problem, leave.Stalled}
				// Any other answers a call from before the stream began to wait.
				case reply.GetProblem() != nil && reply.Id == 0:
					return answer{stream: s, problem: reply.GetProblem()}
				}
			}
			if welcome != nil {
				s.welcome, s.greeting = welcome, frame
				return answer{stream: s}
			}
		}
	}
}

func (s *stream) whyEnded() *pb.Problem {
	switch ending := status.Convert(s.ending); {
	case s.ending == io.EOF:
		return unreachable(s.endpoint, "it closed the stream")
	// A stream that has been welcomed is only lost: the token's file may hold a new one by now.
	case ending.Code() == codes.Unauthenticated && s.welcome == nil:
		return pb.Problemf(pb.Code_CODE_UNAUTHENTICATED, "%s", ending.Message())
	default:
		return unreachable(s.endpoint, ending.Message())
	}
}

// write sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
func (s *stream) write(ctx context.Context, call grpc.ClientStream) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.requests:
			items, size := []*pb.Request{first}, proto.Size(first)
			for len(s.requests) > 0 && size < frameTargetBytes && len(items) < pb.FrameItems {
				next := <-s.requests
				items, size = append(items, next), size+proto.Size(next)
			}
			select {
			case <-s.heard:
			default:
			}
			// A failure ends the call, which the reader sees.
			if call.SendMsg(&pb.Requests{Items: items}) != nil {
				return
			}
			// What did not fit goes in the same turn.
			if size < frameTargetBytes && len(items) < pb.FrameItems {
				s.waitForTurn(ctx)
			}
		}
	}
}

// waitForTurn takes turns with a replica whose network is full, so that each frame holds more.
func (s *stream) waitForTurn(ctx context.Context) {
	if pace := min(time.Duration(s.paceMs.Load())*time.Millisecond, slowestPace); pace > 0 {
		select {
		case <-s.heard:
		case <-time.After(pace):
		case <-ctx.Done():
		}
	}
}

func (s *stream) read(ctx context.Context, call grpc.ClientStream) error {
	for {
		frame := new(pb.Replies)
		if err := call.RecvMsg(frame); err != nil {
			return err
		}
		s.paceMs.Store(frame.PaceMs)
		if !frame.FirmPace {
			select {
			case s.heard <- struct{}{}:
			default:
			}
		}
		select {
		case s.frames <- frame:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// send reports whether there was room for the request.
func (s *stream) send(request *pb.Request) bool {
	select {
	case s.requests <- request:
		return true
	default:
		return false
	}
}
