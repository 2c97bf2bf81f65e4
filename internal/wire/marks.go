package wire

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Mark says that this cluster may have taken, from one series of exported files, content
// which has been in some other cluster and was put by some time.
type Mark struct {
	Series  memory.Hash `json:"series,omitzero"`  // zero if that is not known
	Cluster memory.Hash `json:"cluster,omitzero"` // or memory.AnyCluster
	// FirstNamed says that all of that content still had the name which it was put under.
	FirstNamed bool        `json:"first_named,omitzero"`
	Until      memory.Time `json:"until"`
}

// covers reports whether the mark keeps out every line that another does.
func (m Mark) covers(other Mark) bool {
	return m.Until >= other.Until && (!m.FirstNamed || other.FirstNamed) &&
		(m.Series == memory.Hash{} || m.Series == other.Series) && (m.Cluster == memory.AnyCluster || m.Cluster == other.Cluster)
}

// Marks are never changed in place. The one that was raised last comes last.
type Marks []Mark

// MaxMarks bounds what the control group and each shard keep.
const MaxMarks = 128

// Cover reports whether a mark would add nothing.
func (ms Marks) Cover(m Mark) bool {
	return slices.ContainsFunc(ms, func(have Mark) bool { return have.covers(m) })
}

// Beyond returns the marks that some others do not cover.
func (ms Marks) Beyond(others Marks) (news Marks) {
	for _, m := range ms {
		if !others.Cover(m) {
			news = append(news, m)
		}
	}
	return news
}

// With returns marks that cover these and some more. To stay within MaxMarks the older half
// lose their series or, if that is not enough, their cluster. So they keep out more, and never less.
func (ms Marks) With(more ...Mark) Marks {
	for _, m := range more {
		if ms = ms.with(m); len(ms) > MaxMarks {
			ms = ms.widened(func(m Mark) Mark { return Mark{Cluster: m.Cluster, FirstNamed: m.FirstNamed, Until: m.Until} })
		}
		if len(ms) > MaxMarks {
			ms = ms.widened(func(m Mark) Mark { return Mark{Until: m.Until} })
		}
	}
	return ms
}

func (ms Marks) with(m Mark) Marks {
	if ms.Cover(m) {
		return ms
	}
	return append(slices.DeleteFunc(slices.Clone(ms), m.covers), m)
}

func (ms Marks) widened(widen func(Mark) Mark) (fewer Marks) {
	for i, m := range ms {
		if i < len(ms)/2 {
			m = widen(m)
		}
		fewer = fewer.with(m)
	}
	return fewer
}

// A MarksOrder is the whole cluster's marks. A source may rename an owner, whose lines then go to
// another shard. So a mark lets lines in only once every shard, and the backup target, has it.
type MarksOrder struct {
	Revision uint64 `json:"revision"`          // rises with each change
	Settled  Marks  `json:"settled,omitempty"` // every shard has reported these
	Next     Marks  `json:"next,omitempty"`    // cover them, and take their place once every shard has reported this revision
}

// All returns marks that cover all that have been ordered.
func (o *MarksOrder) All() Marks {
	if o.Next != nil {
		return o.Next
	}
	return o.Settled
}
