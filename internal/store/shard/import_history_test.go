package shard_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	exchangeFirst = flag.Uint64("exchange-first", 0, "the first history of clusters that exchange files")
	exchangeSeeds = flag.Uint64("exchange-seeds", 400, "how many of them to check")
)

// The histories below re-key all parties at once if lines may lack pedigrees. Here a source re-keys
// alone and often, and the other party imports its files in any order.
func TestASourceThatReKeysAloneRevivesNothing(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	met := map[string]int{}
	for seed := *exchangeFirst; seed < *exchangeFirst+*exchangeSeeds; seed++ {
		x := &exchange{t: t, seed: seed, rng: rand.New(rand.NewPCG(seed, 2)), written: map[string]memory.Time{}, met: met, upgrades: true, oneWay: true}
		x.join(exportingFloors[seed%3])
		x.join(newest)
		for step := range 120 {
			if x.step(); step%15 == 14 {
				x.rekey(x.parties[0])
			}
		}
	}
	if t.Log(met); met["must stay out"] < 10 || 2*met["saved"] < met["conflict"] {
		t.Errorf("only %d lines must stay out, or too few were saved", met["must stay out"])
	}
}

// Clusters write, touch, renew, erase, re-key, edit, export, and import any file that has been
// made so far. Every put has a value of its own, so the model follows contents and knows nothing
// of pedigrees or evidence. A third of the histories begin at store floor 3, and import once they are upgraded.
func TestClustersThatExchangeFilesReviveNothingAndLoseNothing(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	met := map[string]int{}
	for seed := *exchangeFirst; seed < *exchangeFirst+*exchangeSeeds; seed++ {
		runExchange(t, seed, met)
	}
	t.Log(met)
	for _, hard := range []string{"must be saved", "must come back", "must be extended", "must stay out", "must end its elder"} {
		if met[hard] < 10 {
			t.Errorf("only %d lines %s", met[hard], hard)
		}
	}
}

func runExchange(t *testing.T, seed uint64, met map[string]int) {
	x := &exchange{t: t, seed: seed, rng: rand.New(rand.NewPCG(seed, 1)), written: map[string]memory.Time{}, met: met, upgrades: seed%3 == 0}
	for range 2 + seed%2 {
		floor := map[bool]memory.Version{false: newest, true: memory.StrictVersion}[x.upgrades]
		x.join(floor)
	}
	for range 120 {
		x.step()
	}
}

type exchange struct {
	t        *testing.T
	seed     uint64
	rng      *rand.Rand
	parties  []*party
	upgrades bool
	rekeyed  bool
	oneWay   bool // only the first party re-keys and exports, and only the last imports
	files    [][]wire.Op
	written  map[string]memory.Time // each content's put or edit
	story    []string
	met      map[string]int
}

func (x *exchange) join(floor memory.Version) {
	id := byte(len(x.parties))
	x.parties = append(x.parties, &party{site: newSite(x.t, id+1, floor), name: string('A' + id), keys: map[string]*keyPast{}, stays: map[string]*stay{}})
}

// A party is a site, and what the model has seen there.
type party struct {
	*site
	name    string
	era     int // its namespace is n0, then n1, and so on
	keys    map[string]*keyPast
	stays   map[string]*stay // by content
	crossed bool             // it has had a line from another era
}

// A keyPast is what has happened under a key, in any era.
type keyPast struct {
	erasedAt, updatedAt memory.Time          // the latter by a put or a touch, here or in a line
	ownWrites           map[memory.Time]bool // the puts and touches here
	newest, offered     memory.Time          // when the newest content was written that has been here, and that came in a line
}

// A stay is a content's time at a party.
type stay struct {
	putHere     bool
	barred      bool        // its last deadline was given here, or it has been erased or replaced
	refreshedAt memory.Time // by the latest put, touch or renewal that counted here
	touchedAt   memory.Time // here
	line        *wire.Line  // the last that was saved
}

