package wire

import "github.com/lanternway/lethe/internal/base/memory"

// RestoreAnswers are what the operator says about a lost cluster, where its target cannot tell.
// They need store floor 7.
type RestoreAnswers struct {
	// LostAt is when the cluster was lost, or last reached its target.
	LostAt memory.Time `json:"lost_at,omitzero"`
	// EarlyEnds is how many changes may end a memory early, since store floor 5 did not note what undid them.
	EarlyEnds uint64 `json:"accept_early_ends,omitzero"`
	// Follows and Stays name policies of store version 1 or 2, which were set before the re-keys or after them.
	Follows []memory.Namespace `json:"policy_follows,omitempty"`
	Stays   []memory.Namespace `json:"policy_stays,omitempty"`
}

// IsZero reports whether there is no answer.
func (a RestoreAnswers) IsZero() bool {
	return a.LostAt == 0 && a.EarlyEnds == 0 && len(a.Follows)+len(a.Stays) == 0
}

// ErrAnswersNeedFloor refuses answers in a cluster whose restore would ignore them.
var ErrAnswersNeedFloor = memory.Errorf(memory.NeedsFloor,
	"below store floor %d a restore asks nothing, and takes no answers; restore into a new cluster of this binary, or raise the floor", memory.RestoresAsk)
