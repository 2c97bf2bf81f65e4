package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A modelItem is a record by its identity, whatever re-keys call it.
type modelItem struct {
	shelf   int
	key     string
	alive   bool
	sources []*modelItem

	held     []*modelItem // the item and its sources, as the run has read them
	searched bool         // it has read it as a derived hit, without its sources
	deleted  bool         // by the run, since its last read
	tainted  bool         // another has erased something that is held

	gone    bool // since the run's first read, so a live item of its name is another record
	exposed bool // since that read, another's erase has taken some derived item
	doubted bool // the run's delete came after that, and nothing shows that it met the item
}

// A guardModel knows which of a run's puts would undo another's erase. Each shelf is one namespace.
type guardModel struct {
	*graphRun
	dice    *rand.Rand
	items   []*modelItem
	shelves []string       // their present names
	shelfOf map[string]int // the last to have each name
	open    *wire.Migration
	story   []string

	othersErased bool
	nameReused   bool
}

func newGuardModel(t *testing.T, seed uint64) *guardModel {
	m := &guardModel{graphRun: runOn(newBench(t)), dice: rand.New(rand.NewPCG(seed, 0))}
	m.shelves = []string{"turns", "facts"}
	m.shelfOf = map[string]int{"turns": 0, "facts": 1}
	m.items = []*modelItem{{shelf: 0, key: "a"}, {shelf: 0, key: "b"}, {shelf: 1, key: "a"}, {shelf: 1, key: "b"}}
	for _, item := range m.items {
		m.anotherSaves(item)
	}
	return m
}

func (m *guardModel) path(item *modelItem) string { return m.shelves[item.shelf] + "/" + item.key }

func (m *guardModel) tell(words ...any) { m.story = append(m.story, fmt.Sprintln(words...)) }

// anotherSaves derives an item of the second shelf from some of the first.
func (m *guardModel) anotherSaves(item *modelItem) {
	item.alive, item.sources = true, nil
	var paths []string
	for _, from := range m.items {
		if from.shelf < item.shelf && from.alive && m.dice.IntN(2) == 0 {
			item.sources = append(item.sources, from)
			paths = append(paths, m.path(from))
		}
	}
	m.tell("another saves", m.path(item), "from", paths)
	m.resaves(m.path(item), paths...)
}

func (m *guardModel) remove(gone *modelItem) {
	for _, item := range m.items {
		if item == gone || slices.Contains(item.sources, gone) {
			item.alive, item.sources = false, nil
			item.gone = item.held != nil
		}
	}
}

func (m *guardModel) anotherErases(gone *modelItem) {
	m.tell("another erases", m.path(gone))
	m.erase(m.path(gone))
	takesDerived := slices.ContainsFunc(m.items, func(item *modelItem) bool { return slices.Contains(item.sources, gone) })
	for _, item := range m.items {
		takesWhatWasRead := item.held != nil && !item.gone && slices.Contains(item.sources, gone)
		item.tainted = item.tainted || takesWhatWasRead
		item.exposed = item.exposed || item.held != nil && takesDerived
	}
	m.remove(gone)
	m.othersErased = true
	for _, item := range m.items {
		item.tainted = item.tainted || slices.Contains(item.held, gone)
	}
}

func (m *guardModel) runDeletes(item *modelItem) {
	m.tell("the run deletes", m.path(item))
	m.deletes(m.path(item))
	m.remove(item)
	item.deleted, item.doubted = true, item.exposed
}

func (item *modelItem) noteRead() {
	item.held = slices.Concat(item.held, item.sources, []*modelItem{item})
	item.deleted = false
}

func (m *guardModel) runGets(item *modelItem) {
	if !item.alive {
		return
	}
	m.tell("the run gets", m.path(item))
	m.gets(m.path(item))
	item.noteRead()
}

func (m *guardModel) runSearches(beside *modelItem) {
	if !beside.alive {
		return
	}
	m.tell("the run searches", m.shelves[beside.shelf])
	m.read(list(m.shelves[beside.shelf], wire.MaxLimit))
	for _, item := range m.items {
		if item.shelf == beside.shelf && item.alive {
			item.noteRead()
			item.searched = item.searched || len(item.sources) > 0
		}
	}
}

