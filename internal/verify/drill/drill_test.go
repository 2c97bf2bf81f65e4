package drill_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/drill"
)

// A run is `lethe drill`, small enough to share two cores with other tests.
type run struct {
	*exec.Cmd
	dir     string
	verdict bytes.Buffer
}

func start(t *testing.T, args ...string) *run {
	t.Helper()
	r := &run{dir: t.TempDir()}
	r.Cmd = exec.CommandContext(t.Context(), devtest.Binary(t),
		dev.Overridden(slices.Concat([]string{"drill", "--json", "--seed=1", "--lease=3s", "--processes=3", "--rate=200", "--dir", r.dir}, args))...)
	story, err := os.Create(filepath.Join(t.TempDir(), "story"))
	if err != nil {
		t.Fatal(err)
	}
	r.Stdout, r.Stderr = &r.verdict, story
	if err := r.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(r.story(), r.verdict.String())
		}
		story.Close()
	})
	return r
}

func (r *run) story() string {
	text, _ := os.ReadFile(r.Stderr.(*os.File).Name())
	return string(text)
}

func (r *run) awaitLine(t *testing.T, text string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if !strings.Contains(r.story(), text) {
			return fmt.Errorf("the drill has not said %q", text)
		}
		return nil
	})
}

func (r *run) report(t *testing.T) (report drill.Report, exit error) {
	t.Helper()
	exit = r.Wait()
	if err := json.Unmarshal(r.verdict.Bytes(), &report); err != nil {
		t.Fatalf("no verdict (%v): %v", exit, err)
	}
	return report, exit
}

// passes wants every promise to hold, the given hard cases met, and nothing left behind.
func (r *run) passes(t *testing.T, cases ...check.Case) drill.Report {
	t.Helper()
	report, exit := r.report(t)
	if exit != nil || !report.Passed || len(report.Verdicts) != len(check.Promises) {
		t.Fatalf("the drill failed: %v", exit)
	}
	for _, c := range cases {
		if report.HardCases[c] == 0 {
			t.Errorf("there were no %s", c)
		}
	}
	r.leftNothing(t)
	return report
}

func (r *run) leftNothing(t *testing.T) {
	t.Helper()
	if left, _ := os.ReadDir(r.dir); len(left) > 0 {
		t.Errorf("the drill left %v behind", left)
	}
}

func TestStoryAndTampering(t *testing.T) {
	t.Parallel()
	r := start(t, "--records=400", "--tamper=all")
	r.passes(t, check.ReadAfterCrash, check.ReadAfterErase, check.ReadAfterExpiry, check.FencedCall, check.ProofVerified,
		check.EraseDuringRekey, check.LiveAfterRollback, check.GoneAfterRollback, check.RollbackRefused)
	for _, line := range []string{"below_floor, 0 given data", "expired memories: 0 came back", "The planted row was left out", "That is the very erase", "the restore goes ahead"} {
		if !strings.Contains(r.story(), line) {
			t.Errorf("the story lacks %q", line)
		}
	}
}

func TestDisaster(t *testing.T) {
	t.Parallel()
	start(t, "--records=400", "--disaster", "--lease=2s").passes(t, check.ReadAfterErase, check.ReadAfterExpiry, check.FencedCall, check.GoneAfterRollback)
}

func TestLossUnderLoad(t *testing.T) {
	t.Parallel()
	start(t, "--records=400", "--lease=2s", "--target", t.TempDir()).passes(t, check.ReadAfterErase, check.ReadAfterExpiry, check.FencedCall, check.GoneAfterRollback)
}

func TestEveryFault(t *testing.T) {
	t.Parallel()
	names := drill.FaultNames()
	if runtime.GOOS != "linux" {
		names = slices.DeleteFunc(names, func(name string) bool { return name == "full-disk" })
	}
	report := start(t, "--records=400", "--faults", strings.Join(names, ","), "--duration=1s").
		passes(t, check.ReadAfterCrash, check.FencedCall, check.GoneAfterRollback)
	if len(report.Faults) != len(names) {
		t.Errorf("%d of %d kinds of fault were dealt", len(report.Faults), len(names))
	}
}

func TestStoryOnOddRecords(t *testing.T) {
	t.Parallel()
	input := filepath.Join(t.TempDir(), "odd.jsonl")
	lines := "\ufeff" + `{"owner":"{a}","namespace":[],"key":"r1:x","value":null,"keep_until_erased":true}` + "\r\n\n" +
		`{"owner":"{a}","namespace":["{n}",""],"key":"é/ü","value":{"text": "<&>","tag":[1, 2]},"embedding":[1,2],"ttl_seconds":1}` + "\n" +
		`{"owner":"{a}","namespace":["r1"],"key":"r1:y","value":1e400}` + "\n" +
		`{"owner":"名","namespace":["{n}"],"key":"r1:k","value":"same","ttl_seconds":5}` + "\n" +
		`{"owner":"名","namespace":["{n}"],"key":"r1:k","value":"same","ttl_seconds":5}`
	if err := os.WriteFile(input, []byte(lines), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, "--input", input).passes(t)
}

func TestRunningClusterWithFaultsFromOutside(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Gateways: 1, Lease: 3 * time.Second})
	args := []string{"--records=200", "--duration=5s", "--nodes", cluster.Nodes[0].Address, "--gateway", cluster.Endpoint()}
	r := start(t, args...)
	r.awaitLine(t, "re-keying")
	cluster.Nodes[0].Kill()
	r.awaitLine(t, "Trouble from outside")
	if err := cluster.Nodes[0].Start(); err != nil {
		t.Fatal(err)
	}
	r.passes(t, check.ReadAfterCrash)

	again := start(t, args...)
	if again.Wait() == nil || !strings.Contains(again.story(), "a new, empty cluster") {
		t.Error("the drill did not refuse a cluster that had been used")
	}
	again.leftNothing(t)
}

// The drill must be able to fail. An erase behind its back looks like lost data.
func TestLostRecordsFailTheDrill(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Lease: 3 * time.Second})
	r := start(t, "--records=200", "--duration=1s", "--nodes", cluster.Nodes[0].Address)
	r.awaitLine(t, "re-keying")
	vandal := devtest.Dial(t, cluster, client.Options{})
	if _, err := vandal.ClearOwner(devtest.Context(t), "user-2"); err != nil {
		t.Fatal(err)
	}
	vandal.Close()

	report, exit := r.report(t)
	if exit == nil || report.Passed || len(report.Violations) == 0 {
		t.Fatal("the drill did not notice")
	}
	if _, err := os.Stat(filepath.Join(report.Kept, "history.json")); err != nil {
		t.Error(err)
	}
}

func TestInterruptLeavesNothing(t *testing.T) {
	t.Parallel()
	r := start(t, "--records=100")
	r.awaitLine(t, "is paused")
	if err := r.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if _ = r.Wait(); r.ProcessState.ExitCode() != 130 {
		t.Errorf("it ended with %s", r.ProcessState)
	}
	r.leftNothing(t)
}
