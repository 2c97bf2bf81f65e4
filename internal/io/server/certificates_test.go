package server

import (
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/internal/io/certs"
)

func TestANodeReportsItsOwnGatewayWithoutAConnection(t *testing.T) {
	dir := t.TempDir()
	if _, err := certs.Make(dir, nil); err != nil {
		t.Fatal(err)
	}
	inside, err := certs.Load(filepath.Join(dir, "gateway"))
	if err != nil {
		t.Fatal(err)
	}
	if used := oldestGateway(nil, inside, "alder:7500"); used.GatewayHost != "alder" || used.Gateway != certs.DatesOf(inside.Chain()[0]) {
		t.Errorf("the node reports %+v", used)
	}
	if used := oldestGateway(nil, nil, "alder:7500"); used.GatewayHost != "" {
		t.Errorf("a node without a gateway reports %+v", used)
	}
}
