package main

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestMemoryCommands(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, `lethe put -o ana -n a/b -k 1 --ttl 30d 1 && lethe put -o ana -n a -k 2 --ttl 90s 2 && lethe put -o ana -k 3 --ttl 1h 3`)

	// Each of these is refused with the way out, and changes nothing.
	term.expect(1, `lethe put -o ana -k 4 4`, "expiry_required", "--ttl")
	term.expect(1, `lethe put -o ana -k 4 4 --json`, `{"error":{"code":"expiry_required"`)
	term.expect(1, `lethe put -o ana -k 4 --ttl 0s 4`, "more than 0")
	term.expect(2, `lethe put -o ana -k 4 --ttl 1h --keep-until-erased 4`, "can't be used together")
	term.expect(1, `lethe put -o ana -k 4 --ttl 1h hello`, "--text")
	term.expect(1, `lethe put -o ana -k 4 --ttl 1h '1, "key": "5"'`, "not valid JSON")
	term.expect(1, `lethe put -o ana -k $'\xff' --ttl 1h 4`, "not valid UTF-8")
	term.expect(1, `lethe put -o ana -k 3 --ttl 1h --if-revision 0 4`, "revision_mismatch")
	term.expect(2, `lethe erase -o ana -n a`, "--all")
	term.expect(1, `lethe erase -o ana -n a -k ''`, "key is missing")
	term.expect(2, `lethe erase -o ana -n '' --all`, "empty label")
	term.expect(2, `lethe export -o ''`, "--owner is empty")
	term.expect(0, `lethe export`, "Exported 3 memories of 1 owner.")

	term.expect(0, `lethe list -o ana --limit 2 | sed -n 's/For more, add //p' | xargs lethe list -o ana`, "a/b")
	term.expect(0, `lethe erase -o ana -n a --all`)
	term.expect(1, `lethe get -o ana -n a/b -k 1`, "no such memory")
	term.expect(0, `lethe get -o ana -n a/b -k 1 --json`, `"memory":null`)
	term.expect(0, `lethe get -o ana -k 3`, "3\n")
	term.expect(0, `lethe touch -o ana -k 3 --expires-at '2999-01-02 04:04:05+0100' --json`, "2999-01-02T03:04:05Z")
	term.expect(2, `lethe touch -o ana -k 3 --expires-at '2999-01-02 04:04:05'`, "with a zone")

	term.expect(0, `printf 'x\033[2J\302\233' | lethe put -o eve -n $'\e[31m' -k $'a\nb\a' --ttl 1h --text -`)
	if out := term.expect(0, `lethe list -o eve`, `a\u000ab\u0007`).stdout; strings.ContainsAny(out, "\x1b\a\u009b") || strings.Count(out, "\n") != 2 {
		t.Errorf("a user's text reached the terminal raw: %q", out)
	}

	term.expect(1, `printf '{"owner":"bo","key":"1","value":1}\r\n\r\n{"owner":"bo","key":"2","value":2,"ttl_seconds":60}\r\n{' | lethe import -`,
		"line 1: expiry_required", "line 4: invalid_request", "Imported 1 memory.", "2 lines were refused")

	term.expect(1, `lethe receipt -xPUS0-9Rsn2SAcItm4whAFMRl6vSWQGAJp6fFMsCAHz5V3HPB0-mg4 --wait`, "issued no such receipt")
	receiptOf := func(erase string) string { return `lethe receipt $(lethe erase ` + erase + ` --json | cut -d'"' -f4) ` }
	term.expect(0, receiptOf(`-o cy -n a/b -k 1`)+`-o cy -n a/b -k 1`)
	term.expect(0, receiptOf(`-o cy -k 1`)+`-o cy -k 1`)
	term.expect(0, receiptOf(`-o cy -n a --all`)+`-o cy -n a`)
	term.expect(0, receiptOf(`-o cy --all`)+`-o cy`)
	for _, other := range []string{`-o cy`, `-o cy -n a/b`, `-o cy -n a/b -k 2`, `-o di -n a/b -k 1`} {
		term.expect(1, receiptOf(`-o cy -n a/b -k 1`)+other, "not that of this erase")
	}
	term.expect(1, receiptOf(`-o cy -k 1`)+`-k 1`, "owner is missing")
	term.expect(2, receiptOf(`-o cy --all`)+`-o ''`, "--owner is empty")
	term.expect(1, receiptOf(`-o cy --all`)+`-n '[]'`, "owner is missing")
	term.expect(0, `lethe node status`, "node 3 at")

	term.cluster.Gateways[0].Kill()
	term.expect(1, `lethe status`, "no answer from", "--endpoint")
}

