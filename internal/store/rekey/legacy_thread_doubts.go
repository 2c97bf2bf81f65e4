package rekey

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Store version 5 did not store a put's expires_with, only a lifetime that it worked out from that and the key.
// After a re-key, that lifetime may fit several threads, or none. Such a record is in doubt.

// doubtMark begins the one label of the origin of a record in doubt.
const doubtMark = spareMark + "?"

// DoubtOrigin returns the origin of the lifetime that a record in doubt has to itself.
// As an origin, the doubt goes through re-keys, splits, snapshots and backups with its row.
func DoubtOrigin(revision uint64) memory.Namespace {
	return memory.NewNamespace(doubtMark + strconv.FormatUint(revision, 10))
}

// IsDoubt reports whether an origin is a DoubtOrigin.
func IsDoubt(origin memory.Namespace) bool {
	for label := range origin.All() {
		return strings.HasPrefix(label, doubtMark)
	}
	return false
}

// Rekeyed reports whether any re-key of rows has been active. Without one, no record is in doubt.
func (t Threads) Rekeyed() bool { return t.history.renamesRows() }

// UnderWay reports whether a re-key of rows is open.
func (t Threads) UnderWay() bool { return t.underWay != nil }

// Proves reports whether the lifetime that store version 5 gave a record shows which thread its put named.
// Just one expires_with must give that lifetime, whatever the text of the key, and today's rule must lead to the same thread.
func (t Threads) Proves(record memory.Name, origin memory.Namespace) bool {
	thread, has := t.guess(record, origin)
	if !has {
		return false
	}
	if IsSpare(origin) { // a pass has chosen it for the record
		return true
	}
	for _, with := range possibleThreads(record) {
		fits := t.history.keyedOrigin(record, with) == origin
		if fits != (with == thread) {
			return false
		}
	}
	if t.history.onceFitted(record, origin) > 1 {
		return false
	}
	_, in := t.Of(record, origin)
	return in || !t.hasIDInKey(record, thread, origin)
}

// guess returns the thread that store version 6 takes a record with this lifetime to be in.
func (t Threads) guess(record memory.Name, origin memory.Namespace) (_ memory.Namespace, has bool) {
	if thread, in := t.Of(record, origin); in {
		return thread, true
	}
	home, has := t.Home(record, origin)
	thread, _ := t.Of(record, home)
	return thread, has
}

// MayBeGuessed is for a record of store version 5 that version 6's pass has met, which may have changed its lifetime.
// It reports whether a put into another thread would have ended up in the same one.
func (t Threads) MayBeGuessed(record memory.Name, origin memory.Namespace) bool {
	thread, has := t.guess(record, origin)
	if !has {
		return false
	}
	for _, with := range possibleThreads(record) {
		stored := t.history.keyedOrigin(record, with)
		guessed, has := t.guess(record, stored)
		if !has || guessed != thread {
			continue
		}
		if with != thread || t.history.onceFitted(record, stored) > 1 {
			return true
		}
	}
	return false
}

// onceFitted returns the most values of expires_with that gave a lifetime under any one former name of a record.
// Its put may be from then, and a later re-key proves nothing about that.
func (h *History) onceFitted(record memory.Name, origin memory.Namespace) (most int) {
	if !h.renamesRows() {
		return 0
	}
	rows := h.rowsOf(record.Owner)
	for stage, s := range slices.Backward(rows.steps) {
		side, twin, _ := rows.pair(stage, record)
		if side != New || s.rolledBack() {
			continue
		}
		record = twin
		fitting := 0
		for _, with := range possibleThreads(record) {
			first, _ := rows.origin(memory.Name{Owner: record.Owner, Namespace: with, Key: record.Key}, stage)
			if first.Namespace == origin {
				fitting++
			}
		}
		most = max(most, fitting)
	}
	return most
}

// possibleThreads returns what the put of a record can have given as expires_with.
func possibleThreads(record memory.Name) []memory.Namespace {
	return slices.AppendSeq([]memory.Namespace{{}}, record.Namespace.Prefixes())
}
