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
	// Owners are those of the confined key that brought it, from store floor 6.
	Owners Owners `json:"owners,omitzero"`
	// LostSource says that it has Owners, and no longer names a source that may have renamed them out of another tenant.
	LostSource bool `json:"lost_source,omitzero"`
}

// SparesOthers reports whether other Owners' lines with their first names pass it, though it names no source.
func (m Mark) SparesOthers() bool {
	return m.Owners != Owners{} && m.Cluster == memory.AnyCluster && !m.LostSource
}

func (m Mark) withoutSource() Mark {
	return Mark{Until: m.Until, Owners: m.Owners, LostSource: m.Owners != Owners{} && !m.FirstNamed && !m.SparesOthers()}
}

// Owners stands for those whose names begin alike, without holding a name. The zero Owners are all.
type Owners struct {
	Bytes int         `json:"bytes"` // one more than a name has, for just that owner
	Hash  memory.Hash `json:"hash"`
}

// OwnersLike returns those who share so many bytes with an owner.
func OwnersLike(hasher memory.Hasher, owner string, bytes int) Owners {
	if bytes <= 0 {
		return Owners{}
	}
	ended := owner + "\xff" // which no name has
	return Owners{bytes, hasher.Text("owners " + ended[:min(bytes, len(ended))])}
}

// covers reports whether the mark keeps out every line that another does.
func (m Mark) covers(other Mark) bool {
	return m.Until >= other.Until && (!m.FirstNamed || other.FirstNamed) && (m.Owners == Owners{} || m.Owners == other.Owners) &&
		(m.Series == memory.Hash{} || m.Series == other.Series) && (m.Cluster == memory.AnyCluster || m.Cluster == other.Cluster) &&
		(!m.SparesOthers() || other.SparesOthers() || other.FirstNamed)
}

// Marks are never changed in place. The one that was raised last comes last.
type Marks []Mark

// MaxMarks bounds what the control group and each shard keep.
const MaxMarks = 128

// Cover reports whether a mark would add nothing.
func (ms Marks) Cover(m Mark) bool {
	return slices.ContainsFunc(ms, func(have Mark) bool { return have.covers(m) })
}

// Latest returns the time up to which any of them goes, or zero.
func (ms Marks) Latest() (until memory.Time) {
	for _, m := range ms {
		until = max(until, m.Until)
	}
	return until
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

// With returns marks that cover these and some more. To stay within MaxMarks, the older half of the Owners with the most
// lose their series or, if that is not enough, their cluster. At last the older half of all lose their Owners. So they keep out more, and never less.
func (ms Marks) With(more ...Mark) Marks {
	for _, m := range more {
		if ms = ms.with(m); len(ms) > MaxMarks {
			ms = ms.widened(ms.olderOfBusiest(), func(m Mark) Mark {
				m.Series = memory.Hash{}
				return m
			})
		}
		if len(ms) > MaxMarks {
			ms = ms.widened(ms.olderOfBusiest(), Mark.withoutSource)
		}
		if len(ms) > MaxMarks {
			ms = ms.widened(ms[:len(ms)/2], func(m Mark) Mark { return Mark{Until: m.Until} })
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

// olderOfBusiest returns at least two marks of the same Owners, or none.
func (ms Marks) olderOfBusiest() (most Marks) {
	byOwners := map[Owners]Marks{}
	for _, m := range ms {
		if byOwners[m.Owners] = append(byOwners[m.Owners], m); len(byOwners[m.Owners]) > max(len(most), 1) {
			most = byOwners[m.Owners]
		}
	}
	return most[:max(len(most)/2, min(len(most), 2))]
}

func (ms Marks) widened(some Marks, widen func(Mark) Mark) (fewer Marks) {
	for _, m := range ms {
		if slices.Contains(some, m) {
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
