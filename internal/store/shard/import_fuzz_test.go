package shard_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// travelled returns a site that has had imports, erases and re-keys, and lines that it may meet:
// its own and another's, from every store version, and from before and after a rename of the owner.
func travelled(t testing.TB, floor memory.Version) (here *site, lines []wire.Op) {
	there, here := newSite(t, 9, memory.StrictVersion), newSite(t, 2, floor)
	export := func() {
		pass(5*time.Second, here, there)
		lines = slices.Concat(lines, there.file(), here.file())
	}
	fact := put("facts/1", "1", ttl(time.Hour))
	fact.Sources = []memory.Source{{Namespace: ns("notes"), Key: "1"}}
	there.ok("ana", put("notes/1", "1", forever), put("notes/2", "1", ttl(time.Minute)), put("notes/3", "1", forever), fact)
	export()
	for _, line := range there.file() {
		here.offer(line)
	}
	here.ok("ana", put("notes/4", "1", forever), on(wire.EraseKey, "notes/3"))
	there.ok("ana", put("notes/1", "2", forever), touchFor("notes/3", ttl(time.Hour)))
	export()
	there.raiseFloor(memory.MendedVersion)
	there.ok("ana", put("notes/4", "2", forever), put("notes/5", "2", ttl(time.Second)))
	there.rekey("facts", "known", nil)
	export()
	there.renameOwner("bea")
	export()
	there.upgrade()
	export()
	here.rekey("facts", "known", nil)
	for _, line := range lines {
		lines = append(lines, ofVersion2(line))
	}
	return here, lines
}

// garbled returns a line with a few of its fields as someone may have edited them, or as a notice.
func garbled(rng *rand.Rand, op wire.Op, here *site) wire.Op {
	line, p := new(*op.Line), new(memory.Pedigree)
	if line.SameNames = rng.IntN(2) == 0; here.state.StoreFence() < memory.PlainVersion {
		line.File, line.SameNames = memory.Hash{}, false
	}
	if op.Line = line; line.Pedigree != nil {
		*p, line.Pedigree = *line.Pedigree, p
	}
	times := []*memory.Time{&line.CreatedAt, &line.UpdatedAt, &line.RenewedAt, &line.ExportedAt, &p.WrittenAt, &op.Lifetime.Deadline, &line.Former.Erased, &line.Former.Imported}
	hashes := []*memory.Hash{&line.Record, &line.First, &line.GoesTo, &line.GoesTo, &p.Record, &p.Ancestors, &line.Layout, &line.File}
	for range rng.IntN(4) {
		hash := anyOf(rng, memory.AnyCluster, wire.ClusterHash(here.hasher), memory.Hash{1}, line.Record)
		switch rng.IntN(8) {
		case 0:
			*anyOf(rng, times...) = anyOf(rng, 0, 1, -1, here.now, here.now.Add(time.Second), memory.LastTime, math.MaxInt64)
		case 1:
			*anyOf(rng, hashes...) = hash
		case 2:
			list := anyOf(rng, &line.Clusters, &p.Been)
			*list = anyOf(rng, nil, append(slices.Clip(*list), hash), slices.Repeat([]memory.Hash{hash}, memory.MaxTrailClusters))
		case 3:
			line.Pedigree = anyOf(rng, nil, p)
		case 4:
			line.FormerOwners = anyOf(rng, nil, []string{"ana"}, []string{"cy", "bea", "cy"})
		case 5:
			line.Revision, line.Renewal = anyOf[uint64](rng, 0, line.Revision, math.MaxUint64), anyOf(rng, 0, 1, time.Duration(math.MaxInt64))
		case 6:
			op.Value, op.KeepSources, p.Rekeyed = anyOf(rng, op.Value, []byte("9")), rng.IntN(2) == 0, rng.IntN(2) == 0
		case 7:
			op.Key, op.Ancestors = anyOf(rng, op.Key, "1"), anyOf(rng, nil, []memory.Source{{Namespace: ns("notes"), Key: "1"}, {Namespace: ns("facts"), Key: "9"}})
		}
	}
	return op
}

func anyOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// No import that passes Check stops a replica, and what it has saved can be renewed and exported.
func FuzzImport(f *testing.F) {
	sites, rng := map[uint32]*site{}, rand.New(rand.NewPCG(1, 1))
	for _, floor := range exportingFloors {
		here, lines := travelled(f, floor)
		sites[uint32(floor)] = here
		for range 1500 {
			line := anyOf(rng, lines...)
			req := here.request(anyOf(rng, "ana", "bea"), garbled(rng, line, here), garbled(rng, anyOf(rng, line, anyOf(rng, lines...)), here))
			if req.Ops = req.Ops[:1+rng.IntN(2)]; shard.Check(req) == nil {
				f.Add(uint32(floor), codec.Append(nil, req))
			}
		}
	}
	f.Fuzz(func(t *testing.T, floor uint32, data []byte) {
		req, s := new(wire.Request), *cmp.Or(sites[floor], sites[uint32(newest)])
		if codec.Decode(data, req) != nil || shard.Check(req) != nil || !req.Imports() || req.Needs() > s.state.StoreFence() {
			return
		}
		s.bench, s.owner = s.copy(t), req.Owner
		if s.send(req).Err != nil {
			return
		}
		s.renew("notes/2")
		for _, line := range s.file() {
			exported := s.request(s.owner, line)
			if err := codec.Decode(codec.Append(nil, exported), new(wire.Request)); err != nil {
				t.Fatalf("the line %+v cannot be sent: %v", line.Line, err)
			}
			if err := shard.Check(exported); err != nil {
				t.Fatalf("the line %+v cannot be imported: %v", line.Line, err)
			}
		}
		s.wait(24 * time.Hour)
		s.sweep()
		s.reload()
	})
}
