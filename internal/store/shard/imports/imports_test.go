package imports_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/shard/imports"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/store/shard/rules/rulestest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnotherClustersLineIsTakenOnceAndNeedsAMark(t *testing.T) {
	source, o, name := rulestest.New(t, 1), rulestest.New(t, 2), rulestest.Name("notes", "k")
	trail := imports.EvidenceOf(source.Rules, source.Batch, source.Owner).ExportAs(1).TrailOf(source.Add(name, time.Hour), name, nil)
	line := wire.Line{Record: wire.RecordID(wire.ClusterID(source.Hasher), name), Revision: 1, Trail: trail}
	line.CreatedAt, line.UpdatedAt, line.ExportedAt = rulestest.Now, rulestest.Now, rulestest.Now
	req := rulestest.Request(wire.Op{Kind: wire.Put, Namespace: name.Namespace, Key: name.Key, Value: []byte(`1`), Lifetime: memory.Lifetime{TTL: time.Hour}, Line: &line})

	puts := 0 // which store nothing, as if the record had gone since
	for _, want := range []wire.Verdict{wire.LineSaved, wire.LineChanged} {
		im, refusal := imports.Begin(imports.EvidenceOf(o.Rules, o.Batch, o.Owner), req, imports.Entry{
			Batch: o.Batch, Time: rulestest.Now, Notes: new(journal.Notes),
			Erases: erase.NewTimes(erase.Index{Batch: o.Batch, Hasher: o.Hasher, Place: o.Place()}, nil),
			Put:    func(*wire.Op, *wire.Result) *memory.Error { puts++; return nil },
		})
		var result wire.Result
		if refusal == nil {
			refusal = im.Line(&req.Ops[0], &result)
		}
		if refusal != nil || wire.Verdict(result.Report) != want || puts != 1 || (im.Unsettled() != nil) != (want == wire.LineSaved) {
			t.Fatalf("got %q, %v, %d puts and the marks %v; want %q", result.Report, refusal, puts, im.Unsettled(), want)
		}
	}
}
