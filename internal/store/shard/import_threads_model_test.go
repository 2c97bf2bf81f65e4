package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/wire"
)

// A threadMove is a history of one thread in two clusters whose clocks differ. Both put, touch and erase. The source
// exports, also beside a write. The target edits its own export, is restored, and imports any file.
// The oracle goes by the true time and by what the target shows, and knows nothing of evidence.
type threadMove struct {
	t        *testing.T
	seed     uint64
	dice     *rand.Rand
	met      map[string]int
	from, to *site
	kept     *kept
	now      memory.Time
	skew     time.Duration // of the source
	files    [][]wire.Op
	story    []string
	// fromFloor5 is a history that began there, which kept no thread's deadline right. So only revivals after the raise count.
	fromFloor5 bool

	messages map[string]*message // by value
	shown    map[string]memory.Record
	last     spoken      // of the live thread
	latest   memory.Time // of all that the target has heard, also of one whose messages have all gone

	written, offered map[string]memory.Time // by key: the last put or erase at the target, and the latest put of a line
}

type message struct {
	putAt  memory.Time
	erased bool
	ranOut spoken // the last word under which it did
}

// A spoken is the move of a deadline, at its true time.
type spoken struct {
	at         memory.Time
	here, cuts bool
	lost       bool // it was given here, and a restore need not remember it
}

func playThreadMoves(t *testing.T) {
	t.Parallel()
	met := map[string]int{}
	seeds := []uint64{275, 376, 716, 818, 1438, 1456, 1530, 1844} // which have failed
	for i := range *mirrorSeeds * 3 {
		seeds = append(seeds, *mirrorFirst+i)
	}
	for _, seed := range seeds {
		m := &threadMove{t: t, seed: seed, dice: rand.New(rand.NewPCG(seed, 6)), met: met, from: newSite(t, 1, newest), skew: time.Duration(seed%3-1) * time.Second}
		m.to, m.kept = keptSite(t, newest)
		m.now, m.messages, m.written, m.offered = m.from.now.Add(time.Hour), map[string]*message{}, map[string]memory.Time{}, map[string]memory.Time{}
		m.kept.backUp()
		for range 120 {
			m.step()
		}
	}
	t.Log(met)
	for _, hard := range []string{"must stay out", "must not move", "must move", "must be whole"} {
		if *mirrorSeeds > 1 && met[hard] < 10 {
			t.Errorf("only %d cases %s", met[hard], hard)
		}
	}
	if *mirrorSeeds > 1 && met["conflict"] > met["saved"] {
		t.Error("more lines were refused than saved")
	}
}

const revival = "what had gone is back"

func TestNoThreadThatEndedAtFloor5ComesBackUnasked(t *testing.T) {
	t.Parallel()
	met := map[string]int{}
	for seed := range uint64(300) {
		m := &threadMove{t: t, seed: seed, dice: rand.New(rand.NewPCG(seed, 7)), met: map[string]int{}, from: newSite(t, 1, newest), fromFloor5: true}
		m.to, m.kept = keptSite(t, memory.PlainVersion)
		m.now, m.messages, m.written, m.offered = m.from.now.Add(time.Hour), map[string]*message{}, map[string]memory.Time{}, map[string]memory.Time{}
		m.kept.backUp()
		for range 20 {
			m.step()
		}
		m.writeHere(func() bool { return m.write(m.to) })
		m.pass(2 * time.Minute) // which ends the thread, if that write gave it one of the short lifetimes
		m.to.upgrade()
		m.kept.backUp()
		m.met = met
		for range 20 {
			m.to.withholdsWord = true // a restore gives it another bench
			m.step()
		}
	}
	if t.Log(met); met["must stay out"] < 10 || met["saved"] < 10 {
		t.Error("the histories are too easy")
	}
}

func (m *threadMove) tell(what ...any) {
	m.story = append(m.story, fmt.Sprint(m.now.Sub(dawn), what))
}

