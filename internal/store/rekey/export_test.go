package rekey

import "github.com/lanternway/lethe/internal/base/memory"

// TenantsBothWays returns what a whole census finds in a namespace, and what one that skips steps does.
func (h *History) TenantsBothWays(owner string, ns memory.Namespace) (whole, short []memory.Name) {
	anyKey := memory.Name{Owner: owner, Namespace: ns, Key: anyText}
	whole, _, _ = newCensus(chain{steps: h.all}).tenants(anyKey, noRelease)
	c := newCensus(chain{steps: h.all})
	c.nestings = freshNestings(h.all)
	short, _, _ = c.tenantsFrom(c.lastNestingAt(anyKey), anyKey, noRelease)
	return whole, short
}