func (p *party) key(key string) *keyPast {
	if p.keys[key] == nil {
		p.keys[key] = &keyPast{ownWrites: map[memory.Time]bool{}}
	}
	return p.keys[key]
}

func (p *party) namespace() string { return fmt.Sprint("n", p.era) }

// live returns its records by their contents.
func (p *party) live() map[string]memory.Record {
	all := map[string]memory.Record{}
	for _, r := range p.all() {
		all[string(r.Value)] = r
	}
	return all
}

func (x *exchange) tell(p *party, format string, args ...any) {
	x.story = append(x.story, fmt.Sprintf("%v %s: ", p.now.Sub(dawn), p.name)+fmt.Sprintf(format, args...))
}

func (x *exchange) require(holds bool, otherwise string) {
	if !holds {
		x.t.Fatalf("seed %d: %s\n%s", x.seed, otherwise, strings.Join(x.story, "\n"))
	}
}

func (x *exchange) pass(d time.Duration) {
	var sites []*site
	for _, p := range x.parties {
		sites = append(sites, p.site)
	}
	pass(d, sites...)
}

func (x *exchange) step() {
	x.pass(3 * time.Second) // more than clocks may differ by
	if x.rng.IntN(10) == 0 {
		x.pass(15 * time.Second)
	}
	p, key := x.parties[x.rng.IntN(len(x.parties))], fmt.Sprint(x.rng.IntN(3))
	if x.oneWay && p == x.parties[1] {
		p.era = x.rng.IntN(x.parties[0].era + 1) // its copies lie under any of the source's names
	}
	path, lifetime := p.namespace()+"/"+key, []memory.Lifetime{forever, ttl(10500 * time.Millisecond), ttl(45500 * time.Millisecond), ttl(60500 * time.Millisecond)}[x.rng.IntN(4)]
	if x.oneWay && x.rng.IntN(4) > 0 {
		lifetime = forever // so that old files stay live
	}
	draw := x.rng.IntN(100)
	if x.oneWay && draw >= 20 && draw < 36 { // in place of renewals, the source touches and the other erases
		draw = map[bool]int{true: 19, false: 38}[p == x.parties[0]]
	}
	x.act(p, key, path, lifetime, draw)
}

func (x *exchange) act(p *party, key, path string, lifetime memory.Lifetime, draw int) {
	var held *stay
	if found := records(p.ok("ana", on(wire.Get, path))); len(found) > 0 {
		held = p.stays[string(found[0].Value)]
	}
	switch {
	case draw < 12:
		p.ok("ana", put(path, x.newContent(p, key, held), lifetime))
		p.key(key).updatedAt, p.key(key).ownWrites[p.now] = p.now, true
		x.tell(p, "puts %d in %s for %v", len(x.written), path, lifetime.TTL)
	case draw < 20 && held != nil:
		p.ok("ana", touchFor(path, lifetime))
		held.barred, held.refreshedAt, held.touchedAt = true, p.now, p.now
		p.key(key).updatedAt, p.key(key).ownWrites[p.now] = p.now, true
		x.tell(p, "touches %s for %v", path, lifetime.TTL)
	case draw < 36:
		if draw < 33 { // mostly at one party, so that copies run out at the others
			p = x.parties[0]
		}
		for content, r := range p.live() {
			if p.renew(strings.Join(append(r.Namespace.Labels(), r.Key), "/")); r.ExpiresAt != memory.UntilErased {
				p.stays[content].refreshedAt = p.now
			}
		}
		x.tell(p, "renews all")
	case draw < 39:
		x.erase(p, []wire.Op{on(wire.EraseKey, path), on(wire.EraseKey, path), eraseNamespace(p.namespace()), {Kind: wire.EraseOwner}}[x.rng.IntN(4)])
	case draw < 40 && !x.oneWay:
		x.rekey(p)
	case draw < 44 && held != nil:
		file := slices.DeleteFunc(p.file(), func(line wire.Op) bool { return line.Key != key || line.Namespace != ns(p.namespace()) })
		content := x.newContent(p, key, held)
		if p.takes(edited(file, content), "saved"); p.state.StoreFence() < memory.MendedVersion {
			x.written[content] = max(x.written[string(file[0].Value)], file[0].Line.UpdatedAt) + 1 // an edit has no time of its own there
		}
		x.tell(p, "edits %s to %d", path, len(x.written))
	case draw < 46 && x.upgrades:
		p.upgrade()
		x.tell(p, "raises its floor")
	case draw < 68:
		if x.oneWay {
			p = x.parties[0]
		}
		x.files = append(x.files, p.file())
		x.tell(p, "exports file %d", len(x.files)-1)
	case len(x.files) > 0:
		x.importFile(p)
	}
}

