package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/server"
)

// failsToRead starts a node while every read of a file fails, and expects it to stop with that cause.
func (d diary) failsToRead(p *dev.Process, dir, path string) {
	d.Helper()
	aside := filepath.Join(d.TempDir(), "aside")
	absent := os.Rename(path, aside)
	d.must(os.Symlink(path, path))
	d.startOn(p, dir)
	for running := true; running; {
		select {
		case <-p.Exited():
			running = false
		case <-time.After(10 * time.Millisecond):
			if strings.Contains(p.Output(), "msg=listening") {
				d.Fatalf("the node serves, though it could not read %s", path)
			}
		}
	}
	expect(d.T, p.Output(), p.Err(), false, "symbolic links")
	if d.must(os.Remove(path)); absent == nil {
		d.must(os.Rename(aside, path))
	}
}

func TestAFailedReadAtAStartStopsOnlyThatStart(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	original, copied := p.Dir, p.Dir+"-copy"
	store := server.StoreDir(original)
	for _, name := range []string{"home", "left", "behind"} {
		d.failsToRead(p, original, filepath.Join(store, name))
	}

	d.must(os.CopyFS(copied, os.DirFS(original)))
	logs, err := filepath.Glob(filepath.Join(store, "commits-0*.log"))
	d.must(err)
	for _, path := range []string{store, filepath.Join(store, "home"), filepath.Join(store, "left"), filepath.Join(store, "behind"), slices.Max(logs),
		filepath.Join(original, "lock"), filepath.Join(store, "left.new")} {
		d.failsToRead(p, copied, path)
	}
	d.startOn(p, copied)
	d.counts(diarist, "notes", 10)
	p.Kill()
	d.refusesOn(p, original)
}
