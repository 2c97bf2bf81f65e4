package bucket_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/bucket/buckettest"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func serve(t *testing.T, handler http.HandlerFunc) backup.Bucket {
	store := httptest.NewServer(handler)
	t.Cleanup(store.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	return open(t, "s3://backups?endpoint="+store.URL)
}

func TestOnlyTheStoreIsBelieved(t *testing.T) {
	longtest.Mark(t)
	for _, answer := range []struct {
		status int
		etag   string // which a page has that is served from a file
	}{{http.StatusNotFound, ""}, {http.StatusOK, ""}, {http.StatusOK, `"1"`}} {
		proxy := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", answer.etag)
			w.Header().Set("Last-Modified", "Tue, 01 Jan 2030 00:00:00 GMT")
			w.WriteHeader(answer.status)
			fmt.Fprint(w, "<html><body>no route</body></html>")
		})
		_, getErr := proxy.Get("pulse")
		_, listErr := proxy.List("backups/")
		for call, err := range map[string]error{"get": getErr, "list": listErr, "put": proxy.Put("pulse", nil), "delete": proxy.Delete("pulse")} {
			if err == nil {
				t.Errorf("a proxy's %v passes for the answer to a %s", answer, call)
			}
		}
	}
	store := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, `<?xml version="1.0" encoding="UTF-8"?><Error><Code>NoSuchKey</Code></Error>`)
	})
	if found, err := store.Get("pulse"); err != nil || found[0] != nil {
		t.Errorf("the store's own 404 gives %q, %v", found, err)
	}
}

func TestTheCheckOfASuspendedBucketListsNoEvidence(t *testing.T) {
	listed := make(chan string, 1)
	_ = serve(t, func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("versioning") {
			fmt.Fprint(w, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		} else {
			listed <- query.Get("prefix")
			w.WriteHeader(http.StatusForbidden)
		}
	}).Check()
	if prefix := <-listed; prefix != backup.BackupsPrefix {
		t.Errorf("it lists the versions under %q", prefix)
	}
}

// storesFilled gives the objects of each store another date.
var storesFilled atomic.Int64

// A literalStore compares If-Match byte for byte. It spells an ETag in one form, and expects it in another.
func literalStore(t *testing.T, gives, expects string) backup.Bucket {
	return racyStore(t, gives, expects, "None", false)
}

// A racyStore is one that lets others in between the test of a header and the write. If it streams, it reads the body then.
func racyStore(t *testing.T, gives, expects, header string, streams bool) backup.Bucket {
	return serve(t, racyHandler(gives, expects, header, streams))
}

func racyHandler(gives, expects, header string, streams bool) http.HandlerFunc {
	filled := time.Unix(storesFilled.Add(1), 0).UTC()
	var mu sync.Mutex
	objects := map[string][]byte{}
	return func(w http.ResponseWriter, r *http.Request) {
		var body []byte
		if !streams || r.Header.Get(header) == "" {
			body, _ = io.ReadAll(r.Body)
		}
		mu.Lock()
		defer mu.Unlock()
		object, exists := objects[r.URL.Path]
		switch match := r.Header.Get("If-Match"); {
		case r.URL.Query().Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration/>")
		case r.URL.Query().Has("list-type"): // of one object
			if key := r.URL.Query().Get("prefix"); objects["/backups/"+key] != nil {
				fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", key)
			} else {
				fmt.Fprint(w, "<ListBucketResult/>")
			}
		case r.Method == http.MethodDelete:
			delete(objects, r.URL.Path)
			w.WriteHeader(http.StatusNoContent)
		case !exists && (r.Method == http.MethodGet || match != ""):
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
		case r.Method == http.MethodGet:
			w.Header().Set("ETag", fmt.Sprintf(gives, crc32.ChecksumIEEE(object)))
			w.Header().Set("Last-Modified", filled.Format(http.TimeFormat))
			_, _ = w.Write(object)
		case exists && r.Header.Get("If-None-Match") == "*", match != "" && match != fmt.Sprintf(expects, crc32.ChecksumIEEE(object)):
			w.WriteHeader(http.StatusPreconditionFailed)
		default:
			if r.Header.Get(header) != "" {
				mu.Unlock()
				if streams {
					body, _ = io.ReadAll(r.Body)
				} else {
					time.Sleep(50 * time.Millisecond)
				}
				mu.Lock()
			}
			_, rest, _ := bytes.Cut(body, []byte("\r\n")) // it comes as one signed chunk
			objects[r.URL.Path], _, _ = bytes.Cut(rest, []byte("\r\n0;chunk-signature"))
			w.Header().Set("ETag", fmt.Sprintf(gives, crc32.ChecksumIEEE(objects[r.URL.Path])))
		}
	}
}

func TestAnETagGoesBackAsTheStoreSpellsIt(t *testing.T) {
	for _, form := range []string{`"%x"`, `%x`} {
		b := literalStore(t, form, form)
		if err := b.Check(); err != nil {
			t.Errorf("with ETags like %s: %v", form, err)
		}
		buckettest.Swaps(t, b)
	}
}

func TestAStoreThatMatchesNoETagIsRefused(t *testing.T) {
	if err := literalStore(t, `W/"%x"`, `"%x"`).Check(); err == nil || !strings.Contains(err.Error(), "the ETag that it has just given") {
		t.Errorf("the check gives %v", err)
	}
}

func TestAStoreThatLetsRacingWritesThroughIsRefused(t *testing.T) {
	for _, header := range []string{"If-None-Match", "If-Match"} {
		for _, streams := range []bool{false, true} {
			if err := racyStore(t, `"%x"`, `"%x"`, header, streams).Check(); err == nil || !strings.Contains(err.Error(), "racing writes") {
				t.Errorf("with a gap after %s (streams: %v), the check gives %v", header, streams, err)
			}
		}
	}
}

// A sound store may draw a race out for longer than a leader waits for its voters' trials.
func TestATrialStagesNoRace(t *testing.T) {
	var writes, deletes atomic.Int32
	sound := racyHandler(`"%d"`, `"%d"`, "None", false)
	store := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case http.MethodPut:
			writes.Add(1)
		case http.MethodDelete:
			deletes.Add(1)
		}
		sound(w, r)
	})
	if err := backup.Try(store, &wire.Trial{Unused: true}); err != nil || writes.Load() != 1 || deletes.Load() != 1 {
		t.Errorf("a trial takes %d writes and %d deletes, and gets %v", writes.Load(), deletes.Load(), err)
	}
}
