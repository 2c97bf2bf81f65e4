package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// Config describes a run.
type Config struct {
	Nodes  []string `json:"nodes"`            // addresses of some storage nodes
	Echoes []string `json:"echoes,omitempty"` // addresses of ServeEchoes, on the nodes' machines
	Population
	Crews     int           `json:"crews"`
	Processes int           `json:"processes"`
	Rate      float64       `json:"rate"` // turns a second, of all processes together
	Acts      []string      `json:"acts"`
	Hold      time.Duration `json:"hold_ns"` // the length of an act that has no end of its own
	Erases    int           `json:"erases"`  // during a re-key and its rollback
	RekeyRate int           `json:"rekey_rate"`
	// FaultFile, while it exists, names the fault that the operator is causing.
	FaultFile string `json:"-"`
}

// Check refuses a run that cannot be made.
func (c *Config) Check() error {
	switch {
	case len(c.Nodes) == 0:
		return errors.New("give the address of at least one node")
	case c.Owners < 1 || c.Crews < 1 || c.Processes < 2:
		return errors.New("a run needs at least one owner, one crew and two processes")
	case c.Giants < 0 || c.Giants >= c.Owners:
		return errors.New("there must be fewer giants than owners, and not fewer than none")
	case c.RekeyOneIn < 1:
		return errors.New("a re-key moves one record in N, so N must be at least 1")
	case c.ValueBytes < ledger.MinValueBytes || c.ValueBytes > memory.MaxValueBytes/2:
		return fmt.Errorf("a value must have from %d to %d bytes", ledger.MinValueBytes, memory.MaxValueBytes/2)
	case !(c.Rate >= 0 && c.Rate < maxRate) || c.Erases < 0 || c.Hold <= 0:
		return errors.New("the rate and the erases must not be negative, and the hold must be positive")
	}
	for i, name := range c.Acts {
		if _, err := actNamed(name); err != nil {
			return err
		}
		if name == "faults" && c.FaultFile == "" {
			return errors.New("the act faults needs a fault file, since it ends when that is deleted")
		}
		if (name == "roll" || name == "rekey") && slices.Contains(c.Acts[:i], name) {
			return fmt.Errorf("a run can have only one %s", name)
		}
	}
	if slices.Contains(c.Acts, "roll") && c.Rate == 0 {
		return errors.New("a roll needs a rate above 0, or its straggler would have nothing to be refused")
	}
	return nil
}

const (
	maxRate = 1e9
	// pollEvery is how often a crew hears from the director, and observations move on.
	pollEvery = 200 * time.Millisecond
	// patience is how long anything may go without progress before that is a stall.
	patience = 2 * time.Minute
)

// persist repeats a call that is safe to repeat, through any fault that passes.
func persist[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		result, err := call()
		passing := slices.Contains([]memory.Code{memory.Unavailable, memory.Overloaded, memory.OutcomeUnknown}, memory.CodeOf(err))
		if !passing || time.Since(began) > patience || host.Sleep(ctx, pollEvery) != nil {
			return result, err
		}
	}
}
