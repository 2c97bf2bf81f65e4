package server_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/server"
)

func (d diary) must(err error) {
	d.Helper()
	d.ok(nil, err)
}

func (d diary) loseNewestLog(p *dev.Process) {
	d.Helper()
	p.Kill()
	logs, err := filepath.Glob(filepath.Join(server.StoreDir(p.Dir), "commits-0*.log"))
	d.must(err)
	d.must(os.Remove(slices.Max(logs)))
}

func loneNode(t *testing.T) (diary, *dev.Process) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Nodes: 1, Shards: 1})
	return diary{t, devtest.Dial(t, cluster, client.Options{Timeout: devtest.Patience}), cluster}, cluster.Nodes[0]
}

func TestALoneNodeThatHasLostItsLatestWritesStops(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	d.must(p.Start())
	d.fill(diarist, "notes", 20, untilErased)
	d.loseNewestLog(p)
	note := filepath.Join(server.StoreDir(p.Dir), "behind", "note")
	refuses := func(when string) {
		d.must(p.Start())
		select {
		case <-p.Exited():
		case <-time.After(devtest.Patience):
			t.Fatalf("%s, the node goes on without writes that it has confirmed", when)
		}
		expect(t, p.Output(), p.Err(), false, "lacks writes", "erased records may be back")
	}
	refuses("at first")
	d.must(os.RemoveAll(note))
	refuses("with its witness alone")
	d.must(p.ForgetWitness())
	refuses("after a reboot")

	d.must(os.Remove(note))
	d.must(p.Start())
	d.counts(diarist, "notes", 10)
}

// goOnInACopy leaves a stopped node with 10 notes in its original directory and 20 in a copy.
func (d diary) goOnInACopy(p *dev.Process) (original, copied string) {
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	original, copied = p.Dir, p.Dir+"-copy"
	d.must(os.CopyFS(copied, os.DirFS(original)))
	d.startOn(p, copied)
	d.fill(diarist, "notes", 20, untilErased)
	p.Kill()
	return original, copied
}

func (d diary) startOn(p *dev.Process, dir string) {
	d.must(p.Start("--dir=" + dir))
}

