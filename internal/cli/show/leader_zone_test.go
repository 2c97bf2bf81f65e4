package show

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

// A zone leads nothing while it is out, or once its nodes are removed.
func TestTheStatusSaysHowMuchTheLeaderZoneLeads(t *testing.T) {
	status := &wire.Status{
		Nodes:  []wire.NodeStatus{{ID: 1, Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}, {ID: 4, Zone: "c"}},
		Shards: []wire.ShardStatus{{Leader: 1}, {Leader: 2}, {Leader: 3}, {}},
	}
	for zone, want := range map[string]string{"a": "is a, and leads 2 of 4 shards.", "c": "is c, and leads 0 of 4 shards."} {
		var out strings.Builder
		status.LeaderZone = zone
		if Status(&out, status); !strings.Contains(out.String(), want) {
			t.Errorf("the status lacks %q:\n%s", want, &out)
		}
	}
}
