package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

func TestAProgramsImportDoesNotSkipAChangedModelInSilence(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "a line with another model is called unchanged") {
		return
	}
	c, ctx := devtest.Dial(t, newTerminal(t).cluster, client.Options{}), devtest.Context(t)
	put := client.PutRequest{Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}, Embedding: []float32{1, 0}, EmbeddingModel: "small"}
	lines := []client.Line{{PutRequest: put, UpdatedAt: time.Now().Add(-time.Hour)}}
	if results, err := c.Import(ctx, "ana", lines); err != nil || results[0].Verdict != client.LineSaved {
		t.Fatalf("the first import got %v, %v", results, err)
	}
	lines[0].EmbeddingModel = "large"
	if results, err := c.Import(ctx, "ana", lines); err == nil && results[0].Verdict == client.LineUnchanged {
		t.Fatal("a line with another model is called unchanged")
	}
}

func TestAProgramsDeleteOfAMisspeltPolicyIsRefused(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "a policy that was never set is called deleted") {
		return
	}
	term := newTerminal(t)
	term.expect(0, "lethe policy set turns --max-ttl 30d --version 1 --wait")
	status, err := devtest.Dial(t, term.cluster, client.Options{}).DeletePolicy(devtest.Context(t), []string{"turn"})
	if err == nil && status.State == client.PolicyDeleted {
		t.Fatal("a policy that was never set is called deleted")
	}
}

func TestADryRunNamesAFieldThatNoMemoryHas(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "the dry run says nothing of the misspelt field") {
		return
	}
	term := newTerminal(t)
	term.expect(0, `lethe put -o ana -n notes -k k --ttl 1d '{"text": "tea"}'`)
	const names = `--from '{"namespace": ["notes"]}' --to '{"namespace": ["facts"]}'`
	said := term.expect(0, "lethe migrate start move --version 2 --dry-run --field txet=content "+names, "1 row to move")
	if !strings.Contains(said.stdout+said.stderr, "txet") {
		t.Fatal("the dry run says nothing of the misspelt field")
	}
}
