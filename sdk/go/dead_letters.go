package gavel

import (
	"context"

	"google.golang.org/protobuf/proto"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// RetryJob submits a failed or lost job again, as the new job KEY.retry, whose handler is given the first job's key.
// If it has been retried already, this follows the chain, and retries or returns its last job.
func (c *Client) RetryJob(ctx context.Context, key string) (*Job, error) {
	return c.unaryJob(ctx, "RetryJob", key, &pb.RetryJobRequest{Key: key})
}

// RetryJobAs is [Client.RetryJob] with a key of your own for the new job.
func (c *Client) RetryJobAs(ctx context.Context, key, newKey string) (*Job, error) {
	if newKey == "" {
		return nil, &Error{Code: Invalid, Detail: "the new key is empty; give one, or use RetryJob", Key: key}
	}
	return c.unaryJob(ctx, "RetryJob", key, &pb.RetryJobRequest{Key: key, NewKey: newKey})
}

// DismissJob takes a failed or lost job off its list. It can still be read and retried.
func (c *Client) DismissJob(ctx context.Context, key string) (*Job, error) {
	return c.unaryJob(ctx, "DismissJob", key, &pb.DismissJobRequest{Key: key})
}

func (c *Client) unaryJob(ctx context.Context, method, key string, request proto.Message) (*Job, error) {
	job := new(pb.Job)
	if err := c.unary(ctx, method, key, request, job); err != nil {
		return nil, err
	}
	return jobOf(job), nil
}
