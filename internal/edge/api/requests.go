package api

import (
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Name identifies a memory. Inside a Batch it has no Owner.
type Name struct {
	Owner     string   `json:"owner,omitzero"`
	Namespace []string `json:"namespace"`
	Key       string   `json:"key"`
}

// A Source names another memory of the same owner.
type Source struct {
	Namespace []string `json:"namespace"`
	Key       string   `json:"key"`
}

// A Basis is a memory that a Put was made from, and the epoch at which it was read.
type Basis struct {
	Namespace []string `json:"namespace"`
	Key       string   `json:"key"`
	Epoch     uint64   `json:"epoch"`
}

// A Lifetime has exactly one field set. One with none passes here, since it is
// the storage node that refuses it.
type Lifetime struct {
	TTLSeconds      *float64   `json:"ttl_seconds,omitzero"`
	ExpiresAt       *time.Time `json:"expires_at,omitzero"`
	KeepUntilErased bool       `json:"keep_until_erased,omitzero"`
}

// TTL returns TTLSeconds as a duration, or 0 if it is not set.
func (l Lifetime) TTL() time.Duration {
	if l.TTLSeconds == nil {
		return 0
	}
	return max(time.Duration(*l.TTLSeconds*float64(time.Second)), time.Microsecond)
}

// Conditions make a write depend on what its caller has read.
type Conditions struct {
	IfRevision *uint64 `json:"if_revision,omitzero"` // 0: the memory must not exist
	IfEpoch    *uint64 `json:"if_epoch,omitzero"`
}

// A Put saves a memory. It is also a line of an import or export.
type Put struct {
	Name
	Value json.RawMessage `json:"value,omitzero"`
	Lifetime
	ExpiresWith []string `json:"expires_with,omitzero"`
	Index       *bool    `json:"index,omitzero"`
	Conditions
	IfOwnerEpoch   *uint64      `json:"if_owner_epoch,omitzero"`
	IfSourcesEpoch *uint64      `json:"if_sources_epoch,omitzero"`
	KeepSources    bool         `json:"keep_sources,omitzero"`
	IfOwnerID      *memory.Hash `json:"if_owner_id,omitzero"`
	BasedOn        []Basis      `json:"based_on,omitzero"`
	Provenance
	// CappedAt is the deadline that a policy gave an exported memory, if that was before its own. An import ignores it.
	CappedAt       *time.Time  `json:"capped_at,omitzero"`
	DerivedFrom    []Source    `json:"derived_from,omitzero"`
	Ancestors      []Source    `json:"ancestors,omitzero"`
	Embedding      []float32   `json:"embedding,omitzero"`
	MoreEmbeddings [][]float32 `json:"more_embeddings,omitzero"`
	EmbeddingModel string      `json:"embedding_model,omitzero"`
	Embed          *bool       `json:"embed,omitzero"` // false: the gateway computes none
}

// Unindexed reports whether the memory is to be left out of search.
func (p *Put) Unindexed() bool { return p.Index != nil && !*p.Index }

// A Touch gives a live memory a new lifetime.
type Touch struct {
	Name
	Lifetime
	Conditions
}

// A Check refuses its Batch unless a memory is live or, if one is given, has a revision.
type Check struct {
	Name
	IfRevision *uint64 `json:"if_revision,omitzero"`
}

// A Get reads one memory.
type Get struct {
	Name
	WithEmbeddings bool     `json:"with_embeddings,omitzero"`
	RefreshTTL     bool     `json:"refresh_ttl,omitzero"`
	ErasedWithin   *float64 `json:"erased_within_seconds,omitzero"`
	ErasedBefore   uint64   `json:"erased_before_epoch,omitzero"`
}

// A Selection is the memories that a List or Search looks at.
type Selection struct {
	Owner          string          `json:"owner,omitzero"`
	Namespace      []string        `json:"namespace,omitzero"`
	Filter         json.RawMessage `json:"filter,omitzero"`
	Limit          *int            `json:"limit,omitzero"`
	WithEmbeddings bool            `json:"with_embeddings,omitzero"`
	RefreshTTL     bool            `json:"refresh_ttl,omitzero"`
}

// A List reads memories, last written first unless it has an Order.
type List struct {
	Selection
	Order  string  `json:"order,omitzero"`
	Start  string  `json:"start,omitzero"`
	End    *string `json:"end,omitzero"`
	Cursor string  `json:"cursor,omitzero"`
	Offset int     `json:"offset,omitzero"`
}

// A Search reads memories, best first.
type Search struct {
	Selection
	Query          string    `json:"query,omitzero"`
	Embedding      []float32 `json:"embedding,omitzero"`
	EmbeddingModel string    `json:"embedding_model,omitzero"`
	Embed          *bool     `json:"embed,omitzero"` // false: the gateway computes none
	Fields         []string  `json:"fields,omitzero"`
	HalfLife       *float64  `json:"half_life_seconds,omitzero"`
	Offset         int       `json:"offset,omitzero"`
}

// Scope is how much an Erase covers.
type Scope string

// The scopes.
const (
	KeyScope       Scope = "key"
	NamespaceScope Scope = "namespace"
	OwnerScope     Scope = "owner"
)

// An Erase makes memories unreadable for good.
type Erase struct {
	Owner     string   `json:"owner,omitzero"`
	Scope     Scope    `json:"scope,omitzero"`
	Namespace []string `json:"namespace,omitzero"`
	Key       *string  `json:"key,omitzero"`
	Part      bool     `json:"part,omitzero"`  // it may take a part of a conversation
	Close     *bool    `json:"close,omitzero"` // only with OwnerScope; true unless it is given

	Reference string `json:"reference,omitzero"` // for the feed of erases
}

// Closes reports whether the erase is to close its owner.
func (e *Erase) Closes() bool { return e.Scope == OwnerScope && (e.Close == nil || *e.Close) }

// A Reopen lets an owner whom an erase has closed be written again.
type Reopen struct {
	Owner string `json:"owner"`
}

// A Batch is an atomic list of operations on one owner's memories.
type Batch struct {
	Owner      string      `json:"owner"`
	Operations []Operation `json:"operations"`
	Guard      *Guard      `json:"guard,omitzero"`
	// IfStoreFloor refuses the batch while older packages may still be served.
	IfStoreFloor uint64 `json:"if_store_floor,omitzero"`
}

// An Operation has exactly one field set.
type Operation struct {
	Get    *Get    `json:"get,omitzero"`
	List   *List   `json:"list,omitzero"`
	Search *Search `json:"search,omitzero"`
	Put    *Put    `json:"put,omitzero"`
	Touch  *Touch  `json:"touch,omitzero"`
	Check  *Check  `json:"check,omitzero"`
	Erase  *Erase  `json:"erase,omitzero"`
}

// Writes reports whether the operation applies in the log.
func (op Operation) Writes() bool {
	return op.Put != nil || op.Touch != nil || op.Check != nil || op.Erase != nil
}

// Renews reports whether the operation is a read that renews what it finds.
func (op Operation) Renews() bool {
	return op.Get != nil && op.Get.RefreshTTL || op.List != nil && op.List.RefreshTTL || op.Search != nil && op.Search.RefreshTTL
}

// ListNamespaces reads the namespaces that hold a live memory.
type ListNamespaces struct {
	Owner    string   `json:"owner"`
	Prefix   []string `json:"prefix,omitzero"`
	Suffix   []string `json:"suffix,omitzero"`
	MaxDepth *int     `json:"max_depth,omitzero"`
	Limit    *int     `json:"limit,omitzero"`
	Cursor   string   `json:"cursor,omitzero"`
	Offset   int      `json:"offset,omitzero"`
}

// ListOwners reads the owners that have a live memory.
type ListOwners struct {
	Prefix string `json:"prefix,omitzero"`
	Limit  *int   `json:"limit,omitzero"`
	Cursor string `json:"cursor,omitzero"`
}

// GetReceipt asks how far an erase has come.
type GetReceipt struct {
	Receipt string `json:"receipt"`
	Erase   *Erase `json:"erase,omitzero"` // that it must be the receipt of
}
