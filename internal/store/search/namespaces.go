package search

import (
	"slices"

	"github.com/google/btree"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A NamespaceQuery says which namespaces to list. Prefix and Suffix apply to a
// record's whole namespace, before MaxDepth cuts it short.
type NamespaceQuery struct {
	Prefix, Suffix memory.Namespace  // the label "*" matches any one label
	MaxDepth       int               // 0: no limit
	After          *memory.Namespace // if set, only those that sort after it
	Offset, Limit  int
}

// A Witness is a namespace and the first record offered that lies in it.
type Witness struct {
	Namespace memory.Namespace
	ID        uint64
}

// Namespaces finds one page of the distinct namespaces of many records, sorted
// by their labels. It remembers no more than Offset+Limit of them.
type Namespaces struct {
	query          NamespaceQuery
	prefix, suffix []string
	after          []string
	first          *btree.BTreeG[labelled]
	scratch        []string
}

type labelled struct {
	labels []string
	Witness
}

func sortsBefore(a, b labelled) bool { return slices.Compare(a.labels, b.labels) < 0 }

// NewNamespaces returns an empty listing.
func NewNamespaces(query NamespaceQuery) *Namespaces {
	n := &Namespaces{query: query, prefix: query.Prefix.Labels(), suffix: query.Suffix.Labels(), first: btree.NewG(16, sortsBefore)}
	if query.After != nil {
		n.after = query.After.Labels()
	}
	return n
}

// Offer adds a record's namespace. It keeps no reference to ns.
func (n *Namespaces) Offer(id uint64, ns memory.Namespace) {
	n.scratch = slices.AppendSeq(n.scratch[:0], ns.All())
	labels := n.scratch
	if len(labels) < max(len(n.prefix), len(n.suffix)) ||
		!slices.EqualFunc(n.prefix, labels[:len(n.prefix)], labelFits) ||
		!slices.EqualFunc(n.suffix, labels[len(labels)-len(n.suffix):], labelFits) {
		return
	}
	if n.query.MaxDepth > 0 {
		labels = labels[:min(len(labels), n.query.MaxDepth)]
	}
	if n.query.After != nil && slices.Compare(labels, n.after) <= 0 || n.first.Has(labelled{labels: labels}) {
		return
	}
	if n.first.Len() == n.query.Offset+n.query.Limit {
		if last, ok := n.first.Max(); !ok || sortsBefore(last, labelled{labels: labels}) {
			return
		}
		n.first.DeleteMax()
	}
	ns = memory.NewNamespace(labels...)
	n.first.ReplaceOrInsert(labelled{ns.Labels(), Witness{ns, id}})
}

func labelFits(pattern, label string) bool { return pattern == "*" || pattern == label }

// Page returns the namespaces after Offset.
func (n *Namespaces) Page() []Witness { return n.All()[min(n.query.Offset, n.first.Len()):] }

// All returns those before Offset too.
func (n *Namespaces) All() []Witness {
	all := make([]Witness, 0, n.first.Len())
	n.first.Ascend(func(item labelled) bool {
		all = append(all, item.Witness)
		return true
	})
	return all
}
