package gateway

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/memory"
)

// A guard keeps web pages away from a gateway that their visitor can reach. A
// page may post to it from another origin, or point its own host name at the
// loopback address and so become the same origin.
type guard struct {
	origins  *http.CrossOriginProtection
	loopback bool
	hosts    []string
}

func newGuard(listening net.Addr, hosts []string) guard {
	address, err := netip.ParseAddrPort(listening.String())
	return guard{http.NewCrossOriginProtection(), err == nil && address.Addr().IsLoopback(), append([]string{"localhost"}, hosts...)}
}

func (g guard) check(r *http.Request) error {
	if g.origins.Check(r) != nil {
		return memory.Errorf(memory.Forbidden, "a browser may not call this gateway from another origin; call it from a server")
	}
	if !g.loopback {
		return nil
	}
	name := (&url.URL{Host: r.Host}).Hostname()
	if _, err := netip.ParseAddr(name); err == nil || name == "" ||
		slices.ContainsFunc(g.hosts, func(host string) bool { return strings.EqualFold(host, name) }) {
		return nil
	}
	return memory.Errorf(memory.Forbidden, "this gateway is on loopback and does not answer to the host %q; call it as localhost, or start it with --allow-host", name)
}
