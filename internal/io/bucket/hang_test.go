package bucket

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/backup"
)

// Opening a named pipe blocks, as any call to a hard mount does once its server is gone.
func TestACallToAHungDirectoryEnds(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, backup.LineageName)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	d := &directory{path: dir, watchdog: &watchdog{patience: time.Millisecond}}
	if _, err := d.Get(backup.LineageName); !errors.Is(err, backup.ErrSilent) || !strings.Contains(err.Error(), "has not answered") {
		t.Errorf("got %v", err)
	}
	if writer, err := os.OpenFile(pipe, os.O_WRONLY, 0); err != nil || writer.Close() != nil { // lets the call go
		t.Error(err)
	}
}

func TestCallsThatHangAreBoundedAndASlowOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, back, calls := &watchdog{patience: callTimeout}, make(chan struct{}), 0
		hang := func(func()) error { calls++; <-back; return nil }
		for range maxAbandoned + 10 {
			for range 3 {
				go func() { _ = w.run(hang) }()
				synctest.Wait()
			}
			time.Sleep(callTimeout + time.Second)
			synctest.Wait()
		}
		if calls != maxAbandoned {
			t.Errorf("%d calls hang", calls)
		}
		close(back)
		synctest.Wait()
		if err := w.run(func(progress func()) error {
			for range 10 {
				time.Sleep(callTimeout / 2)
				progress()
			}
			return nil
		}); err != nil {
			t.Error(err)
		}
	})
}

type stalled struct{}

func (stalled) RoundTrip(req *http.Request) (*http.Response, error) {
	<-req.Context().Done()
	return nil, errors.New("stalled")
}

func TestOnePageOfAListingHasTheLimitOfAnyCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		resp, err := storeOnly{stalled{}}.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?list-type=2", nil))
		if err == nil {
			resp.Body.Close()
		}
		if took := time.Since(began); err == nil || took != callTimeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
