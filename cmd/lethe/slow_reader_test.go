package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestASlowReaderGetsOnlyWhatMayStillBeShown(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const mcpList = `{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-06-18"}}
{"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": {"name": "list_memories", "arguments": {"limit": 50}}}
`
	for i, c := range []struct {
		command, input string
		values, words  int
		fails          bool // once the memories are erased
	}{
		{"list --limit 50 --json", "", 50, 300, true},
		{"search secret --limit 50 --json", "", 50, 300, true},
		{"get -k 0", "", 1, 20_000, true},
		{"export", "", 50, 300, false},
		{"export", "", 1, 20_000, true},
		{"mcp", mcpList, 50, 280, false},
	} {
		owner, all := fmt.Sprint("owner", i), c.values*c.words
		var lines strings.Builder
		for key := range c.values {
			fmt.Fprintf(&lines, `{"owner": %q, "key": "%d", "ttl_seconds": 600, "value": %q}`+"\n", owner, key, strings.Repeat("secret ", c.words))
		}
		if result := term.exec(lines.String(), "bash", "-c", "lethe import -"); result.code != 0 {
			t.Fatal(result.stderr)
		}
		// Any erase returns only once the reply has lapsed.
		out, err := term.readSlowly(c.command+" -o "+owner, c.input, "lethe erase -k absent -o "+owner)
		if got := strings.Count(out, "secret"); got != all || err != nil {
			t.Errorf("lethe %s shows %d of %d live words: %v", c.command, got, all, err)
		}
		out, err = term.readSlowly(c.command+" -o "+owner, c.input, "lethe erase --all -o "+owner)
		if got := 7 * strings.Count(out, "secret"); got > 72<<10 || (err != nil) != c.fails {
			t.Errorf("lethe %s shows %d erased bytes through a pipe of 64 KiB, and ends with %v", c.command, got, err)
		}
		if c.input != "" && !strings.Contains(out, "\n"+`{"jsonrpc":"2.0","id":2,"error"`) {
			t.Error("the tool's call gets no error on a line of its own")
		}
	}
}

// readSlowly runs another command once the first has begun to show memories, and only then reads on.
func (term *terminal) readSlowly(command, input, meanwhile string) (string, error) {
	cmd := term.command("bash", "-c", "exec lethe "+command)
	stdin, _ := cmd.StdinPipe() // these fail only once it has started
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		return "", err
	}
	_, _ = io.WriteString(stdin, input)
	var out strings.Builder
	readTo := func(text string) {
		for !strings.HasSuffix(out.String(), text) {
			if _, err := io.CopyN(&out, stdout, 1); err != nil {
				term.t.Fatalf("lethe %s ended after %d bytes", command, out.Len())
			}
		}
	}
	readTo("secret")
	term.expect(0, meanwhile)
	if input != "" { // the server ends with its input, so wait for the last line
		readTo("}}\n")
	}
	stdin.Close()
	_, _ = io.Copy(&out, stdout)
	return out.String(), cmd.Wait()
}
