package check

import (
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A namespace covers what a read of it shows or, once it is retired, what one showed last.

// The hard cases of names.
const (
	EraseSparesMoved Case = "erases that spared a record which had left the namespace"
	EraseRefused     Case = "erases refused for what their name might mean"
)

// NameCases lists them.
var NameCases = []Case{EraseSparesMoved, EraseRefused}

// probeText stands for any text in a name that is tried out.
const probeText = "\x00probe"

// probe returns a text that fits the template.
func (t *template) probe() string {
	variables := map[string]string{}
	if t != nil {
		for _, name := range t.names {
			variables[name] = probeText
		}
	}
	return t.fill(probeText, variables)
}

// probe returns a row's name that fits the pattern.
func (p *pattern) probe() memory.Name {
	var labels []string
	for _, label := range p.labels {
		labels = append(labels, label.probe())
	}
	return memory.Name{Namespace: memory.NewNamespace(labels...), Key: p.key.probe()}
}

// isLive reports whether some name in or below a namespace is live in an era.
func (o *owner) isLive(ns memory.Namespace, e era) bool {
	places, keys := []memory.Namespace{ns}, []string{probeText}
	for _, m := range o.active {
		brought := m.to.probe()
		if keys = append(keys, brought.Key); ns.Covers(brought.Namespace) {
			places = append(places, brought.Namespace)
		}
	}
	return slices.ContainsFunc(places, func(place memory.Namespace) bool {
		return slices.ContainsFunc(keys, func(key string) bool {
			return o.rowMeaning(memory.Name{Namespace: place, Key: key}, e).standing == live
		})
	})
}

// withdrawn returns the era of a release's own migration into a namespace, if that has
// been rolled back and nothing has moved there since. Otherwise it returns zero.
func (o *owner) withdrawn(ns memory.Namespace, e era, version memory.Version) era {
	for ; e > 0; e = e.before() {
		m := o.migrationOf(e)
		twin, side := o.twin(memory.Name{Namespace: ns, Key: m.to.probe().Key}, e)
		switch {
		case side != newSide || twin.Namespace == ns:
		case !o.isLive(ns, e.before()+1): // it brought only the new forms of retired names
		case e.isOpen() || m.outcome == wire.Committed:
			return 0
		case m.Version == version && !ns.Covers(twin.Namespace):
			return e - 1
		}
	}
	return 0
}

// withdrawnFromAny reports whether some release means other records by a namespace.
func (o *owner) withdrawnFromAny(ns memory.Namespace, e era) bool {
	return slices.ContainsFunc(o.active, func(m *migration) bool { return o.withdrawn(ns, e, m.Version) > 0 })
}

// lastLive returns the era whose records an erase of a namespace is aimed at.
func (o *owner) lastLive(ns memory.Namespace, e era, version memory.Version) era {
	if own := o.withdrawn(ns, e, version); own > 0 {
		return own
	}
	for !o.isLive(ns, e) {
		e--
	}
	return e
}

func anyFaceWithin(faces []face, ns memory.Namespace) bool {
	return slices.ContainsFunc(faces, func(f face) bool { return ns.Covers(f.Namespace) })
}

// shows reports whether a namespace has a record, which may be nil, in an era.
func (o *owner) shows(ns memory.Namespace, r *record, e era) bool {
	return r != nil && anyFaceWithin(o.namesOf(r, e).live, ns)
}

// An aim is what the erases of one scope mean, during some eras.
type aim struct {
	scope
	eras
	version memory.Version // the caller's
}

// reach returns a test of whether the erases may cover a record, and whether they must.
func (o *owner) reach(a aim) func(*record) (maybe, surely bool) {
	var shown []era
	byNamespace := a.key == "" && !a.namespace.IsRoot()
	for e := a.first; byNamespace && e <= a.last; e++ {
		shown = append(shown, o.lastLive(a.namespace, e, a.version))
	}
	return func(r *record) (some, all bool) {
		all = true
		for e := a.first; e <= a.last; e++ {
			covered := o.reaches(a.scope, r, e)
			if byNamespace {
				wasThere := covered
				if covered = len(o.namesOf(r, e).live) > 0 && anyFaceWithin(o.namesOf(r, shown[e-a.first]).live, a.namespace); wasThere && !covered {
					o.count(EraseSparesMoved)
				}
			}
			some, all = some || covered, all && covered
		}
		return some, all
	}
}

// wasUndone reports whether an era is that of a migration which was rolled back.
func (j *judge) wasUndone(e era) bool {
	return e.isOpen() && j.migrationOf(e).outcome != wire.Committed
}

// follows reports whether a policy that was set in one era covers a record in another:
// the record has been in its namespace since, or when that was last live.
func (o *owner) follows(ns memory.Namespace, r *record, set, e era) bool {
	for set = min(set, e); o.wasUndone(set) || !o.isLive(ns, set); {
		set--
	}
	for at := set; at <= e; at++ {
		if (at == e || !o.wasUndone(at)) && anyFaceWithin(o.namesOf(r, at).live, ns) {
			return true
		}
	}
	return false
}

// A binding is when a policy got its meaning.
type binding struct {
	moment
	fixed  bool // no later call can change the moment
	surely bool // some call has surely made it
}

var unbound = binding{moment: moment{Never, math.MinInt64}}

// bind notes the calls for one of a namespace's policies. The first that takes effect binds it.
func (j *judge) bind(b binding, p *policy) binding {
	for _, call := range p.calls {
		ordered := Never
		if call.Reply.Policy != nil {
			ordered = max(call.End, j.floors.raised(p.Version))
		}
		if b.earliest = min(b.earliest, call.Start); !b.surely && !b.fixed {
			b.latest = max(b.latest, ordered)
		}
		if ordered <= p.ended.earliest {
			b.latest, b.surely = min(b.latest, ordered), b.surely || ordered != Never
		}
		if call.Reply.Policy != nil {
			b.latest, b.fixed = min(b.latest, call.End), true
		}
	}
	return b
}

// caps reports whether a policy may cover a record in an era, and whether it must.
func (o *owner) caps(p *policy, r *record, e era) (maybe, surely bool) {
	set := o.erasOf(p.binding.earliest, p.binding.latest)
	return o.follows(p.Namespace, r, set.first, e), o.follows(p.Namespace, r, set.last, e)
}

// sides returns the pattern that a migration has retired, and the one that it has kept.
func (m *migration) sides() (retired, kept *pattern) {
	if m.outcome == wire.Committed {
		return &m.from, &m.to
	}
	return &m.to, &m.from
}

// reused returns the first migration that gave retired names of the owner's rows to
// other records, or nil.
func (o *owner) reused(among func(*migration) bool) *migration {
	for i, m := range o.active {
		e := openEra(i)
		takes := func(name memory.Name) bool {
			twin, side := o.twin(name, e)
			if side != newSide {
				return false
			}
			had, gets := o.rowMeaning(name, e.before()), o.rowMeaning(twin, e.before())
			_, displaced := o.twin(had.current, e)
			return had.standing == retired && gets.standing == live && had.origin != gets.origin && displaced != newSide
		}
		takesFrom := func(earlier *migration) bool {
			left, kept := earlier.sides()
			name, successor := left.probe(), kept.probe()
			// A namespace that has gone as a whole has taken the keys that m gives out along, unless it has come back.
			// It has if m finds its records there, though perhaps under only some keys.
			given := memory.Name{Namespace: name.Namespace, Key: m.to.probe().Key}
			source, _ := o.twin(given, e)
			gone := !slices.Contains([]memory.Namespace{successor.Namespace, source.Namespace, o.rowMeaning(given, e.before()).current.Namespace}, name.Namespace)
			return takes(name) || gone && takes(given)
		}
		if among(m) && (slices.ContainsFunc(o.active[:i], takesFrom) || slices.ContainsFunc(o.pastNames(m, e), takes)) {
			return m
		}
	}
	return nil
}

// pastNames returns those that records have had which surely lived while a migration began.
func (o *owner) pastNames(m *migration, open era) (names []memory.Name) {
	for _, r := range o.records {
		for _, v := range r.versions {
			if v.end >= m.began.earliest || v.lastSeen == nil || v.lastSeen.Start <= m.began.latest {
				continue
			}
			for e := o.erasOf(v.start, v.end).last; e < open; e++ {
				for _, f := range o.namesOf(r, e).live {
					names = append(names, memory.Name{Namespace: f.Namespace, Key: f.Key})
				}
			}
		}
	}
	return names
}

// checkMeanings demands that no name was given a second meaning, and
// excuses the erases that were refused because a name had one.
func (o *owner) checkMeanings(calls []*Call) {
	if m := o.reused(func(m *migration) bool { return m.wasActive }); m != nil {
		o.violate(m.began.latest, []Promise{Gone}, "migration %q gave retired names to other records", m.Name)
	}
	o.excuseDoubts(calls)
	for _, erase := range o.erases {
		if v := o.missedBy(erase); v != nil {
			o.violate(erase.end, []Promise{Gone}, "an erase of an empty namespace was acknowledged, though a rollback had taken a live record out of it").cite(v, erase)
		}
	}
}

// missedBy returns a version that lived through an erase which covered nothing, and
// which a release that was rolled back means by the same name. Otherwise it returns nil.
func (o *owner) missedBy(erase *write) *write {
	ns, during := erase.op.Namespace, o.erasOf(erase.start, erase.end)
	e := during.first
	if erase.op.Kind != wire.EraseNamespace || erase.call.Err != "" || during.last != e ||
		o.lastLive(ns, e, erase.call.Version) != e || !o.withdrawnFromAny(ns, e) {
		return nil
	}
	var missed *write
	for _, r := range o.requests {
		for _, w := range r.writes {
			if w.op.Kind == wire.Put && w.start <= erase.end && slices.ContainsFunc(w.targets, func(t target) bool { return o.shows(ns, t.record, e) }) {
				return nil
			}
			if w.end < erase.start && w.lastSeen != nil && w.lastSeen.Start > erase.end && slices.ContainsFunc(o.active, func(m *migration) bool {
				theirs := o.withdrawn(ns, e, m.Version)
				return theirs > 0 && o.shows(ns, w.record, theirs)
			}) {
				missed = w
			}
		}
	}
	return missed
}