func (x *exchange) importFile(p *party) {
	if x.oneWay {
		p = x.parties[1]
	}
	if p.state.StoreFence() < newest {
		return
	}
	n := max(x.rng.IntN(len(x.files)), x.rng.IntN(2)*(len(x.files)-1))
	// Until the first re-key the operator can vouch for the names.
	for _, line := range amended(x.files[n], func(line *wire.Line) { line.SameNames = !x.rekeyed }) {
		// The model follows one copy of a content, and without a pedigree a live one keeps no second out.
		if held, live := p.live()[string(line.Value)]; !x.oneWay || !live || held.Namespace == line.Namespace {
			x.offer(p, n, line)
		}
	}
}

func (x *exchange) newContent(p *party, key string, replaced *stay) string {
	if replaced != nil {
		replaced.barred = true
	}
	content := fmt.Sprint(len(x.written) + 1)
	x.written[content], p.key(key).newest, p.stays[content] = p.now, p.now, &stay{putHere: true, barred: true, refreshedAt: p.now}
	return content
}

func (x *exchange) erase(p *party, op wire.Op) {
	before := p.live()
	p.ok("ana", op)
	after := p.live()
	for content := range before {
		_, spared := after[content]
		p.stays[content].barred = p.stays[content].barred || !spared
	}
	for key := range 3 {
		if key := fmt.Sprint(key); op.Kind != wire.EraseKey || op.Key == key {
			p.key(key).erasedAt = p.now
		}
	}
	x.tell(p, "erases %s %q", op.Namespace, op.Key)
}

// rekey takes all parties along if lines may lack pedigrees, since nothing else then ties two names together.
func (x *exchange) rekey(p *party) {
	for _, other := range x.parties {
		next := fmt.Sprint("n", other.era+1)
		if (other == p || x.upgrades && !x.oneWay) && !other.crossed {
			other.rekey(other.namespace(), next, nil)
			other.era, x.rekeyed = other.era+1, true
			x.tell(other, "re-keys to %s", next)
		}
	}
}

// An offering is the import of one line.
type offering struct {
	*party
	line             wire.Op
	content, got     string
	before, after    map[string]memory.Record
	wasLive, isLive  bool
	stay             *stay // nil if the content has never been here
	past             *keyPast
	written, renewed memory.Time // the content's put, and the line's last put, touch or renewal
}

// offer imports a line, and holds the result against the model.
func (x *exchange) offer(p *party, file int, line wire.Op) {
	content, l := string(line.Value), line.Line
	o := &offering{party: p, line: line, content: content, stay: p.stays[content], past: p.key(line.Key), written: x.written[content], renewed: max(l.UpdatedAt, l.RenewedAt)}
	o.before, o.got, o.after = p.live(), p.offer(line), p.live()
	_, o.wasLive = o.before[content]
	_, o.isLive = o.after[content]
	x.tell(p, "imports %s as %s/%s from file %d: %s", content, line.Namespace, line.Key, file, o.got)
	if x.met[o.got]++; o.got == "name_retired" {
		x.require(line.Namespace != ns(p.namespace()), "a name in use was called retired")
		return
	}
	p.crossed = p.crossed || line.Namespace != ns(p.namespace())
	refused, foreign := o.got == "conflict", l.Clusters[0] != wire.ClusterHash(p.hasher)
	x.require(!refused || x.upgrades || x.rekeyed, "a line was refused, though all clusters keep pedigrees and have the same names")

	x.checkSafety(o)
	unopposed := o.isUnopposed()
	if unopposed && foreign && !refused && !x.oneWay { // there one key stands for a record under each of the source's names
		x.checkEffect(o)
	}
	o.remember(foreign, unopposed)
}

