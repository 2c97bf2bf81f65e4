package gateway

import (
	"runtime"
	"slices"
	"testing"

	"github.com/lanternway/lethe/client"
)

func TestALargeReplyIsAllocatedOnce(t *testing.T) {
	one := client.Memory{Value: []byte("1"), Embedding: slices.Repeat([]float32{-0.012345678}, 4000)}
	d := new(desk)
	reply := d.hits(&client.SearchResult{Memories: slices.Repeat([]client.Memory{one}, 200)})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d.encode(&d.buffer, reply)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(d.buffer.Len())*3/2 {
		t.Errorf("a reply of %d bytes took %d", d.buffer.Len(), allocated)
	}
}
