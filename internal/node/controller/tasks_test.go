package controller

import (
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

func TestOnlyAFailureThatLastsRefusesARestore(t *testing.T) {
	var r runner
	plan, tries := &wire.Task{Kind: wire.PlanTask}, 1
	for r.triesAgain(plan, backup.ErrPassing) {
		tries++
	}
	if tries != passingTries || !r.triesAgain(plan, backup.ErrPassing) {
		t.Errorf("it gave up after %d tries, or has none for the next restore", tries)
	}
	if r.triesAgain(plan, errors.New("AccessDenied")) || r.triesAgain(&wire.Task{Kind: wire.SealTask}, backup.ErrPassing) {
		t.Error("a missing right, or a failure that refuses nothing, is kept from the status")
	}
}
