package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestASecondRestoreRevivesNoMendedThreadThatEndedAfterTheFirst(t *testing.T) {
	k := newKeptAt(t, memory.PlainVersion)
	k.rekey(merging)
	k.ok("ana", say("talks/trip/1", forever), say("talks/other/1", forever))
	base := k.backUp()
	k.fenceStore(memory.WholeVersion).sweep()
	k.ok("ana", say("talks/trip/2", ttl(time.Hour)))
	n := k.restoredFrom(base)
	n.okOnceMended(say("talks/trip/3", ttl(time.Second)))
	n.wait(time.Minute)
	n.holds("ana", "talks/other/1")
	n.restored().holds("ana", "talks/other/1")
}

func TestARestoreOfAnOlderBackupKeepsAThreadWholeThatTheNewerHadShortened(t *testing.T) {
	k := newKept(t)
	k.ok("ana", say("trip/1", forever))
	older := k.backUp()
	k.ok("ana", say("trip/2", ttl(time.Hour)))
	newer := k.backUp()
	k.ok("ana", say("trip/3", forever))
	n := k.restoredFrom(newer).restoredFrom(older)
	n.ok("ana", say("trip/4", forever))
	n.wait(2 * time.Hour)
	n.holds("ana", "trip/4", "trip/1")
}

// restore goes on in a new cluster, where no record has more time than it had last, or in the backup. At the first, none has less.
func (m *mending) restore(k *kept, base memory.Time, backedUp map[string]memory.Record) *kept {
	n := k.restoredFrom(base)
	m.bench = n.bench
	m.check("a restore", "", func(was memory.Record) (least, most memory.Time) {
		most = min(was.ExpiresAt, backedUp[string(was.Value)].ExpiresAt)
		if k.orders.Backup.Stream.ID == 1 {
			least = most
		}
		return least, most
	})
	return n
}

func TestNoRestoreAroundTheRaisesPassRevivesARecordOrSplitsAThread(t *testing.T) {
	for _, rekeys := range []string{"a#{k}>b#n:{k}", "a#n:{k}>b#n:{k}", "a#{t}:{k}>b/{t}#{k}", "a#n:{k}>b#n:{k} c#1{k}>b#1{k}"} {
		for seed := range uint64(80) {
			t.Run(fmt.Sprint(rekeys, seed), func(t *testing.T) {
				t.Parallel()
				k := newKeptAt(t, memory.PlainVersion)
				m := &mending{talk: talk{bench: k.bench, rng: rand.New(rand.NewPCG(seed, 7))}, thread: map[string]memory.Namespace{}, restores: true}
				m.rekey(rekeys)
				for range 8 {
					m.ok("ana", m.anyPut())
				}
				m.shown = m.named()
				bases, backedUp := []memory.Time{k.backUp()}, []map[string]memory.Record{m.shown}
				steps := func() {
					for range m.rng.IntN(25) {
						m.step(false)
					}
				}
				m.fenceStore(memory.WholeVersion)
				steps()
				bases, backedUp = append(bases, k.backUp()), append(backedUp, m.named())
				for _, at := range []int{m.rng.IntN(2), 0} {
					steps()
					k = m.restore(k, bases[at], backedUp[at])
				}
				steps()
			})
		}
	}
}