func (m *threadMove) require(holds bool, otherwise string) {
	if m.fromFloor5 && (otherwise != revival || m.to.state.StoreFence() < memory.ImportsAsk) {
		return
	}
	if !holds {
		m.t.Fatalf("seed %d, with the source %v ahead: %s\n%s", m.seed, m.skew, otherwise, strings.Join(m.story, "\n"))
	}
}

func (m *threadMove) pass(d time.Duration) {
	m.now = max(m.now, m.to.now).Add(d)
	m.from.now, m.to.now = m.now.Add(m.skew), m.now
	before := m.shown
	if m.look(); len(m.shown) == 0 {
		for value := range before {
			m.messages[value].ranOut = m.last
		}
	}
}

// look returns the thread's deadline at the target, or zero.
func (m *threadMove) look() (deadline memory.Time) {
	m.shown = map[string]memory.Record{}
	for _, r := range m.to.all() {
		if r.ExpiresWith != nil { // a restore can leave a record with a deadline of its own
			m.require(deadline == 0 || deadline == r.ExpiresAt, "the thread has two deadlines")
			m.shown[string(r.Value)], deadline = r, r.ExpiresAt
		}
	}
	return deadline
}

func (m *threadMove) anyLifetime() memory.Lifetime {
	return anyOf(m.dice, forever, ttl(time.Hour), ttl(100150*time.Millisecond), ttl(30150*time.Millisecond))
}

func (m *threadMove) step() {
	m.pass(anyOf(m.dice, 300*time.Millisecond, 6*time.Second, 21*time.Second))
	switch roll := m.dice.IntN(100); {
	case roll < 30:
		m.write(m.from)
	case roll < 38:
		m.writeHere(func() bool { return m.write(m.to) })
	case roll < 41:
		m.writeHere(m.edit)
	case roll < 60:
		m.export()
	case roll < 62:
		m.to.sweep()
	case roll < 65:
		m.kept.backUp()
		m.tell("back up")
	case roll < 68 && m.seed%2 == 0:
		m.restore()
	case m.files != nil:
		m.importFile(max(len(m.files)-1-m.dice.IntN(2)*m.dice.IntN(6), 0))
	}
}

// write reports whether it has given the thread a deadline.
func (m *threadMove) write(s *site) bool {
	key, live, lifetime := fmt.Sprint(m.dice.IntN(8)), s.all(), m.anyLifetime()
	op, roll := say("t/1/"+key, lifetime), m.dice.IntN(10)
	op.Value = fmt.Append(nil, len(m.messages))
	if roll < 5 && len(live) > 0 {
		r := anyOf(m.dice, live...)
		if op = touchFor("t/1/"+r.Key, lifetime); roll == 0 {
			op, m.messages[string(r.Value)].erased = on(wire.EraseKey, "t/1/"+r.Key), s == m.to || m.messages[string(r.Value)].erased
		}
	} else {
		m.messages[string(op.Value)] = &message{putAt: m.now}
	}
	if s.ok("ana", op); s == m.to && op.Kind != wire.Touch {
		m.written[op.Key] = m.now
	}
	m.tell("at the target:", s == m.to, op.Kind, op.Key, string(op.Value), lifetime.TTL)
	return op.Kind != wire.EraseKey
}

func (m *threadMove) writeHere(write func() bool) {
	if before := m.look(); write() {
		m.last, m.latest = spoken{at: m.now, here: true, cuts: m.look() < before}, m.now
	}
	m.look()
}

// edit imports the target's own export with another deadline, and then as it was.
func (m *threadMove) edit() bool {
	file, before, deadline := m.to.file(), m.look(), m.anyLifetime().DeadlineAt(m.now)
	for _, line := range file {
		line.Lifetime.Deadline = deadline
		m.tell("edit", line.Key, deadline.Sub(m.now), m.to.offer(line))
	}
	after := m.look()
	for _, line := range file {
		m.to.offer(line)
	}
	m.require(m.look() == after, "an old export has undone an edit")
	return after != before
}

