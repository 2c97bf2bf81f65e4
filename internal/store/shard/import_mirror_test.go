package shard_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	mirrorFirst = flag.Uint64("mirror-first", 0, "the first history of clusters that mirror each other")
	mirrorSeeds = flag.Uint64("mirror-seeds", 40, "how many of them to check, for each profile")
)

// A profile says what may happen in a history.
type profile struct {
	floors    []memory.Version // of each cluster; zero is any from 2 on
	move      bool             // only the first cluster exports, and only the second imports
	rekeys    bool             // and renames of owners, upgrades and restores
	mayRefuse float64          // of the wanted lines, so that a shard which refuses everything fails
}

// Real shards put, touch, derive, erase, cap, re-key, rename owners, upgrade, restore, export and import at random.
// Those at the newest floor are held to the oracle. Older ones take lines as their release did.
func TestTheMirrorRuleRevivesNothingAndDropsNothing(t *testing.T) {
	t.Run("a thread, with edits, skewed clocks and restores", playThreadMoves)
	for title, p := range map[string]profile{
		"a move from version 5":              {floors: []memory.Version{newest, newest}, move: true, mayRefuse: 0.01},
		"a move from version 4":              {floors: []memory.Version{4, newest}, move: true, mayRefuse: 0.01},
		"a move from version 3":              {floors: []memory.Version{3, newest}, move: true, mayRefuse: 0.3},
		"a move from version 2":              {floors: []memory.Version{2, newest}, move: true, mayRefuse: 0.9},
		"a move from version 5 with re-keys": {floors: []memory.Version{newest, newest}, move: true, rekeys: true, mayRefuse: 0.1},
		"three clusters of version 5":        {floors: []memory.Version{newest, newest, newest}, rekeys: true, mayRefuse: 0.15},
		"three clusters of any versions":     {floors: []memory.Version{0, 0, newest}, rekeys: true, mayRefuse: 0.35},
	} {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			var tallies [2]tally // without and with --same-names, wherever that is true
			for seed := *mirrorFirst; seed < *mirrorFirst+*mirrorSeeds; seed++ {
				w := &mirrors{t: t, profile: p, seed: seed, dice: rand.New(rand.NewPCG(seed, 5)), vouches: seed%2 == 1, tally: &tallies[seed%2]}
				w.play()
			}
			t.Logf("%+v; with --same-names %+v", tallies[0], tallies[1])
			wanted, refused := tallies[0].wanted+tallies[1].wanted, tallies[0].refused+tallies[1].refused
			if *mirrorSeeds > 1 && (float64(refused) > p.mayRefuse*float64(wanted) || tallies[0].forbidden < 10) {
				t.Error("too many wanted lines were refused, or too few had to stay out")
			}
		})
	}
}

type tally struct{ wanted, refused, forbidden, heldTwice int }

// mirrors is one history.
type mirrors struct {
	profile
	*tally
	t        *testing.T
	seed     uint64
	dice     *rand.Rand
	vouches  bool
	now      memory.Time
	clusters []*mirror
	contents []*content // by their values
	files    [][]fileLine
	story    []string
}

// A mirror is one of its clusters.
type mirror struct {
	*site
	clusterPast
	id       int
	floor    memory.Version // 2 is a shard at 3 whose lines are stripped
	kept     *kept
	backupAt memory.Time
	origin   map[name]name // of each owner and namespace that a re-key has named
	retired  map[name]bool
	counted  map[*content]bool // a line that is refused again counts once
}

type fileLine struct {
	holding
	op        wire.Op
	exporter  *mirror
	heldTwice []*content // the first of each record, its own or one that it was made of, that its exporter has had under two names
}

const mirrorStep = 61 * time.Second // so that no put falls into the minute to which a mark is rounded

var mirrorOwners, mirrorSpaces = []string{"ana", "bo", "cy", "di", "ed"}, []string{"n", "m", "x", "y", "z"}

func (w *mirrors) newCluster(id int, floor memory.Version) *mirror {
	c := &mirror{site: newSite(w.t, byte(id+1), max(floor, memory.StrictVersion)), id: id, floor: floor}
	c.clusterPast = clusterPast{rows: map[name]holding{}, erased: map[name]memory.Time{}, capped: map[name]memory.Time{}, lostCaps: map[name]memory.Time{}}
	c.origin, c.retired, c.counted = map[name]name{}, map[name]bool{}, map[*content]bool{}
	c.orders.Fences.Store, c.now = c.state.StoreFence(), max(c.now, w.now)
	return c
}

