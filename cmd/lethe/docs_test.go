package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestDocs runs the console blocks of each page, in order, on a fresh cluster.
// Every command must succeed and print the lines shown, where ... is any text.
func TestDocs(t *testing.T) {
	for _, page := range []string{"README.md", "docs/operate/backup.md", "docs/reference/cli.md", "docs/guide/derived.md", "docs/reference/http-api.md", "docs/operate/runbook.md", "docs/guide/search.md", "docs/guide/erase-requests.md"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(filepath.Join("..", "..", page))
			if err != nil {
				t.Fatal(err)
			}
			steps := consoleSteps(string(text))
			if len(steps) == 0 {
				t.Fatal("the page has no commands")
			}
			term := newTerminal(t)
			const separator = "\x1e"
			script := "set -eo pipefail; exec 2>&1\n"
			for _, step := range steps {
				if step.command == "lethe status" {
					step.command = statusBetweenElections
				}
				script += "printf '" + separator + "'\n" + strings.ReplaceAll(step.command, "http://127.0.0.1:7400", term.cluster.Endpoint()) + "\n"
			}
			result := term.exec("", "bash", "-c", script)
			outputs := strings.Split(result.stdout, separator)[1:]
			for i, output := range outputs {
				if !steps[i].output.MatchString(output) {
					t.Errorf("$ %s\n%sdoes not match %s", steps[i].command, output, steps[i].output)
				}
			}
			if last := len(outputs) - 1; result.code != 0 {
				t.Fatalf("$ %s\n%sexit code %d", steps[last].command, outputs[last], result.code)
			}
		})
	}
}

// A new cluster spreads its leaders, and the status rightly shows such an election.
const statusBetweenElections = `for _ in {1..100}; do
  code=0; shown=$(lethe status) || code=$?
  [[ $shown == *"An election takes"* ]] || break
  sleep 0.1
done
echo "$shown"; (exit $code)`

type consoleStep struct {
	command string
	output  *regexp.Regexp
}

func consoleSteps(page string) (steps []consoleStep) {
	for _, block := range regexp.MustCompile("(?s)```console(\n.*?)\n```").FindAllStringSubmatch(page, -1) {
		for _, step := range strings.Split(block[1], "\n$ ")[1:] {
			command, output, shown := strings.Cut(step, "\n")
			if shown {
				output = "(?m)^" + strings.ReplaceAll(regexp.QuoteMeta(output), `\.\.\.`, ".*") + "$"
			}
			steps = append(steps, consoleStep{command, regexp.MustCompile(output)})
		}
	}
	return steps
}
