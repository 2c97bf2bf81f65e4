package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	formerCertificate  = wire.CertificateDates{From: dawn.Add(-2 * time.Hour), Until: dawn.Add(1000 * time.Hour)}
	renewedCertificate = wire.CertificateDates{From: dawn.Add(-time.Hour), Until: dawn.Add(1001 * time.Hour)}
)

// withCertificates returns a cluster whose nodes use the renewed certificate, unless the map gives them others.
func withCertificates(t *testing.T, binary memory.Version) (*cluster, map[wire.NodeID]wire.NodeCertificates) {
	inUse := map[wire.NodeID]wire.NodeCertificates{}
	c := newClusterWith(t, func(cfg *node.Config) {
		id := cfg.ID
		cfg.Certificates = func() wire.NodeCertificates {
			if used, given := inUse[id]; given {
				return used
			}
			return wire.NodeCertificates{Own: renewedCertificate}
		}
	}, binary, binary, binary)
	return c, inUse
}

// barFormer returns the leader's refusal, or "".
func (c *cluster) barFormer(evict bool) (refusal string) {
	c.wait(5 * time.Second)
	call := wire.Call{Cluster: c.id, Verb: wire.RaiseCertificateFloor, CertificateFloor: renewedCertificate.From, Evict: evict}
	for _, m := range c.members {
		if m.node == nil {
			continue
		}
		if err := ask[wire.Reply](m, wire.ControlFrame, call).Err; err == nil {
			return ""
		} else if err.Code != wire.NotLeader {
			refusal = err.Message
		}
	}
	return refusal
}

func TestACertificateFloorBarsNoneThatIsInUse(t *testing.T) {
	type inUse = map[wire.NodeID]wire.NodeCertificates
	for name, test := range map[string]struct {
		scene     func(*cluster, inUse)
		says      string
		evictable bool
	}{
		"a node": {func(_ *cluster, used inUse) { used[3] = wire.NodeCertificates{Own: formerCertificate} }, "node 3 still uses", false},
		"a gateway": {func(_ *cluster, used inUse) {
			used[2] = wire.NodeCertificates{Own: renewedCertificate, Gateway: formerCertificate, GatewayHost: "edge"}
		}, "a gateway on edge still uses", true},
		"a node that is down": {func(c *cluster, _ inUse) { c.members[2].kill() }, "node 3 is down", true},
	} {
		t.Run(name, func(t *testing.T) {
			c, used := withCertificates(t, memory.StoreVersion)
			test.scene(c, used)
			if refusal := c.barFormer(false); !strings.Contains(refusal, test.says) || c.status().Certificates.Floor != 0 {
				t.Fatalf("the refusal is %q", refusal)
			}
			if refusal := c.barFormer(true); (refusal == "") != test.evictable {
				t.Errorf("with evict, the refusal is %q", refusal)
			}
		})
	}
}

func TestACertificateFloorNeedsTLSAndStoreFloor7(t *testing.T) {
	if refusal := newCluster(t, 3).barFormer(true); !strings.Contains(refusal, "--tls") {
		t.Errorf("without TLS, the refusal is %q", refusal)
	}
	c, _ := withCertificates(t, memory.CertificateFloors-1)
	if refusal := c.barFormer(true); !strings.Contains(refusal, "needs store floor 7") {
		t.Errorf("at the floor before, the refusal is %q", refusal)
	}
}

func TestANodeReportsOnlyACertificateFloorThatItHasSynced(t *testing.T) {
	c, _ := withCertificates(t, memory.StoreVersion)
	c.wait(5 * time.Second)
	slow := c.members[2]
	slow.stalls = func() bool { return true }
	if refusal := c.barFormer(false); refusal != "" {
		t.Fatal(refusal)
	}
	hasIt := func() bool {
		used := c.status().Nodes[2].Certificates
		return used != nil && used.Floor == renewedCertificate.From
	}
	if c.wait(time.Second); slow.node.CertificateFloor() == 0 || hasIt() {
		t.Fatalf("its disk has stalled, and it knows the floor %v, and reports %+v", slow.node.CertificateFloor(), c.status().Nodes[2].Certificates)
	}
	slow.crash()
	slow.start()
	c.until("it has the floor", hasIt)
	for _, m := range c.members {
		m.crash()
	}
	if slow.start(); slow.node.CertificateFloor() != renewedCertificate.From {
		t.Error("a power loss has taken the floor back")
	}
}

func TestACertificateFloorNeverFalls(t *testing.T) {
	c, _ := withCertificates(t, memory.StoreVersion)
	if refusal := c.barFormer(false) + c.barFormer(false); refusal != "" {
		t.Fatal(refusal)
	}
	for _, m := range c.members {
		lower := wire.Call{Cluster: c.id, Verb: wire.RaiseCertificateFloor, CertificateFloor: formerCertificate.From, Evict: true}
		if ask[wire.Reply](m, wire.ControlFrame, lower).Err == nil || c.status().Certificates.Floor != renewedCertificate.From {
			t.Error("a lower floor is taken")
		}
	}
}
