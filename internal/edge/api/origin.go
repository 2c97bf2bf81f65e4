package api

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Provenance makes a Put a copy of an earlier write, as the lines of an export
// are. The shard saves it only if that revives nothing and undoes no later write.
type Provenance struct {
	CreatedAt      *time.Time `json:"created_at,omitzero"`
	UpdatedAt      *time.Time `json:"updated_at,omitzero"`
	RenewedAt      *time.Time `json:"renewed_at,omitzero"`
	RenewalSeconds *float64   `json:"renewal_seconds,omitzero"` // if not from updated_at to expires_at
	ExportedAt     *time.Time `json:"exported_at,omitzero"`
	Origin         *Origin    `json:"origin,omitzero"`
}

// Copies reports whether any of it is given.
func (p *Provenance) Copies() bool { return *p != Provenance{} }

func (p *Provenance) check() *memory.Error {
	switch {
	case p.UpdatedAt == nil && (cmp.Or(p.CreatedAt, p.RenewedAt, p.ExportedAt) != nil || p.RenewalSeconds != nil):
		return invalid("created_at, renewed_at, renewal_seconds and exported_at go with updated_at; give that too, or leave them out")
	case p.RenewalSeconds != nil && !(*p.RenewalSeconds > 0):
		return invalid("renewal_seconds must be more than 0")
	}
	return nil
}

// Renewal returns RenewalSeconds as a duration, or 0 if it is not set.
func (p *Provenance) Renewal() time.Duration {
	const longest = time.Duration(1<<63 - 1)
	if p.RenewalSeconds != nil && *p.RenewalSeconds >= longest.Seconds() {
		return longest
	}
	return Lifetime{TTLSeconds: p.RenewalSeconds}.TTL()
}

// An Origin ties a line of an export to the record that it was read from.
type Origin struct {
	Record   memory.Hash `json:"record"` // of the cluster and the name
	Revision uint64      `json:"revision"`
	memory.Trail
}

func recordID(cluster string, n Name) memory.Hash {
	return wire.RecordID(cluster, memory.Name{Owner: n.Owner, Namespace: memory.NewNamespace(n.Namespace...), Key: n.Key})
}

// ForExport is what a copy of a Memory needs, and other readers do not.
type ForExport struct {
	ExpiresAt      *time.Time `json:"expires_at"` // its own, whatever the policies; nil: until erased
	RenewalSeconds float64    `json:"renewal_seconds,omitzero"`
	RenewedAt      *time.Time `json:"renewed_at,omitzero"`
	ReadAt         time.Time  `json:"read_at"`
	memory.Trail
}

// LineOf returns the line of a memory that was listed with its embeddings, in the cluster that Nodes names.
func LineOf(cluster string, m *Memory) *Put {
	line := &Put{
		Name: m.Name, Value: m.Value, Index: m.Index, Embedding: m.Embedding, MoreEmbeddings: m.MoreEmbeddings, EmbeddingModel: m.EmbeddingModel, Ancestors: m.Ancestors,
		ExpiresWith: m.ExpiresWith, Provenance: Provenance{Origin: &Origin{Record: recordID(cluster, m.Name), Revision: m.Revision}},
	}
	own := m.ForExport
	line.ExpiresAt, line.CreatedAt, line.UpdatedAt, line.RenewedAt, line.ExportedAt = own.ExpiresAt, &m.CreatedAt, &m.UpdatedAt, own.RenewedAt, &own.ReadAt
	line.Origin.Trail = own.Trail
	if own.RenewalSeconds > 0 && own.ExpiresAt != nil && own.RenewalSeconds != own.ExpiresAt.Sub(m.UpdatedAt).Seconds() {
		line.RenewalSeconds = &own.RenewalSeconds
	}
	// A line without a layout is from store floor 4, and must be one that that version reads.
	if own.Layout != (memory.Hash{}) && m.ExpiresAt != nil && (own.ExpiresAt == nil || m.ExpiresAt.Before(*own.ExpiresAt)) {
		line.CappedAt = m.ExpiresAt
	}
	line.KeepUntilErased = line.ExpiresAt == nil
	return line
}

// An Import is some of one owner's lines, which have no Owner of their own.
type Import struct {
	Owner string `json:"owner"`
	Lines []Put  `json:"lines"`
	// As in client.Line.
	File      string `json:"file,omitzero"`
	SameNames bool   `json:"same_names,omitzero"`
	MayRevive bool   `json:"may_revive,omitzero"`
	After     string `json:"after,omitzero"`
}

// A RawImport is an Import as its sender has it.
type RawImport struct {
	Owner     string            `json:"owner"`
	Lines     []json.RawMessage `json:"lines"`
	File      string            `json:"file,omitzero"`
	SameNames bool              `json:"same_names,omitzero"`
	MayRevive bool              `json:"may_revive,omitzero"`
	After     string            `json:"after,omitzero"`
}

func (im *Import) check() *memory.Error {
	if len(im.Lines) == 0 {
		return invalid("lines is missing or empty")
	}
	for i := range im.Lines {
		err := im.Lines[i].check()
		if owner := im.Lines[i].Owner; owner != "" && owner != im.Owner {
			err = invalid("its owner is not the import's; send one import for each owner")
		}
		if err != nil {
			return wire.InOp(err, i, len(im.Lines))
		}
	}
	return wire.CheckOpCount(len(im.Lines))
}

// Judged is what became of one line of an Import.
type Judged struct {
	Verdict  wire.Verdict `json:"verdict"`
	Revision uint64       `json:"revision,omitzero"` // if it was saved, or is unchanged
}