// rekeys moves an item's shelf to a name that is free, or ends the open move in either way.
func (m *guardModel) rekeys(item *modelItem) {
	if m.open != nil {
		m.endRekey()
		return
	}
	names := []string{"turns", "facts", "kept", "notes"}
	free := slices.DeleteFunc(names, func(name string) bool { return slices.Contains(m.shelves, name) })
	to := free[m.dice.IntN(len(free))]
	m.tell("a re-key moves", m.shelves[item.shelf], "to", to)
	migration := renaming(m.shelves[item.shelf], to)
	m.run(migration, wire.Check)
	if !m.begin(migration, wire.Move) {
		m.tell("its check refuses it")
		m.run(migration, wire.Abandon)
		return
	}
	m.finish()
	if last, used := m.shelfOf[to]; used && last != item.shelf {
		m.nameReused = true
	}
	m.open, m.shelves[item.shelf], m.shelfOf[to] = &migration, to, item.shelf
}

func (m *guardModel) endRekey() {
	if m.dice.IntN(2) == 0 {
		m.tell("it is committed")
		m.run(*m.open, wire.Commit)
	} else {
		m.tell("it is rolled back")
		m.run(*m.open, wire.Audit, wire.Restore)
		from := (*m.open.From.Namespace)[0]
		m.shelves[m.shelfOf[from]] = from
	}
	m.open = nil
}

// putsBack sends the guard as a store would: partial at first, and whole after a conflict.
func (m *guardModel) putsBack(item *modelItem, ops []wire.Op) *memory.Error {
	if m.dice.IntN(2) == 0 {
		req, partial := m.guarded(ops), m.guard
		partial.Partial = true
		partial.Deletes = slices.DeleteFunc(slices.Clone(partial.Deletes), func(each wire.Deleted) bool { return each.Source != source(m.path(item)) })
		req.Guard = &partial
		if err := m.send(req).Err; err == nil || err.Code != memory.Conflict {
			return err
		}
	}
	return m.send(m.guarded(ops)).Err
}

// judge ends the story with the run's put of an item.
func (m *guardModel) judge(item *modelItem) {
	ops := []wire.Op{copyOf(m.path(item))}
	if m.dice.IntN(3) == 0 {
		ops = slices.Insert(ops, 0, on(wire.EraseKey, m.path(item)))
		if !item.deleted { // or else the earlier delete has settled it
			item.doubted = item.doubted || item.exposed && item.gone
		}
		item.deleted = true
	}
	m.tell("the run puts", m.path(item), "in a batch of", len(ops))
	err := m.putsBack(item, ops)
	inDoubt := m.nameReused || item.doubted || item.searched && m.othersErased
	switch story := strings.Join(m.story, ""); {
	case err == nil && item.tainted:
		m.Fatalf("the put has undone another's erase:\n%s", story)
	case err != nil && err.Code != memory.StaleEpoch:
		m.Fatalf("got %v:\n%s", err, story)
	case err != nil && item.deleted && !item.tainted && !inDoubt:
		m.Fatalf("the run cannot start the item afresh: %v:\n%s", err, story)
	}
}

func TestAGuardedPutUndoesNoEraseOfAnotherInAnyStory(t *testing.T) {
	for seed := range uint64(2000) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := newGuardModel(t, seed)
			steps := []func(*modelItem){m.runGets, m.runSearches, m.runDeletes, m.anotherErases, m.anotherSaves, m.rekeys, m.rekeys}
			if m.dice.IntN(2) == 0 {
				steps = steps[:len(steps)-2]
			}
			item := m.items[1+m.dice.IntN(3)]
			steps[m.dice.IntN(2)](item)
			for range m.dice.IntN(12) {
				target := []*modelItem{item, m.items[m.dice.IntN(len(m.items))], m.items[m.dice.IntN(2)]}[m.dice.IntN(3)]
				steps[m.dice.IntN(len(steps))](target)
			}
			m.judge(item)
		})
	}
}
