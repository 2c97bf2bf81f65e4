package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Token is a lease as its holder presents it.
type Token struct {
	ID       LeaseID         `json:"id"`
	Versions memory.Versions `json:"versions"`
	LastTick Tick            `json:"last_tick"` // the lease has lapsed once lease time is past this
}

// A Request is an atomic list of operations on one owner's records. Its reads
// see the state before its writes, and its writes apply in order.
type Request struct {
	Lease    Token
	Cluster  uint64 // the sender's Map.Cluster; a node of another cluster refuses the request
	Shard    GroupID
	Owner    string
	Validity time.Duration // asked for; counted from this attempt's send
	Ops      []Op

	Head

	MaxReplyBytes int // of records, for a request that only reads; 0 for no limit of its own

	// Only for requests that write. They are the same in every attempt. A read that
	// renews has a NotAfter too, which is at most RenewWithin from each attempt's send.
	// From store floor 5 it has an ID as well, and gets NotRepeatable without one.
	ID       memory.Hash
	NotAfter memory.Time
	// Fingerprint is a hash of Ops if the caller chose ID, and otherwise zero.
	// It tells a repeat from another request under the same idempotency key.
	Fingerprint uint64

	Guard *Guard // of its puts, or nil
	Past  Past   // of its Owner, once a shard has answered with PastNeeded
}

// Writes reports whether the request must go through the log.
func (r *Request) Writes() bool {
	return r.has(func(op *Op) bool { return op.Kind.Writes() })
}

// Saves reports whether the request brings records to store.
func (r *Request) Saves() bool {
	return r.has(func(op *Op) bool { return op.Kind == Put })
}

// Keeps reports whether the request saves or touches a record, which a closing forbids.
func (r *Request) Keeps() bool {
	return r.has(func(op *Op) bool { return op.Kind == Put || op.Kind == Touch })
}

// Reads reports whether the response may hold content, and so can lapse.
func (r *Request) Reads() bool {
	return r.has(func(op *Op) bool { return !op.Kind.Writes() })
}

// Erases reports whether the answer must wait out the owner's earlier replies.
func (r *Request) Erases() bool {
	return r.has(func(op *Op) bool { return op.Kind.Erases() })
}

// NamesModels reports whether an embedding has the name of its model.
func (r *Request) NamesModels() bool {
	return r.has(func(op *Op) bool { return op.Embedding.NamesModel() })
}

// RenewWithin keeps an attempt that was long delayed from renewing anything. By
// then its reply has lapsed, whatever the clocks' error.
const RenewWithin = 2 * time.Second

// ReadRemembered is how long a shard keeps the id of a read that renews, at least. Reads are many,
// and go on when disks are full, so it is much shorter than for a write.
const ReadRemembered = time.Minute

// Renews reports whether the reply must wait until its records are renewed.
func (r *Request) Renews() bool {
	return r.has(func(op *Op) bool { return op.Renew })
}

// Date returns the not-after time that all attempts of a write share, or zero if its id is not random.
func (r *Request) Date() memory.Time {
	if r.Fingerprint != 0 {
		return 0
	}
	return r.NotAfter
}

// has copies no Op, as slices.ContainsFunc would. They are large.
func (r *Request) has(is func(*Op) bool) bool {
	for i := range r.Ops {
		if is(&r.Ops[i]) {
			return true
		}
	}
	return false
}

// Imports reports whether the request has lines of an import.
func (r *Request) Imports() bool {
	return r.has(func(op *Op) bool { return op.Line != nil })
}

// Needs returns the first store version that can read the request.
func (r *Request) Needs() memory.Version {
	if r.Past != (Past{}) {
		return memory.ClosedNames
	}
	if r.namesFirstOwners() {
		return memory.FirstOwners
	}
	if r.NamesModels() {
		return memory.NamedModels
	}
	if r.Reopens() {
		return memory.ClosedOwners
	}
	if r.mayRevive() {
		return memory.ImportsAsk
	}
	for i := range r.Ops {
		switch op := &r.Ops[i]; {
		case op.Lists, op.hasReference():
			return memory.EraseFeed
		case op.Proves:
			return memory.SignedProofs
		case op.Kind == GetStats:
			return memory.OwnerStats
		case op.Kind == ListOwners && op.Key != "":
			return memory.OwnersByPrefix
		case op.Ranking != nil:
			return memory.Rankings
		case op.ErasedWithin > 0:
			return memory.WholeVersion
		}
	}
	if r.Guard != nil && r.Writes() {
		return memory.PlainVersion
	}
	needs := memory.Version(1)
	for i := range r.Ops {
		switch op := &r.Ops[i]; {
		case op.Line != nil && op.Line.isPlain(), op.isForThreads(), op.Kind == ListRevisions:
			return memory.PlainVersion
		case op.Line != nil && op.Line.isMended():
			needs = memory.MendedVersion
		case op.Line != nil, op.revises(), op.Renew, op.walks() && (op.Kind != List || r.Writes()):
			needs = max(needs, memory.StrictVersion)
		case op.Derives():
			needs = max(needs, memory.DerivedVersion)
		}
	}
	return needs
}

