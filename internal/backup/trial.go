package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/wire"
)

// A Writable is a Bucket whose Check does not do for a trial, since it writes nothing or takes long.
type Writable interface {
	// TryWrite leaves nothing behind, and needs no lineage.
	TryWrite() error
}

// Try returns nil if this node could do its part in setting a target or in a restore, whatever the target then turns out to hold.
func Try(b Bucket, trial *wire.Trial) error {
	found, err := b.Get(LineageName)
	if err == nil && found[0] == nil {
		err = ErrNoLineage
	}
	if trial.Unused && errors.Is(err, ErrNoLineage) {
		err = nil
	}
	if err != nil || trial.ReadOnly {
		return err
	}
	if target, ok := as[Writable](b); ok {
		return target.TryWrite()
	}
	return b.Check()
}
