package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// Shortened returns a revision after which no write has brought a record's deadline forward.
// Without it, a reader who has noted the deadlines could miss a record that was replaced by one
// which has since expired.
func (o *Owner) Shortened() uint64 {
	if !o.Plain {
		return o.state.Revision
	}
	return o.state.Shortened
}

// End deletes a live row whose lifetime a write has cut down to nothing. No row and no epoch tells of that,
// so from store version 5 on it takes a revision, as any other write does that shortens a lifetime.
func (o *Owner) End(row *Row) {
	o.observeEnded(row)
	if o.Delete(row, Expired); o.Plain {
		o.state.Shortened = o.takeRevision()
	}
}

// moveDeadline notes that the latest write has replaced one deadline by another.
func (o *Owner) moveDeadline(from, to memory.Time) {
	if to < from && o.Plain {
		o.state.Shortened = o.state.Revision
	}
}

// CutAt is when the record's deadline, or its thread's, was last brought forward, or zero. Backups
// from before then need evidence of each extension. Store version 5 keeps no such time.
func (l Live) CutAt() memory.Time { return l.row.cutAt }

// SharedCutAt is CutAt for a shared lifetime, and for any record that has joined it.
func (o *Owner) SharedCutAt(origin memory.Namespace) memory.Time { return o.lifetime(origin).cutAt }

// deadlineOnceListed is a new row's own, unless it is a copy from before the last renewal of the thread that it joins.
func (o *Owner) deadlineOnceListed(row *Row) memory.Time {
	if row.sharing != nil {
		if s := o.lifetime(row.sharing.origin); s.deadline > o.Now && row.refreshedAt() < s.renewal.At {
			return s.deadline
		}
	}
	return row.deadline
}
