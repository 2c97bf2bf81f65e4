package shard

import "github.com/lanternway/lethe/internal/base/memory"

var errOldKeys = memory.Errorf(memory.Unavailable, "the node has yet to hear of the latest change of API keys")

// AdmitKeys refuses a request that was let in by an older revision of the API
// keys than the log has. So a node that has missed a revocation serves nobody.
func (s *State) AdmitKeys(revision uint64) *memory.Error {
	if s.Founded() && revision < s.rules.Keys {
		return errOldKeys
	}
	return nil
}

func (st *step) fenceKeys(revision *uint64) error {
	return st.amend(func(r *rules) { r.Keys = max(r.Keys, *revision) })
}
