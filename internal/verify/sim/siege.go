package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// siege tries to have a second leader elected while the first holds its lease.
// That lease rests on one follower's promise once the other is cut off, so the
// siege cuts one off, and tempts the one that is left to break its word.
func (w *world) siege(*machine) bool {
	if !w.founded() || w.calmAt-w.now < 6*time.Second {
		return false
	}
	shard := w.quietShard()
	var replicas []*machine
	for _, i := range w.Perm(len(shard.Replicas)) {
		replicas = append(replicas, w.machines[shard.Replicas[i]-1])
	}
	slices.SortStableFunc(replicas, func(a, b *machine) int { return int(b.ledIn[shard.ID]) - int(a.ledIn[shard.ID]) })
	leader, loyal, rebel := replicas[0], replicas[1], replicas[2]
	cut := func(m *machine, d time.Duration) { w.impairFor(d, path{cuts: 1}, link(leader.site, m.site)) }
	meanwhile := func(f func()) { w.after(nil, 0, f) }

	restless := w.between(1200*time.Millisecond, 1700*time.Millisecond) // by when a promise has run out
	hindrance := w.between(700*time.Millisecond, 1500*time.Millisecond)
	switch w.IntN(3) {
	case 0: // It restarts, and hears no more from the leader.
		meanwhile(func() {
			w.sleep(restless)
			w.kill(loyal, true)
			w.boot(loyal)
			cut(loyal, 2*time.Second)
		})
	case 1: // It had begun to campaign before it promised, and the answers come late.
		meanwhile(func() { cut(loyal, restless) })
		meanwhile(func() {
			w.impairFor(restless+300*time.Millisecond, path{lag: hindrance}, func(from, to site) bool { return from == rebel.site && to == loyal.site })
		})
	case 2: // The same, but what is late is its own disk.
		meanwhile(func() { cut(loyal, restless) })
		meanwhile(func() { w.slowSyncsFor(restless, loyal, 2*hindrance) })
	}
	cut(rebel, 4*time.Second)
	return true
}

// quietShard picks one without owners if it can. In any other the follower that
// is cut off soon falls behind, and then cannot win.
func (w *world) quietShard() wire.Shard {
	shardMap, lister := w.operator.Map(), w.records.Process("", 1)
	quiet := slices.Clone(shardMap.Shards)
	for owner := range w.records.Owners {
		busy := shardMap.ShardOf(shardMap.Hasher.Owner(lister.ReadBack(&workload.Releases{}, owner).Owner))
		quiet = slices.DeleteFunc(quiet, func(s wire.Shard) bool { return s.ID == busy.ID })
	}
	if len(quiet) == 0 {
		quiet = shardMap.Shards
	}
	return pick(w.dice, quiet...)
}
