package spare_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/spare"
)

func TestALargeBufferIsKeptOnlyWhileItIsUsed(t *testing.T) {
	for _, c := range []struct{ used, size, kept int }{
		{0, 256 << 10, 256 << 10},
		{1 << 20, 2 << 20, 2 << 20},
		{4 << 10, 2 << 20, 0},
		{8 << 20, 8 << 20, 0},
	} {
		if got := spare.Emptied(make([]byte, c.used, c.size)); len(got) != 0 || cap(got) != c.kept {
			t.Errorf("with %d of %d bytes used, %d are kept and %d filled", c.used, c.size, cap(got), len(got))
		}
	}
}

func TestAKeeperOutlastsAFewSmallUses(t *testing.T) {
	var keeper spare.Keeper
	buffer := make([]byte, 2<<20)
	for _, c := range []struct{ used, times, kept int }{{10, 100, 2 << 20}, {1 << 20, 1, 2 << 20}, {10, 128, 2 << 20}, {10, 1, 0}} {
		for range c.times {
			buffer = keeper.Emptied(buffer[:c.used])
		}
		if len(buffer) != 0 || cap(buffer) != c.kept {
			t.Fatalf("after %+v, %d bytes are kept and %d filled", c, cap(buffer), len(buffer))
		}
	}
	if keeper.Emptied(make([]byte, 8<<20)) != nil {
		t.Error("a huge buffer is kept")
	}
}
