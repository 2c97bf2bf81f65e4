package bucket_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/io/bucket/buckettest"
)

func TestBadLocationsAreRefused(t *testing.T) {
	onlyCredentials(t)
	for location, want := range map[string]string{
		"backups":                    "absolute path",
		"gs://backups":               "absolute path",
		"s3:///prefix":               "is written",
		"s3://b?region=xx-nowhere-1": "would go to s3.us-east-1",
		"s3://b?endpoint=https://s3.xx-nowhere-1.amazonaws.com": "would go to s3.us-east-1",
		"s3://b?secret=1":                    "no other parameters",
		"s3://b?endpoint=127.0.0.1:1":        "is a URL",
		"s3://b?endpoint=http://127.0.0.1:1": "AWS_ACCESS_KEY_ID",
	} {
		if _, err := bucket.Open(location); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", location, err, want)
		}
	}
}

func TestDirectory(t *testing.T) {
	dir := t.TempDir()
	b := takeUp(t, dir)
	names := []string{"a/b/1", "a/b/2", "a/bc", "d"}
	for _, name := range names {
		if err := b.Put(name, []byte(name)); err != nil {
			t.Fatal(err)
		}
	}
	for folder, want := range map[string][]string{"": {"a/", "d", "lineage", "pulse"}, "a/": {"a/b/", "a/bc"}, "a/b/": names[:2], "x/": nil} {
		if got, err := b.List(folder); err != nil || !slices.Equal(got, want) {
			t.Errorf("under %q: got %q, %v; want %q", folder, got, err, want)
		}
	}
	if got, err := b.Get("x/y", "d"); err != nil || got[0] != nil || string(got[1]) != "d" {
		t.Errorf("got %q, %v", got, err)
	}
	err := b.Delete(append(names, "x/y", "pulse", "lineage")...)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("deleting everything leaves %v, %v", left, err)
	}
}

func TestDirectorySwaps(t *testing.T) {
	b, _ := bucket.Open(t.TempDir())
	buckettest.Swaps(t, b)
}

// A careless store answers every write with success, and has the given versioning.
func carelessStore(t *testing.T, versioning string) backup.Bucket {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("ETag", `"1"`); {
		case r.URL.Query().Has("versioning"):
			fmt.Fprintf(w, "<VersioningConfiguration>%s</VersioningConfiguration>", versioning)
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		}
	})
}

func TestAStoreThatCouldKeepErasedBytesIsRefused(t *testing.T) {
	for versioning, want := range map[string]string{"<Status>Enabled</Status>": "has versioning", "": "ignores If-Match"} {
		if err := carelessStore(t, versioning).Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
