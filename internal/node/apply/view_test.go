package apply

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

// watchedBatch tells of each search for a row.
type watchedBatch struct {
	packed.Batch
	onSearch func()
}

func (b watchedBatch) Newest(q packed.Query) (packed.Row, bool) {
	b.onSearch()
	return b.Batch.Newest(q)
}

// importOf brings a revision of one memory, which its source wrote in the hour before.
func importOf(revision byte, deadline memory.Time) *wire.Entry {
	source, written := memory.Hash{7}, shardtest.Dawn.Add(time.Duration(revision)*time.Minute-time.Hour)
	op := wire.Op{Kind: wire.Put, Key: "k", Value: []byte("1"), Lifetime: memory.Lifetime{Deadline: deadline}, Line: &wire.Line{
		Record: wire.RecordID(source.String(), memory.Name{Owner: "ana", Key: "k"}), Revision: uint64(revision), File: memory.Hash{1},
		Trail: memory.Trail{Clusters: []memory.Hash{source}}, CreatedAt: written, UpdatedAt: written, ExportedAt: written,
	}}
	return &wire.Entry{Kind: wire.WriteEntry, Time: shardtest.Dawn, Body: codec.Append(nil, shardtest.Request(revision, "ana", op))}
}

// An expired line looks twice for the copy that it ends.
func TestAViewMayBeOutdatedBetweenAnyTwoReads(t *testing.T) {
	replica, first := shardtest.New(t), importOf(1, memory.UntilErased)
	replica.Apply(first)
	replica.Apply(wire.JSONEntry(wire.MarksEntry, wire.MarksOrder{Revision: 1, Settled: replica.State().Report().WantedMarks}))
	if err := replica.Apply(first).Response.Err; err != nil {
		t.Fatal(err)
	}
	p, expired := &Pool{Store: replica.Store}, &raftpb.Entry{Index: new(uint64(9)), Data: codec.Append(nil, importOf(2, shardtest.Dawn.Add(-time.Minute)))}
	for name, evaluate := range map[string]func(packed.Draft){
		"a scout": func(b packed.Draft) { p.try(replica.State(), b, expired) },
		"a job":   func(b packed.Draft) { new(run).evaluateDraft(p, replica.State(), b, []*raftpb.Entry{expired}, b.Sound) },
	} {
		for last, searches := 1, 0; searches == last-1 || searches >= last; last++ {
			j := new(job)
			searches = 0
			b := j.view(watchedBatch{p.Store.Batch(), func() { searches++; j.cancelled.Store(searches >= last) }}, new(pulse))
			if evaluate(b); b.Discard() != nil || b.Sound() && searches < 2 {
				t.Fatalf("%s has failed to read, or looked for the row only %d times", name, searches)
			}
		}
	}
}

func TestAPanicOverSoundReadsIsNotHidden(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it has returned")
		}
	}()
	speculate(new(job).view(nil, new(pulse)), func() { panic("a bug") })
}
