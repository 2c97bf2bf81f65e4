package shard_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// ordersOf returns every sequence of one to so many steps.
func ordersOf(steps []string, most int) (orders []string) {
	for _, step := range steps {
		orders = append(orders, step)
		if most > 1 {
			for _, rest := range ordersOf(steps, most-1) {
				orders = append(orders, step+" "+rest)
			}
		}
	}
	return orders
}

func TestARunsOwnDeleteExcusesOnlyItself(t *testing.T) {
	for _, order := range ordersOf([]string{"ours", "theirs", "elsewhere"}, 3) {
		for _, partial := range []bool{false, true} {
			t.Run(order, func(t *testing.T) {
				r := newRun(t)
				r.gets("facts/a")
				theirName := "facts/a"
				if r.guard.Partial = partial; !partial {
					r.openRekey("facts", "kept")
					theirName = "kept/a"
				}
				for step := range strings.FieldsSeq(order) {
					switch step {
					case "ours":
						r.deletes("facts/a")
					case "theirs":
						r.erase(theirName)
					default:
						r.erase("facts/b")
					}
				}
				for _, ops := range [][]wire.Op{{copyOf("facts/a")}, {on(wire.EraseKey, "facts/a"), copyOf("facts/a")}} {
					if strings.Contains(order, "theirs") {
						r.isRefused("another has erased", ops...)
					} else {
						r.saves(ops...)
					}
				}
			})
		}
	}
}

func TestARunsOwnDeleteDoesNotExcuseTheEraseOfASource(t *testing.T) {
	eachOf(t, map[string]func(*graphRun){
		"its key":       func(r *graphRun) { r.erase("turns/1") },
		"its namespace": func(r *graphRun) { r.ok("ana", eraseNamespace("turns")) },
	}, func(r *graphRun, eraseSource func(), _ bool) {
		eraseSource()
		r.isRefused("source", on(wire.EraseKey, "facts/f"), copyOf("facts/f"))
		r.deletes("facts/f")
		r.isRefused("source", copyOf("facts/f"))
		r.guard.Partial = true
		r.refused(memory.Conflict, r.guarded([]wire.Op{copyOf("facts/f")}))
	})
}

func TestARunStartsAnItemAfreshWhoseSourceItHasDeleted(t *testing.T) {
	eachRead(t, func(r *graphRun, knowsSources bool) {
		r.deletes("turns/1")
		r.deletes("facts/f")
		r.saves(copyOf("facts/f"))
		if r.erase("absent"); knowsSources {
			r.saves(copyOf("facts/f"))
		} else {
			r.isRefused("gets the item before it deletes it", copyOf("facts/f"))
		}
	})
}

func TestARunsOwnDeleteDoesNotExcuseTheEraseOfASourceThatTookNothingAlong(t *testing.T) {
	eachOf(t, map[string]func(*graphRun){
		"the run has deleted the item": func(r *graphRun) { r.deletes("facts/f") },
		"the item has lost the source": func(r *graphRun) { r.resaves("facts/f") },
	}, func(r *graphRun, detach func(), _ bool) {
		detach()
		r.erase("turns/1")
		r.isRefused("source", on(wire.EraseKey, "facts/f"), copyOf("facts/f"))
		r.deletes("facts/f")
		r.isRefused("source", copyOf("facts/f"))
	})
}

func TestARunsOwnDeleteDoesNotExcuseTheEraseOfASourceThatCameAfterItsRead(t *testing.T) {
	for _, path := range []string{"facts/a", "facts/f"} {
		for _, savedAnew := range []bool{false, true} {
			r := newRun(t)
			r.gets(path)
			r.resaves("turns/2")
			r.resaves(path, "turns/1", "turns/2")
			r.erase("turns/2")
			if savedAnew {
				r.resaves(path)
			}
			r.isRefused("gained a source", on(wire.EraseKey, path), copyOf(path))
			r.deletes(path)
			r.isRefused("gained a source", copyOf(path))
			r.guard.Partial = true
			r.refused(memory.Conflict, r.guarded([]wire.Op{copyOf(path)}))
		}
	}
}

func TestARunStartsAnItemAfreshThatCannotHaveGoneWithALaterSource(t *testing.T) {
	r := newRun(t)
	r.gets("facts/a")
	r.gets("facts/b")
	r.deletes("facts/a")
	r.erase("turns/1") // which takes facts/f
	r.saves(copyOf("facts/a"))
	r.saves(on(wire.EraseKey, "facts/b"), copyOf("facts/b"))
}

func TestAGuardLooksThroughABoundedNumberOfOthersErases(t *testing.T) {
	r := newRun(t)
	r.gets("facts/a")
	r.erase("facts/a")
	r.each(erase.MaxLooks+1, func(i int) wire.Op { return on(wire.EraseKey, "old/"+strconv.Itoa(i)) })
	r.deletes("facts/a")
	for range 20 {
		if err := r.send(r.guarded([]wire.Op{copyOf("facts/a")})).Err; err == nil || err.Code != memory.Unavailable {
			break // the erases are indexed
		}
	}
	r.refused(memory.TooLarge, r.guarded([]wire.Op{copyOf("facts/a")}))
}

func TestAtFloor6ARunsOwnDeleteKeepsItsMeaning(t *testing.T) {
	r := runOn(newBenchAt(t, memory.OwnDeletes-1))
	r.resaves("facts/a")
	r.gets("facts/a")
	r.erase("facts/a")
	r.isRefused("in a new run, or delete the item first to start it afresh", copyOf("facts/a"))
	r.deletes("facts/a")
	r.saves(copyOf("facts/a"))
	r.fenceStore(memory.OwnDeletes)
	r.isRefused("another has erased", copyOf("facts/a"))
}

func TestARunStartsAnItemAfreshBesideAnEraseThatDoesNotConcernIt(t *testing.T) {
	if openbug.Reproduces(t, "may have gained a source") {
		return
	}
	r := newRun(t)
	r.resaves("turns/2")
	r.resaves("facts/unread", "turns/2")
	r.gets("facts/a")
	r.erase("turns/2")
	r.deletes("facts/a")
	r.saves(copyOf("facts/a"))
}
