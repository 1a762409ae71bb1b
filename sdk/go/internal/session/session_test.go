package session

import (
	"testing"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

func TestAFenceNeverFallsOrChangesItsCluster(t *testing.T) {
	var fence Fence
	for _, epoch := range []uint64{5, 4} {
		if err := fence.Open(&pb.SessionOpened{Cluster: "ours", Epoch: epoch}); err != nil {
			t.Fatal(err)
		}
	}
	if fence.Open(&pb.SessionOpened{Cluster: "theirs", Epoch: 9}) == nil {
		t.Error("another cluster opened a session")
	}
	if fence.Admit("theirs", 9) || fence.Admit("ours", 4) {
		t.Error("a message from another cluster, or from an older epoch, was admitted")
	}
	if want := (Fence{Cluster: "ours", Epoch: 5}); fence != want {
		t.Errorf("got %v, want %v", fence, want)
	}
}
