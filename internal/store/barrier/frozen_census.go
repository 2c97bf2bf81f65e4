package barrier

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// A Census is the steps that a policy of store version 3 takes to have retired a namespace.
// Finding them can take exponential time.
type Census struct {
	Namespace memory.Namespace `json:"namespace"`
	Commits   int              `json:"commits"`
	Steps     []int            `json:"steps,omitempty"`
}

// Censuses returns those that the policies rest on.
func (r *Rules) Censuses() (all []Census) {
	for i := range r.policies {
		all = append(all, r.policies[i].censuses...)
	}
	for i := range r.ended {
		all = append(all, r.ended[i].censuses...)
	}
	return all
}

// Recall spares WithPolicies the censuses that have been taken before.
func (n *Names) Recall(censuses []Census) {
	for _, c := range censuses {
		n.retirements.Store(binding{ns: c.Namespace, commits: c.Commits}, rekey.Retirements{ForAll: c.Steps})
	}
}

// A binding is all that a namespace's retirements depend on, since no commit is taken back.
type binding struct {
	ns      memory.Namespace
	commits int
	proved  bool
}

// coverInVersion4 works out the meaning of a policy of store version 3 or 4, so its answers must not change.
func (p *compiledPolicy) coverInVersion4(names *Names, h *rekey.History, ns memory.Namespace) rekey.Cover {
	key := binding{ns, min(p.Commits, len(h.Lasting().Past())), p.Proved}
	retirements, known := names.retirements.Load(key)
	if !known {
		if p.Proved {
			retirements = h.Retirements(ns, key.commits)
		} else {
			retirements = h.RetirementsByCensus(ns, key.commits)
		}
		names.retirements.Store(key, retirements)
	}
	past := retirements.(rekey.Retirements)
	if !p.Proved && key.commits > 0 {
		p.censuses = append(p.censuses, Census{ns, key.commits, past.ForAll})
	}
	return h.CoverInVersion4(ns, p.Commits, past)
}
