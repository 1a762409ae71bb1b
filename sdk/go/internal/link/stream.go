package link

import (
	"context"
	"errors"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

const (
	exchangeMethod = "/gavel.v1.Gavel/Exchange"
	// A frame is closed once it is this big.
	frameTargetBytes    = 256 << 10
	largestFrameBytes   = 2 * pb.FrameBytes
	maxUnsent           = 1 << 14
	longestFrameSpacing = time.Second
)

// LargestRequest leaves room in a frame for the items before it.
const LargestRequest = pb.FrameBytes - 2*frameTargetBytes

// A stream is one Exchange call, on a connection of its own to one gateway.
type stream struct {
	requests       chan *pb.Request // nil stands for a ping
	frames         chan *pb.Replies // closed when the stream has ended
	ending         *pb.Problem      // why, once frames is closed
	frameSpacingMs atomic.Uint32    // how long a congested gateway wants between two frames of requests
	ctx            context.Context  // ends when the stream is closed, and the calls in flight on it fail then
	close          context.CancelFunc
}

// noStream stands in for a stream when there is none. It brings no frame, and has room for no request.
var noStream = &stream{close: func() {}}

// dial starts to open a stream. If that fails, the stream ends.
func dial(ctx context.Context, address string, creds credentials, hello *pb.Hello) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{requests: make(chan *pb.Request, maxUnsent), frames: make(chan *pb.Replies), ctx: ctx, close: cancel}
	s.requests <- &pb.Request{Body: &pb.Request_Hello{Hello: hello}}
	go func() {
		defer close(s.frames)
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		err := s.run(ctx, address, creds.dialOptions(ctx, end))
		switch ending := status.Convert(err); {
		case context.Cause(ctx) == errDistrusted:
			s.ending = unreachable(address, errDistrusted.Error())
		case err == io.EOF:
			s.ending = unreachable(address, "it closed the stream")
		case ending.Code() == codes.Unauthenticated:
			s.ending = pb.Problemf(pb.Code_CODE_UNAUTHENTICATED, "%s", ending.Message())
		default:
			s.ending = unreachable(address, ending.Message())
		}
	}()
	return s
}

func unreachable(address, why string) *pb.Problem {
	return pb.Problemf(pb.Code_CODE_NO_QUORUM, "cannot reach %s: %s; check that it is running", address, why)
}

func (s *stream) run(ctx context.Context, address string, security []grpc.DialOption) error {
	conn, err := grpc.NewClient("dns:///"+url.PathEscape(address), append(security,
		grpc.WithNoProxy(),
		// gRPC races a name's addresses, and takes the first whose process answers. They are shuffled, so that one that
		// answers and cannot serve is not met every time.
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}`),
		grpc.WithDisableServiceConfig(),
		// An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(largestFrameBytes)))...)
	if err != nil {
		return err
	}
	defer conn.Close()
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, exchangeMethod)
	if err != nil {
		return err
	}
	go s.write(ctx, call)
	var pieces []byte // those of a large frame that have come so far
	for {
		frame := new(pb.Replies)
		if err := call.RecvMsg(frame); err != nil {
			return err
		}
		if pieces = append(pieces, frame.Piece...); len(pieces) > largestFrameBytes {
			return errors.New("its frame is too large")
		} else if len(frame.Piece) > 0 && !frame.IsMidFrame {
			if err := proto.Unmarshal(pieces, frame); err != nil {
				return err
			}
			pieces = nil
		}
		s.frameSpacingMs.Store(frame.FrameSpacingMs)
		select {
		case s.frames <- frame:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// write sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
// A failure to send ends the call, which the reader sees.
func (s *stream) write(ctx context.Context, call grpc.ClientStream) {
	frame := new(pb.Requests)
	size := 0
	var spacing <-chan time.Time // nil unless the next frame must wait. A ping never does.
	for {
		select {
		case <-ctx.Done():
			return
		case <-spacing:
			spacing = nil
		case request := <-s.requests:
			if request == nil {
				_ = call.SendMsg(new(pb.Requests))
			} else {
				frame.Items = append(frame.Items, request)
				size += proto.Size(request)
			}
		}
		isFull := size >= frameTargetBytes || len(frame.Items) >= pb.FrameItems
		if isFull || (len(frame.Items) > 0 && len(s.requests) == 0 && spacing == nil) {
			_ = call.SendMsg(frame)
			frame, size, spacing = new(pb.Requests), 0, nil
			if asked := time.Duration(s.frameSpacingMs.Load()) * time.Millisecond; asked > 0 {
				spacing = time.After(min(asked, longestFrameSpacing))
			}
		}
	}
}

// sendOrClose is for a message that must not be lost while the stream goes on.
func (s *stream) sendOrClose(request *pb.Request) {
	if !trySend(s.requests, request) {
		s.close()
	}
}

// trySend reports whether there was room for the value.
func trySend[T any](to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	default:
		return false
	}
}
