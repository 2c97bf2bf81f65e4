package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
)

func TestADraftInMemoryLooksUpOnlyAFewWarmKeys(t *testing.T) {
	store, key := must(Open(memkv.New(), Options{})), layout.Imports(places[0])
	lookUp := func(times int) (value string, sound bool) {
		d := store.DraftInMemory()
		defer func() { _ = d.Discard() }()
		for range times {
			value = string(d.Get(key))
		}
		return value, d.Sound()
	}
	if _, sound := lookUp(1); sound {
		t.Error("it has read a key that nobody had")
	}
	b := store.Batch()
	b.Get(key)
	b.Set(key, []byte("later"))
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	if value, sound := lookUp(2); !sound || value != "later" {
		t.Errorf("it finds %q of a warm key, and is sound: %v", value, sound)
	}
	if _, sound := lookUp(maxWarmLookups + 1); sound {
		t.Error("its lookups have no bound")
	}
}
