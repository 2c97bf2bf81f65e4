package workload

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// Once a namespace has been re-keyed to one within it, store version 5 stores the threads of the two alike.
var nested = memory.NewNamespace("doubtful", "v2")

const doubtfulRecords = 4

// NestingRekey returns that re-key.
func NestingRekey(version memory.Version) wire.Migration {
	return wire.Migration{Name: "nesting", Version: version, From: wire.Pattern{Namespace: literals(parent(nested))}, To: wire.Pattern{Namespace: literals(nested)}}
}

// A DoubtfulThread was written at store floor 5, after the NestingRekey.
type DoubtfulThread struct {
	owner     string
	deadlines map[string]check.Time // by key
}

func doubtfulKey(n int) string { return fmt.Sprint("d", n) }

func putInThread(key string, lifetime time.Duration) wire.Op {
	return wire.Op{Kind: wire.Put, Namespace: nested, Key: key, Value: []byte("1"), Lifetime: memory.Lifetime{TTL: lifetime}, ExpiresWith: &nested}
}

// WriteDoubtfulThread takes a new owner.
func WriteDoubtfulThread(owner string, t Talker) (*DoubtfulThread, error) {
	thread := &DoubtfulThread{owner: owner, deadlines: map[string]check.Time{}}
	var puts []wire.Op
	for n := range doubtfulRecords {
		puts = append(puts, putInThread(doubtfulKey(n), day))
	}
	results, err := t.Send(owner, puts)
	for n := range results {
		thread.deadlines[puts[n].Key] = check.Time(results[n].ExpiresAt)
	}
	return thread, err
}

// Mend puts the thread's records again or erases them, and in between tries the writes that their doubt forbids.
func (p *Process) Mend(thread *DoubtfulThread, t Talker) *check.Mending {
	m := &check.Mending{Name: "the thread of " + thread.owner, Deadlines: thread.deadlines}
	for range 30 {
		op := p.stepOfMending()
		owner := t.Releases().aliases(memory.Name{Owner: thread.owner, Namespace: nested, Key: "d"}, p.Version).usual.Owner
		results, err := t.Send(owner, []wire.Op{op})
		step := check.MendingStep{Kind: op.Kind, Key: op.Key, End: t.Now(), Err: memory.CodeOf(err)}
		if err == nil {
			step.Deadline = check.Time(results[0].ExpiresAt)
			err = results[0].Records.Each(func(r memory.Record) {
				step.Shown = append(step.Shown, check.Shown{Key: r.Key, Deadline: check.Time(r.ExpiresAt), InDoubt: r.ThreadInDoubt})
			})
		}
		threadAnswered := err == nil || step.Err == memory.Conflict || step.Err == memory.NotFound
		if !threadAnswered || GotNoLease(err) {
			break
		}
		m.Steps = append(m.Steps, step)
	}
	return m
}

// GotNoLease reports whether a floor or a rollback's eviction kept a call from being sent at all.
func GotNoLease(err error) bool {
	return errors.Is(err, memory.BelowFloor) || errors.Is(err, memory.Conflict) && strings.Contains(err.Error(), "is evicted while")
}

// stepOfMending gives lifetimes that outlast any run, and differ.
func (p *Process) stepOfMending() wire.Op {
	key, lifetime := doubtfulKey(p.rng.IntN(doubtfulRecords)), time.Duration(1+p.rng.IntN(100))*time.Hour
	switch p.rng.IntN(10) {
	case 0, 1:
		return putInThread("new", lifetime)
	case 2:
		return wire.Op{Kind: wire.Touch, Namespace: nested, Key: key, Lifetime: memory.Lifetime{TTL: lifetime}}
	case 3:
		return wire.Op{Kind: wire.EraseKey, Namespace: nested, Key: key}
	case 4, 5, 6:
		return putInThread(key, lifetime)
	}
	return wire.Op{Kind: wire.List, Namespace: nested, Limit: 2 * doubtfulRecords}
}
