package backup

import (
	"errors"

	"github.com/lanternway/lethe/internal/wire"
)

// A copy of a target has the same objects, but evidence that is sent there reaches no restore from the
// target. So the cluster remembers what no copy shares, and uses nothing that contradicts it.

// An Identifier is a Bucket that may be told from its copies.
type Identifier interface {
	Identity() (wire.TargetIdentity, error)
}

var errCopy = errors.New("the node sees a copy of the target, not the target itself; lead it to the right one or, " +
	"if the target has been moved and every node sees the new one, run `lethe backup adopt`")

func identify(b Bucket) (wire.TargetIdentity, error) {
	if target, ok := as[Identifier](b); ok {
		return target.Identity()
	}
	return wire.TargetIdentity{}, nil
}

// CheckIdentity comes first in each piece of work. It costs nothing if the cluster knows none.
func CheckIdentity(b Bucket, known wire.TargetIdentity) error {
	if known.Inode == 0 && known.Born == 0 {
		return nil
	}
	found, err := identify(b)
	if err == nil && found.Contradicts(known) {
		return errCopy
	}
	return err
}

// adopt lets the journals go on at this target, whatever it lacks.
func adopt(b Bucket, e *wire.Task) (wire.TargetIdentity, error) {
	if err := raiseMark(b, adoptionsName(e.Stream), e.Adoption); err != nil {
		return wire.TargetIdentity{}, err
	}
	return identify(b)
}
