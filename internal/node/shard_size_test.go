package node

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/store/packed"
)

type diskWithRoom struct {
	kv.Store
	free uint64
}

func (d diskWithRoom) Free() uint64 { return d.free }

func TestTheSizeOfAShardGoesByTheDisk(t *testing.T) {
	for free, want := range map[uint64]uint64{1 << 30: 512 << 20, 32 << 30: 512 << 20, 128 << 30: 2 << 30, 2 << 40: 4 << 30} {
		keys := diskWithRoom{memkv.New(), free}
		store, err := packed.Open(keys, packed.Options{MemoryBytes: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		if got := defaultShardBytes(keys, store); got != want {
			t.Errorf("with %d GiB free, a shard has %d MiB", free>>30, got>>20)
		}
	}
}
