package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/server"
)

func TestDiscardDeletesOnlyAStore(t *testing.T) {
	const log = "store/commits-0000000000000000.log"
	for name, c := range map[string]struct {
		files   map[string]string
		deleted bool
	}{
		"a stranger's folder":           {files: map[string]string{"store/orders.csv": ""}},
		"another program's Pebble":      {files: map[string]string{"store/000004.sst": "", "store/MANIFEST-000001": "", "lock": ""}},
		"a stranger's list of damage":   {files: map[string]string{"damaged": "two vases"}},
		"a store among other files":     {files: map[string]string{log: "", "store/orders.csv": ""}},
		"a store beside a copy":         {files: map[string]string{log: "", "store/old/rows-00000001.seg": ""}},
		"a store":                       {map[string]string{log: "", "store/000004.sst": "", "store/home": "", "store/left.new": ""}, true},
		"a store with a torn record":    {map[string]string{log: "", "damaged": ""}, true},
		"a store that has lost its log": {map[string]string{"store/000004.sst": "", "damaged": "the store is corrupt: some writes are missing"}, true},
		"an interrupted discard":        {map[string]string{"damaged": "its store was being discarded"}, true},
	} {
		d, dir := diary{T: t}, t.TempDir()
		for path, text := range c.files {
			path = filepath.Join(dir, path)
			d.must(os.MkdirAll(filepath.Dir(path), 0o700))
			d.must(os.WriteFile(path, []byte(text), 0o600))
		}
		if err := server.Discard(dir, true); (err == nil) != c.deleted {
			t.Errorf("%s: %v", name, err)
		}
		for path := range c.files {
			if _, err := os.Stat(filepath.Join(dir, path)); (err != nil) != c.deleted {
				t.Errorf("%s, %s: %v", name, path, err)
			}
		}
	}
}

func TestDiscardFollowsALinkToTheStore(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	elsewhere := p.Dir + "-store"
	d.must(os.Rename(server.StoreDir(p.Dir), elsewhere))
	d.must(os.Symlink(elsewhere, server.StoreDir(p.Dir)))
	twin := t.TempDir()
	d.must(os.Symlink(elsewhere, server.StoreDir(twin)))
	if err := server.Discard(twin, true); err == nil {
		t.Fatal("a link has led to the discard of another directory's store")
	}
	d.must(server.Discard(p.Dir, true))
	if left, err := os.ReadDir(elsewhere); err != nil || len(left) > 0 {
		t.Errorf("no erase will reach %v: %v", left, err)
	}
}

func TestDiscardLeavesAFileSystemsOwnFolders(t *testing.T) {
	d, dir := diary{T: t}, t.TempDir()
	kept := filepath.Join(server.StoreDir(dir), ".snapshot")
	d.must(os.MkdirAll(kept, 0o700))
	d.must(os.WriteFile(filepath.Join(server.StoreDir(dir), "rows-00000001.seg"), nil, 0o600))
	d.must(server.Discard(dir, true))
	d.must(os.Remove(kept))
}

func TestDiscardRefusesALinkThatLeadsNowhere(t *testing.T) {
	d, dir := diary{T: t}, t.TempDir()
	d.must(os.WriteFile(filepath.Join(dir, "damaged"), []byte("the store is corrupt"), 0o600))
	d.must(os.Symlink(filepath.Join(dir, "unmounted"), server.StoreDir(dir)))
	if err := server.Discard(dir, false); err == nil {
		t.Fatal("a store that is out of reach counts as discarded")
	}
	d.must(os.Remove(server.StoreDir(dir)))
	d.must(server.Discard(dir, false))
}

func TestAStartLeavesAStrangersFilesAlone(t *testing.T) {
	d, dir := diary{T: t}, t.TempDir()
	names := []string{"000001.log", "000007.sst", "home", "notes.txt"}
	d.must(os.Mkdir(server.StoreDir(dir), 0o750))
	for _, name := range names {
		d.must(os.WriteFile(filepath.Join(server.StoreDir(dir), name), []byte("mine"), 0o600))
	}
	if err := server.Run(t.Context(), server.Config{Dir: dir, WitnessDir: t.TempDir(), Listen: "127.0.0.1:0"}); err == nil || !strings.Contains(err.Error(), "--dir") {
		t.Errorf("the start ends with %v", err)
	}
	for _, name := range names {
		if text, err := os.ReadFile(filepath.Join(server.StoreDir(dir), name)); string(text) != "mine" {
			t.Errorf("%s holds %q: %v", name, text, err)
		}
	}
}

func TestAStartWritesNothingToAStoreOfALaterVersion(t *testing.T) {
	d, dir := diary{T: t}, t.TempDir()
	d.must(os.MkdirAll(filepath.Join(server.StoreDir(dir), "behind"), 0o700))
	d.must(os.WriteFile(filepath.Join(server.StoreDir(dir), "behind", fmt.Sprint("floor-", memory.StoreVersion+1)), nil, 0o600))
	err := server.Run(t.Context(), server.Config{Dir: dir, WitnessDir: t.TempDir(), Listen: "127.0.0.1:0"})
	if err == nil || !strings.Contains(err.Error(), "run a newer binary") {
		t.Errorf("the start ends with %v", err)
	}
	if files, err := os.ReadDir(server.StoreDir(dir)); len(files) != 1 {
		t.Errorf("the store has %v: %v", files, err)
	}
}
