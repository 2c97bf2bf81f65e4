package wire

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Check refuses a request that is wrong whatever the store holds. The storage
// node calls it on every request, whatever the sender has checked.
func (r *Request) Check() *memory.Error {
	if err := cmp.Or(CheckOpCount(len(r.Ops)), CheckItems(r.Ops, r.Guard)); err != nil {
		return err
	}
	if r.Writes() && (r.ID == memory.Hash{} || r.NotAfter == 0) {
		return memory.Errorf(memory.InvalidRequest, "a write needs an id and a not-after time")
	}
	if r.NotAfter < 0 || r.NotAfter > memory.LastTime {
		return memory.Errorf(memory.InvalidRequest, "the not-after time must be in the years 1970 to 9999")
	}
	for i := range r.Ops {
		op := &r.Ops[i]
		if err := cmp.Or(op.check(r.Owner), CheckReference(op.ReferenceText(), r.Owner)); err != nil {
			return InOp(err, i, len(r.Ops))
		}
		switch op.Kind {
		case EraseNamespace, EraseOwner, ReopenOwner, ListOwners, Locate, GetPurge, GetTraces, Recall, ListRevisions, GetStats:
			if len(r.Ops) > 1 {
				return memory.Errorf(memory.InvalidRequest, "operation %d must be sent alone; a batch erases only keys", i+1)
			}
		default:
		}
	}
	return r.Guard.Check()
}

// CheckOpCount refuses a batch that is empty or too long.
func CheckOpCount(count int) *memory.Error {
	switch {
	case count == 0:
		return memory.Errorf(memory.InvalidRequest, "operations is missing or empty")
	case count > MaxOps:
		return memory.Errorf(memory.TooLarge, "the batch has %d operations; the limit is %d", count, MaxOps)
	}
	return nil
}

// InOp says which of a batch's operations a refusal is about.
func InOp(err *memory.Error, index, count int) *memory.Error {
	if count == 1 {
		return err
	}
	return memory.Errorf(err.Code, "operation %d: %s", index+1, err.Message)
}

// FailAlike reports whether an error has the code of another, and names no other operation.
func FailAlike(err, other *memory.Error) bool {
	op, _, _ := strings.Cut(err.Message, ":")
	return err.Code == other.Code && (!strings.HasPrefix(op, "operation ") || strings.HasPrefix(other.Message, op+":"))
}

func (op *Op) check(owner string) *memory.Error {
	name := memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}
	switch op.Kind {
	case Get, EraseKey, CheckKey:
		return name.Check()
	case Put:
		return cmp.Or(name.Check(), op.Lifetime.Check(), memory.CheckJSON("value", op.Value), op.Embedding.CheckParts(), op.checkSources(), op.checkBases(), op.checkExpiresWith(), op.Line.check())
	case Touch:
		return cmp.Or(name.Check(), op.Lifetime.Check())
	case List:
		return cmp.Or(op.checkScope(owner), op.checkScan(), op.Order.check())
	case Search:
		return cmp.Or(op.checkScope(owner), op.checkScan(), op.checkQuery(), op.Ranking.Check(op.Query))
	case ListNamespaces:
		return cmp.Or(op.checkScope(owner), op.checkScan(), op.Prefix.Check(), op.Suffix.Check())
	case ListOwners:
		if op.Key != "" {
			return cmp.Or(memory.CheckText("prefix", op.Key), op.checkScan())
		}
		return op.checkScan()
	case Locate, GetPurge, GetTraces:
		if op.Lists {
			return op.checkScan()
		}
		return nil
	case EraseNamespace:
		if op.Namespace.IsRoot() {
			return memory.Errorf(memory.InvalidRequest, `namespace is missing or empty; to erase everything, use scope "owner"`)
		}
		return op.checkScope(owner)
	case EraseOwner, ReopenOwner, Recall, ListRevisions, GetStats:
		return op.checkScope(owner)
	}
	return memory.Errorf(memory.InvalidRequest, "unknown operation %d", op.Kind)
}

func (op *Op) checkSources() *memory.Error {
	return cmp.Or(memory.CheckSourceCounts(len(op.Sources), len(op.Ancestors)),
		memory.CheckSources("derived_from", op.Sources), memory.CheckSources("ancestors", op.Ancestors))
}

func (op *Op) checkScope(owner string) *memory.Error {
	return cmp.Or(memory.CheckText("owner", owner), op.Namespace.Check())
}

func (op *Op) checkScan() *memory.Error {
	switch {
	case op.Limit < 1 || op.Limit > MaxLimit || len(op.Only) > MaxLimit:
		return memory.Errorf(memory.InvalidRequest, "limit must be from 1 to %d", MaxLimit)
	case op.Offset < 0 || op.Offset > MaxOffset:
		return memory.Errorf(memory.InvalidRequest, "offset must be from 0 to %d", MaxOffset)
	case op.MaxDepth < 0:
		return memory.Errorf(memory.InvalidRequest, "max_depth must be positive")
	case op.Filter != nil:
		return memory.CheckJSON("filter", op.Filter)
	}
	return nil
}

// MaxQueryBytes bounds the text of a search.
const MaxQueryBytes = 64 << 10

func (op *Op) checkQuery() *memory.Error {
	switch {
	case op.Query == "" && op.Embedding == nil:
		return memory.Errorf(memory.InvalidRequest, "a search needs a query or an embedding")
	case len(op.Query) > MaxQueryBytes:
		return memory.Errorf(memory.TooLarge, "query has %d bytes; the limit is %d", len(op.Query), MaxQueryBytes)
	case !utf8.ValidString(op.Query):
		return memory.Errorf(memory.InvalidRequest, "query is not valid UTF-8")
	}
	return op.Embedding.Floats().Check()
}
