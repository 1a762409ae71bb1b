package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	gavel "gavel.example/gavel.git/sdk/go"
)

func TestNoHookTurnsAFailureIntoASuccess(t *testing.T) {
	lost := errors.New("connection lost")
	swallow := func(ctx context.Context, _ *Attempt, next func(context.Context) error) error {
		defer func() { _ = recover() }()
		_ = next(ctx)
		return nil
	}
	skip := func(context.Context, *Attempt, func(context.Context) error) error { return nil }
	fail := func(context.Context, *Attempt, []byte) ([]byte, error) { return nil, lost }
	crash := func(context.Context, *Attempt, []byte) ([]byte, error) { panic(lost) }
	var got []error
	for _, each := range []struct {
		hook   Hook
		handle handler
	}{{swallow, fail}, {swallow, crash}, {skip, fail}} {
		_, err := within(t.Context(), []Hook{each.hook}, each.handle, &Attempt{}, nil)
		got = append(got, err)
	}
	if !slices.Equal(got, []error{lost, errNotHandled, errNotHandled}) {
		t.Errorf("got %v", got)
	}
}

func TestAHandlerCanBeTestedWithNoCluster(t *testing.T) {
	attempt := &Attempt{Key: "ticket-1"}
	if _, _, ok := attempt.Finished(); ok {
		t.Error("it has finished already")
	}
	err := attempt.Finish(t.Context(), "issued", gavel.TransactionSpec{Jobs: []gavel.JobSpec{{Queue: "mail"}}})
	if result, spec, ok := attempt.Finished(); err != nil || !ok || result != "issued" || spec.Jobs[0].Queue != "mail" {
		t.Errorf("got %v, %+v, %v", result, spec, err)
	}
	declined := errors.New("declined")
	if !IsPermanent(fmt.Errorf("card: %w", Permanent(declined))) || IsPermanent(declined) || IsPermanent(nil) {
		t.Error("IsPermanent is wrong")
	}
	if !errors.Is(Snooze(time.Minute), Snooze(time.Minute)) || errors.Is(Snooze(time.Minute), Snooze(time.Hour)) {
		t.Error("snoozes do not compare by their delays")
	}
}
