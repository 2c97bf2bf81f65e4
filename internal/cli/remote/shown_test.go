package remote

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// From far away, the first of several replies would lapse before the last had come.
func TestALapsedListIsCheckedInOneRequest(t *testing.T) {
	m := api.Memory{Revision: 1, Value: slices.Repeat([]byte("1"), 4000)}
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathBatch {
			calls.Add(1)
		}
		var batch api.Batch
		_ = json.NewDecoder(r.Body).Decode(&batch) // a wrong count of results fails the check
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(api.HeaderValidFor, "600000")
		_ = json.NewEncoder(w).Encode(api.Results[api.Found]{Results: slices.Repeat([]api.Found{{Memory: &m}}, len(batch.Operations))})
	}))
	defer server.Close()
	g, err := New(Options{Endpoint: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	page, err := json.Marshal(api.Page{Memories: slices.Repeat([]api.Memory{m}, 1000)})
	if err != nil {
		t.Fatal(err)
	}
	shown := Shown{g, api.PathList, reply{body: page, lapses: true}}
	if err := shown.Check(t.Context()); err != nil || calls.Load() != 1 {
		t.Errorf("it took %d requests: %v", calls.Load(), err)
	}
}

func TestAMemoryThatWasSavedAnewVouchesForNoEarlierOne(t *testing.T) {
	now := time.Now()
	seen := SightingOf(&api.Memory{Revision: 1, CreatedAt: now.Add(-time.Hour)}, memory.Hash{}, 0)
	for created, stands := range map[time.Time]bool{now.Add(-time.Hour): true, now: false} {
		if got := seen.beside(&api.Found{Memory: &api.Memory{Revision: 2, CreatedAt: created}}, now).Stands; got != stands {
			t.Errorf("beside one that was created at %s, it stands: %v", created, got)
		}
	}
}

func TestALoweredEpochVouchesForNoRewrittenMemory(t *testing.T) {
	seen := SightingOf(&api.Memory{Revision: 1}, memory.Hash{}, 0)
	for _, lowered := range []bool{false, true} {
		if stands := seen.beside(&api.Found{Memory: &api.Memory{Revision: 2}, EpochLowered: lowered}, time.Now()).Stands; stands == lowered {
			t.Errorf("if the epoch is lowered (%v), it stands: %v", lowered, stands)
		}
	}
}

func TestALaterImportVouchesForNoEarlierCopy(t *testing.T) {
	seen := SightingOf(&api.Memory{Revision: 2}, memory.Hash{}, 0)
	for first, stands := range map[uint64]bool{1: true, 2: true, 3: false} {
		if got := seen.beside(&api.Found{Memory: &api.Memory{Revision: 3, FirstRevision: first}}, time.Now()).Stands; got != stands {
			t.Errorf("beside one that began with revision %d, it stands: %v", first, got)
		}
	}
}

// A check is the command's own cost, and may pass a key's rate.
func TestACheckWaitsOutAKeysRate(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.URL.Path == api.PathBatch && calls.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = w.Write([]byte(`{"error": {"code": "overloaded", "message": "past its rate"}}`))
			return
		}
		w.Header().Set(api.HeaderValidFor, "600000")
		_ = json.NewEncoder(w).Encode(api.Results[api.Found]{Results: make([]api.Found, 1)})
	}))
	defer server.Close()
	g, err := New(Options{Endpoint: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := g.GetAgain(t.Context(), make([]Sighting, 1), false); err != nil {
		t.Error(err)
	}
}

func TestAnotherOwnersMemoryVouchesForNone(t *testing.T) {
	seen := SightingOf(&api.Memory{Revision: 2}, memory.Hash{1}, 0)
	for ownerID, stands := range map[memory.Hash]bool{{1}: true, {2}: false} {
		for _, now := range []api.Memory{{Revision: 2}, {Revision: 3, FirstRevision: 1}} {
			if got := seen.beside(&api.Found{Memory: &now, OwnerID: ownerID}, time.Now()).Stands; got != stands {
				t.Errorf("beside revision %d of owner %s, it stands: %v", now.Revision, ownerID, got)
			}
		}
	}
}
