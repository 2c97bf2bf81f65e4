package server_test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// threadsArchive has a node's directory, a backup target and an export, as the release of store version 5 left them.
const threadsArchive = "testdata/threads-5.zip"

var writeThreadsWith = flag.String("write-threads-with", "", "the lethe binary that is to write "+threadsArchive)

func message(path string, lifetime time.Duration) client.PutRequest {
	put := note(path)
	put.Lifetime, put.ExpiresWith = client.Lifetime{TTL: lifetime}, put.Namespace
	return put
}

func (d diary) touchFor(path string, lifetime time.Duration) {
	d.Helper()
	name := sourceAt(path)
	d.ok(d.Touch(d.Context(), client.TouchRequest{Owner: diarist, Namespace: name.Namespace, Key: name.Key, Lifetime: client.Lifetime{TTL: lifetime}}))
}

// writeThreads leaves one thread that was extended, one that was re-keyed, and two that were shortened.
func writeThreads(t *testing.T, binary string) {
	d, target, all := open(t, dev.Config{Binary: binary, Gateways: 1, NodeArgs: longAgo(t)}), t.TempDir(), t.TempDir()
	o := operator{t, binary, d.cluster}
	d.ok(d.Put(t.Context(), message("extended/1", time.Hour)))
	for _, path := range []string{"extended/2", "extended/erased", "notes/1", "notes/2", "shortened/1", "touched/1", "touched/2"} {
		d.ok(d.Put(t.Context(), message(path, century/2)))
	}
	d.ok(d.Put(t.Context(), message("shortened/2", time.Hour)))
	o.must("", `migrate start episodic --version=1 --from={"namespace":["notes"]} --to={"namespace":["episodic"]} --wait`)
	o.must("", "migrate commit episodic --wait")
	o.must("", "backup take "+target)
	d.touchFor("touched/2", time.Hour)
	d.erase("extended/erased")
	d.ok(nil, os.WriteFile(filepath.Join(all, "export.jsonl"), []byte(o.must("", "export")), 0o600))
	d.ok(nil, os.CopyFS(filepath.Join(all, "target"), os.DirFS(target)))
	o.must("", "backup stop --delete-backups")
	d.ok(nil, errors.Join(d.Close(), d.cluster.Close(), os.CopyFS(filepath.Join(all, "node-1"), os.DirFS(d.cluster.Nodes[0].Dir))))
	d.pack(all, threadsArchive)
}

func (d diary) holdsThreads(end time.Time) {
	d.Helper()
	page, err := d.List(d.Context(), client.ListRequest{Owner: diarist, Limit: 100})
	d.ok(page, err)
	var paths []string
	for _, m := range page.Memories {
		if paths = append(paths, m.Namespace[0]+"/"+m.Key); m.ExpiresAt.Sub(end).Abs() > time.Hour {
			d.Errorf("%s ends at %v, and not at %v", paths[len(paths)-1], m.ExpiresAt, end)
		}
	}
	if slices.Sort(paths); !slices.Equal(paths, []string{"episodic/1", "episodic/2", "extended/1", "extended/2"}) {
		d.Fatalf("the owner holds %q", paths)
	}
}

func TestTheThreadsThatVersion5StoredOpenWhole(t *testing.T) {
	if *writeThreadsWith != "" {
		writeThreads(t, *writeThreadsWith)
	}
	copiedAt := storedAt.Add(3 * time.Second) // by the clocks of the cluster that wrote the archive
	for part, command := range map[string]string{"node-1": "", "target": "restore --accept-early-ends=2 --lost-at=" + copiedAt.Format(time.RFC3339), "export.jsonl": "import"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			stored, cfg := t.TempDir(), dev.Config{Gateways: 1}
			if unpack(t, threadsArchive, stored); command == "" {
				cfg.Dir = stored
			}
			d := open(t, cfg)
			if command != "" {
				args := slices.Insert(strings.Fields(command), 1, filepath.Join(stored, part))
				d.ok(operator{t, devtest.Binary(t), d.cluster}.run("", args...))
			}
			d.holdsThreads(storedAt.Add(century / 2))
			d.raise(memory.StoreFleet, memory.StoreVersion)
			d.touchFor("extended/1", century)
			d.ok(d.Put(t.Context(), message("episodic/2", century)))
			d.holdsThreads(time.Now().Add(century))
		})
	}
}
