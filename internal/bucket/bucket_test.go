package bucket_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/bucket"
)

func TestBadLocationsAreRefused(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, want := range map[string]string{
		"backups":                            "absolute path",
		"gs://backups":                       "absolute path",
		"s3:///prefix":                       "is written",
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
	b, _ := bucket.Open(dir)
	names := []string{"a/b/1", "a/b/2", "a/bc", "d"}
	for _, name := range names {
		if err := b.Put(name, []byte(name)); err != nil {
			t.Fatal(err)
		}
	}
	for folder, want := range map[string][]string{"": {"a/", "d"}, "a/": {"a/b/", "a/bc"}, "a/b/": names[:2], "x/": nil} {
		if got, err := b.List(folder); err != nil || !slices.Equal(got, want) {
			t.Errorf("under %q: got %q, %v; want %q", folder, got, err, want)
		}
	}
	if got, err := b.Get("x/y", "d"); err != nil || got[0] != nil || string(got[1]) != "d" {
		t.Errorf("got %q, %v", got, err)
	}
	err := b.Delete(append(names, "x/y")...)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("deleting everything leaves %v, %v", left, err)
	}
}

func TestADirectoryThatHasGoneIsNotMadeAgain(t *testing.T) {
	dir := t.TempDir() + "/target"
	b, _ := bucket.Open(dir)
	if err := b.Put("backups/chunk", nil); err == nil {
		t.Error("a chunk made the directory")
	}
	if err := errors.Join(b.Put("pulse", nil), b.Put("backups/chunk", nil)); err != nil {
		t.Error(err)
	}
}