func (m *threadMove) export() {
	file := m.from.file()
	if len(file) > 1 && m.dice.IntN(3) == 0 { // its second page is read after a write
		file = file[:len(file)/2]
		m.pass(300 * time.Millisecond)
		m.write(m.from)
		top := file[len(file)-1].Line.Revision
		file = append(file, slices.DeleteFunc(m.from.file(), func(line wire.Op) bool { return line.Line.Revision <= top })...)
		if m.dice.IntN(2) == 0 {
			slices.Reverse(file)
		}
	}
	m.files = append(m.files, file)
	m.tell("export", len(m.files)-1)
}

// restore forgets writes, but no erase and no deadline that was brought forward.
func (m *threadMove) restore() {
	m.kept = m.to.restoreFrom(m.kept)
	m.to.now = max(m.to.now, m.now)
	m.kept.backUp()
	forget := func(word *spoken) {
		if word.here && !word.cuts {
			*word = spoken{lost: true}
		}
	}
	for _, each := range m.messages {
		forget(&each.ranOut)
	}
	forget(&m.last)
	m.look()
	m.tell("restore")
}

// importFile sends the expired lines again at its end, as the command does.
func (m *threadMove) importFile(n int) {
	m.tell("import", n)
	var again []wire.Op
	refused, came := false, map[string]bool{}
	for _, lines := range []*[]wire.Op{&m.files[n], &again} {
		for _, line := range *lines {
			got := m.offer(line)
			if refused = refused || got == "conflict"; got == "saved" {
				came[string(line.Value)] = true
			} else if got == "expired" && lines != &again {
				again = append(again, line)
			}
		}
	}
	isShown := func(line wire.Op) bool { return m.shown[string(line.Value)].Revision != 0 }
	if refused || !slices.ContainsFunc(m.files[n], func(line wire.Op) bool { return came[string(line.Value)] && isShown(line) }) {
		return
	}
	m.met["must be whole"]++
	for _, line := range m.files[n] {
		each := m.messages[string(line.Value)]
		held := slices.ContainsFunc(m.to.all(), func(r memory.Record) bool { return string(r.Value) == string(line.Value) })
		m.require(held || each.ranOut.here || each.ranOut.lost || m.isOpposed(line), "the thread has come without "+string(line.Value))
	}
}

// isOpposed reports whether an erase or other content of the line's key may have followed its put.
func (m *threadMove) isOpposed(line wire.Op) bool {
	put := m.messages[string(line.Value)].putAt
	return m.written[line.Key] >= put.Add(-2*imports.ClockError) || m.offered[line.Key] > put
}

func (m *threadMove) offer(line wire.Op) string {
	value, said := string(line.Value), max(line.Line.UpdatedAt, line.Line.RenewedAt).Add(-m.skew)
	each, before := m.messages[value], m.look()
	_, was := m.shown[value]
	got := m.to.offer(line)
	after := m.look()
	_, is := m.shown[value]
	m.met[got]++
	m.tell("   ", got, line.Key, value, "said", said.Sub(dawn), "left", line.Lifetime.Deadline.Sub(m.now))

	if !was && (each.erased || each.ranOut.here || said <= each.ranOut.at) {
		m.met["must stay out"]++
		m.require(!is, revival)
	}
	switch {
	case said < m.last.at && before != 0:
		m.met["must not move"]++
		m.require(after == 0 && got == "expired" && !was || max(after, before).Add(-imports.ClockError) <= min(after, before), "an older line has moved the thread")
	case said > m.latest.Add(2*imports.ClockError) && (was || is) && got != "conflict":
		m.met["must move"]++
		m.require(after == line.Lifetime.Deadline || after == 0 && line.Lifetime.Deadline <= m.to.now, "the thread has not followed its latest line")
	}
	if m.latest = max(m.latest, said); before == 0 && after == line.Lifetime.Deadline || said > m.last.at && (after == line.Lifetime.Deadline && got == "saved" || was && !is) {
		m.last = spoken{at: said}
	}
	m.offered[line.Key] = max(m.offered[line.Key], each.putAt)
	return got
}
