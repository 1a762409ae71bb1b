package gavel

import (
	"context"
	"strings"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// The cluster keeps less than this of a shard's error.
const troubleBytes = 1024

// A ShardRemoval says what removing a shard writes off.
type ShardRemoval struct {
	Removed bool
	// Total counts the parts that the shard has not applied, although they have committed or may have.
	Total uint64
	// Parts lists them: all in a preview, and at most 1,000 otherwise. Once the shard is removed, later calls list none.
	Parts []UnappliedPart
	// WriteOff stands for exactly these parts. It is empty if there are none.
	WriteOff string
	// RemovedBy is empty in a cluster without tokens.
	RemovedBy string
}

// An UnappliedPart has committed, unless a restore has left its transaction InDoubt.
type UnappliedPart struct {
	TransactionKey string
	InDoubt        bool
}

// AbortTransaction aborts a transaction if it is undecided, and returns it either way. It needs an admin's token.
func (c *Client) AbortTransaction(ctx context.Context, key string) (*Transaction, error) {
	answer := new(pb.Transaction)
	if err := c.unary(ctx, "AbortTransaction", key, &pb.AbortTransactionRequest{Key: key}, answer); err != nil {
		return nil, err
	}
	return transactionOf(answer), nil
}

// PreviewShardRemoval lists every part that [Client.RemoveShard] would write off, and changes nothing.
func (c *Client) PreviewShardRemoval(ctx context.Context, name string) (*ShardRemoval, error) {
	return c.removeShard(ctx, &pb.RemoveShardRequest{Name: name, DryRun: true})
}

// RemoveShard removes a shard, and has its name refused for good. If it has committed parts that it has not applied,
// this is [Invalid] without the WriteOff of a preview that lists exactly those. It needs an admin's token.
func (c *Client) RemoveShard(ctx context.Context, name, writeOff string) (*ShardRemoval, error) {
	return c.removeShard(ctx, &pb.RemoveShardRequest{Name: name, WriteOff: writeOff})
}

func (c *Client) removeShard(ctx context.Context, request *pb.RemoveShardRequest) (*ShardRemoval, error) {
	var removal *ShardRemoval
	for removal == nil || request.Page != "" {
		page := new(pb.ShardRemoval)
		if err := c.unary(ctx, "RemoveShard", request.Name, request, page); err != nil {
			return nil, err
		}
		// The first page's WriteOff is kept. If the parts change between pages, it is refused.
		if removal == nil {
			removal = &ShardRemoval{Removed: page.Removed, Total: page.Total, WriteOff: page.WriteOff, RemovedBy: page.GetRemovedBy()}
		}
		for _, part := range page.Parts {
			removal.Parts = append(removal.Parts, UnappliedPart{part.TransactionKey, part.InDoubt})
		}
		request.Page = page.NextPage
	}
	return removal, nil
}

// ReportTrouble tells the cluster what keeps a shard from working, so that operators see it beside each transaction
// that waits for the shard. It needs that shard's token. Package shard does this with the error that stops a server.
func (c *Client) ReportTrouble(ctx context.Context, shard, trouble string) error {
	request := &pb.ReportTroubleRequest{Shard: shard, Error: strings.ToValidUTF8(trouble[:min(len(trouble), troubleBytes)], "?")}
	return c.unary(ctx, "ReportTrouble", shard, request, new(pb.ReportTroubleResponse))
}
