package show

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestTheStatusNamesARemovedNodeThatReceiptsWaitFor(t *testing.T) {
	for owed := range 2 {
		var out strings.Builder
		Status(&out, &wire.Status{Nodes: []wire.NodeStatus{{ID: 4, Lost: true, Draining: true, OwesPurges: owed}}})
		if strings.Contains(out.String(), "declare-destroyed 4") != (owed > 0) {
			t.Errorf("with %d purges owed:\n%s", owed, &out)
		}
	}
}
