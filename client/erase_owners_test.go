package client_test

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestARawLineOfAFileIsNotTakenForAName(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{})
	results := maps.Collect(u.EraseOwners(t.Context(), strings.Lines("ana\nbo\r\ncy")))
	if !errors.Is(results["ana\n"].Err, client.ErrInvalidRequest) || !errors.Is(results["bo\r\n"].Err, client.ErrInvalidRequest) || results["cy"].Epoch != 1 {
		t.Errorf("got %+v", results)
	}
}
