package imports

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A thread is what the shard knows of a shared lifetime.
type thread struct {
	erase.Words
	origin   memory.Namespace
	scope    memory.Hash
	known    bool        // it has evidence
	inferred bool        // its last word is not from evidence of store version 6
	cut      memory.Time // just before a write here last shortened it, below store floor 6

	live     bool
	deadline memory.Time // which a renewal may have taken beyond the last word's
	renewal  barrier.Renewal
}

func (e Evidence) threadOf(origin memory.Namespace, now memory.Time) *thread {
	t := &thread{origin: origin, scope: e.owner.LifetimeScope(e.owner.Place(), origin), deadline: e.owner.SharedDeadline(origin), renewal: e.owner.SharedRenewal(origin)}
	stored, old := e.importedAs(erase.WordsScope(t.scope)), e.importedAs(t.scope)
	t.Words, t.known, t.live = stored.Words(), stored != nil || old != nil, t.deadline > now
	if old != nil {
		t.readVersion5(old)
	} else if stored == nil && t.live {
		t.Hear(erase.Word{At: t.renewal.At, Deadline: t.deadline}, true)
	}
	if !t.live {
		t.RunOut(now)
		t.Since = 0
	}
	return t
}

func (e Evidence) storeWords(b kv.Batch, t *thread) {
	b.Set(layout.Imported(e.owner.Place(), erase.WordsScope(t.scope)), codec.Append(nil, t.Stored()))
}

// GiveWord comes before a put or a touch here moves a thread's deadline. One that has had no lines needs no evidence.
func (e Evidence) GiveWord(b kv.Batch, op *wire.Op, origin *memory.Namespace, word erase.Word) {
	if origin == nil || e.rules.StoreFence() < memory.WholeVersion || op.Line != nil && op.Line.Copies() || b.Get(layout.Imports(e.owner.Place())) == nil {
		return
	}
	if t := e.threadOf(*origin, word.At); t.known {
		t.Hear(word, true)
		e.storeWords(b, t)
	}
}

var errLaterLineLost = memory.Errorf(memory.Conflict, "a later line of this memory, with a sooner deadline, was imported in the time that a restore has lost; import that file, or export anew")

// noteDeadline tells a restore of a line that may have ended its memory sooner than an older line would.
func (im *Import) noteDeadline(line *wire.Line, c *candidate) {
	if c.Lifetime.Deadline != memory.UntilErased && line.UpdatedAt > line.CreatedAt {
		im.entry.Notes.Word(im.entry.Erases.Scope(c.Namespace, c.Key), erase.Word{At: line.UpdatedAt, Deadline: c.Lifetime.Deadline}, false)
	}
}

// outlastsLostLine reports whether a line is older than one that noteDeadline told a restore of, and would end later.
func (im *Import) outlastsLostLine(line *wire.Line, c *candidate) bool {
	for i := 0; i < len(c.names) && im.whole && im.rules.RevisionBase != 0; i++ {
		scope := erase.WordsScope(im.entry.Erases.Scope(c.names[i].Namespace, c.names[i].Key))
		if lost := im.importedAs(scope).Words().Last; lost.At > line.UpdatedAt && lost.Deadline < c.Lifetime.Deadline {
			return true
		}
	}
	return false
}
