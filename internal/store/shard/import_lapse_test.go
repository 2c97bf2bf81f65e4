package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

func TestAPlainCopyLapsesWithoutASweep(t *testing.T) {
	a, b := newSite(t, 1, newest), newSite(t, 2, newest)
	a.ok("ana", put("notes/1", "1", ttl(time.Hour)))
	pass(time.Minute, a, b)
	b.takes(a.file(), "saved")
	if keys := b.dump(kv.Under(kv.In(layout.ExpirySpace))); len(keys) > 0 {
		t.Errorf("the expiry index has %q", keys)
	}
	b.has("1")
	pass(time.Hour, a, b)
	b.has()
}
