package api

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The checks here are for what only JSON can say, such as a zero that is not the
// same as an absent field. Names, values and embeddings are the storage node's
// to judge.

// MaxTTLSeconds is a hundred years.
const MaxTTLSeconds = 36525 * 24 * 60 * 60

func checkSeconds(field string, seconds float64) *memory.Error {
	if !(seconds > 0 && seconds <= MaxTTLSeconds) {
		return invalid("%s must be more than 0 and at most %d, which is 100 years", field, int64(MaxTTLSeconds))
	}
	return nil
}

func checkLimit(limit *int) *memory.Error {
	if limit != nil && (*limit < 1 || *limit > wire.MaxLimit) {
		return invalid("limit must be from 1 to %d", wire.MaxLimit)
	}
	return nil
}

func checkEmbedding(embedding []float32) *memory.Error {
	if embedding != nil && len(embedding) == 0 {
		return invalid("embedding is empty; give its numbers or leave it out")
	}
	return nil
}

func count(conditions ...bool) (held int) {
	for _, holds := range conditions {
		if holds {
			held++
		}
	}
	return held
}

func (l *Lifetime) check() *memory.Error {
	switch {
	case count(l.TTLSeconds != nil, l.ExpiresAt != nil, l.KeepUntilErased) > 1:
		return invalid("give exactly one of ttl_seconds, expires_at and keep_until_erased")
	case l.TTLSeconds != nil:
		return checkSeconds("ttl_seconds", *l.TTLSeconds)
	case l.ExpiresAt != nil && l.ExpiresAt.Unix() <= 0: // further on, a zero time means that none was given
		return invalid("expires_at has passed; give a time in the future")
	}
	return nil
}

func (g *Get) check() *memory.Error {
	switch {
	case g.ErasedWithin != nil:
		return checkSeconds("erased_within_seconds", *g.ErasedWithin)
	case g.ErasedBefore != 0:
		return invalid("erased_before_epoch needs erased_within_seconds")
	}
	return nil
}

func (p *Put) check() *memory.Error {
	return cmp.Or(p.Lifetime.check(), p.Provenance.check(), checkEmbedding(p.Embedding), memory.CheckSourceCounts(len(p.DerivedFrom), len(p.Ancestors)))
}

func (s *Selection) check() *memory.Error {
	if string(s.Filter) == "null" {
		s.Filter = nil
	}
	return checkLimit(s.Limit)
}

func (l *List) check() *memory.Error {
	if l.End != nil && *l.End == "" {
		return invalid("end is empty, and no key comes before that; leave it out for no bound")
	}
	return l.Selection.check()
}

func (s *Search) check() *memory.Error {
	switch {
	case s.Fields != nil && len(s.Fields) == 0:
		return invalid("fields is empty, so nothing could match; leave it out to search the whole value")
	case s.HalfLife != nil && !(*s.HalfLife >= 1 && *s.HalfLife <= MaxTTLSeconds):
		return invalid("half_life_seconds must be from 1 to %d, which is 100 years", int64(MaxTTLSeconds))
	}
	return cmp.Or(s.Selection.check(), checkEmbedding(s.Embedding))
}

func (g *GetReceipt) check() *memory.Error {
	if g.Erase == nil {
		return nil
	}
	return g.Erase.check()
}

// An erase must spell out its scope. A field too many or too few may mean that
// it would destroy more than the caller thinks, or confirm the wrong thing.
func (e *Erase) check() *memory.Error {
	if e.Close != nil && e.Scope != OwnerScope {
		return invalid(`close needs scope "owner"; only a whole owner can be closed`)
	}
	switch e.Scope {
	case KeyScope:
		if e.Namespace == nil || e.Key == nil {
			return invalid(`scope "key" needs namespace and key; the root namespace is []`)
		}
	case NamespaceScope:
		if e.Key != nil {
			return invalid(`scope "namespace" takes no key; to erase one memory, use scope "key"`)
		}
	case OwnerScope:
		if len(e.Namespace) > 0 || e.Key != nil {
			return invalid(`scope "owner" takes no namespace or key; to erase less, use scope "namespace" or "key"`)
		}
	default:
		return invalid(`scope must be "key", "namespace" or "owner"`)
	}
	return nil
}

func (b *Batch) check() *memory.Error {
	if err := wire.CheckOpCount(len(b.Operations)); err != nil {
		return err
	}
	for i, op := range b.Operations {
		if err := op.checkInBatch(); err != nil {
			return wire.InOp(err, i, len(b.Operations))
		}
	}
	return b.checkGuard()
}

func (op Operation) checkInBatch() *memory.Error {
	var owner string
	var err *memory.Error
	switch {
	case count(op.Get != nil, op.List != nil, op.Search != nil, op.Put != nil, op.Touch != nil, op.Check != nil, op.Erase != nil) != 1:
		return invalid("an operation has exactly one of get, list, search, put, touch, check and erase")
	case op.Get != nil:
		owner, err = op.Get.Owner, op.Get.check()
	case op.List != nil:
		owner, err = op.List.Owner, op.List.check()
	case op.Search != nil:
		owner, err = op.Search.Owner, op.Search.check()
	case op.Put != nil:
		owner, err = op.Put.Owner, op.Put.check()
	case op.Touch != nil:
		owner, err = op.Touch.Owner, op.Touch.check()
	case op.Check != nil:
		owner = op.Check.Owner
	default:
		if op.Erase.Scope = cmp.Or(op.Erase.Scope, KeyScope); op.Erase.Scope != KeyScope {
			return invalid("a batch erases only keys; send a wider erase to %s", PathErase)
		}
		if op.Erase.Reference != "" {
			return invalid("an erase in a batch takes no reference; send it to %s", PathErase)
		}
		owner, err = op.Erase.Owner, op.Erase.check()
	}
	if owner != "" {
		return invalid("an operation takes no owner; the batch's owner is that of them all")
	}
	return err
}

func (l *ListNamespaces) check() *memory.Error {
	if l.MaxDepth != nil && *l.MaxDepth < 1 {
		return invalid("max_depth must be at least 1; leave it out for whole namespaces")
	}
	return checkLimit(l.Limit)
}

func (l *ListOwners) check() *memory.Error { return checkLimit(l.Limit) }
