package main

import "testing"

func TestStatsCountOnlyWhatLives(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, `lethe stats -o ana`, "0 memories, 0 bytes.")
	term.expect(0, `lethe put -o ana -n a -k k --ttl 1h 123 && lethe put -o ana -n b -k kk --ttl 1h --embedding '[1,2]' 1 && lethe put -o bo -k k --ttl 1h 1`)
	term.expect(0, `lethe put -o ana -k brief --ttl 1s 1 && sleep 1.1 && lethe stats -o ana`, "2 memories, 15 bytes.")
	term.expect(0, `lethe erase -o ana -n b --all && lethe stats -o ana --json`, `{"memories":1,"bytes":4}`)
	term.expect(0, `lethe erase -o ana --all && lethe stats -o ana`, "0 memories, 0 bytes.")
	term.expect(0, `lethe stats -o bo`, "1 memory, 2 bytes.")
	term.expect(1, `lethe stats -o $(printf %05000d 1) --json`, `{"error":{"code":`)
}
