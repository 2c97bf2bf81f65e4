package api

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

type dice struct{ *rand.Rand }

func (d dice) sometimes() bool { return d.IntN(4) == 0 }

func (d dice) text() string { return []string{"a", "a", "a", "é\"\\\n<"}[d.IntN(4)] }

func (d dice) labels() []string { return []string{d.text(), d.text()}[:d.IntN(3)] }

func (d dice) time() memory.Time {
	unit := []int64{1, 1000, 1e6, 864e8}[d.IntN(4)]
	return max(memory.Time(d.Int64N(int64(memory.LastTime))/unit*unit), 1)
}

// both returns one memory as a node sends it, and as a caller decodes it.
func (d dice) both(scored bool) (r memory.Record, m Memory) {
	m.Name = Name{Owner: d.text(), Namespace: d.labels(), Key: d.text()}
	r.Name = memory.Name{Owner: m.Owner, Namespace: memory.NewNamespace(m.Namespace...), Key: m.Key}
	r.Value, r.Revision, r.CreatedAt, r.ExpiresAt = []byte(`{"a": 1.0}`), d.Uint64(), d.time(), memory.UntilErased
	if r.UpdatedAt = r.CreatedAt; d.sometimes() {
		r.UpdatedAt = d.time()
	}
	if !d.sometimes() {
		r.ExpiresAt = d.time()
		m.ExpiresAt = new(r.ExpiresAt.UTC())
	}
	if r.Unindexed = d.sometimes(); r.Unindexed {
		m.Index = new(false)
	}
	if scored {
		r.Score = float64(d.IntN(3)) * d.Float64()
		m.Score = new(r.Score)
	}
	if d.sometimes() {
		m.Embedding, m.EmbeddingModel = []float32{d.Float32(), -1e-10}, []string{"", d.text()}[d.IntN(2)]
		for range d.IntN(4) {
			m.MoreEmbeddings = append(m.MoreEmbeddings, []float32{0, d.Float32()})
		}
		r.Embedding = memory.VectorsOf(m.Embedding, m.MoreEmbeddings).Of(m.EmbeddingModel)
	}
	for d.sometimes() {
		source := Source{d.labels(), d.text()}
		m.Ancestors, r.Ancestors = append(m.Ancestors, source), append(r.Ancestors, memory.Source{Namespace: memory.NewNamespace(source.Namespace...), Key: source.Key})
	}
	if d.sometimes() {
		m.ExpiresWith = d.labels()
		r.ExpiresWith = new(memory.NewNamespace(m.ExpiresWith...))
	}
	if d.sometimes() {
		r.First = d.Uint64()
	}
	if d.sometimes() {
		r.ForExport = &memory.ForExport{OwnDeadline: memory.UntilErased, ReadAt: d.time(), Trail: memory.Trail{First: memory.Hash{1}}}
		m.ForExport = &ForExport{ReadAt: r.ForExport.ReadAt.UTC(), Trail: r.ForExport.Trail}
		if f := r.ForExport; d.sometimes() {
			f.OwnDeadline, f.Renewal, f.RenewedAt = d.time(), time.Minute, d.time()
			m.ForExport.ExpiresAt, m.ForExport.RenewalSeconds, m.ForExport.RenewedAt = new(f.OwnDeadline.UTC()), 60, new(f.RenewedAt.UTC())
		}
	}
	r.Derived, r.ThreadInDoubt = d.sometimes(), d.sometimes()
	m.Value, m.Revision, m.CreatedAt, m.UpdatedAt = r.Value, r.Revision, r.CreatedAt.UTC(), r.UpdatedAt.UTC()
	m.Derived, m.ThreadInDoubt, m.FirstRevision = r.Derived, r.ThreadInDoubt, r.First
	return r, m
}

func TestRecordsAreWrittenAsTheirMemories(t *testing.T) {
	d, unused := dice{rand.New(rand.NewPCG(1, 2))}, map[string]bool{}
	for f := range reflect.TypeFor[Memory]().Fields() {
		unused[f.Name] = true
	}
	for i := range 20_000 {
		var records wire.Records
		var memories []Memory
		for range d.IntN(5) {
			r, m := d.both(i%2 == 0)
			records.Add(&r)
			memories = append(memories, m)
			for f, value := range reflect.ValueOf(m).Fields() {
				unused[f.Name] = unused[f.Name] && value.IsZero()
			}
		}
		var got, want any = Records{records}, memories
		switch {
		case i%2 == 0:
			got = ScoredRecords{records}
		case i%4 == 1 && len(memories) == 0:
			got, want = OneRecord{records}, (*Memory)(nil)
		case i%4 == 1 && len(memories) == 1:
			got, want = OneRecord{records}, &memories[0]
		}
		if got, want := Append(nil, got), Append(nil, want); string(got) != string(want) || !json.Valid(got) {
			t.Fatalf("the records are written as\n%s\nand their memories as\n%s", got, want)
		}
	}
	for name, never := range unused {
		if never {
			t.Errorf("no record has shown that it has the field %s", name)
		}
	}
}

func TestATimeIsWrittenAsTheLibraryWould(t *testing.T) {
	d := dice{rand.New(rand.NewPCG(3, 4))}
	for range 100_000 {
		at := d.time().UTC().Add(time.Duration(d.IntN(2) * d.IntN(1000)))
		for _, at := range []time.Time{at, at.AddDate(-1969, 0, 0), at.In(time.FixedZone("", 3600))} {
			if got := appendTime(nil, at); string(got) != `"`+at.Format(time.RFC3339Nano)+`"` {
				t.Fatalf("%v is written as %s", at, got)
			}
		}
	}
}
