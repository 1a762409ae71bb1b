package gavel

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// unary calls one of the service's unary methods on the stream. subject is the key or name that an error is about.
func (c *Client) unary(ctx context.Context, method, subject string, request, response proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return &Error{Code: Invalid, Detail: "keys and names must be UTF-8: " + err.Error(), Key: subject}
	}
	body := &pb.Request_Unary{Unary: &pb.UnaryCall{Method: method, Request: encoded, IdempotencyKey: NewKey()}}
	call := newCall(subject, func(*uint64) *pb.Request { return &pb.Request{Body: body} })
	call.isUnary = true
	call.isRead = strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List")

	answer, err := callOne(ctx, c, unaryIn, call)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(answer.Unary, response); err != nil {
		return &Error{Code: OutcomeUnknown, Detail: "the answer does not parse: " + err.Error(), Key: subject}
	}
	return nil
}

func unaryIn(reply *pb.Reply) *pb.Reply_Unary {
	answer, _ := reply.GetBody().(*pb.Reply_Unary)
	return answer
}
