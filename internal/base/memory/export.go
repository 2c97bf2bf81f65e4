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
}

// MaxTrailClusters bounds a Trail's Clusters.
const MaxTrailClusters = 16

// AnyCluster stands for those that are not known, or too many to list.
var AnyCluster Hash

// Code is the binary form.
func (t *Trail) Code(c *codec.Coder) {
	codec.Fixed(c, t.First[:])
	CodeClusters(c, &t.Clusters)
}

// CodeClusters codes a list as CodeSources does, and for the same reason.
func CodeClusters(c *codec.Coder, clusters *[]Hash) {
	count := uint64(len(*clusters))
	codec.Uint(c, &count)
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
