package journal

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A deadline that was brought forward, a new policy, or a re-key into a policy ends records whether
// or not the backup target has its note. Until it has, a restore would bring them back. So no answer
// may show that they have gone.

// Overdue is an index of those notes, and of the erases. Like Owed it is a cache, and its zero value is ready.
type Overdue struct {
	stream        wire.Stream
	shipped, read uint64 // it has the notes after the one, up to the other
	byPlace       map[memory.Hash][]owedDeadline
	count         int
	rest          owedDeadline // the earliest of those beyond maxOverdue, and their last note
	policies      map[barrier.Policy]uint64
	erases        owedErases
}

type owedDeadline struct {
	note uint64
	at   memory.Time
}

const maxOverdue = 1 << 16

// MayBeOverdue reports whether the target may lack such a note, for all that the log says.
func (s Shard) MayBeOverdue() bool {
	j := s.Journal
	return j.Shortened > j.Shipped || j.Held != nil
}

// HasShippedRules reports whether the target has the shard's policies, if there is a target.
func (s Shard) HasShippedRules() bool { return s.Rules != nil && s.Journal.Held == nil }

// mayCapAnew reports whether an era's policies may cover records that they do not at the target.
func (s Shard) mayCapAnew(era *backup.Era) bool {
	held := s.Journal.Held
	return s.owesNames() || held != nil && era.Policies.Revision > held.Policies && !s.Rules.PoliciesAreAsIn(held.Policies)
}

// owesNames reports whether a re-key has taken a step since the target last had the rules.
func (s Shard) owesNames() bool {
	held := s.Journal.Held
	return held != nil && held.Migration.Step != s.MigrationStep
}

// Shipped forgets the notes up to one that the target has, and returns the last such note.
func (o *Overdue) Shipped(stream wire.Stream, note uint64) uint64 {
	if o.stream != stream || note >= o.read && note > o.shipped {
		*o = Overdue{stream: stream, shipped: note, read: note}
	}
	if note <= o.shipped {
		return o.shipped
	}
	for place, owed := range o.byPlace {
		left := slices.DeleteFunc(owed, func(d owedDeadline) bool { return d.note <= note })
		if o.count, o.byPlace[place] = o.count-len(owed)+len(left), left; len(left) == 0 {
			delete(o.byPlace, place)
		}
	}
	o.erases.forget(note)
	maps.DeleteFunc(o.policies, func(_ barrier.Policy, last uint64) bool { return last <= note })
	if o.shipped = note; o.rest.note <= note {
		o.rest = owedDeadline{}
	}
	return note
}

// Lacks reports whether the journal of s has notes that are not indexed yet.
func (o *Overdue) Lacks(s Shard) bool { return o.read < s.Journal.Last.Note }

// CatchUp indexes some of them, and reports whether another call would index more. It leaves out
// the policies of earlier rules that the target has had, or nil.
// The reader may be newer than s, and then lacks the notes that have been shipped since.
func (o *Overdue) CatchUp(r kv.Reader, s Shard, earlier *rules.Rules) (more bool) {
	j := s.Journal
	if o.byPlace == nil {
		o.byPlace, o.policies = map[memory.Hash][]owedDeadline{}, map[barrier.Policy]uint64{}
	}
	for end := min(j.Last.Note, o.read+owedPerCall); o.read < end; o.read++ {
		note, err := j.Note(r, o.read+1)
		switch {
		case err != nil:
			return false
		case note.Epoch != 0:
			o.erases.add(o.read+1, note)
		case note.Deadline != 0:
			o.addDeadline(o.read+1, note)
		case note.Era != nil && s.mayCapAnew(note.Era):
			for _, p := range barrier.PoliciesOf(note.Era.Policies) {
				if earlier == nil || s.owesNames() || !slices.ContainsFunc(earlier.Policies, p.Is) {
					o.policies[p] = o.read + 1
				}
			}
		}
	}
	return o.Lacks(s)
}

func (o *Overdue) addDeadline(number uint64, note backup.Note) {
	switch {
	case o.count < maxOverdue:
		o.count, o.byPlace[note.Place] = o.count+1, append(o.byPlace[note.Place], owedDeadline{number, note.Deadline})
	case o.rest.note == 0 || note.Deadline < o.rest.at:
		o.rest = owedDeadline{number, note.Deadline}
	default:
		o.rest.note = number
	}
}

// Concerns reports whether a response may show that such a note has ended a record. The
// shard that answers is that of the index, or was split off from it.
func (o *Overdue) Concerns(answering Shard, req *wire.Request, resp *wire.Response) bool {
	passed := func(d owedDeadline) bool { return d.note != 0 && d.at <= answering.Time }
	ended := passed(o.rest) || slices.ContainsFunc(o.byPlace[resp.Place], passed)
	if req.Ops[0].Kind == wire.ListOwners {
		for _, owed := range o.byPlace {
			ended = ended || slices.ContainsFunc(owed, passed)
		}
	}
	for i := range req.Ops {
		if scope, shows := absenceShown(req, resp, i); shows && (ended || o.mayCap(answering, scope)) {
			return true
		}
	}
	return false
}

// ShowsAbsence reports whether a response can tell that any record is not there.
func ShowsAbsence(req *wire.Request, resp *wire.Response) bool {
	for i := range req.Ops {
		if _, shows := absenceShown(req, resp, i); shows {
			return true
		}
	}
	return false
}

// absenceShown returns where an operation may have found a record missing. Without a key, that includes all below.
func absenceShown(req *wire.Request, resp *wire.Response, i int) (_ memory.Source, shows bool) {
	op := &req.Ops[i]
	named := memory.Source{Namespace: op.Namespace, Key: op.Key}
	if resp.Err != nil {
		if len(op.Sources) > 0 {
			named = memory.Source{}
		}
		return named, op.Kind.Writes() && (resp.Err.Code == memory.NotFound || resp.Err.Code == memory.RevisionMismatch)
	}
	switch op.Kind {
	case wire.Get, wire.Locate:
		return named, resp.Results[i].Records.Len() == 0
	case wire.List, wire.Search, wire.ListNamespaces, wire.ListRevisions, wire.GetStats, wire.ListOwners:
		return named, true
	case wire.Put, wire.CheckKey:
		return named, op.Line != nil || op.IfRevision != nil && *op.IfRevision == 0
	default:
		return named, false
	}
}

// mayCap takes each label of a policy's namespace for one that may spell an owner.
func (o *Overdue) mayCap(s Shard, scope memory.Source) bool {
	overlaps := func(capped memory.Namespace) bool {
		return slices.ContainsFunc(s.Rules.Names().Reach(scope.Namespace, false), func(read memory.Namespace) bool {
			return capped.Covers(read) || read.Covers(capped) && (scope.Key == "" || read != scope.Namespace)
		})
	}
	for p := range o.policies {
		reach := s.Rules.Names().Reach(p.Namespace, true)
		for at := range p.Namespace.Labels() {
			reach = append(reach, s.Rules.Names().Reach(p.Namespace.WithOwnerLabel(at), true)...)
		}
		if slices.ContainsFunc(reach, overlaps) {
			return true
		}
	}
	return false
}
