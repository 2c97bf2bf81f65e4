package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
)

func serve(t *testing.T, handler http.HandlerFunc) backup.Bucket {
	store := httptest.NewServer(handler)
	t.Cleanup(store.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	return open(t, "s3://backups?endpoint="+store.URL)
}

func TestOnlyTheStoreIsBelieved(t *testing.T) {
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