// ErrNeedsFloor refuses a request that Needs a version above the store floor.
func ErrNeedsFloor(needs memory.Version) *memory.Error {
	return memory.Errorf(memory.NeedsFloor, "the request uses a feature of store version %[1]d, and the cluster's store floor is lower; "+
		"upgrade every node, gateway and Go client, then run `lethe floor raise --fleet store %[1]d`", needs)
}

// Code is the binary form.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.Lease.Versions.Store) // first, so that every later version can read it
	codec.Uint(c, &r.Lease.Versions.App)
	codec.Uint(c, &r.Lease.ID)
	codec.Uint(c, &r.Lease.LastTick)
	codec.Word(c, &r.Cluster)
	codec.Uint(c, &r.Shard)
	codec.String(c, &r.Owner)
	codec.Int(c, &r.Validity)
	count := 0
	if c.Decoding() {
		r.Ops = slices.Grow(r.Ops, opsAhead(c.Buffer()))
	}
	codec.Each(c, &r.Ops, func(op *Op, c *codec.Coder) {
		count++
		c.Require(count <= MaxOps)
		op.Code(c)
	})
	if r.Writes() {
		codec.Fixed(c, r.ID[:])
		codec.Word(c, &r.NotAfter)
		codec.Uint(c, &r.Fingerprint)
		r.codeTail(c)
	} else {
		if codec.Int(c, &r.MaxReplyBytes); r.Renews() {
			if codec.Word(c, &r.NotAfter); codec.Tail(c, r.ID != memory.Hash{}) {
				codec.Fixed(c, r.ID[:])
				c.Require(r.ID != memory.Hash{})
			}
		}
	}
}

// opsAhead believes a count as far as the Ops take at most a few times their input. They are large, and dear to move.
func opsAhead(input []byte) int {
	count, _ := binary.Uvarint(input)
	return int(min(count, MaxOps, uint64(len(input)/128)))
}

// Frame returns the request as a frame.
func (r *Request) Frame() []byte { return r.AppendFrame(nil, new(codec.Coder)) }

// AppendFrame appends the frame. It overwrites the Coder, and so need not allocate one.
func (r *Request) AppendFrame(buf []byte, c *codec.Coder) []byte {
	*c = codec.Encoder(r.appendHead(slices.Grow(buf, r.Size())))
	r.Code(c)
	return c.Buffer()
}

// Size is a guess at that of the binary form, which saves growing a buffer around each value.
func (r *Request) Size() int {
	size := 128
	for i := range r.Ops {
		op := &r.Ops[i]
		if size += 48 + len(op.Key) + len(op.Value) + len(op.Embedding); op.Line != nil {
			size += 192
		}
	}
	return size
}

// OpKind says what an Op does.
type OpKind uint8

// The operations.
const (
	Get            OpKind = 1 + iota
	List                  // last written first
	Search                // best first
	ListNamespaces        // those with a live record, sorted
	ListOwners            // those in Request.Shard with a live record; Request.Owner is empty
	Locate                // the record that Row points to; Request.Owner is empty
	GetPurge              // of the erase at Row.Place and ErasedAt, with its epoch in Row.Revision; Request.Owner is empty
	Put
	Touch // a write that changes only the lifetime; it makes a new revision
	EraseKey
	EraseNamespace // alone in its request
	EraseOwner     // alone in its request; see ClosingErase
	GetTraces      // a read of those at Row.Place, for an import of Request.Owner
	Recall         // the Result has a Revision if Row.Place, once the owner's, remembers the request whose id is in Key, and whose Date is Row.Revision; LeftClosed if it is closed
	CheckKey       // a write that changes nothing, and is refused unless the record is live
	ListRevisions  // the live ones from Row.Revision up, as Runs; alone in its request
	ReopenOwner    // a write that ends the owner's closing; alone in its request
	GetStats       // a page of an owner's Stats, from Row.Revision down, or from the top if that is zero; alone in its request
)

// Writes reports whether the operation applies in the log.
func (k OpKind) Writes() bool {
	return Put <= k && k <= EraseOwner || k == CheckKey || k == ReopenOwner
}

