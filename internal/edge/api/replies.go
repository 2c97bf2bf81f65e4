package api

import (
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Memory is a live record, as a caller decodes it. A gateway writes it from Records.
type Memory struct {
	Name
	Value          json.RawMessage `json:"value"`
	Revision       uint64          `json:"revision"`
	CreatedAt      time.Time       `json:"created_at"`
	UpdatedAt      time.Time       `json:"updated_at"`
	ExpiresAt      *time.Time      `json:"expires_at"`         // nil: until erased
	Index          *bool           `json:"index,omitzero"`     // only ever false
	Score          *float64        `json:"score,omitzero"`     // in a search
	Embedding      []float32       `json:"embedding,omitzero"` // if asked for
	MoreEmbeddings [][]float32     `json:"more_embeddings,omitzero"`
	EmbeddingModel string          `json:"embedding_model,omitzero"`
	Ancestors      []Source        `json:"ancestors,omitzero"`       // likewise, or in a get
	ExpiresWith    []string        `json:"expires_with,omitzero"`    // likewise
	Derived        bool            `json:"derived,omitzero"`         // it has ancestors, which are not shown
	ThreadInDoubt  bool            `json:"thread_in_doubt,omitzero"` // as in client.Memory
	FirstRevision  uint64          `json:"first_revision,omitzero"`  // as in client.Memory
	ForExport      *ForExport      `json:"for_export,omitzero"`      // beside embeddings, from store floor 3 on
}

// Written answers a Put, Touch or Check.
type Written struct {
	Revision  uint64     `json:"revision"`
	ExpiresAt *time.Time `json:"expires_at"`
	Epoch     uint64     `json:"epoch"`
}

// Found answers a Get.
type Found = FoundOf[*Memory]

// FoundOf is Found with any form of a memory.
type FoundOf[M any] struct {
	Memory    M           `json:"memory"`
	Epoch     uint64      `json:"epoch"`
	OwnerID   memory.Hash `json:"owner_id,omitzero"`
	ErasedAgo float64     `json:"owner_erased_seconds_ago,omitzero"`
	Era       uint64      `json:"era,omitzero"`
	LastErase LastErase   `json:"last_erase,omitzero"`

	EpochLowered bool `json:"epoch_lowered,omitzero"` // as in client.GetResult
}

// A LastErase is as in package client.
type LastErase struct {
	Epoch uint64  `json:"epoch"`
	Ago   float64 `json:"seconds_ago"`
}

// A Page answers a List.
type Page = PageOf[[]Memory]

// PageOf is Page with any form of memories.
type PageOf[M any] struct {
	Memories  M           `json:"memories"`
	Cursor    *string     `json:"cursor"` // nil at the end
	Epoch     uint64      `json:"epoch"`
	OwnerID   memory.Hash `json:"owner_id,omitzero"`
	ErasedAgo float64     `json:"owner_erased_seconds_ago,omitzero"`
	Era       uint64      `json:"era,omitzero"`
	Layout    memory.Hash `json:"layout,omitzero"` // beside embeddings; the same in pages that go by the same re-keys
}

// Hits answers a Search.
type Hits = HitsOf[[]Memory]

// HitsOf is Hits with any form of memories.
type HitsOf[M any] struct {
	Memories  M           `json:"memories"`
	Epoch     uint64      `json:"epoch"`
	OwnerID   memory.Hash `json:"owner_id,omitzero"`
	ErasedAgo float64     `json:"owner_erased_seconds_ago,omitzero"`
	Era       uint64      `json:"era,omitzero"`
}

// Erased answers an Erase.
type Erased struct {
	Receipt string      `json:"receipt"`
	Epoch   uint64      `json:"epoch"`
	OwnerID memory.Hash `json:"owner_id,omitzero"`
	Era     uint64      `json:"era,omitzero"`
	Found   *bool       `json:"found,omitzero"`  // nil if that is not known, as in client.EraseResult
	Closed  *bool       `json:"closed,omitzero"` // only of an owner's erase
}

// Missed reports whether the erase is known to have found no live memory.
func (e *Erased) Missed() bool { return e.Found != nil && !*e.Found }

// LeftClosed reports whether the owner is closed after the erase of the owner.
func (e *Erased) LeftClosed() bool { return e.Closed != nil && *e.Closed }

// Results answers a Batch. Each is the reply that its operation gets alone, or the
// Failure of a read beside writes that were applied.
type Results[T any] struct {
	Results []T `json:"results"`
}

// Namespaces answers ListNamespaces.
type Namespaces struct {
	Namespaces [][]string  `json:"namespaces"`
	Cursor     *string     `json:"cursor"` // nil at the end
	Epoch      uint64      `json:"epoch"`
	OwnerID    memory.Hash `json:"owner_id,omitzero"`
	ErasedAgo  float64     `json:"owner_erased_seconds_ago,omitzero"`
	Era        uint64      `json:"era,omitzero"`

	ConfirmsEarlierPages bool `json:"confirms_earlier_pages,omitzero"`
}

// Owners answers ListOwners. A page may be short, or empty, before the end.
type Owners struct {
	Owners []string `json:"owners"`
	Cursor *string  `json:"cursor"` // nil at the end
}

// A Receipt answers GetReceipt.
type Receipt struct {
	State         string         `json:"state"`
	Epoch         uint64         `json:"epoch"`
	ErasedAt      time.Time      `json:"erased_at"`
	PurgedAt      *time.Time     `json:"purged_at"`
	Replicas      []ReplicaPurge `json:"replicas"`
	BackupsUntil  *time.Time     `json:"backups_until"`
	DerivedErased *uint64        `json:"derived_erased"`
}

// A ReplicaPurge is one node's part in a Receipt.
type ReplicaPurge struct {
	Node     uint64     `json:"node"`
	PurgedAt *time.Time `json:"purged_at"`
	Former   bool       `json:"former"`
	Vouched  bool       `json:"vouched"`
}

// Nodes says where a Go client finds the cluster.
type Nodes struct {
	Nodes     []string `json:"nodes"`
	Cluster   string   `json:"cluster"`    // fixed at founding, and kept by a restore; see Origin
	ClusterID string   `json:"cluster_id"` // a restored cluster has its own
}
