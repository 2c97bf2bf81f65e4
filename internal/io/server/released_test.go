package server_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/server"
	"github.com/lanternway/lethe/internal/wire"
)

var released = flag.String("released", "", "the lethe binary of an earlier store version, as .ci/upgrade builds them")

// An operator runs one binary's command line against a cluster.
type operator struct {
	*testing.T
	binary  string
	cluster *dev.Cluster
}

func (o operator) run(input string, args ...string) (string, error) {
	command := exec.CommandContext(devtest.Context(o.T), o.binary, append(args, "--endpoint="+o.cluster.Endpoint())...)
	var complaints bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("lethe %q: %w: %s%s", args, err, output, &complaints)
	}
	return string(output), err
}

func (o operator) must(input, args string) string {
	o.Helper()
	output, err := o.run(input, strings.Fields(args)...)
	if err != nil {
		o.Fatal(err)
	}
	return output
}

// contents is what an export of any version says of each memory, by its name.
func (o operator) contents(export string) map[string]string {
	all := map[string]string{}
	for text := range strings.Lines(export) {
		var line struct {
			Owner, Key  string
			Namespace   []string
			Value       any
			Embedding   []float32
			Ancestors   any
			ExpiresAt   time.Time `json:"expires_at"`
			ExpiresWith []string  `json:"expires_with"`
		}
		if err := json.Unmarshal([]byte(text), &line); err != nil {
			o.Fatal(err)
		}
		all[fmt.Sprint(line.Owner, line.Namespace, line.Key)] = fmt.Sprint(line)
	}
	return all
}

func (o operator) holds(export string) {
	o.Helper()
	got, want := o.contents(o.must("", "export")), o.contents(export)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want))) {
		if got[name] != want[name] {
			o.Fatalf("of %d memories, with %d expected, %s is %.300q, and was %.300q", len(got), len(want), name, got[name], want[name])
		}
	}
}

const releasedOwners, releasedKeys = 40, 50

// fill saves, re-keys, backs up and then erases. It returns an export from before the erases.
func (o operator) fill(floor memory.Version, target string) (early string) {
	var lines strings.Builder
	for i := range releasedOwners * releasedKeys {
		lifetime := []string{`"keep_until_erased":true`, `"ttl_seconds":86400`}[i%2]
		fmt.Fprintf(&lines, `{"owner":"user-%d","namespace":[%q],"key":"k%d","value":{"text":"%d %s"},"embedding":[1,%[4]d],%[6]s}`+"\n",
			i/releasedKeys, []string{"notes", "turns", "drafts"}[i%3], i%releasedKeys, i, strings.Repeat("x", i%7*i%5000), lifetime)
	}
	o.must(lines.String(), "import -")
	if floor >= memory.DerivedVersion {
		o.must("", "put -o user-0 -n facts -k gone 1 --keep-until-erased --derived-from turns/k1")
		o.must("", "put -o user-0 -n facts -k kept 2 --keep-until-erased --derived-from turns/k4")
	}
	if floor >= memory.PlainVersion {
		for i := range 12 { // the last put of each thread shortens it
			o.must(fmt.Sprintf(`{"owner":"user-%d","namespace":["notes","chat"],"key":"m%d","value":1,"ttl_seconds":%d,"expires_with":["notes","chat"]}`, i%4, i, 90000-100*i), "import -")
		}
	}
	o.must("", `migrate start episodic --version=1 --from={"namespace":["notes"]} --to={"namespace":["episodic"]} --field=text=content --wait`)
	o.must("", "migrate commit episodic --wait")
	o.must("", "backup take "+target)
	early = o.must("", "export")
	o.must("", "erase -o user-0 -n turns -k k1")
	o.must("", "erase -o user-1 -n episodic --all")
	o.must("", "erase -o user-2 --all")
	return early
}

func (o operator) startOn(binary string, processes ...*dev.Process) {
	for _, p := range processes {
		p.Argv[0] = binary
		if err := p.Start(); err != nil {
			o.Fatal(err)
		}
	}
}

