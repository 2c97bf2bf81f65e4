package main

import "testing"

func TestEraseOwners(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const lines = `seq 600 | sed 's/.*/{"owner":"u&","key":"k","value":1,"ttl_seconds":600}/' | lethe import -`
	term.expect(0, lines)
	term.expect(1, `printf 'u1\nu2,x\n' > bad; lethe erase --owners bad`, "line 2", "Nothing was erased")
	for _, narrower := range []string{"-n a", "-k k", "-o u1"} {
		term.expect(2, `echo u1 | lethe erase --owners - `+narrower, "can't be used together")
	}
	term.expect(1, `lethe erase --owners /dev/null`, "names no owner")
	term.expect(2, `lethe erase --all`, "--owner")
	term.expect(1, `echo u1 | lethe erase --owners - --close-for 0s --json`, `{"owner":"u1","error":{"code":"invalid_request"`, "1 erase was not confirmed")
	term.expect(0, `lethe export >/dev/null`, "600 owners")

	term.expect(0, `seq -f u%g 598 > all; lethe erase --owners all --close-for 1h | cut -f1 | cmp - all`, "Erased 598 owners.")
	term.expect(1, `printf 'u599\nu600 \n' | lethe erase --owners -`, "u599\terased", "line 2")
	term.expect(0, `lethe export`, "1 memory of 1 owner")
	term.expect(1, lines, "line 598: owner_closed", "Imported 2 memories.")
}
