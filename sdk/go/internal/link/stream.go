package link

import (
	"cmp"
	"context"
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
	heard    chan struct{}    // a frame has come since the last was sent
	close    func()
}

func connect(endpoint string, creds credentials) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, append(creds.dialOptions(),
		grpc.WithNoProxy(),
		// An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*pb.FrameBytes)))...)
}

// dial returns a stream that has been welcomed, or else a refusal. The context governs only the dial.
func dial(ctx context.Context, endpoint string, creds credentials, hello *pb.Hello) (*stream, refusal) {
	conn, err := connect(endpoint, creds)
	if err != nil {
		return nil, refusal{endpoint: endpoint, problem: unreachable(endpoint, err.Error())}
	}
	life, cancel := context.WithCancel(context.Background())
	s := &stream{
		endpoint: endpoint,
		requests: make(chan *pb.Request, maxUnsent),
		frames:   make(chan *pb.Replies),
		heard:    make(chan struct{}, 1),
		close:    func() { cancel(); conn.Close() },
	}
	ctx, done := context.WithTimeout(ctx, dialWithin)
	defer done()
	spare := context.AfterFunc(ctx, s.close)
	problem := s.greet(life, conn, hello)
	if !spare() {
		problem = unreachable(endpoint, "it does not answer")
	}
	if problem != nil {
		s.close()
		return nil, refusal{endpoint, problem, s.pace()}
	}
	return s, refusal{}
}

func (s *stream) greet(ctx context.Context, conn *grpc.ClientConn, hello *pb.Hello) *pb.Problem {
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, exchangeMethod)
	if err != nil {
		return unreachable(s.endpoint, status.Convert(err).Message())
	}
	s.requests <- &pb.Request{Body: &pb.Request_Hello{Hello: hello}}
	go s.write(ctx, call)
	go s.read(ctx, call)
	for frame := range s.frames {
		var refusal *pb.Problem
		for _, reply := range frame.Items {
			switch body := reply.Body.(type) {
			case *pb.Reply_Welcome:
				s.welcome, s.greeting = body.Welcome, frame
			case *pb.Reply_Problem:
				refusal = body.Problem
			case *pb.Reply_Leave:
				refusal = cmp.Or(body.Leave.Problem, refusal)
			}
		}
		if refusal != nil || s.welcome != nil {
			return refusal
		}
	}
	if ending := status.Convert(s.ending); ending.Code() == codes.Unauthenticated {
		return pb.Problemf(pb.Code_CODE_UNAUTHENTICATED, "%s", ending.Message())
	}
	return unreachable(s.endpoint, "it closed the stream")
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
	if pace := s.pace(); pace > 0 {
		select {
		case <-s.heard:
		case <-time.After(pace):
		case <-ctx.Done():
		}
	}
}

func (s *stream) pace() time.Duration {
	return min(time.Duration(s.paceMs.Load())*time.Millisecond, slowestPace)
}

func (s *stream) read(ctx context.Context, call grpc.ClientStream) {
	defer close(s.frames)
	for {
		frame := new(pb.Replies)
		if s.ending = call.RecvMsg(frame); s.ending != nil {
			return
		}
		s.paceMs.Store(frame.PaceMs)
		select {
		case s.heard <- struct{}{}:
		default:
		}
		select {
		case s.frames <- frame:
		case <-ctx.Done():
			return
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