// rollInVain restarts one node on the new binary, which must refuse, and then goes back.
func (o operator) rollInVain(node *dev.Process) {
	if err := node.Stop(); err != nil {
		o.Fatal(err)
	}
	o.startOn(devtest.Binary(o.T), node)
	devtest.Eventually(o.T, func() error {
		if node.Running() || !strings.Contains(node.Output(), "stop all nodes and then start them") {
			return fmt.Errorf("beside older nodes it says: %s", node.Output())
		}
		return nil
	})
	o.startOn(o.binary, node)
	if err := o.cluster.Ready(devtest.Context(o.T)); err != nil {
		o.Fatal(err)
	}
}

// startInVain starts the old binary on a store that is above its floor, which it must leave as it is.
func (o operator) startInVain(node *dev.Process) {
	mark := filepath.Join(server.StoreDir(node.Dir), "behind", fmt.Sprint("floor-", memory.StoreVersion))
	devtest.Eventually(o.T, func() error { _, err := os.Stat(mark); return err })
	node.Kill()
	before := o.files(node.Dir)
	o.startOn(o.binary, node)
	<-node.Exited()
	if after := o.files(node.Dir); node.Err() == nil || !maps.Equal(before, after) {
		o.Errorf("the old binary ends with %v, and has made %x of %x: %s", node.Err(), after, before, node.Output())
	}
	o.startOn(devtest.Binary(o.T), node)
}

// files returns the hash of each file in a node's directory, but for its lock.
func (o operator) files(dir string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() || file.Name() == "lock" {
			return err
		}
		data, err := os.ReadFile(path)
		all[path] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		o.Fatal(err)
	}
	return all
}

func TestWhatAReleasedBinaryStoredOpensWhole(t *testing.T) {
	if *released == "" {
		t.Skip("it needs -released; .ci/upgrade runs it")
	}
	cfg, target := dev.Config{Binary: *released, Gateways: 1, Lease: 3 * time.Second}, t.TempDir()
	old := operator{t, *released, devtest.Start(t, cfg)}
	admin := devtest.Dial(t, old.cluster, client.Options{Timeout: 2 * time.Second})
	status, err := admin.Status(devtest.Context(t))
	if err != nil {
		t.Fatal(err)
	}
	early := old.fill(status.Floors.Store, target)
	export := old.must("", "export")
	if lines := len(old.contents(export)); lines >= len(old.contents(early)) || lines < (releasedOwners-2)*releasedKeys {
		t.Fatalf("the export has %d memories", lines)
	}
	if status.Floors.Store < memory.StoreVersion.OldestFloor() {
		if _, err := admin.Get(t.Context(), client.GetRequest{Owner: "user-3", Key: "k"}); err == nil || !strings.Contains(err.Error(), "upgrade the nodes first") {
			t.Errorf("a new client of the old nodes got %v", err)
		}
		old.rollInVain(old.cluster.Nodes[2])
	}
	old.holds(export)

	// The gateway's lease outlives it, and the nodes have not stopped in order.
	lostAt := time.Now().Format(time.RFC3339)
	for _, p := range old.cluster.Processes() {
		p.Kill()
	}
	backups := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "cp", "-a", target+"/.", backups).CombinedOutput(); err != nil {
		t.Fatal(err, output)
	}
	upgraded, floor := operator{t, devtest.Binary(t), old.cluster}, floorAfterUpgrade(status.Floors.Store)
	upgraded.startOn(upgraded.binary, old.cluster.Processes()...)
	devtest.Eventually(t, func() error {
		status, err := admin.Status(t.Context())
		converting := func(s wire.ShardStatus) bool { return s.Converting }
		if err == nil && (status.Floors.Store != floor || slices.ContainsFunc(status.Shards, converting)) {
			return errors.New("the floor has not risen, or rows are being converted")
		}
		return err
	})
	upgraded.holds(export)
	upgraded.must("", fmt.Sprintf("floor raise --fleet store %d --wait", memory.StoreVersion))
	upgraded.must(early, "import -")
	if status.Floors.Store >= memory.MendedVersion {
		old.startInVain(old.cluster.Nodes[2])
	}
	upgraded.holds(export)

	for name, load := range map[string]func(operator){
		"its backup": func(o operator) { o.must("", "restore "+backups+" --lost-at "+lostAt) },
		"its export": func(o operator) { o.must(export, "import -") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fresh := operator{t, devtest.Binary(t), devtest.Start(t, dev.Config{Nodes: 1, Gateways: 1})}
			load(fresh)
			fresh.holds(export)
		})
	}
}
