package main

import (
	"strings"
	"testing"
)

func TestAMigrationsSlipsAreToldOf(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const start = `lethe migrate start m --from '{"namespace":["a"]}' --to '{"namespace":["b"]}' --dry-run`
	term.expect(2, start+" --version 2 --field text=content --field text=body", `"text" twice`)
	if said := term.expect(0, start+" --version 2 --field text=content").stderr; strings.Contains(said, "Warning") {
		t.Error(said)
	}
	term.expect(0, "lethe floor raise 2 --wait --evict && "+start+" --version 2", "cannot be rolled back")
}

func TestNewCertificatesNameTheHostsThatTheyDrop(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "lethe certs ./certs --hosts a.example,b.example", "a.example, b.example")
	term.expect(0, "lethe certs ./certs --hosts b.example,c.example", "no longer for a.example.")
}

func TestAnInterruptedBenchSaysHowToEndItsMigration(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(exitInterrupted, `lethe bench --owners 10 --records 100 --warmup 0s --duration 100ms --concurrency 1 --rekey --rekey-rate 1 --erases 0 &
		until lethe migrate | grep -q moving; do kill -0 $! || exit; sleep 0.1; done
		kill $!; wait $!`, "lethe migrate rollback")
}
