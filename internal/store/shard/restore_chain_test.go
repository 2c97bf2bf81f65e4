package shard_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A dynasty is a cluster that is lost and restored again and again.
type dynasty struct {
	*kept
	rng     *rand.Rand
	top     string
	stream  uint64
	backups []memory.Time          // that can be restored
	dropped map[string]memory.Time // by a restore, whose backup had an outdated row of them
}

func (d *dynasty) anyPath() string { return fmt.Sprint(d.top, "/", d.rng.IntN(2), "/", d.rng.IntN(3)) }

func (d *dynasty) anyWrite() wire.Op {
	lifetimes := []memory.Lifetime{forever, forever, ttl(90 * time.Second), ttl(330 * time.Second), ttl(time.Hour)}
	path, lifetime := d.anyPath(), lifetimes[d.rng.IntN(len(lifetimes))]
	if d.rng.IntN(12) == 0 {
		return []wire.Op{on(wire.EraseKey, path), on(wire.EraseKey, path), eraseNamespace(d.top + "/1")}[d.rng.IntN(3)]
	}
	return []wire.Op{
		say(path, lifetime), say(path, lifetime), sayIn(d.top, path, lifetime), say("m/draft", lifetime),
		put(path, "1", lifetime), touchFor(path, lifetime), putFrom(path, lifetime, d.anyPath()),
	}[d.rng.IntN(7)]
}

// deadlines tells records apart by their creation and their last names.
func (d *dynasty) deadlines() map[string]memory.Time {
	all := map[string]memory.Time{}
	for _, r := range records(d.ok("ana", list("", wire.MaxLimit))) {
		all[fmt.Sprint(r.Namespace.Labels()[1:], r.Key, " of ", r.CreatedAt)] = r.ExpiresAt
	}
	return all
}

func (d *dynasty) restoreAny() {
	live := d.deadlines()
	d.ship()
	d.backups, d.stream = d.backups[:1+d.rng.IntN(len(d.backups))], d.stream+1
	base := slices.Max(d.backups)
	d.kept = must(d.load(d.task(wire.Task{Kind: wire.PlanTask, Stream: d.stream, Backup: base}).Plan, wire.Everywhere, math.MaxInt))
	d.task(wire.Task{Kind: wire.OwnTask, Stream: d.stream, After: d.stream - 1, Base: base})
	d.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = d.stream })
	for record, deadline := range d.deadlines() {
		if deadline > max(live[record], d.dropped[record]) {
			d.Fatalf("%s is restored until %s, past %s", record, deadline, live[record])
		}
		delete(live, record)
	}
	maps.Copy(d.dropped, live)
}

func (d *dynasty) sweepOneRow() {
	before := d.deadlines()
	d.apply(d.tick(), shard.Sweep(1))
	if after := d.deadlines(); !maps.EqualFunc(before, after, func(was, is memory.Time) bool { return was <= is }) {
		d.Fatalf("a sweep has turned %v into %v", before, after)
	}
}

func TestNoChainOfRestoresAcrossTheRaiseProlongsARecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &dynasty{kept: newKeptAt(t, memory.PlainVersion), rng: rand.New(rand.NewPCG(seed, 3)), top: "t", stream: 1, dropped: map[string]memory.Time{}}
			d.rekey([]string{"a>b", "m#{t}:{n}>t/{t}#{n}", "n#{k}>t#note:{k}", "m#{t}:{n}>t/{t}#{n} a/{t}#{n}>b#{t}:{n}"}[seed%4])
			for step := range uint64(60) {
				if step == seed/4%40 {
					d.fenceStore(memory.WholeVersion)
				}
				switch draw := d.rng.IntN(40); {
				case step == 10 || draw == 0:
					d.backups = append(d.backups, d.backUp())
				case draw < 4 && len(d.backups) > 0:
					d.restoreAny()
				case draw < 8:
					d.wait(time.Minute)
				case draw < 14:
					d.sweepOneRow()
				case draw < 17:
					if path := d.anyPath(); len(records(d.ok("ana", on(wire.Get, path)))) > 0 {
						(&site{bench: d.bench, owner: "ana"}).renew(path)
					}
				default:
					d.send(d.request("ana", []wire.Op{d.anyWrite(), d.anyWrite(), d.anyWrite()}[:1+d.rng.IntN(3)]...))
				}
			}
			d.restoreAny()
		})
	}
}
