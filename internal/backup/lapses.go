package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A node may see a clone of the target, so a peer looks for each of its parcels and patches. A peer that misses
// one notes a lapse at its own target. The pulse finds that, and the cluster takes a new backup.

// A lapse is a time from which the target may lack the increments of a backup.
type lapse struct {
	Backup memory.Time `json:"backup"`
	Since  memory.Time `json:"since"`
}

// maxLapses bounds those of a stream. The oldest then stands for those before it too.
const maxLapses = 16

func lapsesName(stream uint64) string { return streamPrefix(stream) + "lapses" }

// Corroborate reports whether the target has what a peer has sent, or no longer needs it.
// It checks the identity only after a miss, which at a copy says nothing about the target.
func Corroborate(b Bucket, known wire.TargetIdentity, sent *wire.Dispatch) (found bool, _ error) {
	object, err := b.Get(incrementsPrefix(sent.Backup, sent.Stream) + sent.Name)
	if err != nil || object[0] != nil && !isPlaceholder(object[0]) {
		return err == nil, err
	}
	if err := CheckIdentity(b, known); err != nil {
		return false, err
	}
	if err := (fence{stream: sent.Stream, backup: sent.Backup}).check(b); errors.Is(err, errDeleted) {
		return true, nil
	} else if err != nil || !sent.Again {
		return false, err
	}
	return false, noteLapse(b, sent.Stream, lapse{sent.Backup, sent.Since})
}

// A Bookmark is how far a node has sent its parcels. It keeps the time at the target too, since
// no corroborator can tell if the target is put back, or if all nodes are led to one clone and back.
type Bookmark struct {
	Stream uint64      `json:"stream"`
	Backup memory.Time `json:"backup"`
	Sent   memory.Time `json:"sent"` // the oldest change in its last parcel
}

// Move raises a node's bookmark at the target to a time. It notes a lapse if the target has fallen behind this one.
func (m Bookmark) Move(b Bucket, node wire.NodeID, to memory.Time) (lapsed bool, _ error) {
	name := fmt.Sprint(streamPrefix(m.Stream), "sent-", node)
	err := update(b, name, func(found *memory.Time) error {
		if *found >= to {
			return nil
		}
		err := checkOwner(b, m.Stream)
		if err == nil && *found < m.Sent {
			lapsed, err = true, noteLapse(b, m.Stream, lapse{m.Backup, *found})
		}
		*found = to
		return err
	})
	if errors.Is(err, ErrDamaged) {
		err = replaceDamaged(b, name, to)
	}
	return lapsed, err
}

func noteLapse(b Bucket, stream uint64, found lapse) error {
	err := update(b, lapsesName(stream), func(all *[]lapse) error {
		at, known := slices.BinarySearchFunc(*all, found, func(a, b lapse) int { return cmp.Compare(a.Backup, b.Backup) })
		if !known {
			*all = slices.Insert(*all, at, found)
		}
		if (*all)[at].Since = min((*all)[at].Since, found.Since); len(*all) > maxLapses {
			(*all)[1].Since = min((*all)[0].Since, (*all)[1].Since)
			*all = (*all)[1:]
		}
		return nil
	})
	if errors.Is(err, ErrDamaged) {
		return replaceDamaged(b, lapsesName(stream), []lapse{{found.Backup, 1}})
	}
	return err
}

// lapseAfter returns the time from which a restore of a backup may lack writes, or zero.
func lapseAfter(b Bucket, stream uint64, backup memory.Time) (since memory.Time, _ error) {
	all, err := getOrZero[[]lapse](b, lapsesName(stream))
	for _, l := range all {
		if l.Backup >= backup && (since == 0 || l.Since < since) {
			since = max(l.Since, backup)
		}
	}
	return since, err
}

// ErrLapsed means that only a new backup lets a restore have the latest writes.
var ErrLapsed = errors.New("the target was put back, or a node has sent writes to a clone of it")

// checkLapses is the pulse's. No newer backup would mend a damaged object, so it passes over that.
func checkLapses(b Bucket, e *wire.Task) error {
	if !e.Records || e.Newest == 0 {
		return nil
	}
	since, err := lapseAfter(b, e.Stream, e.Newest)
	if since == 0 || err != nil {
		return nil
	}
	return fmt.Errorf("%w, so a restore may lack those after %s; the cluster takes a new backup, and if this lasts, lead every node to the same target", ErrLapsed, since)
}

// addLapse gives the cause of what a plan may lack, which its watermarks cannot tell.
func (s *source) addLapse(plan *wire.RestorePlan, until memory.Time) error {
	switch since, err := lapseAfter(s.bucket, s.Stream, plan.Backup); {
	case errors.Is(err, ErrDamaged):
		plan.AddLack(fmt.Sprint("any writes after the backup that went only to a clone of the target: ", err))
	case err != nil:
		return err
	case since != 0 && since <= until:
		plan.AddLack(fmt.Sprintf("any writes after %s that went only to a clone of the target, or that it lost when it was put back", since))
	}
	return nil
}