func (w *mirrors) tell(c *mirror, what ...any) {
	w.story = append(w.story, fmt.Sprintf("%d: cluster %d at floor %d: %v", w.now.Sub(dawn)/mirrorStep, c.id, c.floor, what))
}

func (w *mirrors) require(holds bool, otherwise string) {
	if !holds {
		w.t.Fatalf("seed %d: %s\n%s", w.seed, otherwise, strings.Join(w.story, "\n"))
	}
}

func (w *mirrors) play() {
	for id, floor := range w.floors {
		c := w.newCluster(id, cmp.Or(floor, memory.Version(2+w.dice.IntN(4))))
		if w.clusters, w.now = append(w.clusters, c), c.now; w.rekeys {
			c.kept = &kept{c.bench, membucket.Bucket{}}
			c.kept.useTarget(1, 0)
			c.backUp()
		}
	}
	for range 200 {
		w.now = w.now.Add(mirrorStep)
		for _, c := range w.clusters {
			c.now = w.now
		}
		w.step(anyOf(w.dice, w.clusters...), w.dice.IntN(100))
	}
}

func (w *mirrors) anyName(c *mirror, owner, key string) name {
	for {
		n := name{cmp.Or(owner, anyOf(w.dice, "ana", "ana", "ana", anyOf(w.dice, mirrorOwners...))), anyOf(w.dice, "n", anyOf(w.dice, mirrorSpaces...)), key}
		if !c.isRetired(holding{name: n}) {
			return n
		}
	}
}

func (c *mirror) isRetired(h holding) bool {
	return c.retired[name{owner: h.name.owner}] || slices.ContainsFunc(append([]name{h.name}, h.ancestors...), func(n name) bool { return c.retired[name{ns: n.ns}] })
}

func (w *mirrors) step(c *mirror, roll int) {
	n, isLive, isSource := w.anyName(c, "", anyOf(w.dice, "1", "2", "3")), false, c.id == 0 || !w.move
	if live := c.liveNames(); len(live) > 0 && (roll >= 22 || w.dice.IntN(3) == 0) {
		n, isLive = anyOf(w.dice, live...), true
	}
	switch {
	case roll < 22 && (c.id == 0 || roll < 6): // the first cluster puts most
		w.put(c, n, nil)
	case roll < 22:
	case roll < 27 && isLive && isSource:
		if fact := w.anyName(c, n.owner, "fact"); fact != n {
			w.put(c, fact, &n)
		}
	case roll < 37 && isLive:
		h := *c.live(n, c.now)
		h.deadline = w.anyDeadline()
		c.ok(n.owner, touchFor(n.path(), memory.Lifetime{Deadline: h.deadline}))
		h.updated = c.state.Time()
		c.write(h, c.now, true)
		w.tell(c, "touch", n, w.left(h))
	case roll < 45 && (c.id > 0 || roll > 42): // and erases least
		i := anyOf(w.dice, 0, 0, 0, 1, 1, 2)
		c.ok(n.owner, []wire.Op{on(wire.EraseKey, n.path()), eraseNamespace(n.ns), {Kind: wire.EraseOwner}}[i])
		c.erase(n.scopes()[i], c.now)
		w.tell(c, "erase", n.scopes()[i])
	case roll < 46:
	case roll < 47:
		c.capOnce(n.ns)
		w.tell(c, "cap", n.ns)
	default:
		w.exchangeOrChange(c, n, roll)
	}
}

func (w *mirrors) exchangeOrChange(c *mirror, n name, roll int) {
	switch {
	case roll < 60:
		if w.rekeys {
			w.change(c, n, roll)
		}
	case roll < 75 && (c.id == 0 || !w.move):
		w.export(c, anyOf(w.dice, "", "", "", n.owner))
	case w.files != nil && c.floor > 2 && (c.id > 0 || !w.move):
		w.importSome(c)
	}
}

func (w *mirrors) change(c *mirror, n name, roll int) {
	switch {
	case roll < 54 && (c.id < len(w.clusters)-1 || w.dice.IntN(4) == 0):
		from, to := name{ns: n.ns}, name{ns: anyOf(w.dice, mirrorSpaces...)}
		if roll >= 52 {
			from, to = name{owner: n.owner}, name{owner: anyOf(w.dice, mirrorOwners...)}
		}
		for _, each := range w.clusters {
			if (each == c || w.dice.IntN(5) == 0) && each.rekeyIfFree(from, to) {
				w.tell(each, "re-key", from, to)
			}
		}
	case roll < 54:
	case roll < 56 && c.floor < memory.StoreVersion && !w.move:
		c.floor++
		c.raiseFloor(c.floor)
		w.tell(c, "upgrade")
	case roll < 58:
		c.backUp()
		w.tell(c, "back up")
	case c.floor > 2:
		w.restore(c)
	}
}