// remember adds what became of the line to the model.
func (o *offering) remember(foreign, unopposed bool) {
	p, content, l := o.party, o.content, o.line.Line
	saved, expired := o.got == "saved", o.got == "expired" && foreign && !o.isLive
	if saved || expired && o.wasLive && o.before[content].ExpiresAt > p.now {
		s := cmp.Or(o.stay, new(stay))
		s.barred, s.refreshedAt, s.line, p.stays[content] = false, max(s.refreshedAt, o.renewed), l, s
	}
	if saved || expired {
		o.past.newest, o.past.updatedAt = max(o.past.newest, o.written), max(o.past.updatedAt, l.UpdatedAt)
	}
	if saved || expired && unopposed && o.stay == nil && !o.past.ownWrites[l.UpdatedAt] {
		o.past.offered = max(o.past.offered, o.written)
	}
}

// isUnopposed reports whether no erase and no write under the line's key has followed it.
func (o *offering) isUnopposed() bool {
	updatedAt := o.line.Line.UpdatedAt
	return !o.crossed && o.past.erasedAt < min(o.written, updatedAt) && updatedAt >= o.past.updatedAt && o.written >= o.past.newest
}

// checkSafety fails if the line has revived or undone anything.
func (x *exchange) checkSafety(o *offering) {
	s, l := o.stay, o.line.Line
	switch {
	case o.wasLive:
		kept := o.isLive && o.after[o.content].ExpiresAt == o.before[o.content].ExpiresAt
		x.require(kept || o.renewed > s.touchedAt, "a touch was undone")
	case s != nil && s.barred:
		x.met["must stay out"]++
		x.require(!o.isLive, "content came back")
	case o.isLive:
		x.require(s == nil || l.UpdatedAt > s.line.UpdatedAt || l.RenewedAt > s.line.RenewedAt, "content came back that nobody had kept alive")
		x.require(o.written >= o.past.offered || x.upgrades || o.crossed, "content came in after newer content") // an expired line that is in doubt leaves no note
	}
	for other, r := range o.before {
		if _, stays := o.after[other]; !stays && other != o.content && r.ExpiresAt > o.now {
			x.require(o.written > x.written[other], "newer content was replaced")
			o.stays[other].barred = true
		}
	}
}

// checkEffect fails if a line that nothing stands against has not done what its write did.
func (x *exchange) checkEffect(o *offering) {
	s, l := o.stay, o.line.Line
	switch {
	case o.line.Lifetime.Deadline <= o.now:
		for other, r := range o.before {
			if _, stays := o.after[other]; s == nil && r.Key == o.line.Key && l.UpdatedAt > r.UpdatedAt {
				x.met["must end its elder"]++
				x.require(!stays, "content outlived the write that replaced it")
			}
		}
	case s == nil && o.past.ownWrites[l.UpdatedAt]:
		// It is an edit of a write that was made here, and goes the way of that.
	case s == nil:
		x.met["must be saved"]++
		x.require(o.isLive, "new content was left out")
	case o.renewed <= s.refreshedAt:
	case o.wasLive:
		x.met["must be extended"]++
		x.require(o.isLive && o.after[o.content].ExpiresAt >= o.line.Lifetime.Deadline, "a later deadline was left out")
	case !s.barred && !s.putHere:
		x.met["must come back"]++
		x.require(o.isLive, "content was left out that its source has kept alive")
	}
}
