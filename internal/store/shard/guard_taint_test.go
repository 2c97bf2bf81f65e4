package shard_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A taint is content that came from a source, wherever it has been copied since.
type taint struct {
	source string // its path before any re-key
	erased bool
}

// A taintModel follows content by itself. It knows nothing of ancestors, nor of the guard's rule.
type taintModel struct {
	*graphRun
	random  *rand.Rand
	rekeyed bool
	all     []*taint
	stored  map[uint64][]*taint // by revision
	held    map[string][]*taint // by the run, for each item
}

func (m *taintModel) anyPath() string {
	return []string{"facts/a", "facts/b", "facts/c", "turns/1", "turns/2"}[m.random.IntN(5)]
}

func (m *taintModel) anyName(path string) string {
	if m.rekeyed && m.random.IntN(2) == 0 {
		return strings.Replace(path, "facts", "kept", 1)
	}
	return path
}

func (m *taintModel) taintsOf(path string) (_ []*taint, alive bool) {
	for _, record := range records(m.ok("ana", on(wire.Get, path))) {
		return m.stored[record.Revision], true
	}
	return nil, false
}

func (m *taintModel) erased(prefix string) {
	for _, each := range m.all {
		each.erased = each.erased || strings.HasPrefix(each.source, prefix)
	}
}

// anotherPuts derives a record from up to two others, and perhaps from itself.
func (m *taintModel) anotherPuts(path string) {
	op, taints := put(m.anyName(path), `{}`, forever), []*taint(nil)
	if op.KeepSources = m.random.IntN(2) == 0; op.KeepSources {
		taints, _ = m.taintsOf(path)
	}
	for range m.random.IntN(3) {
		from := m.anyPath()
		if inherited, alive := m.taintsOf(from); alive {
			m.all = append(m.all, &taint{source: from})
			op.Sources, taints = append(op.Sources, source(m.anyName(from))), slices.Concat(taints, inherited, m.all[len(m.all)-1:])
		}
	}
	m.stored[m.ok("ana", op).Revision] = slices.DeleteFunc(slices.Clone(taints), func(each *taint) bool { return each.source == path })
}

func (m *taintModel) runReads(path string) {
	taints, alive := m.taintsOf(path)
	if !alive {
		return
	}
	m.gets(m.anyName(path))
	if m.held[path] = append(m.held[path], taints...); m.random.IntN(2) == 0 {
		m.guard.Reads[len(m.guard.Reads)-1].Ancestors = nil // as in a search
	}
}

// runPuts saves all that the run holds of an item, perhaps after a delete in the same batch.
func (m *taintModel) runPuts(path string) (saved bool) {
	ops, deleted := []wire.Op{copyOf(m.anyName(path))}, m.anyPath()
	if m.random.IntN(4) == 0 {
		ops = slices.Insert(ops, 0, on(wire.EraseKey, m.anyName(deleted)))
	}
	resp := m.send(m.guarded(ops))
	if resp.Err != nil {
		if resp.Err.Code != memory.StaleEpoch {
			m.Fatal(resp.Err)
		}
		return false
	}
	if len(ops) > 1 {
		m.runDeleted(deleted, resp.Results[0].Epoch)
	}
	m.stored[resp.Results[len(ops)-1].Revision] = m.held[path]
	return true
}

func (m *taintModel) runDeleted(path string, epoch uint64) {
	m.guard.Deletes = append(m.guard.Deletes, wire.Deleted{Basis: wire.Basis{Source: source(m.anyName(path)), Epoch: epoch}, Era: runOn(m.bench).guard.Era})
	m.erased(path)
	delete(m.held, path)
}

func TestNoRunBringsBackWhatWentWithASource(t *testing.T) {
	longtest.Mark(t)
	copies := map[bool]int{} // of derived items, by whether they were saved
	for seed := range uint64(60) {
		m := &taintModel{graphRun: runOn(newBench(t)), random: rand.New(rand.NewPCG(seed, 0)), stored: map[uint64][]*taint{}, held: map[string][]*taint{}}
		for step := range 200 {
			switch path, draw := m.anyPath(), m.random.IntN(100); {
			case draw < 35:
				m.anotherPuts(path)
			case draw < 60:
				m.runReads(path)
			case draw < 84:
				if derived, saved := len(m.held[path]) > 0, m.runPuts(path); derived {
					copies[saved]++
				}
			case draw < 88:
				m.erase(m.anyName(path))
				m.erased(path)
			case draw < 90:
				m.runDeleted(path, m.ok("ana", on(wire.EraseKey, m.anyName(path))).Epoch)
			case draw < 92:
				m.ok("ana", eraseNamespace("turns"))
				m.erased("turns/")
			case draw < 94:
				if _, alive := m.taintsOf(path); alive {
					m.expire(path)
				}
			case draw < 95 && !m.rekeyed:
				m.openRekey("facts", "kept")
				m.rekeyed = true
			default:
				m.graphRun, m.held = runOn(m.bench), map[string][]*taint{}
			}
			for _, record := range records(m.ok("ana", list("", wire.MaxLimit))) {
				if slices.ContainsFunc(m.stored[record.Revision], func(each *taint) bool { return each.erased }) {
					t.Fatalf("seed %d, step %d: %s holds content from an erased source", seed, step, record.Key)
				}
			}
		}
	}
	if t.Logf("%d copies were saved, and %d refused", copies[true], copies[false]); min(copies[true], copies[false]) < 50 {
		t.Error("too few copies were saved, or too few refused")
	}
}
