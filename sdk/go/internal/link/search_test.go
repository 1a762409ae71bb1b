package link

import (
	"testing"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

func TestAnEndpointThatCannotBeReachedDoesNotHideAnothersRefusal(t *testing.T) {
	p := planner{endpoints: newEndpoints([]string{"one", "other"}, true), stream: closed}
	p.failAttempt(&attempt{target: p.endpoints.known[0]}, pb.Problemf(pb.Code_CODE_TOO_LARGE, "full"))
	p.failAttempt(&attempt{target: p.endpoints.known[1]}, pb.Problemf(pb.Code_CODE_NO_QUORUM, "gone"))
	if got := p.problem(); got.Code != pb.Code_CODE_NO_QUORUM || got.Detail != "full" {
		t.Fatal(got)
	}
}
