package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestAProgramsImportDoesNotSkipAChangedModelInSilence(t *testing.T) {
	t.Parallel()
	c, ctx := devtest.Dial(t, newTerminal(t).cluster, client.Options{}), devtest.Context(t)
	put := client.PutRequest{Key: "k", Value: []byte("1"), Lifetime: client.Lifetime{UntilErased: true}, Embedding: []float32{1, 0}, EmbeddingModel: "small"}
	lines := []client.Line{{PutRequest: put, UpdatedAt: time.Now().Add(-time.Hour)}}
	if results, err := c.Import(ctx, "ana", lines); err != nil || results[0].Verdict != client.LineSaved {
		t.Fatalf("the first import got %v, %v", results, err)
	}
	lines[0].EmbeddingModel = "large"
	if results, err := c.Import(ctx, "ana", lines); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("a line with another model got %v, %v", results, err)
	}
	for want, shift := range map[client.Verdict]time.Duration{client.LineChanged: -time.Minute, client.LineSaved: time.Minute} {
		other := lines[0]
		other.UpdatedAt = other.UpdatedAt.Add(shift)
		if results, err := c.Import(ctx, "ana", []client.Line{other}); err != nil || results[0].Verdict != want {
			t.Fatalf("the line of another write got %v, %v, want %s", results, err, want)
		}
	}
}

func TestAProgramsDeleteOfAMisspeltPolicyIsRefused(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "lethe policy set turns --max-ttl 30d --version 1 --wait")
	c, ctx := devtest.Dial(t, term.cluster, client.Options{}), devtest.Context(t)
	for range 2 {
		if status, err := c.DeletePolicy(ctx, []string{"turn"}); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("the delete of a policy that was never set got %v, %v", status, err)
		}
	}
	term.expect(0, "lethe policy delete turns --wait")
	if status, err := c.DeletePolicy(ctx, []string{"turns"}); err != nil || status.State != client.PolicyDeleted {
		t.Fatalf("a poll after the delete got %v, %v", status, err)
	}
}

func TestADryRunNamesAFieldThatNoMemoryHas(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, `lethe put -o ana -n notes -k k --ttl 1d '{"text": "tea"}'`)
	term.expect(0, `lethe put -o al -n unmoved -k k --ttl 1d '{"txet": "tea"}'`)
	const names = `--from '{"namespace": ["notes"]}' --to '{"namespace": ["facts"]}'`
	said := term.expect(0, "lethe migrate start move --version 2 --dry-run --field txet=content --field text=body "+names, "1 row to move")
	if !strings.Contains(said.stderr, `"txet"`) || strings.Contains(said.stderr, `"text"`) {
		t.Fatalf("the dry run should name the misspelt field alone, but says %q", said.stderr)
	}
}
