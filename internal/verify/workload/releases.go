package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Releases is the re-keys so far, as a process knows of them. The zero value is
// a fleet that has had none. It travels as JSON, and a stale copy does no harm.
type Releases struct {
	Rekeys []Rekey `json:"rekeys"`
}

// A Rekey swaps one set of prefixes for another in every name that has them.
type Rekey struct {
	Name    string              `json:"name"`
	Version memory.Version      `json:"version"`
	State   wire.MigrationState `json:"state"` // empty until it has been started
	// Active is set once every shard is known to have had both names. A commit
	// or rollback can be asked for before that.
	Active bool   `json:"active"`
	Shelf  int    `json:"shelf"` // the one that it moves, or -1 for whole owners
	From   Layout `json:"from"`
	To     Layout `json:"to"`
	// Literal says that the layouts have one owner's whole names, and not prefixes.
	Literal bool `json:"literal"`
	// Reuses says that it may give a retired name to other records, which store version 3 refuses.
	Reuses bool `json:"reuses"`
}

// A Layout is how the names on a shelf begin, and how its values' fields end.
type Layout struct {
	Owner     string           `json:"owner"`
	Namespace memory.Namespace `json:"namespace"`
	Key       string           `json:"key"`
	Fields    string           `json:"fields"`
}

// A Form is a kind of re-key.
type Form int

// The forms. Those that move rows rename the values' fields half of the time.
const (
	Keys       Form = iota // a new prefix for keys
	Namespaces             // a new namespace: beside the old, elsewhere, or inside it
	Everything             // namespace, keys and fields at once
	SomeOwners             // a new namespace, for the owners that a pattern selects
	Reclaim                // into a retired namespace, this shelf's or another's
	Owners                 // a new prefix for whole owners or, unless the form is asked for, a new name for one
	Nest                   // into a live namespace that has another shelf in it
	Again                  // repeats the shelf's or the owners' rolled-back re-key, or undoes the committed one
	forms
)

// allOwners ends a new prefix for them.
const allOwners = ":all:"

// fresh is in the new names of the next re-key.
func (w *World) fresh(r *Releases) string { return fmt.Sprintf("%s%d", w.mark, len(r.Rekeys)+1) }

// DrawRekey appends a re-key of one of the given forms, or of any, and returns
// the migration to start. The one before it must have ended. Whether it is
// committed or rolled back is up to the caller, who tells Observe.
//
// A late write by a reclaimed name can make a later migration collide, so the
// caller must be ready for it to be refused.
func (w *World) DrawRekey(r *Releases, rng *rand.Rand, version memory.Version, among ...Form) wire.Migration {
	form := Form(rng.IntN(int(forms)))
	if len(among) > 0 {
		form = among[rng.IntN(len(among))]
	}
	fresh := w.fresh(r)
	k := Rekey{Name: "rekey-" + fresh, Version: version, Shelf: rng.IntN(len(w.shelves))}
	k.From = w.layout(r, k.Shelf)
	k.To = k.From
	if form == Everything || rng.IntN(2) == 0 {
		k.To.Fields = "_" + fresh
	}
	vacant, nests := w.vacant(r), w.nests(r, k.Shelf)
	again, canAgain := r.again(rng)
	k.Reuses = slices.ContainsFunc(r.Rekeys, func(k Rekey) bool { return k.Reuses && k.Active })
	switch {
	case form == Again && canAgain && !k.Reuses: // or another shelf may be there by now
		k.Shelf, k.From, k.To, k.Literal = again.Shelf, again.From, again.To, again.Literal
	case form == Owners && len(among) == 0 && rng.IntN(2) == 0:
		owner := r.aliases(w.record(rng.IntN(w.HotOwners), 0).Name, version).usual.Owner
		k.Shelf, k.From, k.To, k.Literal = -1, Layout{Owner: owner}, Layout{Owner: owner + "~" + fresh}, true
	case form == Owners:
		k.Shelf, k.From, k.To = -1, Layout{Owner: r.ownerPrefix()}, Layout{Owner: fresh + allOwners}
	case form == Keys || k.From.Namespace.IsRoot():
		k.To.Key = fresh + ":"
	case form == Reclaim && len(vacant) > 0:
		claimed := vacant[rng.IntN(len(vacant))]
		k.To.Namespace, k.To.Key, k.Reuses = claimed.Namespace, claimed.Key, true
	case form == Nest && len(nests) > 0:
		k.To.Namespace = memory.NewNamespace(append(nests[rng.IntN(len(nests))].Labels(), fresh)...)
	default:
		labels := k.From.Namespace.Labels()
		k.To.Namespace = memory.NewNamespace([][]string{
			append(slices.Clone(labels[:len(labels)-1]), fresh),
			{fresh, labels[len(labels)-1]},
			append(slices.Clone(labels), fresh),
		}[rng.IntN(3)]...)
		if form == Everything {
			k.To.Key = fresh + ":"
		}
		if owner := []rune(w.record(rng.IntN(w.HotOwners), 0).Owner); form == SomeOwners && len(owner) > 1 {
			k.From.Owner = r.ownerPrefix() + string(owner[0])
			k.To.Owner = k.From.Owner
		}
	}
	r.Rekeys = append(r.Rekeys, k)
	return k.migration()
}

