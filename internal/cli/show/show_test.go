package show

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestSafe(t *testing.T) {
	if got, want := Safe("é\x1b[0m\n\u009b\u202e👩‍💻"), `é\u001b[0m\u000a\u009b\u202e👩‍💻`; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestANamespaceReadsBackAsItIsShown(t *testing.T) {
	for _, labels := range [][]string{{}, {"a"}, {"a", "b c"}, {"a/b"}, {""}, {"a", ""}, {`["a"]`}, {"[", "x"}, {"\x1b"}} {
		if got, err := ParseNamespace(Namespace(labels)); err != nil || !slices.Equal(got, labels) {
			t.Errorf("%q is shown as %s and read as %q, %v", labels, Namespace(labels), got, err)
		}
	}
}

func TestParseSeconds(t *testing.T) {
	for text, want := range map[string]float64{"90": -1, "90s": 90, "1h30m": 5400, "500ms": 0.5, "30d": 2592000, "d": -1, "1w": -1, "": -1} {
		if got, err := ParseSeconds(text); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestProgressShowsTheRateOrElseTheWait(t *testing.T) {
	for want, m := range map[string]wire.MigrationStatus{
		"m: moving, 20,000 of 100,000 rows, 1,000 rows a second, about 1m20s left.\n": {
			State: wire.Moving, Pass: &wire.PassStatus{Phase: wire.Move, Done: 0.2, RowsPerSecond: 1000, SecondsLeft: 80},
		},
		"m: preparing, 100,000 rows to move, 0 collisions; the check is 25% done, 9,000 rows a second, about 20s left.\n": {
			State: wire.Preparing, Pass: &wire.PassStatus{Phase: wire.Check, Done: 0.25, RowsPerSecond: 9000, SecondsLeft: 20},
		},
		"m: moving, 20,000 of 100,000 rows.\n  waiting for: shard 3\n": {State: wire.Moving},
		"m: preparing, 100,000 rows to move, 0 collisions; the check is 25% done.\n  waiting for: shard 3\n": {
			State: wire.Preparing, Pass: &wire.PassStatus{Phase: wire.Check, Done: 0.25}, // it has stalled
		},
	} {
		var got strings.Builder
		m.Name, m.ToMove, m.Moved, m.WaitingFor = "m", 100_000, 20_000, []string{"shard 3"}
		if Progress(&got, &m); got.String() != want {
			t.Errorf("got %q, want %q", &got, want)
		}
	}
}

func TestTheStatusNamesAllDisksThatADeclarationVouchesFor(t *testing.T) {
	for lost, want := range map[bool]string{false: "Destroy it,", true: "Destroy both,"} {
		var out strings.Builder
		if Status(&out, &wire.Status{Nodes: []wire.NodeStatus{{ID: 3, Lost: lost, FormerDisk: true}}}); !strings.Contains(out.String(), want) {
			t.Errorf("the status lacks %q:\n%s", want, &out)
		}
	}
}
