// Package session holds what shards and workers share: the fence, and the claim on a name. Nothing here does I/O.
package session

import (
	"fmt"
	"math/rand/v2"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
	"gavel.example/gavel.git/sdk/go/internal/pb"
)

// A Fence is the newest epoch that a participant has seen from its cluster.
type Fence struct {
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`
}

// Open learns the current epoch from a new session. The first session also settles which cluster this is.
func (f *Fence) Open(opened *pb.SessionOpened) error {
	if f.Cluster != "" && f.Cluster != opened.Cluster {
		return fmt.Errorf("gavel: this data belongs to cluster %q, not %q; check the endpoints", f.Cluster, opened.Cluster)
	}
	f.Cluster, f.Epoch = opened.Cluster, max(f.Epoch, opened.Epoch)
	return nil
}

// Admit lets a message through, and rises to its epoch, unless it is from an older one or from another cluster.
func (f *Fence) Admit(cluster string, epoch uint64) bool {
	if cluster != f.Cluster || epoch < f.Epoch {
		return false
	}
	f.Epoch = epoch
	return true
}

// A Claimant is one process's claim on the name of a shard or a worker.
//
// Taking a name from an earlier process needs two steps: learn its session, then ask to replace exactly that one.
// A claim that a dead process left in some buffer then names a session that is long gone, and harms nobody.
type Claimant struct {
	name        string
	incarnation uint64
	serial      uint64
	// At most one of these names a session.
	resume, replace *uint64
	// The last session that it was granted, or zero.
	lastSession uint64
	// The fence when the latest claim was made.
	claimedAt Fence
	// When it started, if its serials give its age.
	started     time.Time
	isContested bool
}

// NewClaimant makes one for a shard, which needs no clock, since it is judged by its disk.
func NewClaimant(name string) *Claimant { return &Claimant{name: name, incarnation: rand.Uint64()} }

// NewDatedClaimant makes one whose claims give its age, so that the cluster leaves the name to any that starts later.
func NewDatedClaimant(name string) *Claimant {
	return &Claimant{name: name, incarnation: rand.Uint64(), started: time.Now()}
}

// A worker's serials count its age in milliseconds from here.
const serialAtAgeZero = 1 << 62

// IsContested reports whether it must claim again at its next heartbeat.
func (c *Claimant) IsContested() bool { return c.isContested }

// Claim returns the claim to send now.
func (c *Claimant) Claim(fence Fence) *pb.Claim {
	c.claimedAt = fence
	c.isContested = false
	c.serial++
	if !c.started.IsZero() {
		c.serial = max(c.serial, serialAtAgeZero+uint64(time.Since(c.started).Milliseconds()))
	}
	claim := &pb.Claim{Name: c.name, Incarnation: c.incarnation, Serial: c.serial}
	if c.resume != nil {
		claim.Intent = &pb.Claim_Resume{Resume: *c.resume}
	} else if c.replace != nil {
		claim.Intent = &pb.Claim_Replace{Replace: *c.replace}
	}
	return claim
}

// IsLatest reports whether it is the latest claim that has been granted.
func (c *Claimant) IsLatest(opened *pb.SessionOpened) bool { return opened.Serial == c.serial }

// Opened fails if the cluster has gone back, since the fence would then drop all work and nobody would be told.
// A claim goes through the log after all that the participant had heard, so no other can grant it in a lower epoch.
func (c *Claimant) Opened(opened *pb.SessionOpened) error {
	if c.IsLatest(opened) && opened.Cluster == c.claimedAt.Cluster && opened.Epoch < c.claimedAt.Epoch {
		return fmt.Errorf(`%w: the cluster has gone back from epoch %d to %d; see "A shard that is ahead of the cluster" `+
			"in the operations guide", gavel.ErrQuarantined, c.claimedAt.Epoch, opened.Epoch)
	}
	c.resume, c.replace = &opened.Session, nil
	c.lastSession = opened.Session
	return nil
}

// Refused reports whether the participant must claim again. An error means that it must stop.
func (c *Claimant) Refused(refused *pb.SessionRefused) (again bool, err error) {
	switch refused.Reason {
	case pb.SessionRefused_REASON_HELD:
		if c.resume != nil {
			// The answer to an earlier claim. Dropping a live session for it could start its jobs a second time.
			return false, nil
		}
		if c.lastSession != 0 && refused.Session > c.lastSession {
			// A successor took the name after this process's session had expired.
			return false, c.replaced()
		}
		c.replace = &refused.Session
	case pb.SessionRefused_REASON_EXPIRED:
		if c.resume != nil && *c.resume != refused.Session {
			return false, nil
		}
		c.resume, c.replace = nil, nil
	case pb.SessionRefused_REASON_CHALLENGED:
	case pb.SessionRefused_REASON_CONTESTED:
		c.isContested = true
		return false, nil
	case pb.SessionRefused_REASON_QUARANTINED:
		return false, fmt.Errorf("%w: %s", gavel.ErrQuarantined, refused.Detail)
	default:
		return false, c.replaced()
	}
	return true, nil
}

func (c *Claimant) replaced() error {
	return fmt.Errorf("%w: another process has taken the name %q; give each its own", gavel.ErrReplaced, c.name)
}

// Error is the error with which a problem stops a participant.
func Error(problem *pb.Problem) error {
	return &gavel.Error{Code: gavel.Code(problem.Name()), Detail: problem.Detail}
}
