package main

import "testing"

func TestAnEraseClosesItsOwnerAndWarnsOfAMiss(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const save = `lethe put -o bo -k 1 --ttl 1h 1`
	term.expect(0, save+` && lethe erase -o $'bo\r' --all`, `found no live memory of owner "bo\r"`)
	term.expect(2, `lethe erase -o bo -k 1 --keep-open`, "--all alone")
	term.expect(0, `lethe erase -o bo --all --keep-open --json`, `"found":true`, `"closed":false`)
	term.expect(0, save+` && ! lethe erase -o bo --all 2>&1 | grep Warning`)
	term.expect(1, save, "owner_closed", "lethe reopen", "--keep-open")
	term.expect(0, `lethe erase -o bo --all`, "The owner is closed", "found no live memory")
	term.expect(0, `lethe reopen -o bo && `+save, "The owner is open")
}

func TestAnImportSaysWhyAClosedOwnersNewLineStaysOut(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const load = `echo '{"owner": "bo", "key": "new", "value": 1, "ttl_seconds": 600}' | lethe import -`
	term.expect(0, `lethe erase -o bo --all && `+load, "Imported 0 memories", "has closed its owner", "lethe reopen")
	term.expect(0, `lethe reopen -o bo && `+load, "Imported 1 memory")
}
