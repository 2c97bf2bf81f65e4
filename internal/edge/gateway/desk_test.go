package gateway

import (
	"runtime"
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestALargeReplyIsAllocatedOnce(t *testing.T) {
	one := memory.Record{Value: []byte("1"), Embedding: memory.VectorOf(slices.Repeat([]float32{-0.012345678}, 4000))}
	var records wire.Records
	for range 200 {
		records.Add(&one)
	}
	d := new(desk)
	reply := d.hits(new(client.SearchResult), records)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d.encode(&d.buffer, reply)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(d.buffer.Len())*3/2 {
		t.Errorf("a reply of %d bytes took %d", d.buffer.Len(), allocated)
	}
}
