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