func (d diary) refusesOn(p *dev.Process, dir string) {
	d.startOn(p, dir)
	for !strings.Contains(p.Output(), "msg=listening") {
		select {
		case <-p.Exited():
			expect(d.T, p.Output(), p.Err(), false, "lacks writes")
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	d.Fatal("the node serves the directory that it had left")
}

func TestALoneNodeServesItsCurrentCopyAtTheOriginalsPath(t *testing.T) {
	d, p := loneNode(t)
	original, copied := d.goOnInACopy(p)
	d.must(os.RemoveAll(original))
	d.must(os.Rename(copied, original))
	d.startOn(p, original)
	d.counts(diarist, "notes", 20)
}

func TestALoneNodeRefusesTheOriginalOfACopyThatHasRun(t *testing.T) {
	d, p := loneNode(t)
	original, copied := d.goOnInACopy(p)
	d.refusesOn(p, original)
	d.startOn(p, copied)
	d.counts(diarist, "notes", 20)

	p.Kill()
	d.must(os.Remove(filepath.Join(server.StoreDir(original), "behind", "note")))
	d.startOn(p, original) // on purpose
	d.counts(diarist, "notes", 10)
}

func TestALoneNodeServesAfterAnotherClusterHasHadItsAddress(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	d.runAnotherCluster(p)
	d.must(p.Start())
	d.counts(diarist, "notes", 10)
}

func (d diary) runAnotherCluster(p *dev.Process) {
	d.startOn(p, p.Dir+"-other")
	d.Client = devtest.Dial(d.T, d.cluster, client.Options{Timeout: devtest.Patience})
	d.fill(diarist, "notes", 1, untilErased)
	p.Kill()
}

func TestALoneNodeRefusesItsOriginalThoughAnotherClusterRanBetween(t *testing.T) {
	d, p := loneNode(t)
	original, _ := d.goOnInACopy(p)
	d.runAnotherCluster(p)
	d.refusesOn(p, original)
}

func TestALoneNodeRefusesItsOriginalAfterAReboot(t *testing.T) {
	d, p := loneNode(t)
	original, _ := d.goOnInACopy(p)
	d.must(p.ForgetWitness())
	d.refusesOn(p, original)
}

func TestALoneNodeRefusesACopyThatHasBeenOvertaken(t *testing.T) {
	for name, overtake := range map[string]func(d diary, p *dev.Process, original string){
		"by its original": func(d diary, p *dev.Process, original string) { d.startOn(p, original) },
		"by another copy": func(d diary, p *dev.Process, original string) {
			d.must(os.CopyFS(original+"-other", os.DirFS(original)))
			d.startOn(p, original+"-other")
		},
		"by a copy at the path that it was moved from": func(d diary, p *dev.Process, original string) {
			d.must(os.RemoveAll(original))
			d.must(os.CopyFS(original, os.DirFS(original+"-copy")))
			d.startOn(p, original)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, p := loneNode(t)
			d.fill(diarist, "notes", 10, untilErased)
			p.Kill()
			original, copied := p.Dir, p.Dir+"-copy"
			d.must(os.CopyFS(copied, os.DirFS(original)))
			overtake(d, p, original)
			d.fill(diarist, "notes", 20, untilErased)
			p.Kill()
			d.must(p.ForgetWitness())
			d.refusesOn(p, copied)

			d.must(os.Remove(filepath.Join(server.StoreDir(copied), "behind", "note")))
			d.startOn(p, copied) // on purpose
			d.counts(diarist, "notes", 10)
		})
	}
}

func TestALoneNodeRefusesAnOriginalThatALinkHadLeft(t *testing.T) {
	for name, linked := range map[string]func(string) string{"to its directory": filepath.Clean, "to its store": server.StoreDir} {
		t.Run(name, func(t *testing.T) {
			d, p := loneNode(t)
			d.fill(diarist, "notes", 10, untilErased)
			link, original, copied := linked(p.Dir), filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
			point := func(to string) {
				d.must(errors.Join(os.RemoveAll(link), os.Symlink(to, link), p.ForgetWitness()))
			}
			p.Kill()
			d.must(os.Rename(link, original))
			point(original)
			d.startOn(p, p.Dir)
			d.counts(diarist, "notes", 10)

			p.Kill()
			d.must(os.CopyFS(copied, os.DirFS(original)))
			point(copied)
			d.startOn(p, p.Dir)
			d.fill(diarist, "notes", 20, untilErased)
			p.Kill()
			point(original)
			d.refusesOn(p, p.Dir)
		})
	}
}

func TestALoneNodeServesADirectoryThatWasRenamed(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	original, renamed := p.Dir, p.Dir+"-renamed"
	d.must(os.Rename(original, renamed))
	d.must(os.Symlink(renamed, original))
	d.must(p.ForgetWitness())
	d.startOn(p, renamed)
	d.counts(diarist, "notes", 10)
}

func TestALoneNodeBeginsAnewOnAnEmptyDirectory(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	d.must(os.RemoveAll(server.StoreDir(p.Dir)))
	d.must(p.Start())
	d.Client = devtest.Dial(t, d.cluster, client.Options{Timeout: devtest.Patience})
	d.fill(diarist, "notes", 3, untilErased)
	d.counts(diarist, "notes", 3)
}

func TestANodeWithPeersReportsItsLostWritesAndCatchesUp(t *testing.T) {
	r := newRig(t)
	p := r.Nodes[0]
	diary{t, r.client, r.Cluster}.loseNewestLog(p)
	r.must(p.Start())
	r.proveWhole(p)
	expect(t, p.Output(), nil, true, "behind its witness")
}

func TestTheStoreIsClosedToOtherUsers(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 1, untilErased)
	p.Kill()
	d.must(os.Chmod(server.StoreDir(p.Dir), 0o755)) // as earlier releases made it
	d.must(p.Start())
	d.counts(diarist, "notes", 1)
	if info, err := os.Stat(server.StoreDir(p.Dir)); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the store's folder is %v: %v", info, err)
	}
}

func TestANodeRefusesToStartWithTooFewDescriptors(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	output, err := exec.CommandContext(devtest.Context(t), "sh", "-c", `ulimit -n 256 && exec "$@"`, "sh",
		devtest.Binary(t), "node", "--id=1", "--peers=1=127.0.0.1:1", "--listen=127.0.0.1:0", "--dir="+dir, "--witness-dir="+dir).CombinedOutput()
	expect(t, string(output), err, false, "needs 1024 file descriptors", "256")
}

func TestALoneNodeRefusesAStoreThatLiesOneFolderTooDeep(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	store, saved := server.StoreDir(p.Dir), p.Dir+"-saved"
	d.must(os.Rename(store, saved))
	d.must(os.CopyFS(server.StoreDir(store), os.DirFS(saved)))
	d.refusesOn(p, p.Dir)
}
