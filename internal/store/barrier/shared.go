package barrier

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Rows that were put with the same expires_with share one lifetime, which has a key of its own.
// Such a row takes its deadline and its renewal from there as it is decoded. So all else sees
// an ordinary row, which has been renewed by each put of another.
//
// A lifetime is known by the origin of its namespace, which no migration changes.

// A sharedLifetime is stored for as long as any of its rows is.
type sharedLifetime struct {
	deadline memory.Time
	renewal  Renewal
	first    uint64  // its lowest revision; a row below belongs to one that has ended
	rows     uint64  // that are stored, dead or alive
	due      uint64  // its bucket in the expiry index once it has been shortened, or zero
	pauses   []pause // never changed in place

	// From store version 6 on.
	cutAt  memory.Time
	listed bool // the index of descendants has all its rows under its scope, for its sweep

	scope memory.Hash // from the key
}

// A pause is a time between two renewals in which a policy ran out. The second revives nothing that it hid.
type pause struct{ from, to memory.Time }

// Code is the binary form.
func (s *sharedLifetime) Code(c *codec.Coder) {
	codec.Word(c, &s.deadline)
	s.renewal.Code(c)
	codec.Uint(c, &s.first)
	codec.Uint(c, &s.rows)
	codec.Uint(c, &s.due)
	codec.Each(c, &s.pauses, func(p *pause, c *codec.Coder) {
		codec.Word(c, &p.from)
		codec.Word(c, &p.to)
	})
	if codec.Tail(c, s.cutAt != 0 || s.listed) {
		codec.Int(c, &s.cutAt)
		codec.Bool(c, &s.listed)
	}
}

func (s *sharedLifetime) has(row *Row) bool { return s.rows > 0 && row.revision >= s.first }

func (s *sharedLifetime) giveTo(row *Row) {
	row.deadline, row.renewal, row.sharing.pauses = s.deadline, s.renewal, s.pauses
	row.cutAt = s.cutAt
}

// LifetimeScope stands for a shared lifetime in keys and in evidence.
func (r *Rules) LifetimeScope(place memory.Hash, origin memory.Namespace) memory.Hash {
	return erase.Scope(r.Hasher, place, origin, "\xfflifetime") // which is not UTF-8, so no record has it
}

// ExpiresWith is the origin of the namespace whose lifetime the record shares, or nil.
func (l Live) ExpiresWith() *memory.Namespace {
	if l.row.sharing == nil {
		return nil
	}
	return &l.row.sharing.origin
}

// Shares reports whether the record has the lifetime of an origin or, for nil, its own.
func (l Live) Shares(origin *memory.Namespace) bool {
	has := l.ExpiresWith()
	return has == origin || has != nil && origin != nil && *has == *origin
}

// Threads names the shared lifetimes.
func (r *Rules) Threads() rekey.Threads { return r.Names.Threads(r.Whole) }

// SharesForeign reports whether the record's lifetime may be that of another thread.
func (l Live) SharesForeign() bool {
	return l.row.sharing != nil && l.owner.Threads().Foreign(l.row.name, l.row.sharing.origin)
}

// Moves returns the lifetime that a renewal of the record moves, or nil if that is the record's alone.
func (l Live) Moves() *memory.Namespace {
	if l.owner.Whole && l.SharesForeign() {
		return nil
	}
	return l.ExpiresWith()
}

// SharedDeadline is that of a shared lifetime, or zero if no row has it.
func (o *Owner) SharedDeadline(origin memory.Namespace) memory.Time {
	return o.lifetime(origin).deadline
}

// sharing is what only the row of a shared lifetime has.
type sharing struct {
	origin memory.Namespace
	lead   lead
	pauses []pause // the lifetime's
}

func (r *Row) codeSharing(c *codec.Coder) {
	if c.Decoding() {
		r.sharing = new(sharing)
	}
	apart := *c // or the Coder of every row would escape to the heap
	r.sharing.origin.Code(&apart)
	*c = apart
	codec.Uint(c, &r.sharing.lead.revisions)
	codec.Int(c, &r.sharing.lead.era)
}

func sharingOf(record *memory.Record) *sharing {
	if record.ExpiresWith == nil {
		return nil
	}
	return &sharing{origin: *record.ExpiresWith}
}

type lifetimeName struct {
	place  memory.Hash
	origin memory.Namespace
}

// maxLifetimes bounds those that a View remembers.
const maxLifetimes = 1024

func (o *Owner) lifetime(origin memory.Namespace) *sharedLifetime {
	s := o.lifetimes[lifetimeName{o.place, origin}]
	if s == nil {
		if o.lifetimes == nil || len(o.lifetimes) == maxLifetimes {
			o.lifetimes = map[lifetimeName]*sharedLifetime{}
		}
		s = o.loadLifetime(o.LifetimeScope(o.place, origin))
		o.lifetimes[lifetimeName{o.place, origin.Clone()}] = s
	}
	return s
}

