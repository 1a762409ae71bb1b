package completing

import (
	"context"
	"testing"
)

func TestACallIsARepeatWhileAnEarlierOneUnderItsKeyMayCommit(t *testing.T) {
	a := Register(context.Background(), "job", 1)
	defer a.Conclude()
	if a.Sending("pay") || a.Sending("other") || !a.Sending("pay") {
		t.Fatal("only the second call under a key is a repeat")
	}
	a.Refused("other")
	a.Decided("pay", false)
	if a.Sending("pay") || a.Sending("other") {
		t.Fatal("neither earlier call can commit")
	}
}
