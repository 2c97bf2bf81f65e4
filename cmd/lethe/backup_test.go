package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/bucket"
)

func TestDisasterWithADirectory(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backups")
	disaster(t, dir, func() (heal func()) {
		if err := errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		return func() {
			if err := errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAMovedTargetIsAdopted(t *testing.T) {
	t.Parallel()
	term, dir := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	term.expect(1, "lethe backup adopt", "no backup target")
	term.expect(0, "lethe put -o ana -k drink --ttl 1h 1 && lethe backup "+dir)
	term.expect(0, fmt.Sprintf("cp -a %[1]s %[1]s.new; mv %[1]s %[1]s.old && mv %[1]s.new %[1]s", dir))
	term.expect(1, "lethe erase -o ana --all", "outcome_unknown", "lethe backup adopt")
	term.expect(1, "lethe backup status", "a copy of the target")
	term.expect(0, "lethe backup adopt")
	term.expect(0, "lethe erase -o ana --all && lethe backup verify "+dir, "0 memories live")
}

// disaster backs a cluster up, loses it, and restores it into a smaller one.
func disaster(t *testing.T, location string, cutOff func() (heal func())) {
	term, target := newTerminal(t), "'"+location+"'"
	var lines strings.Builder
	for i := range 600 {
		fmt.Fprintf(&lines, `{"owner":"user%d","namespace":["a"],"key":"%d","value":"%s","embedding":[%d,1],"keep_until_erased":true}`+"\n",
			i%20, i, strings.Repeat("x", i*10), i)
	}
	if imported := term.exec(lines.String(), filepath.Join(term.dir, "lethe"), "import", "-"); imported.code != 0 {
		t.Fatal(imported.stderr)
	}
	term.expect(2, "lethe backup stats", "./stats")
	term.expect(1, "lethe backup", "no backup target")
	term.expect(1, "lethe backup /dev/null/backups", "cannot be the backup target")
	term.expect(0, "lethe backup --retention 30d "+target, "kept for 30 days", "complete  600")
	term.expect(0, `lethe receipt -- $(lethe erase -o user1 --all --json | cut -d'"' -f4)`, "Backups may hold its bytes until")

	term.expect(0, "lethe policy set a --max-ttl 1h --version 2", "waiting")

	heal := cutOff()
	term.expect(1, "lethe erase -o user2 -n a -k 2", "outcome_unknown", "no read returns", "waits for the backup target")
	term.expect(1, "lethe get -o user2 -n a -k 2")
	term.expect(0, "lethe put -o user3 -k lost --ttl 1h 1 && lethe get -o user3 -k lost")
	heal()
	devtest.Eventually(t, func() error {
		if erased := term.exec("", "bash", "-c", "lethe erase -o user3 -k lost && lethe erase -o user2 -n a -k 2"); erased.code != 0 {
			return errors.New(erased.stderr)
		}
		return nil
	})
	devtest.Eventually(t, func() error { // once an increment has the put of the outage
		if verified := term.expect(0, "lethe backup verify "+target, "569 memories live"); !strings.Contains(verified.stdout, "left out 32 erased") {
			return errors.New(verified.stdout)
		}
		return nil
	})
	const export = `lethe export | sed 's/,"exported_at":"[^"]*"//' | sort`
	before := term.expect(0, export).stdout

	lost := term.cluster
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 3, Gateways: 1, Lease: 2 * time.Second})
	term.expect(1, "lethe backup "+target, "another cluster")
	term.expect(1, "lethe restore "+target, "still running")
	restore := "lethe restore " + target + lose(lost.Processes())

	damaged, repair := damageAChunk(t, location)
	if verified := term.expect(1, "lethe backup verify "+target); !damaged.MatchString(verified.stderr) {
		t.Errorf("the check of a damaged backup says %s", verified.stderr)
	}
	restoring := term.command("bash", "-c", "exec "+restore)
	if err := restoring.Start(); err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error {
		if status := term.exec("", "bash", "-c", "lethe backup status"); !damaged.MatchString(status.stdout) {
			return errors.New(status.stdout)
		}
		return nil
	})
	_, _ = restoring.Process.Kill(), restoring.Wait()
	term.cluster.Nodes[0].Kill()
	if err := term.cluster.Start(devtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	lists := term.expect(0, "for i in $(seq 0 19); do lethe list -o user$i 2>&1 & done; wait").stdout
	if strings.Count(lists, "is being restored") != 20 {
		t.Fatalf("half way through the restore, 20 lists got:\n%s", lists)
	}
	repair()
	term.expect(0, restore, "569 memories live")
	if after := term.expect(0, export).stdout; after != before {
		t.Errorf("the restored cluster exports %d bytes that are not the lost one's %d", len(after), len(before))
	}
	term.expect(0, "lethe policy list", "waiting")
	term.expect(0, "lethe erase -o user3 --all && lethe backup", "kept for 30 days", "complete  539")
	term.expect(0, "lethe backup stop --delete-backups")
	term.expect(1, "lethe backup list "+target, "holds no backup")
}

// lose kills a cluster, and returns the flag that tells a restore when.
func lose(processes []*dev.Process) string {
	flag := " --lost-at " + time.Now().Format(time.RFC3339)
	for _, p := range processes {
		p.Kill()
	}
	return flag
}

// damageAChunk takes the first chunk of the first shard that has any. If the shard changed its leader during
// the backup it has two parts, of which either may count. So the pattern that it returns fits the chunk of each.
func damageAChunk(t *testing.T, location string) (damaged *regexp.Regexp, repair func()) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	b, err := bucket.Open(location)
	check(err)
	backups, err := b.List("backups/")
	check(err)
	parts, err := b.List(backups[0])
	check(err)
	shard, whole := "", map[string][]byte{}
	for _, part := range parts {
		if !strings.HasSuffix(part, "/") || !strings.HasPrefix(part, shard) {
			continue
		}
		chunk := part + "000000"
		objects, err := b.Get(chunk)
		if check(err); objects[0] != nil {
			shard, whole[chunk] = part[:strings.LastIndex(part, "-")+1], objects[0]
			check(b.Put(chunk, objects[0][:len(objects[0])-1]))
		}
	}
	return regexp.MustCompile(regexp.QuoteMeta(shard) + `\d+/000000 is damaged`), func() {
		for chunk, content := range whole {
			check(b.Put(chunk, content))
		}
	}
}

func TestARehearsalThatTriesNothingSaysWhy(t *testing.T) {
	t.Parallel()
	term, target := newTerminal(t), t.TempDir()
	term.expect(0, "lethe backup "+target)
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1, Lease: 2 * time.Second})
	rehearse := "lethe restore --rehearsal " + target
	term.expect(1, rehearse+" --backup 2026-01-01T00:00:00Z", "no backup of exactly")
	term.expect(0, rehearse)
	term.expect(1, rehearse, "nothing was tried")
}

func TestARestoredClusterPassesNothingOldOffAsNew(t *testing.T) {
	t.Parallel()
	term, target := newTerminal(t), t.TempDir()
	term.expect(0, "lethe migrate start tidy --version 2 --from '{\"namespace\":[\"a\"]}' --to '{\"namespace\":[\"b\"]}' --wait && lethe backup "+target)
	restore := "lethe restore " + target + lose(term.cluster.Nodes)
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 1, Gateways: 1, Lease: 2 * time.Second})
	term.expect(1, "lethe restore "+target, "--lost-at", "last write")
	term.expect(0, restore)
	term.expect(0, "lethe migrate list", "before the restore", "no counts")
	term.expect(0, restore, "Nothing was restored anew")
	term.expect(1, "lethe backup && lethe backup && "+restore, "has been in use")
}