func (o *Owner) loadLifetime(scope memory.Hash) *sharedLifetime {
	s := &sharedLifetime{scope: scope}
	if stored := o.reader.Get(layout.Lifetime(o.place, scope)); stored != nil && codec.Decode(stored, s) != nil {
		o.Corrupt(s.first, "has a shared lifetime that cannot be decoded")
	}
	return s
}

func (o *Owner) storeLifetime(s *sharedLifetime) {
	o.batch.Set(layout.Lifetime(o.place, s.scope), codec.Append(nil, s))
}

// share gives a row the lifetime that it shares.
func (o *Owner) share(row *Row) {
	s := o.lifetime(row.sharing.origin)
	if row.encoded = nil; s.has(row) {
		s.giveTo(row)
	} else {
		row.deadline = row.updatedAt
	}
}

// join counts a new row, and gives the others its lifetime unless it is a copy from before their last renewal.
func (o *Owner) join(row *Row) {
	s := o.lifetime(row.sharing.origin)
	if s.deadline <= o.Now {
		o.keepForCascades(s)
		*s = sharedLifetime{scope: s.scope, first: row.revision, listed: o.Whole}
	}
	if o.Whole { // even if its older rows are not listed, for takesIn
		o.batch.Set(layout.Descendant(o.place, s.scope, row.revision), nil)
	}
	if rekey.IsDoubt(row.sharing.origin) {
		o.batch.Set(layout.Descendant(o.place, o.doubtList(), row.revision), nil)
	}
	if row.refreshedAt() >= s.renewal.At {
		o.moveLifetime(s, row.deadline, Renewal{row.refreshedAt(), Live{row: row}.TTL()})
	}
	s.first, s.rows, s.cutAt = min(s.first, row.revision), s.rows+1, max(s.cutAt, row.cutAt)
	o.storeLifetime(s)
	o.share(row)
}

// leave undoes the count.
func (o *Owner) leave(row *Row) {
	s := o.lifetime(row.sharing.origin)
	if o.Whole {
		o.batch.Delete(layout.Descendant(o.place, s.scope, row.revision))
	}
	if rekey.IsDoubt(row.sharing.origin) {
		o.batch.Delete(layout.Descendant(o.place, o.doubtList(), row.revision))
	}
	switch {
	case !s.has(row):
	case s.rows > 1:
		s.rows--
		o.storeLifetime(s)
	default:
		o.scheduleLifetime(s, 0)
		o.batch.Delete(layout.Lifetime(o.place, s.scope))
		*s = sharedLifetime{scope: s.scope}
	}
}

// unshare has a row keep its present deadline as its own. The caller stores it.
func (o *Owner) unshare(row *Row) {
	o.leave(row)
	row.sharing, row.flags = nil, row.flags&^shares
}

// renewShared follows the renewal of one of its rows.
func (o *Owner) renewShared(row *Row) {
	s := o.lifetime(row.sharing.origin)
	o.moveLifetime(s, row.deadline, row.renewal)
	o.storeLifetime(s)
}

func (o *Owner) moveLifetime(s *sharedLifetime, deadline memory.Time, renewal Renewal) {
	if s.rows > 0 {
		s.pauses = o.tellingPauses(append(slices.Clip(s.pauses), pause{s.renewal.At, o.Now}))
	}
	if deadline < s.deadline {
		o.scheduleLifetime(s, dueAt(renewal.At, deadline))
		if o.Whole {
			s.cutAt = o.Now
		}
	}
	o.moveDeadline(s.deadline, deadline)
	o.observeMove(s, deadline, renewal)
	s.deadline, s.renewal = deadline, renewal
}

// tellingPauses keeps, for each policy, the last in which it ran out.
func (r *Rules) tellingPauses(all []pause) (kept []pause) {
	keep := func(p *Policy, ended memory.Time) {
		for _, in := range slices.Backward(all) {
			if ranOut := p.ranOutIn(in); ranOut <= ended {
				kept = append(kept, in)
				return
			}
		}
	}
	for i := range r.policies {
		keep(&r.policies[i].Policy, memory.LastTime)
	}
	for i := range r.ended {
		keep(&r.ended[i].Policy, r.ended[i].at)
	}
	slices.SortFunc(kept, func(a, b pause) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.from, b.from)) })
	return slices.Compact(kept)
}

// ranOutIn returns when the policy ran out in a pause, or UntilErased.
func (p *Policy) ranOutIn(in pause) memory.Time {
	if at := p.after(in.from); at <= in.to && p.Since <= in.to {
		return at
	}
	return memory.UntilErased
}

// ranOutFor returns when the policy first ran out in a pause that the row has been through, or UntilErased.
func (p *Policy) ranOutFor(row *Row) memory.Time {
	first := memory.UntilErased
	for _, in := range row.sharing.pauses {
		if row.namedAt() < in.to {
			first = min(first, p.ranOutIn(in))
		}
	}
	return first
}
