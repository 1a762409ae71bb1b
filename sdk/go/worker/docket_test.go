package worker

import (
	"testing"

	"gavel.example/gavel.git/sdk/go/internal/pb"
)

func openSession(t *testing.T, d *docket, session uint64) {
	if err := d.open(&pb.SessionOpened{Session: session}); err != nil {
		t.Fatal(err)
	}
}

// dispatchFirst sends a session's first dispatch, and returns the tasks that this starts.
func dispatchFirst(d *docket, session uint64, revoked ...uint64) []*task {
	started, _ := d.receive(&pb.Assignments{Session: session, Dispatches: []*pb.Dispatch{{Number: 1}}, Revoked: revoked})
	return started
}

func TestADispatchThatComesWithItsRevocationNeverStarts(t *testing.T) {
	var d docket
	openSession(t, &d, 1)
	if len(dispatchFirst(&d, 1, 1))+len(dispatchFirst(&d, 1)) != 0 {
		t.Error("it was started")
	}
}

func TestAGrantFromBeforeADispatchDoesNotStartItAgain(t *testing.T) {
	var d docket
	openSession(t, &d, 1)
	first := dispatchFirst(&d, 1)
	openSession(t, &d, 1)
	if again := dispatchFirst(&d, 1); len(first) != 1 || len(again) != 0 {
		t.Errorf("it was started %d times, and then %d more", len(first), len(again))
	}
}

func TestAHandlerThatOutlivesItsSessionDoesNotEndTheNextOnesJob(t *testing.T) {
	var d docket
	openSession(t, &d, 1)
	old := dispatchFirst(&d, 1)[0]
	openSession(t, &d, 2)
	current := dispatchFirst(&d, 2)[0]
	ending := &pb.WorkerReport_Ending{Dispatch: 1}
	if d.finish(old, ending) || len(d.unsettled()) != 0 {
		t.Error("the old handler's ending would be reported")
	}
	if !d.finish(current, ending) {
		t.Error("the current handler's would not")
	}
}

func TestADispatchThatComesWithItsStopIsReportedAsNotStarted(t *testing.T) {
	var d docket
	openSession(t, &d, 1)
	started, _ := d.receive(&pb.Assignments{Session: 1, Dispatches: []*pb.Dispatch{{Number: 1}}, Stop: []uint64{1}})
	endings, hasUnseen := d.interrupt([]uint64{1, 2})
	if len(started)+len(dispatchFirst(&d, 1)) != 0 {
		t.Error("it was started")
	}
	if len(endings) != 1 || endings[0].GetNotStarted() == "" || len(d.unsettled()) != 1 || !hasUnseen {
		t.Errorf("got %v and %v; want one kept ending, and the second unseen", endings, hasUnseen)
	}
}
