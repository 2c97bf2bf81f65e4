package journal

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A write leaves a note only if it ends a record sooner than the row that it replaces.
// But a backup may hold an older row, which an earlier note has shortened or erased.
// Until the target has that note, a restore would bring the older row back past the
// write's deadline. So the write's answer waits for that note too.

// Owed is an index of the notes that the target may lack. It is a leader's cache, and
// no part of the shard's state. The zero Owed is ready for use.
type Owed struct {
	stream        wire.Stream
	shipped, read uint64                 // it has the notes after the one, up to the other
	scopes        map[memory.Hash]uint64 // the last note of each
	policies      []barrier.Policy       // of the eras that changed them
	lastEra       uint64                 // of those
}

// Bounds on the notes that are indexed in one call, and on the scopes that are kept.
// Beyond them any note may concern any record.
const (
	owedPerCall = 1024
	maxOwed     = 1 << 14
)

// Concerns reports whether a note after shipped, in the journal of s, bears on the
// deadline of a record that a request wrote. The writer is s, or was split off from it.
func (o *Owed) Concerns(r kv.Reader, s Shard, shipped uint64, writer *rules.Rules, req *wire.Request) (bool, error) {
	if _, err := o.CatchUp(r, s, shipped); err != nil {
		return false, err
	}
	whole := o.read >= s.Journal.Last.Note
	noted := erase.Indexed(writer.Place(req.Owner), uint64(len(o.scopes)), func(scope memory.Hash) (uint64, bool) { return o.scopes[scope], true })
	capping := writer.Barrier().WithPolicies(o.policies, nil)
	return slices.ContainsFunc(req.Ops, func(op wire.Op) bool {
		if !op.Kind.Writes() || op.Kind.Erases() {
			return false
		}
		name, status := writer.Names().Resolve(req.NameOf(&op))
		if !whole || status == rekey.Gone {
			return true
		}
		capped := capping.Expired(&barrier.Carried{Record: memory.Record{Name: name, ExpiresAt: memory.UntilErased}}, memory.LastTime)
		return capped || op.Lifetime.Deadline != memory.UntilErased && capping.Erased(noted, name, barrier.Lineage{}, shipped)
	}), nil
}

// CatchUp indexes some of the notes after shipped, and reports whether another call would index more.
func (o *Owed) CatchUp(r kv.Reader, s Shard, shipped uint64) (more bool, err error) {
	j := s.Journal
	if o.stream != j.Stream || shipped >= o.read {
		*o = Owed{stream: j.Stream, shipped: shipped, read: shipped, scopes: map[memory.Hash]uint64{}}
	}
	if shipped > o.shipped {
		maps.DeleteFunc(o.scopes, func(_ memory.Hash, note uint64) bool { return note <= shipped })
		if o.shipped = shipped; o.lastEra <= shipped {
			o.policies = nil
		}
	}
	for end := min(j.Last.Note, o.read+owedPerCall); o.read < end && len(o.scopes) < maxOwed; o.read++ {
		note, err := j.Note(r, o.read+1)
		if err != nil {
			return false, err
		}
		o.add(o.read+1, note, s)
	}
	return o.read < j.Last.Note && len(o.scopes) < maxOwed, nil
}

func (o *Owed) add(number uint64, note backup.Note, s Shard) {
	switch {
	case note.Era != nil:
		if s.mayCapAnew(note.Era) {
			added := slices.DeleteFunc(barrier.PoliciesOf(note.Era.Policies), func(p barrier.Policy) bool { return slices.Contains(o.policies, p) })
			o.policies, o.lastEra = append(o.policies, added...), number
		}
	case note.Marks != nil, note.Joins(), note.Until != 0, note.Reopens:
	case !note.Derived && note.Lifetime == memory.Hash{}:
		o.scopes[note.Scope] = number
	case note.Epoch != 0 || note.Deadline != 0: // which may take any of the owner's records with it
		o.scopes[erase.Scope(s.Rules.Hasher, note.Place, memory.Namespace{}, "")] = number
	}
}
