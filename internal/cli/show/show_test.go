package show

import (
	"slices"
	"strings"
	"testing"
	"time"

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
	for text, want := range map[string]float64{"90": 90, "1h30m": 5400, "500ms": 0.5, "30d": 2592000, "d": -1, "1w": -1, "": -1} {
		if got, err := ParseSeconds(text); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestProgressFollowsTheCurrentRate(t *testing.T) {
	m := &wire.MigrationStatus{Migration: wire.Migration{Name: "m"}, State: wire.Moving, WaitingFor: []string{"shard 3"}}
	m.ToMove = 100_000
	var meter Meter
	now := time.Now()
	run := func(seconds, rowsPerSecond uint64) string {
		for range seconds {
			now, m.Moved = now.Add(time.Second), m.Moved+rowsPerSecond
			meter.Note(m, now)
		}
		var out strings.Builder
		Progress(&out, m, &meter)
		return out.String()
	}
	for _, step := range []struct{ got, want string }{
		{run(20, 1000), "m: moving, 20,000 of 100,000 rows, 1,000 a second, about 1m20s left.\n"},
		{run(20, 2000), "m: moving, 60,000 of 100,000 rows, 2,000 a second, about 20s left.\n"},
		{run(20, 0), "m: moving, 60,000 of 100,000 rows.\n  waiting for: shard 3\n"},
	} {
		if step.got != step.want {
			t.Errorf("got %q, want %q", step.got, step.want)
		}
	}
}