// Erases reports whether the operation raises the owner's epoch.
func (k OpKind) Erases() bool { return EraseKey <= k && k <= EraseOwner }

// An Op is one operation. Each kind uses the fields that Code lists for it.
type Op struct {
	Kind OpKind

	// The flags share its word, since a node charges each operation for this struct's size.
	Unindexed      bool
	MayBeResent    bool // refuses a Put if one with the same name and value came before a recent erase
	KeepSources    bool // a Put keeps the ancestors of the record that it replaces
	WithEmbeddings bool
	Renew          bool // begins anew the lifetime of each record that a Get, List or Search returns
	Proves         bool // has a GetPurge report a signed Statement
	// Lists has a GetPurge report the Erasures of the shard that begins at Row.Place: those after the ErasureID in Cursor,
	// and through ErasedAt unless that is zero.
	Lists bool

	Namespace memory.Namespace // a scope in List, Search and EraseNamespace
	Key       string           // in ListOwners, what their names begin with

	Value      []byte
	Lifetime   memory.Lifetime
	Embedding  memory.Vector // the record's in Put, the query in Search
	IfRevision *uint64       // 0: the record must not exist
	IfEpoch    *uint64       // refused if the owner's epoch is higher
	// An erase of any of these erases what a Put has saved. Sources must be live,
	// and bring their own ancestors. Ancestors, from an export, are taken as they are.
	Sources, Ancestors []memory.Source
	// For a Put that saves what its sender made of an earlier read.
	IfOwnerEpoch   *uint64      // refused if the whole owner was erased after this epoch
	IfSourcesEpoch *uint64      // refused if there is no live record, and a derived one was erased after this epoch
	IfOwnerID      *memory.Hash // refused if the owner has another place
	BasedOn        []Basis      // refused if a namespace that held one of these was erased after its epoch

	// ExpiresWith names a lifetime that a Put shares with others. It gives them all its own.
	ExpiresWith *memory.Namespace

	Line *Line // makes a Put a line of an import

	Reference *string // of an erase, for the ledger; few have one, and a pointer is half the size

	Query          string
	Filter         []byte    // JSON
	Order          *KeyOrder // of a List, or nil
	Ranking        *Ranking  // of a Search, or nil
	Limit          int
	Offset         int
	Cursor         []byte           // from the previous page's Result
	Prefix, Suffix memory.Namespace // the label "*" matches any one label
	MaxDepth       int              // 0: no limit
	Row            RowRef
	ErasedAt       memory.Time
	// ErasedWithin asks a Get for the last erase that covered its name, if that was at most so long ago.
	ErasedWithin time.Duration
	ErasedBefore uint64 // unless 0, the erases that made this epoch and later ones do not count for that

	// Only narrows a scanning read to these revisions, from a Result's Ranked.
	Only []uint64
}

// Derives reports whether a Put names anything that it came from.
func (op *Op) Derives() bool { return len(op.Sources)+len(op.Ancestors) > 0 }

func (op *Op) revises() bool {
	return op.KeepSources || op.IfOwnerEpoch != nil || op.IfSourcesEpoch != nil || op.IfOwnerID != nil || len(op.BasedOn) > 0
}

// PlainCursorBytes is the size of a List's cursor in store version 2.
const PlainCursorBytes = 8

// walks reports whether the Op has a cursor that store version 2 does not know.
func (op *Op) walks() bool {
	return len(op.Cursor) > 0 && (op.Kind == ListNamespaces || op.Kind == Search || op.Kind == List && len(op.Cursor) != PlainCursorBytes)
}

// A RowRef points to a record without naming it.
type RowRef struct {
	Place    memory.Hash `json:"place"`
	Revision uint64      `json:"revision"`
}

// Code is the binary form.
func (r *RowRef) Code(c *codec.Coder) {
	codec.Fixed(c, r.Place[:])
	codec.Uint(c, &r.Revision)
}

