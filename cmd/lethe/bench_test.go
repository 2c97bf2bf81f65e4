package main

import (
	"encoding/json"
	"testing"

	"github.com/lanternway/lethe/internal/verify/bench"
)

func TestBench(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const small = "lethe bench --owners 8 --records 25 --warmup 0s --duration 300ms --concurrency 4 "
	measure := func(flags string, servers int) {
		t.Helper()
		var r bench.Report
		out := term.expect(0, small+"--json "+flags).stdout
		if err := json.Unmarshal([]byte(out), &r); err != nil || r.List.Answered == 0 || r.Get.Answered == 0 || r.Put.Answered == 0 ||
			r.Answered != 1 || len(r.CPU.Servers) != servers || r.CPU.Total <= r.CPU.Bench {
			t.Errorf("with %q: %s(%v)", flags, out, err)
		}
	}
	nodes := len(term.cluster.Nodes)
	term.expect(0, small, "correct turns per CPU-second", "counts only with: an open loop")
	term.expect(1, small+"--lists 0 --gets 0 --puts 0", "at least one")
	measure("--rate 100 --http", nodes+1)
	term.expect(2, small+"--rekey-rate max", "needs --rekey")
	term.expect(0, small+"--rate 100 --rekey --erases 60", "rollback", "read back and checked")

	// Both names fit the bench's lists, so each version is shown its own layout.
	term.expect(0, `lethe migrate start v2 --version 2 --from '{"namespace": ["bench"]}' --to '{"namespace": ["bench", "v2"]}' --field text=content --wait`)
	measure("", nodes)
	measure("--protocol-version 2", nodes)
	measure("--protocol-version 2 --http", nodes+1)
}