// Observe notes the state that an admin reply gave.
func (r *Releases) Observe(status *wire.MigrationStatus) {
	for i := range r.Rekeys {
		if k := &r.Rekeys[i]; status != nil && !status.DryRun && k.Name == status.Name {
			k.State = status.State
			k.Active = k.Active || k.State == wire.Moving || k.State == wire.Moved || k.State == wire.Committed || status.Report != nil
		}
	}
}

// DrawPolicy returns a policy on a shelf or its parent. Most caps are short
// enough to hide records; the others loosen a policy that was set before.
func (w *World) DrawPolicy(r *Releases, rng *rand.Rand, version memory.Version) wire.Policy {
	ns := w.layout(r, rng.IntN(len(w.shelves))).Namespace
	if rng.IntN(4) == 0 {
		ns = parent(ns)
	}
	if ns.IsRoot() {
		ns = memory.NewNamespace("unused") // the input has no namespaces, and the root can have no policy
	}
	seconds := 1 + rng.Int64N(max(int64(w.ShortLife/time.Second), 1))
	if rng.IntN(4) == 0 {
		seconds = 3600
	}
	return wire.Policy{Namespace: ns, MaxTTLSeconds: seconds, Version: version}
}

// layout returns a shelf's layout after the committed re-keys.
func (w *World) layout(r *Releases, shelf int) Layout {
	layout := Layout{Namespace: w.shelves[shelf]}
	for _, k := range r.Rekeys {
		if k.Shelf == shelf && k.State == wire.Committed {
			layout = k.To
		}
	}
	layout.Owner = ""
	return layout
}

func (r *Releases) ownerPrefix() (prefix string) {
	for _, k := range r.Rekeys {
		if k.Shelf < 0 && !k.Literal && k.State == wire.Committed {
			prefix = k.To.Owner
		}
	}
	return prefix
}

// again returns the repeat or the undoing of the last active re-key of some shelf, or
// of the owners, if a pattern can say it.
func (r *Releases) again(rng *rand.Rand) (_ Rekey, ok bool) {
	last := map[int]Rekey{}
	for _, k := range r.Rekeys {
		if k.Active {
			last[k.Shelf] = k
		}
	}
	var possible []Rekey
	for _, shelf := range slices.Sorted(maps.Keys(last)) {
		k := last[shelf]
		if k.State == wire.Committed {
			k.From, k.To = k.To, k.From
		}
		toldApart := k.Literal || !strings.HasPrefix(k.From.Owner, k.To.Owner) || !strings.HasPrefix(k.From.Key, k.To.Key) || !k.To.Namespace.Covers(k.From.Namespace)
		if toldApart && (shelf < 0 || k.From.Owner == "") {
			possible = append(possible, k)
		}
	}
	if len(possible) == 0 {
		return Rekey{}, false
	}
	return possible[rng.IntN(len(possible))], true
}

