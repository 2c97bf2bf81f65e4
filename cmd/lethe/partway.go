package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// obstacles stop a command without a verdict on it.
var obstacles = []memory.Code{memory.Unavailable, memory.Overloaded, memory.Unauthenticated, memory.Forbidden, memory.TooLarge}

// partWay returns the error of a command that has changed the cluster already. A
// later step's refusal would say that nothing had happened.
func partWay(err error) error {
	const resume = "this command got part of the way, and the cluster carries on without it; run it again to resume"
	switch {
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("%w: %w", memory.Errorf(memory.OutcomeUnknown, resume), err)
	case slices.Contains(obstacles, memory.CodeOf(err)):
		return memory.Errorf(memory.OutcomeUnknown, "%s. It stopped at %v", resume, err)
	}
	return err
}
