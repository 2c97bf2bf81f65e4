package shard_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// After chats has gone to chats/v2, the record looks like one that was put into chats/v2. Only the pass knows better.
func TestABackupAheadOfTheMendingKeepsItsDoubts(t *testing.T) {
	for name, beforeBackup := range map[string]func(*kept){
		"straight from floor 5": func(k *kept) {
			k.fenceStore(memory.ProvenThreads)
		},
		"through floor 6": func(k *kept) {
			k.stopAtFloor6()
			k.fenceStore(memory.ProvenThreads)
		},
		"beside an open re-key": func(k *kept) {
			k.run(migrationOf("notes>facts"), wire.Check, wire.Move)
			k.fenceStore(memory.ProvenThreads)
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeptAt(t, memory.PlainVersion)
			k.rekey("chats>chats/v2")
			k.ok("ana", sayIn("chats", "chats/v2/1", forever))
			beforeBackup(k)
			n := k.restoredFrom(k.backUp())
			n.sweep()
			n.doubts(say("chats/v2/2", ttl(time.Second)))
			n.ok("ana", say("chats/v2/1", forever), say("chats/v2/2", forever))
			n = n.restoredFrom(n.backUp())
			n.sweep()
			n.ok("ana", say("chats/v2/3", forever))
		})
	}
}

// The evidence brings the later floor, which says nothing of the backup's rows.
func TestABackupFromBeforeTheRaiseKeepsItsDoubts(t *testing.T) {
	nothing, toFloor6 := func(*kept) {}, (*kept).stopAtFloor6
	for name, c := range map[string]struct{ beforeBackup, afterBackup func(*kept) }{
		"of floor 5":                   {nothing, nothing},
		"of floor 5, raised through 6": {nothing, toFloor6},
		"of floor 6":                   {toFloor6, nothing},
	} {
		for _, mended := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", mended: ", mended), func(t *testing.T) {
				k := newKeptAt(t, memory.PlainVersion)
				k.rekey("chats>chats/v2")
				k.ok("ana", sayIn("chats", "chats/v2/1", forever))
				c.beforeBackup(k)
				base := k.backUp()
				c.afterBackup(k)
				if k.fenceStore(memory.ProvenThreads); mended {
					k.sweep()
				}
				n := k.restoredFrom(base)
				n.sweep()
				n.doubts(say("chats/v2/2", ttl(time.Second)))
			})
		}
	}
}

func TestABackupOfFloor5KeepsItsDoubtsWhateverItsClusterDidLater(t *testing.T) {
	for name, afterBackup := range map[string]func(*kept){
		"lost at floor 6": (*kept).stopAtFloor6,
		"lost at floor 6, before its pass": func(k *kept) {
			k.fenceStore(memory.WholeVersion)
		},
		"lost beside an open re-key": func(k *kept) {
			k.run(migrationOf("notes>facts"), wire.Check, wire.Move)
			k.fenceStore(memory.ProvenThreads)
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeptAt(t, memory.PlainVersion)
			k.rekey("chats>chats/v2")
			k.ok("ana", sayIn("chats", "chats/v2/1", forever))
			base := k.backUp()
			afterBackup(k)
			k.ship()
			restore := wire.Task{Kind: wire.PlanTask, Stream: k.orders.Backup.Stream.ID + 2, Backup: base, Floor: memory.ProvenThreads, Rehearsal: true}
			restore.Answers.EarlyEnds = math.MaxUint64
			n := must(k.loadAt(restore.Floor, k.task(restore).Plan, wire.Everywhere, math.MaxInt))
			n.sweep()
			n.doubts(say("chats/v2/2", ttl(time.Second)))
		})
	}
}