// Code is the binary form.
func (op *Op) Code(c *codec.Coder) {
	op.codeKind(c)
	op.Namespace.Code(c)
	codec.String(c, &op.Key)
	switch op.Kind {
	case Get:
		dates := op.ErasedWithin > 0
		if codec.Bools(c, &op.WithEmbeddings, &op.Renew, &dates); dates {
			codec.Int(c, &op.ErasedWithin)
			codec.Uint(c, &op.ErasedBefore)
			c.Require(op.ErasedWithin > 0)
		}
	case List, ListOwners:
		codec.Bytes(c, &op.Cursor)
		byKey, unknown := op.Order != nil, false
		if op.codeScan(c, &op.Renew, &byKey, &unknown); byKey {
			op.codeOrder(c)
		}
		c.Require(!unknown && (op.Kind == List || !op.Renew && !byKey))
	case Search:
		op.codeSearch(c)
	case ListNamespaces:
		op.Prefix.Code(c)
		op.Suffix.Code(c)
		codec.Int(c, &op.MaxDepth)
		resumes, third, fourth := len(op.Cursor) > 0, false, false
		if op.codeScan(c, &resumes, &third, &fourth); resumes {
			codec.Bytes(c, &op.Cursor)
			c.Require(len(op.Cursor) > 0)
		}
		c.Require(!third && !fourth)
	case Locate, GetTraces, Recall, ListRevisions, GetStats:
		op.Row.Code(c)
	case GetPurge:
		op.Row.Code(c)
		codec.Word(c, &op.ErasedAt)
		if op.Lists {
			codec.Bytes(c, &op.Cursor)
			codec.Int(c, &op.Limit)
		}
	case Put:
		codec.Bytes(c, &op.Value)
		codec.Bytes(c, &op.Embedding)
		isLine := op.Line != nil
		if codec.Bools(c, &op.Unindexed, &isLine); isLine {
			if c.Decoding() {
				op.Line = new(Line)
			}
			op.Line.Code(c)
		}
		derives, revises, shares := op.Derives(), op.revises(), op.ExpiresWith != nil
		if codec.Bools(c, &op.MayBeResent, &derives, &revises, &shares); shares {
			memory.CodeNamespaceAt(c, &op.ExpiresWith)
		}
		if derives {
			memory.CodeSources(c, &op.Sources)
			memory.CodeSources(c, &op.Ancestors)
			c.Require(op.Derives())
		}
		if revises {
			codec.Bool(c, &op.KeepSources)
			codec.Optional(c, &op.IfOwnerEpoch)
			codec.Optional(c, &op.IfSourcesEpoch)
			op.codeOwnerID(c)
			op.codeBases(c)
			c.Require(op.revises())
		}
		op.codeWrite(c)
	case Touch:
		op.codeWrite(c)
	case CheckKey:
		codec.Optional(c, &op.IfRevision)
	case EraseKey, EraseNamespace, EraseOwner, ReopenOwner:
	default:
		c.Require(false)
	}
}

// These mark the kind of an operation whose form had no flag to spare. They need store version 7.
const (
	withProof     OpKind = 0x20
	withReference OpKind = 0x40
	withList      OpKind = 0x80
)

func (op *Op) codeKind(c *codec.Coder) {
	kind := op.Kind
	if op.Proves {
		kind |= withProof
	}
	if op.Lists {
		kind |= withList
	}
	if op.hasReference() {
		kind |= withReference
	}
	codec.Uint(c, &kind)
	if c.Decoding() {
		op.Kind, op.Proves, op.Lists = kind&^(withProof|withReference|withList), kind&withProof != 0, kind&withList != 0
		c.Require(kind&(withProof|withList) == 0 || op.Kind == GetPurge && op.Proves != op.Lists)
	}
	if kind&withReference != 0 {
		if c.Decoding() {
			op.Reference = new(string)
		}
		codec.String(c, op.Reference)
		c.Require(op.hasReference())
	}
}

func (op *Op) codeSearch(c *codec.Coder) {
	codec.String(c, &op.Query)
	codec.Bytes(c, &op.Embedding)
	resumes, ranks := len(op.Cursor) > 0, op.Ranking != nil
	if op.codeScan(c, &op.Renew, &resumes, &ranks); resumes {
		codec.Bytes(c, &op.Cursor)
		c.Require(len(op.Cursor) > 0)
	}
	if ranks {
		op.codeRanking(c)
	}
}

// codeScan codes three more flags. Store version 2 knows none of them, and version 6 not the last.
func (op *Op) codeScan(c *codec.Coder, second, third, fourth *bool) {
	codec.Bytes(c, &op.Filter)
	codec.Int(c, &op.Limit)
	codec.Int(c, &op.Offset)
	codec.Bools(c, &op.WithEmbeddings, second, third, fourth)
	codec.Each(c, &op.Only, func(revision *uint64, c *codec.Coder) {
		c.Require(len(op.Only) <= MaxLimit)
		codec.Uint(c, revision)
	})
}

func (op *Op) codeWrite(c *codec.Coder) {
	codec.Int(c, &op.Lifetime.TTL)
	codec.Word(c, &op.Lifetime.Deadline)
	codec.Optional(c, &op.IfRevision)
	codec.Optional(c, &op.IfEpoch)
}
