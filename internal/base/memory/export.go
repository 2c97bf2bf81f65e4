package memory

import (
	"bytes"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// ForExport is what a copy of a record needs, and other readers do not.
type ForExport struct {
	OwnDeadline Time          // whatever the policies
	Renewal     time.Duration // the lifetime that a renewal gives
	RenewedAt   Time          // zero if it has had no renewal
	ReadAt      Time
	Trail       Trail
}

// Code is the binary form.
func (f *ForExport) Code(c *codec.Coder) {
	codec.Word(c, &f.OwnDeadline)
	codec.Int(c, &f.Renewal)
	codec.Int(c, &f.RenewedAt)
	codec.Word(c, &f.ReadAt)
	f.Trail.Code(c)
}

// A Trail says where a copy has been, so that a cluster knows its own records when
// they come back through others.
type Trail struct {
	// First stands for the record in the cluster where it was last written, if that is another.
	First Hash `json:"first,omitzero"`
	// Clusters are the one that exports it, and then those that its owner has had records from.
	Clusters []Hash `json:"clusters,omitzero"`
	// Pedigree is nil if the content was written below store floor 4, and may have been touched there.
	Pedigree *Pedigree `json:"pedigree,omitzero"`
	// FormerOwners are the other names that re-keys have given its owner, in any cluster that has held it.
	// Only an export at store floor 4 has them.
	FormerOwners []string `json:"former_owners,omitzero"`
	// Layout stands for the exporter and the re-keys whose names the copy has. It needs store floor 5.
	Layout Hash `json:"layout,omitzero"`
}

// WithoutFirstOwner returns a copy that a cluster below store floor 8 can take.
func (t Trail) WithoutFirstOwner() Trail {
	if t.Pedigree != nil && t.Pedigree.FirstOwner {
		t.Pedigree = new(*t.Pedigree)
		t.Pedigree.FirstOwner = false
	}
	return t
}

// A Pedigree says which put made a record's content. Touches, renewals, re-keys and
// imports keep it. The zero Pedigree is that of content whose put is not known.
type Pedigree struct {
	// Record stands for the record that the put went to, under any name. Only store version 4 sets it.
	Record    Hash `json:"record,omitzero"`
	WrittenAt Time `json:"written_at"`
	// Been are the clusters that have held the content, the latest first. A row leaves out its own.
	Been []Hash `json:"been"`
	// Rekeyed says that a re-key has given the content the name that it is exported under. From
	// store version 5 on it is also set if one has touched its owner or its ancestors.
	Rekeyed bool `json:"rekeyed,omitzero"`
	// FirstOwner, beside Rekeyed, says that none has touched its owner. It needs store floor 8.
	FirstOwner bool `json:"first_owner,omitzero"`
	// Imported marks a row that a line has written, from store version 5 on. No line has it.
	Imported bool `json:"-"`
	// Ancestors sums up what a line's ancestors were first called, if its exporter has re-keyed any. Only store version 4 sets it.
	Ancestors Hash `json:"ancestors,omitzero"`
}

// Code is the binary form.
func (p *Pedigree) Code(c *codec.Coder) {
	codec.Int(c, &p.WrittenAt)
	copied := p.Record != Hash{} || len(p.Been) > 0
	summed := p.Ancestors != Hash{}
	if codec.Bools(c, &copied, &summed, &p.Rekeyed, &p.Imported, &p.FirstOwner); copied {
		codec.Fixed(c, p.Record[:])
		CodeClusters(c, &p.Been)
	}
	if summed {
		codec.Fixed(c, p.Ancestors[:])
	}
}

// An OwnerList is the names of one or more owners.
type OwnerList []string

// Code is the binary form.
func (l *OwnerList) Code(c *codec.Coder) {
	for owner := range codec.All(c, (*[]string)(l)) {
		codec.String(c, owner)
	}
	c.Require(len(*l) > 0)
}

// Limits on the former owners of a line, or of an owner.
const (
	MaxFormerOwners     = 1000
	MaxFormerOwnerBytes = 256 << 10 // their names together
)

// FormerOwnersFit reports whether one line may have them all.
func FormerOwnersFit(owners []string) bool {
	size := 0
	for _, owner := range owners {
		size += len(owner)
	}
	return len(owners) <= MaxFormerOwners && size <= MaxFormerOwnerBytes
}

// MaxTrailClusters bounds a Trail's Clusters, and a Pedigree's.
const MaxTrailClusters = 16

// AnyCluster stands for those that are not known, or too many to list.
var AnyCluster Hash

// Code is the binary form.
func (t *Trail) Code(c *codec.Coder) { t.CodeWith(c, new(bool), new(bool)) }

// CodeWith also codes a flag of store version 4, and one of version 5.
func (t *Trail) CodeWith(c *codec.Coder, flag4, flag5 *bool) {
	codec.Fixed(c, t.First[:])
	const withPedigree, withMore = 1 << 6, 1 << 5 // in the count, which store version 3 then refuses
	count, renamed, withLayout := uint64(len(t.Clusters)), len(t.FormerOwners) > 0, t.Layout != Hash{}
	if t.Pedigree != nil {
		count |= withPedigree
	}
	if renamed || *flag4 || withLayout || *flag5 {
		count |= withMore
	}
	codec.Uint(c, &count)
	if codeHashes(c, &t.Clusters, count&^(withPedigree|withMore)); count&withPedigree != 0 {
		if c.Decoding() {
			t.Pedigree = new(Pedigree)
		}
		t.Pedigree.Code(c)
	}
	if count&withMore != 0 {
		if codec.Bools(c, &renamed, flag4, &withLayout, flag5); renamed {
			(*OwnerList)(&t.FormerOwners).Code(c)
		}
		if withLayout {
			codec.Fixed(c, t.Layout[:])
		}
		c.Require((renamed || *flag4 || withLayout || *flag5) && withLayout == (t.Layout != Hash{}))
	}
}

// CodeClusters codes a list as CodeSources does, and for the same reason.
func CodeClusters(c *codec.Coder, clusters *[]Hash) {
	count := uint64(len(*clusters))
	codec.Uint(c, &count)
	codeHashes(c, clusters, count)
}

func codeHashes(c *codec.Coder, clusters *[]Hash, count uint64) {
	c.Require(count <= MaxTrailClusters)
	for i := uint64(0); i < count && !c.Failed(); i++ {
		if c.Decoding() {
			*clusters = append(*clusters, Hash{})
		}
		codec.Fixed(c, (*clusters)[i][:])
	}
}

// OnOneLine returns JSON with spaces for its line breaks. Those lie only between
// tokens, so the meaning is the same.
func OnOneLine(json []byte) []byte {
	line := bytes.Clone(json)
	for i, b := range line {
		if b == '\n' || b == '\r' {
			line[i] = ' '
		}
	}
	return line
}
