package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

const benchOwners, benchRecords = 1000, 100

// onDisk returns a shard on Pebble, with 400-byte values.
func onDisk(b *testing.B) (_ *bench, owners []string) {
	store := must(disk.Open(b.TempDir(), disk.Options{}))
	b.Cleanup(func() { store.Close() })
	s := newBenchOn(b, storeOn(store, packed.Options{}))
	s.store.random = nil
	for i := range benchOwners {
		owners = append(owners, fmt.Sprint("user-", i))
		s.fill(owners[i], "notes", benchRecords, ttl(24*time.Hour))
	}
	return s, owners
}

// BenchmarkRequest times one replica's part in a request, without its log.
func BenchmarkRequest(b *testing.B) {
	s, owners := onDisk(b)
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, benchOwners-1)
	value := `"` + strings.Repeat("x", 398) + `"`
	for _, c := range []struct {
		name    string
		op      wire.Op
		records int
	}{
		{"list20", list("notes", 20), 20},
		{"get", on(wire.Get, "notes/7"), 1},
		{"put", put("working/k", value, ttl(24*time.Hour)), 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if c.op.Kind == wire.Put {
					c.op.Key = fmt.Sprint(s.ids)
				}
				resp := s.send(s.request(owners[zipf.Uint64()], c.op))
				if resp.Err != nil || resp.Results[0].Records.Len() != c.records {
					b.Fatalf("%+v", resp)
				}
			}
		})
	}
}

// BenchmarkMigration times one replica's part in a re-key and its rollback, write-back included.
// Between the two, each owner has some erases.
func BenchmarkMigration(b *testing.B) {
	keepsKeys := notesToEpisodic
	keepsKeys.From.Key, keepsKeys.To.Key = nil, nil
	for _, m := range []wire.Migration{keepsKeys, notesToEpisodic} {
		for _, erases := range []int{0, 2, 20} {
			b.Run(fmt.Sprintf("keys=%v/erases=%d", m.To.Key != nil, erases), func(b *testing.B) { timeMigration(b, m, erases) })
		}
	}
}

func timeMigration(b *testing.B, m wire.Migration, erases int) {
	spent := map[wire.Phase]time.Duration{}
	for b.Loop() {
		s, owners := onDisk(b)
		for _, phase := range []wire.Phase{wire.Check, wire.Move, wire.Audit, wire.Restore} {
			for i := 0; phase == wire.Audit && i < erases*len(owners); i++ {
				s.ok(owners[i%len(owners)], on(wire.EraseKey, fmt.Sprint("scratch/", i)))
			}
			s.store.Scrub()
			s.store.writeBack(s.id, s.state)
			start := time.Now()
			s.run(m, phase)
			spent[phase] += time.Since(start)
		}
		if restored := s.state.Report().Migration.Restored; restored != benchOwners*benchRecords {
			b.Fatalf("restored %d rows", restored)
		}
	}
	for phase, d := range spent {
		b.ReportMetric(float64(d)/float64(b.N*benchOwners*benchRecords), string(phase)+"-ns/row")
	}
}

// BenchmarkDerived times one replica's part in a put with sources, in the erase of a
// source with many descendants, and in sweeping those.
func BenchmarkDerived(b *testing.B) {
	s, owners := onDisk(b)
	for _, count := range []int{0, 1, 20, 100} {
		b.Run(fmt.Sprint("put/sources=", count), func(b *testing.B) {
			op := deriving("facts/k")
			for i := range count {
				op.Sources = append(op.Sources, source(fmt.Sprint("notes/", i)))
			}
			for b.Loop() {
				op.Key = fmt.Sprint(s.ids)
				s.ok(owners[s.ids%benchOwners], op)
			}
		})
	}
	for _, count := range []int{10, 100_000} {
		b.Run(fmt.Sprint("erase/descendants=", count), func(b *testing.B) {
			var erasing, sweeping time.Duration
			for b.Loop() {
				owner := fmt.Sprint("fan-", s.ids)
				s.ok(owner, deriving("source"))
				s.fan(owner, "facts", count, "source")
				start := time.Now()
				s.ok(owner, on(wire.EraseKey, "source"))
				erased := time.Now()
				s.sweep()
				erasing, sweeping = erasing+erased.Sub(start), sweeping+time.Since(erased)
			}
			b.ReportMetric(float64(erasing.Nanoseconds())/float64(b.N), "ns/op")
			b.ReportMetric(float64(sweeping.Microseconds())/float64(b.N), "sweep-µs/op")
		})
	}
}

// BenchmarkCached times a read that memory answers, up to the reply's bytes.
func BenchmarkCached(b *testing.B) {
	s := newBenchOn(b, storeOn(memkv.New(), packed.Options{MemoryBytes: 512 << 20}))
	s.store.random = nil
	for i := range benchOwners {
		for _, namespace := range []string{"notes", "facts", "prefs"} {
			s.fill(fmt.Sprint("user-", i), namespace, benchRecords/2, forever)
		}
	}
	s.store.Scrub()
	for i := range benchOwners {
		s.fill(fmt.Sprint("user-", i), "turns", 30, ttl(time.Hour))
		s.ok(fmt.Sprint("user-", i), list("notes", wire.MaxLimit))
	}
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	for name, op := range map[string]wire.Op{"list20/head": list("notes", 20), "list20/tail": list("turns", 20), "get/page": on(wire.Get, "notes/7")} {
		var requests []*wire.Request
		for _, i := range rand.Perm(benchOwners) { // so that the processor's cache holds few of them
			requests = append(requests, s.request(fmt.Sprint("user-", i), op))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var cached packed.Cached
			for i := 0; b.Loop(); i++ {
				req := requests[i%len(requests)]
				permit, _ := anyone.Permit(req, 0)
				admission, _ := s.state.Admit(req, permit)
				cached.Open(s.store.Store, admission.Place(), nil)
				resp := admission.Read(2<<20, &cached, s.now, nil).Response
				if cached.Missed() || resp.Results[0].Records.Len() != max(op.Limit, 1) {
					b.Fatalf("%+v", resp)
				}
				resp.Send(func([]byte) {})
			}
		})
	}
}

// BenchmarkApplyPuts times a follower's part in puts of new names, of which 64 are in flight.
func BenchmarkApplyPuts(b *testing.B) {
	value := `"` + strings.Repeat("x", 398) + `"`
	for _, c := range []struct {
		run     int
		effects bool
	}{{1, false}, {1, true}, {32, false}, {32, true}} {
		b.Run(fmt.Sprintf("run=%d/effects=%v", c.run, c.effects), func(b *testing.B) {
			s, owners := onDisk(b)
			zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, benchOwners-1)
			b.ReportAllocs()
			b.ResetTimer()
			for done := 0; done < b.N; done += 64 {
				b.StopTimer()
				var entries [64]*wire.Entry
				s.store.writeBack(s.id, s.state)
				for i := range entries {
					entries[i] = s.looked(s.request(owners[zipf.Uint64()], put(fmt.Sprint("working/", s.ids), value, ttl(24*time.Hour))))
					if entries[i].Time = s.wait(100 * time.Microsecond); !c.effects {
						entries[i].Look.Effect = nil
					}
				}
				b.StartTimer()
				for part := range slices.Chunk(entries[:], c.run) {
					batch := s.store.Store.Batch()
					run := s.state.Begin(batch)
					for _, e := range part {
						if s.index++; must(run.Apply(s.index, e)).Response.Err != nil {
							b.Fatal("a put was refused")
						}
					}
					s.state = run.End()
					must(0, batch.Commit())
				}
			}
		})
	}
}