func (w *mirrors) anyDeadline() memory.Time {
	return anyOf(w.dice, memory.UntilErased, memory.UntilErased, w.now.Add(7*mirrorStep/2), w.now.Add(29*mirrorStep/2))
}

func (w *mirrors) left(h holding) string {
	if h.deadline == memory.UntilErased {
		return "for ever"
	}
	return fmt.Sprint("until ", int(h.deadline.Sub(dawn)/mirrorStep))
}

func (c *mirror) liveNames() []name {
	all := slices.SortedFunc(maps.Keys(c.rows), func(a, b name) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return slices.DeleteFunc(all, func(n name) bool { return c.live(n, c.now) == nil })
}

func (w *mirrors) put(c *mirror, n name, from *name) {
	made := &content{home: c}
	h := holding{content: made, name: n, deadline: w.anyDeadline()}
	op := put(n.path(), fmt.Sprint(len(w.contents)), memory.Lifetime{Deadline: h.deadline})
	if made.first = made; c.live(n, c.now) != nil {
		old := c.live(n, c.now).content
		made.first, made.replaced = old.first, append(slices.Clone(old.replaced), old)
	}
	if from != nil {
		parent := c.live(*from, c.now)
		made.madeOf, h.ancestors = append(slices.Clone(parent.content.madeOf), parent.content), append(slices.Clone(parent.ancestors), name{"", from.ns, from.key})
		op.Sources = []memory.Source{{Namespace: ns(from.ns), Key: from.key}}
	}
	c.ok(n.owner, op)
	made.putAt, h.updated, w.contents = c.state.Time(), c.state.Time(), append(w.contents, made)
	c.write(h, c.now, true)
	w.tell(c, "put", string(op.Value), n, w.left(h), "from", h.ancestors)
}

func (c *mirror) capOnce(space string) {
	c.hide(space, c.now)
	c.bindPolicy(space, 1, c.commits)
	c.setPolicies()
}

// rekeyIfFree renames an owner or a namespace to one that holds no memory. A retired name goes back only to its own,
// and no owner takes the name of another who has left traces.
func (c *mirror) rekeyIfFree(from, to name) bool {
	is := func(scope name) func(name) bool {
		return func(n name) bool {
			return scope.owner != "" && n.owner == scope.owner || scope.ns != "" && n.ns == scope.ns
		}
	}
	holds := func(n name) bool { return is(to)(n) || slices.ContainsFunc(c.rows[n].ancestors, is(to)) }
	used := slices.ContainsFunc(c.spells, func(s *spell) bool { return is(to)(s.name) }) || slices.ContainsFunc(slices.Collect(maps.Keys(c.erased)), is(to))
	origin := cmp.Or(c.origin[from], from)
	if from == to || c.retired[from] || c.retired[to] && origin != to || slices.ContainsFunc(c.liveNames(), holds) || to.owner != "" && used {
		return false
	}
	m := renaming(from.ns, to.ns)
	if from.owner != "" {
		m.From, m.To = wire.Pattern{Owner: &from.owner}, wire.Pattern{Owner: &to.owner}
	}
	if m.Name = fmt.Sprint(c.now); !c.commitIfAccepted(m) {
		return false
	}
	c.retired[from], c.retired[to], c.origin[to] = true, false, origin
	maps.DeleteFunc(c.rows, func(n name, _ holding) bool { return is(to)(n) })
	c.rename(func(n name) name {
		if is(from)(n) {
			n.owner, n.ns = cmp.Or(to.owner, n.owner), cmp.Or(to.ns, n.ns)
		}
		return n
	})
	return true
}

func (c *mirror) backUp() {
	c.backupAt, c.capped = c.kept.backUpAs(c.hasher), map[name]memory.Time{}
}

// restore takes the rows from the shard, whose own tests prove them.
func (w *mirrors) restore(c *mirror) {
	c.kept = c.restoreFrom(c.kept)
	c.restore(c.backupAt)
	c.backUp()
	c.rows = map[name]holding{}
	for _, l := range w.linesOf(c, "") {
		c.rows[l.name] = l.holding
	}
	w.tell(c, "restore")
}

func (w *mirrors) linesOf(c *mirror, only string) (lines []fileLine) {
	for _, c.owner = range mirrorOwners {
		if c.retired[name{owner: c.owner}] || only != "" && only != c.owner {
			continue
		}
		for _, op := range c.file() {
			h := holding{w.contents[must(strconv.Atoi(string(op.Value)))], name{c.owner, op.Namespace.Labels()[0], op.Key}, nil, op.Line.UpdatedAt, op.Lifetime.Deadline}
			for _, ancestor := range op.Ancestors {
				h.ancestors = append(h.ancestors, name{"", ancestor.Namespace.Labels()[0], ancestor.Key})
			}
			var twice []*content
			for _, each := range append([]*content{h.content}, h.content.madeOf...) {
				if c.hasHeldTwice(each) {
					twice = append(twice, each.first)
				}
			}
			if c.floor == 2 {
				op = ofVersion2(op)
			}
			lines = append(lines, fileLine{h, op, c, twice})
		}
	}
	for _, l := range lines {
		l.op.Line.File = lines[0].op.Line.File
	}
	return lines
}

// export also gives a new cluster the file in any order, and erases a copy half way.
func (w *mirrors) export(c *mirror, only string) {
	file := w.linesOf(c, only)
	if file == nil {
		return
	}
	w.files = append(w.files, file)
	if w.tell(c, "export", len(w.files)-1); len(w.files)%4 != 1 {
		return
	}
	fresh, before := w.newCluster(8, memory.StoreVersion), *w.tally
	fresh.wait(time.Second)
	for i, at := range w.dice.Perm(len(file)) {
		if w.offer(fresh, file[at], false); i == 0 {
			fresh.ok(file[at].name.owner, on(wire.EraseKey, file[at].name.path()))
			fresh.erase(file[at].name, fresh.now)
		}
	}
	w.require(w.refused == before.refused, "a first import was not whole")
	*w.tally = before
}

func (w *mirrors) importSome(c *mirror) {
	at := max(len(w.files)-1-w.dice.IntN(2)*w.dice.IntN(len(w.files)), 0)
	file := w.files[at]
	sameNames := w.vouches && !slices.ContainsFunc(file, func(l fileLine) bool { return c.hasOtherName(l.holding) })
	if cut := w.dice.IntN(len(file)); w.dice.IntN(4) == 0 { // it is cut short, or begins in the middle
		file = anyOf(w.dice, file[:cut], file[cut:])
	}
	w.tell(c, "import", at, "with the same names:", sameNames)
	for _, l := range file {
		if !c.isRetired(l.holding) {
			w.offer(c, l, sameNames)
		}
	}
}

// offer goes by what the shard shows before and after a line, and not by its verdict.
func (w *mirrors) offer(c *mirror, l fileLine, sameNames bool) {
	c.owner, l.op.Line = l.name.owner, new(*l.op.Line)
	l.op.Line.SameNames = sameNames
	look := func() (revision uint64, evidence string) {
		place := c.state.Place(c.owner)
		c.view(func(r packed.Reader) {
			evidence = string(r.Get(layout.Imported(place, erase.Scope(c.hasher, place, l.op.Namespace, l.op.Key))))
		})
		return append(records(c.ok(c.owner, on(wire.Get, l.name.path()))), memory.Record{})[0].Revision, evidence
	}
	known := c.live(l.name, c.now)
	before, noted := look()
	w.require((known == nil) == (before == 0), fmt.Sprint("the oracle and the shard differ about ", l.name))
	got := c.offer(l.op)
	after, evidence := look()
	w.tell(c, "   ", got, string(l.op.Value), l.name, w.left(l.holding), "from", l.ancestors)
	written := after != before
	isNew := written && after != 0 && (known == nil || known.content != l.content)
	if c.floor == newest {
		w.judge(c, l, got, isNew)
	}
	if written && !isNew && known != nil && known.content == l.content {
		l.ancestors = known.ancestors
	}
	if written || evidence != noted { // as of a line that has expired
		c.write(l.holding, c.now, false)
	}
}

func (w *mirrors) judge(c *mirror, l fileLine, got string, isNew bool) {
	switch {
	case c.forbids(l.holding, c.now) && isNew && !c.forbids(l.holding, c.now, l.heldTwice...):
		w.heldTwice++
	case c.forbids(l.holding, c.now):
		w.forbidden++
		w.require(!isNew, "what had gone is back")
	case l.exporter != c && l.content.home != c && c.wants(l.holding, c.now):
		w.require(isNew || got == "conflict", "a line was dropped in silence")
		if !c.counted[l.content] {
			if c.counted[l.content], w.wanted = true, w.wanted+1; !isNew {
				w.refused++
			}
		}
	}
}
