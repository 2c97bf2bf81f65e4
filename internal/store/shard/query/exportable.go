package query

import "github.com/lanternway/lethe/internal/base/memory"

var errAwaitsProof = memory.Errorf(memory.Unavailable,
	"the shard is still mending this owner's threads from store floor 5; end any open re-key, and export again shortly")

// checkExportable refuses the export of a record that shares a lifetime but shows none, since its copy would expire alone.
func (r *reading) checkExportable(h *hit, shown *memory.Namespace) *memory.Error {
	if !r.view.Proven || h.ExpiresWith() == nil || !r.view.Threads().Rekeyed() {
		return nil
	}
	if r.threads.Began != 0 && r.threads.Changes(h.Live) {
		return errAwaitsProof
	}
	if shown != nil {
		return nil
	}
	if thread, has := h.Thread(); has {
		return memory.Errorf(memory.Conflict, "a re-key below store floor 6 has left the thread %s in parts with different deadlines; "+
			"touch one of its records, and export again", thread)
	}
	return memory.Errorf(memory.Conflict, "after a re-key below store floor 6, nothing shows which thread the record %q of %s is in; "+
		"put it again, with the expires_with that it is to have or with none, like all that a list shows with thread_in_doubt, and export again",
		h.name.Key, h.name.Namespace)
}
