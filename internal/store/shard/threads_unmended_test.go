package shard_test

import (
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