func TestRaiseNamesItsHoldoutAndLocksNoOneOut(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	old := devtest.Dial(t, term.cluster, client.Options{Version: 1, Process: "straggler"})
	if _, err := old.Get(t.Context(), client.GetRequest{Owner: "ana", Key: "1"}); err != nil {
		t.Fatal(err)
	}

	term.whileWaiting(`lethe floor raise 2 --wait`, "held up by straggler at version 1: its lease lapses in", "withdrawn", func() {
		term.expect(0, `lethe put -o ana -k 1 --ttl 1h 1`) // version 1 is closed by now
		term.expect(0, `lethe floor withdraw`, "The app floor is 1.")
	})
	term.whileWaiting(`lethe policy set a --max-ttl 1h --version 2 --wait`, "the app floor", "deleted meanwhile", func() {
		term.expect(0, `lethe policy delete a`)
	})
	term.expect(0, `lethe policy`, "No policies.")
	term.expect(1, `lethe policy set a/{id} --max-ttl 1h --version 1 --current-names`, `"{id}" as plain text`)
	term.expect(0, `lethe policy set a/{id} --max-ttl 1h --version 1 --current-names --confirm --wait`, "active")
	term.expect(0, `lethe policy delete a/{id} --wait`)

	term.expect(0, `lethe floor raise 2 --evict --wait --json > raised.json`)
	term.expect(1, `lethe floor withdraw`, "none was withdrawn", "floor is 2")
	term.expect(0, `lethe get -o ana -k 1`, "1\n")
	term.expect(0, `lethe floor proof 2`, "straggler", "evicted")
	term.expect(0, `lethe floor verify raised.json && lethe floor proofs --json | lethe floor verify -`, "The proof holds")
	term.expect(1, `sed 's/"last":4294967295/"last":4294967294/' raised.json | lethe floor verify -`, "does not hold")
	term.expect(1, `lethe floor --fleet store --json | lethe floor verify -`, "holds no proof")
	term.expect(1, `echo '{}' | lethe floor verify -`, "does not hold")
	term.expect(1, `lethe floor proof 3`, "lethe floor proofs")
}

// whileWaiting runs interfere once the command has shown some progress, and
// expects the command then to fail with the given text.
func (term *terminal) whileWaiting(command, progress, failure string, interfere func()) {
	term.t.Helper()
	cmd := term.command("bash", "-c", command)
	stderr, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		term.t.Fatal(err)
	}
	lines := bufio.NewReader(stderr)
	for line := ""; !strings.Contains(line, progress); {
		if line, err = lines.ReadString('\n'); err != nil {
			term.t.Fatalf("%s never said %q", command, progress)
		}
	}
	interfere()
	rest, _ := io.ReadAll(lines)
	if err := cmd.Wait(); err == nil || !strings.Contains(string(rest), failure) {
		term.t.Fatalf("%s ended with %v and %q, want a failure with %q", command, err, rest, failure)
	}
}

func TestMigrationRefusals(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const start = `lethe migrate start m --version 2 --from '{"namespace": ["old"]}' --to '{"namespace": ["new"]}'`
	term.expect(0, `lethe put -o ana -n old -k 1 --ttl 1h 1 && lethe put -o "bo b" -n new -k 2 --ttl 1h 2`)
	term.expect(2, `lethe migrate start m --version 2 --from '{"namespaces": []}' --to '{}'`, `unknown field "namespaces"`)
	term.expect(1, start, "1 collision", `--owner 'bo b' --namespace new --key 2`)
	term.expect(1, start+` --dry-run --json`, `"collision_name":{"owner":"bo b"`)
	term.expect(0, `lethe erase --owner 'bo b' --namespace new --key 2`)
	term.expect(0, start+` --wait --rate max`, "moved, 1 row moved", "lethe migrate commit m")
	term.expect(0, `lethe migrate`, "m          2        moved")
	term.expect(1, `lethe migrate report m`, "only a rollback")
	term.expect(0, `lethe migrate commit m`, "waiting for: the app floor")
	term.expect(1, `lethe migrate rollback m --wait`, "rollback_refused")
	term.expect(1, `lethe migrate show other`, "not_found")
}

func TestAStartThatWasRolledBackFails(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const start = `lethe migrate start --version 2 --from '{"namespace": ["old"]}' --to '{"namespace": ["new"]}' --wait `
	term.expect(0, `lethe put -o ana -n old -k 1 --ttl 1h 1 && `+start+`m && `+start+`m && lethe migrate rollback m --wait`)
	term.expect(1, start+`m`, "rolled_back", "under a new name")
	term.expect(1, start+`m --dry-run`, "under a new name")
	term.expect(0, `lethe status`, "under a new name")
	term.expect(0, start+`m2`, "1 row moved")
}
