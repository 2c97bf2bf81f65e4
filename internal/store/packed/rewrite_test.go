package packed

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
)

func renamed(row Row, name memory.Name) Row {
	c := codec.Decoder(row.Bytes)
	new(memory.Name).Code(&c)
	return Row{row.Revision, row.Lapses, append(codec.Append(nil, &name), c.Buffer()...)}
}

// That binary stops at the floor, but with too little memory it has written tails back by then.
func TestPatchesOutlastAStartOfStoreVersion4(t *testing.T) {
	tr, place := newTrial(t, 12, map[string]int{}), places[0]
	row := rowOf(1, memory.UntilErased, memory.Name{Owner: "o", Key: "old"}, 1, 40)
	b := tr.store.Batch()
	b.SetRow(place, row)
	b.Rewritten(place, true)
	tr.check(b.Commit())
	settle(tr.store)

	moved := renamed(row, memory.Name{Owner: "o", Key: "new"})
	b = tr.store.Batch()
	b.RewriteRow(place, row, moved.Bytes)
	tr.check(b.Commit())
	keys := tr.disk.Batch()
	tr.store.log.append(keys, codec.Append(nil, &change{kind: tailWritten, place: place, before: tr.store.log.end.index}))
	tr.check(keys.Commit())

	tr.model.owners = map[memory.Hash]modelOwner{place: {rows: map[uint64]Row{1: moved}}}
	tr.checkAll(must(Open(tr.disk, tr.opts)))
}

// settle runs Jobs until none is left, and returns the bytes that they have appended.
func settle(s *Store) (appended int) {
	for s.HasJob() {
		job := s.NextJob(func(memory.Hash) memory.Time { return 1 })
		must(0, job.Commit())
		appended += job.bytes
	}
	return appended
}

func TestARekeyWritesEachRowOnce(t *testing.T) {
	const owners, rounds, rowsInRound = 64, 16, 12
	s := must(Open(memkv.New(), Options{PageBytes: 4 << 10, MemoryBytes: 64 << 20}))
	s.sizes.segment, s.appender.limit, s.passes.censusIn = 128<<10, 128<<10, 0
	rowAt := func(revision int) Row {
		return rowOf(uint64(revision), memory.UntilErased, memory.Name{Owner: "o", Key: "k"}, revision, 400)
	}
	eachOwner := func(change func(Batch, memory.Hash)) (appended int) {
		for owner := range owners {
			b, place := s.Batch(), memory.Hash{byte(owner), 1}
			change(b, place)
			b.Rewritten(place, true)
			must(0, b.Commit())
			appended += settle(s)
		}
		return appended
	}
	for round := range rounds { // so that every segment has some of every owner
		eachOwner(func(b Batch, place memory.Hash) {
			for i := range rowsInRound {
				b.SetRow(place, rowAt(1+round*rowsInRound+i))
			}
		})
	}
	onDisk := func() (bytes int) {
		for _, size := range s.appender.sizes {
			bytes += int(size)
		}
		return bytes
	}
	before := onDisk()

	s.SetRekeying(true)
	appended := eachOwner(func(b Batch, place memory.Hash) {
		for revision := rounds * rowsInRound; revision > 0; revision-- {
			b.RewriteRow(place, rowAt(revision), renamed(rowAt(revision), memory.Name{Owner: "p", Key: "k"}).Bytes)
		}
	})
	s.SetRekeying(false)
	if appended += settle(s); appended > before*5/4 || onDisk() > before*9/8 {
		t.Errorf("for %d bytes it has appended %d, and left %d", before, appended, onDisk())
	}
}

func TestMovedRowsMayWaitAlsoAfterTheirRekeyButNotPastTheBudget(t *testing.T) {
	s := must(Open(memkv.New(), Options{PageBytes: 4 << 10, MemoryBytes: 4 << 20}))
	write := func(owner, rows int) {
		b, place := s.Batch(), memory.Hash{byte(owner), 1}
		for revision := 1; revision <= rows; revision++ {
			b.SetRow(place, rowOf(uint64(revision), memory.UntilErased, memory.Name{Owner: "o", Key: fmt.Sprint(revision)}, revision, 400))
		}
		b.Rewritten(place, true)
		must(0, b.Commit())
	}
	s.SetRekeying(true)
	write(0, 10)
	settle(s)

	s.PauseRewrites(true)
	write(1, 10)
	s.SetRekeying(false)
	if settle(s) > 0 {
		t.Error("moved rows were written back in a pause")
	}
	for owner := range 100 {
		write(2+owner, 100)
	}
	if settle(s); s.overBudget(s.sizes.tails) {
		t.Error("a pause has kept the tails over their budget")
	}

	s.PauseRewrites(false)
	settle(s)
	s.PauseRewrites(true)
	if write(200, 10); settle(s) == 0 {
		t.Error("a pause has held back rows that no re-key has moved")
	}
}

// BenchmarkRekey rewrites 100,000 rows of 400 bytes, and reports what that appends to segments.
func BenchmarkRekey(b *testing.B) {
	const rows, batchRows = 100_000, 1000
	for _, each := range []int{100, 5000, rows} {
		b.Run(fmt.Sprint(each, " to an owner"), func(b *testing.B) {
			s, appended := must(Open(memkv.New(), Options{MemoryBytes: 512 << 20})), 0
			s.SetRekeying(true)
			rowAt := func(revision, layout int) Row {
				name := memory.Name{Owner: "o", Namespace: memory.NewNamespace(fmt.Sprint(layout)), Key: fmt.Sprint(revision)}
				return rowOf(uint64(revision), memory.UntilErased, name, revision, 400)
			}
			for i := range rows {
				batch := s.Batch()
				batch.SetRow(memory.Hash{byte(i / each), byte(i / each >> 8), 1}, rowAt(1+i%each, 0))
				must(0, batch.Commit())
				settle(s)
			}
			s.Tidy()
			settle(s)
			for layout := 0; b.Loop(); layout++ {
				for i := rows; i > 0; {
					batch, place := s.Batch(), memory.Hash{byte((i - 1) / each), byte((i - 1) / each >> 8), 1}
					for range min(each, batchRows) {
						i--
						batch.RewriteRow(place, rowAt(1+i%each, layout), rowAt(1+i%each, layout+1).Bytes)
					}
					batch.Rewritten(place, i%each == 0)
					must(0, batch.Commit())
					appended += settle(s)
				}
			}
			b.ReportMetric(float64(appended)/float64(b.N*rows), "B/row")
		})
	}
}
