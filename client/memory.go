package client

import (
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// A Memory is a live record. Its strings and Value share one buffer with the
// rest of the reply.
type Memory struct {
	Owner     string
	Namespace []string // never nil
	Key       string
	Value     json.RawMessage // byte for byte as it was put
	Revision  uint64
	CreatedAt time.Time
	UpdatedAt time.Time
	Expiry
	Unindexed      bool        // left out of search
	Embedding      []float32   // only if the read asked for it
	MoreEmbeddings [][]float32 // likewise
	EmbeddingModel string      // likewise, if the put named it
	Score          float64     // only in search results
	Ancestors      []Source    // all that it is derived from; in a get, and beside embeddings
	Derived        bool        // it has ancestors, which the read does not show
	FirstRevision  uint64      // in a list or a get, the one that it began with; may be zero if that is its Revision
	ExpiresWith    []string    // the namespace whose lifetime it shares, or nil; shown like Ancestors
	ThreadInDoubt  bool        // nothing shows which thread it is in, so it must be put again
	ForExport      *ForExport  // beside embeddings, from store floor 3 on
}

// An Expiry is a record's deadline as the store reports it. Exactly one field is set.
type Expiry struct {
	ExpiresAt   time.Time
	UntilErased bool
}

// A Lifetime says when a record expires. Set exactly one field: the zero
// Lifetime is refused with ErrExpiryRequired.
type Lifetime struct {
	TTL         time.Duration // counted from the write, on the cluster's clock
	ExpiresAt   time.Time
	UntilErased bool
}

// Validity says how long the results of a read may be handed on. An erase is
// acknowledged only after every validity granted before it has run out.
//
// The client checks it last thing before it returns. A program that does more
// work before it passes the data on, as a gateway does, checks Lapsed again and
// reads again if it has.
type Validity struct {
	Granted time.Duration // counted from the read's send
	until   time.Duration // on host.Elapsed
}

// Remaining returns the time left, on a clock that counts pauses. It is zero or
// negative once the results have lapsed.
func (v Validity) Remaining() time.Duration { return v.until - host.Elapsed() }

// Lapsed reports whether the results may since have been erased.
func (v Validity) Lapsed() bool { return v.Remaining() <= 0 }

// An OwnerID says whose epoch a read has returned. It is the same under all the
// names that re-keys give an owner, outlasts their erase, and holds no name.
type OwnerID = memory.Hash

// A GetRequest reads one record.
type GetRequest struct {
	Owner         string
	Namespace     []string
	Key           string
	WithEmbedding bool
	// RefreshTTL gives each record that is returned the lifetime of its last write anew,
	// and restarts a policy's count. Its revision and its place in lists stay. It takes
	// a key that may write.
	RefreshTTL bool
	// ErasedWithin asks for the LastErase, if that was at most so long ago. No batch takes it.
	ErasedWithin time.Duration
	ErasedBefore uint64 // unless 0, the LastErase is one with a lower epoch
}

// A LastErase is the latest erase of a name's key, of a namespace that holds it, or of its owner.
type LastErase struct {
	Epoch uint64        // that it raised the owner to, or zero if there was none
	Ago   time.Duration // at least
}

// A GetResult answers a GetRequest.
type GetResult struct {
	Memory   *Memory // nil if there is none
	Epoch    uint64  // the owner's; see PutRequest.IfEpoch
	Validity Validity
	OwnerID  OwnerID
	// OwnerErasedAgo is at least how long before this read the whole owner was last erased.
	// It is zero if they never were.
	OwnerErasedAgo time.Duration
	// Era grows whenever a re-key of records begins or ends; see Guard.
	Era       uint64
	LastErase LastErase // if asked for
	// EpochLowered says that the owner has had erases beyond Epoch, which wait for the backup target.
	EpochLowered bool
}

// A ListRequest reads an owner's records.
type ListRequest struct {
	Owner          string
	Namespace      []string        // covers the namespaces below it; empty is all
	Filter         json.RawMessage // conditions on fields of the value
	Limit          int             // 20 if zero; at most MaxLimit
	Cursor         string          // from the previous page
	Offset         int             // records to pass over; a Cursor costs less
	WithEmbeddings bool
	RefreshTTL     bool // as in GetRequest
	Order          Order
	Start, End     string // with an order by key, in either direction: Start <= key < End; an empty one is no bound
}

// A ListResult is one page.
type ListResult struct {
	Memories []Memory // never nil
	Cursor   string   // empty at the end; a page may be short without being the last
	Epoch    uint64
	Validity Validity
	OwnerID  OwnerID
	Layout   [16]byte // beside embeddings; pages that differ in it go by other re-keys, and must not be mixed in one copy

	OwnerErasedAgo time.Duration // as in GetResult
	Era            uint64        // likewise
}

// A SearchRequest ranks an owner's records by their words, by the cosine
// similarity of their embeddings or, given both, by a fusion of the two.
type SearchRequest struct {
	Owner          string
	Embedding      []float32
	EmbeddingModel string        // if set, the search is refused if it selects a record whose put named another
	Query          string        // text, looked for in the strings and numbers of values
	Fields         []string      // keeps the Query to these, with dots for nested ones
	HalfLife       time.Duration // halves a score for each such span of age
	Namespace      []string
	Filter         json.RawMessage
	Limit          int // 10 if zero; at most MaxLimit
	Offset         int
	WithEmbeddings bool
	RefreshTTL     bool // as in GetRequest
}

// A SearchResult has the best match first.
type SearchResult struct {
	Memories []Memory // never nil
	Epoch    uint64
	Validity Validity
	OwnerID  OwnerID

	OwnerErasedAgo time.Duration // as in GetResult
	Era            uint64        // likewise
}

// A NamespacesRequest lists the namespaces in which an owner has a live record.
type NamespacesRequest struct {
	Owner          string
	Prefix, Suffix []string // the label "*" matches any one label
	MaxDepth       int      // cuts longer namespaces short; no limit if zero
	Limit          int      // 100 if zero; at most MaxLimit
	Cursor         string   // from the previous page
	Offset         int      // namespaces to pass over; unlike a Cursor, it shifts as others come and go
}

// A NamespacesResult is sorted by labels.
type NamespacesResult struct {
	Namespaces [][]string // never nil
	Cursor     string     // empty at the end; the last page may be empty
	Epoch      uint64
	Validity   Validity
	OwnerID    OwnerID

	OwnerErasedAgo time.Duration // as in GetResult
	Era            uint64        // likewise

	// ConfirmsEarlierPages says that the Validity holds for all pages that led to this one by their cursors.
	ConfirmsEarlierPages bool
}

// An OwnersRequest lists the owners that have a live record, in no useful order.
type OwnersRequest struct {
	Limit  int    // 100 if zero; at most MaxLimit
	Cursor string // from the previous page
	// Prefix narrows it to those whose name begins so, in either layout of an open re-key.
	// A page gets Conflict if a re-key may have renamed owners into or out of it since the page before.
	Prefix string
}

// An OwnersResult is one page.
type OwnersResult struct {
	Owners   []string // never nil
	Cursor   string   // empty at the end; without a Prefix, only the last page may be empty
	Validity Validity
}

// A PutRequest replaces a whole record.
type PutRequest struct {
	Owner     string
	Namespace []string
	Key       string
	Value     json.RawMessage
	Lifetime  Lifetime
	Embedding []float32
	// MoreEmbeddings have the dimensions of Embedding. A search scores the record by the best of all.
	MoreEmbeddings [][]float32
	EmbeddingModel string // the name of their model
	Unindexed      bool   // leaves the record out of search

	// ExpiresWith, unless nil, is the Namespace or its first labels. All records that are put with the same
	// one share a lifetime, and each put, touch or renewal of one gives them all its own.
	ExpiresWith []string

	// DerivedFrom names the live records that this one came from. An erase that
	// covers any of them, or of their own sources, covers this one too. A source that
	// is not live gets ErrNotFound.
	DerivedFrom []Source
	// Ancestors is for copying a Memory. They need not be live, and bring no others.
	Ancestors []Source
	// KeepSources keeps the ancestors of the record that this one replaces, if there is one.
	KeepSources bool

	// IfRevision refuses the write with ErrRevisionMismatch unless the record
	// has this revision. Zero means that it must not exist.
	IfRevision *uint64
	// IfEpoch refuses the write with ErrStaleEpoch if anything of the owner's
	// has been erased since the read that returned this epoch.
	IfEpoch *uint64
	// IfOwnerEpoch is IfEpoch for erases of the whole owner alone.
	IfOwnerEpoch *uint64
	// IfSourcesEpoch is for a changed copy of a record that was read at this epoch. The
	// put is refused with ErrStaleEpoch if the record is gone or has been saved anew, and
	// an erase since has taken any derived record.
	IfSourcesEpoch *uint64
	// BasedOn refuses the put with ErrStaleEpoch if a namespace that held one of these
	// records has been erased since it was read.
	BasedOn []Basis
	// IfOwnerID refuses the put with ErrConflict if the owner's name now stands for another.
	IfOwnerID *OwnerID
	// MayBeResent is for a put made on behalf of a caller that retries without an
	// idempotency key. It is refused with ErrRecentlyErased if an earlier such put
	// saved the same value under this name, and that was erased in the last 10 minutes.
	MayBeResent bool
}

// A TouchRequest gives a live record a new lifetime and a new revision.
type TouchRequest struct {
	Owner      string
	Namespace  []string
	Key        string
	Lifetime   Lifetime
	IfRevision *uint64
	IfEpoch    *uint64
}

// A WriteResult answers a put or a touch.
type WriteResult struct {
	Revision uint64
	Expiry
	Epoch uint64
}

// An EraseKeyRequest erases one record.
type EraseKeyRequest struct {
	Owner     string
	Namespace []string
	Key       string
}

// An EraseResult confirms that no reader hands on what the erase covered.
type EraseResult struct {
	Receipt string // holds no names; see Client.Receipt
	Epoch   uint64
	OwnerID OwnerID
	Era     uint64 // as in GetResult

	// Found says that a live memory was in the erase's scope, and Missed that none was. Neither is set
	// if over 1,024 dead memories came first. A repeat says what the first call did.
	Found, Missed bool
	// Closed says that the owner is closed after EraseOwner or ClearOwner.
	Closed bool
}

// An Operation is part of a batch: a GetRequest, ListRequest, SearchRequest,
// PutRequest, TouchRequest, CheckRequest or EraseKeyRequest. Its Owner is empty or the batch's.
type Operation interface {
	// fill puts it into a zero Op. The node checks that; err is only for what an Op cannot express.
	fill(op *wire.Op) (owner string, err *Error)
}

// An OperationResult answers an Operation. Exactly one field is set.
type OperationResult struct {
	Get    *GetResult
	List   *ListResult
	Search *SearchResult
	Write  *WriteResult // a put, a touch or a check
	Erase  *EraseResult
	// Err is why a read failed in a batch whose writes were applied. It wraps an *Error.
	Err error
}

// A BatchResult has one result for each operation, in order.
type BatchResult struct {
	Results []OperationResult
	// Validity never lapses if the batch only writes.
	Validity Validity
}
