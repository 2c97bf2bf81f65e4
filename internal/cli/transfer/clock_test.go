package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/wire"
)

// The nodes' clocks are set back, which leaves the gateway's and the importer's two days ahead.
func TestAnImportThroughAGatewayTwoDaysAhead(t *testing.T) {
	t.Parallel()
	const behind = -48 * time.Hour
	clock := filepath.Join(t.TempDir(), "clock")
	if err := os.WriteFile(clock, []byte(behind.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	slow := dev.Config{NodeArgs: func(wire.NodeID) []string { return []string{"--clock-file=" + clock} }}
	from, to := newSiteWith(t, slow), newSiteWith(t, slow)

	var file strings.Builder
	now := time.Now().Add(behind)
	for key, left := range map[string]time.Duration{"live": time.Hour, "expired": -time.Hour} {
		fmt.Fprintf(&file, `{"owner": "ana", "key": %q, "value": 1, "expires_at": %q}`+"\n", key, now.Add(left).Format(time.RFC3339))
	}
	from.imports(file.String(), Imported{Imported: 1, Expired: 1})
	to.imports(from.export(), Imported{Imported: 1})
	if got := to.contents("ana"); len(got) != 1 || got[0].Key != "live" || got[0].ExpiresAt.Unix() != now.Add(time.Hour).Unix() {
		t.Errorf("ana has %+v", got)
	}
}
