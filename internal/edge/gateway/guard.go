package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A guard keeps web pages away from a gateway that their visitor can reach. A
// page may post to it from another origin, or point its own host name at the
// gateway's address and so become the same origin.
type guard struct {
	origins *http.CrossOriginProtection
	anyHost bool // a page has no key, and gets no certificate for its name
	hosts   []string
	passed  *atomic.Pointer[string] // the latest host, which most calls share
}

func newGuard(options Options) guard {
	machine, _ := os.Hostname() // without it, --allow-host will do
	return guard{http.NewCrossOriginProtection(), options.TLS != "", append([]string{"localhost", machine}, options.AllowHosts...), new(atomic.Pointer[string])}
}

func (g guard) check(r *http.Request) error {
	if g.origins.Check(asItActs(r)) != nil {
		return memory.Errorf(memory.Forbidden, "a browser may not call this gateway from another origin; call it from a server")
	}
	if mayRenewForAPage(r) {
		return memory.Errorf(memory.Forbidden, "this call renews a memory, and may be that of a web page of another origin; send it with a key or a %s header", api.HeaderProcess)
	}
	if passed := g.passed.Load(); g.anyHost || passed != nil && *passed == r.Host {
		return nil
	}
	name := (&url.URL{Host: r.Host}).Hostname()
	if !g.answersTo(name) {
		return memory.Errorf(memory.Forbidden, "this gateway has no TLS and does not answer to the host %q; call it as localhost, or start it with --allow-host", name)
	}
	g.passed.Store(new(r.Host))
	return nil
}

func (g guard) answersTo(name string) bool {
	if name == "" || slices.ContainsFunc(g.hosts, func(host string) bool { return strings.EqualFold(host, name) }) {
		return true
	}
	_, err := netip.ParseAddr(name)
	return err == nil
}

// asItActs shows LangGraph's get as a post. It can renew a memory, and the check of origins lets every GET pass.
func asItActs(r *http.Request) *http.Request {
	if r.URL.Path != api.PathItems {
		return r
	}
	post := *r
	post.Method = http.MethodPost
	return &post
}

// mayRenewForAPage is for plain HTTP to another machine, where a browser does not say where a GET comes from.
// A page cannot hide that a browser sends it, add a header of ours, or name another origin as its Referer.
func mayRenewForAPage(r *http.Request) bool {
	if r.URL.Path != api.PathItems || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false
	}
	renews, _ := strconv.ParseBool(r.URL.Query().Get("refresh_ttl"))
	byBrowser := strings.HasPrefix(r.UserAgent(), "Mozilla/") && r.Header["Accept-Language"] != nil // PowerShell sends only the first
	originChecked := r.Header.Get("Sec-Fetch-Site") != "" || r.Header.Get("Origin") != ""
	page, err := url.Parse(r.Referer())
	ownPage := err == nil && page.Host != "" && page.Host == r.Host
	return renews && byBrowser && !originChecked && !ownPage && keyOf(r) == "" && r.Header.Get(api.HeaderProcess) == ""
}