// nests returns the namespaces above other shelves that no re-key has had for a shelf.
func (w *World) nests(r *Releases, but int) (above []memory.Namespace) {
	used := slices.Clone(w.shelves)
	for _, k := range r.Rekeys {
		if k.Shelf >= 0 {
			used = append(used, k.To.Namespace)
		}
	}
	for shelf := range w.shelves {
		ns := parent(w.layout(r, shelf).Namespace)
		if shelf != but && !slices.ContainsFunc(used, func(shelf memory.Namespace) bool { return shelf.Covers(ns) }) {
			above = append(above, ns)
		}
	}
	return above
}

// Refuse notes that the latest re-key was refused at its start, and reports whether
// there was cause.
func (r *Releases) Refuse() (justly bool) {
	k := &r.Rekeys[len(r.Rekeys)-1]
	k.State = wire.Refused
	return k.Reuses
}

// vacant returns the retired layouts whose namespace no record is near.
func (w *World) vacant(r *Releases) (retired []Layout) {
	var inUse []memory.Namespace
	for shelf := range w.shelves {
		inUse = append(inUse, w.layout(r, shelf).Namespace)
	}
	for _, k := range r.Rekeys {
		switch {
		case k.Shelf < 0 || !k.Active:
		case k.State == wire.RolledBack:
			retired = append(retired, k.To)
		case k.State == wire.Committed && k.From.Owner != "":
			inUse = append(inUse, k.From.Namespace) // by the owners that were not selected
		case k.State == wire.Committed:
			retired = append(retired, k.From)
		}
	}
	return slices.DeleteFunc(retired, func(l Layout) bool {
		return slices.ContainsFunc(inUse, func(ns memory.Namespace) bool { return ns.Covers(l.Namespace) || l.Namespace.Covers(ns) })
	})
}

func (k *Rekey) migration() wire.Migration {
	m := wire.Migration{Name: k.Name, Version: k.Version}
	if k.Literal {
		m.From.Owner, m.To.Owner = new(literal(k.From.Owner)), new(literal(k.To.Owner))
		return m
	}
	if k.From.Owner != k.To.Owner {
		m.From.Owner, m.To.Owner = new(literal(k.From.Owner)+"{owner}"), new(literal(k.To.Owner)+"{owner}")
		return m
	}
	if k.From.Owner != "" {
		m.From.Owner = new(literal(k.From.Owner) + "{owner}")
	}
	if !k.From.Namespace.IsRoot() {
		m.From.Namespace = literals(k.From.Namespace)
	}
	if k.From.Namespace != k.To.Namespace {
		m.To.Namespace = literals(k.To.Namespace)
	}
	if k.From.Key != k.To.Key {
		m.From.Key, m.To.Key = new(k.From.Key+"{id}"), new(k.To.Key+"{id}")
	}
	if k.From.Fields != k.To.Fields {
		m.Fields = map[string]string{
			textField + k.From.Fields: textField + k.To.Fields,
			rankField + k.From.Fields: rankField + k.To.Fields,
		}
	}
	return m
}

var literal = strings.NewReplacer("{", "{{", "}", "}}").Replace

func literals(ns memory.Namespace) *[]string {
	labels := ns.Labels()
	for i := range labels {
		labels[i] = literal(labels[i])
	}
	return &labels
}

// parent returns the namespace above, or ns itself if that is the root.
func parent(ns memory.Namespace) memory.Namespace {
	labels := ns.Labels()
	if len(labels) < 2 {
		return ns
	}
	return memory.NewNamespace(labels[:len(labels)-1]...)
}
