package search

import (
	"slices"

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

// Cut returns a record's namespace as it is listed.
func (q NamespaceQuery) Cut(ns memory.Namespace) memory.Namespace {
	return memory.NewNamespace(q.CutLabels(ns.Labels())...)
}

// CutLabels is Cut for labels.
func (q NamespaceQuery) CutLabels(labels []string) []string {
	if q.MaxDepth > 0 {
		return labels[:min(len(labels), q.MaxDepth)]
	}
	return labels
}

// Namespaces finds one page of the distinct namespaces of many records, sorted by their labels.
type Namespaces struct {
	query          NamespaceQuery
	prefix, suffix []string
	after          []string
	first          *Least[[]string]
	scratch        []string
}

// NewNamespaces returns an empty listing. It may ask again for the namespace of a record that was offered.
func NewNamespaces(query NamespaceQuery, of func(id uint64) (memory.Namespace, bool)) *Namespaces {
	n := &Namespaces{query: query, prefix: query.Prefix.Labels(), suffix: query.Suffix.Labels()}
	n.first = NewLeast(query.Offset+query.Limit, Order[[]string]{
		Compare: slices.Compare[[]string],
		Clone:   func(labels []string) []string { return memory.NewNamespace(labels...).Labels() },
		Bytes:   LabelBytes,
		Of: func(id uint64) ([]string, bool) {
			ns, ok := of(id)
			return query.CutLabels(ns.Labels()), ok
		},
	})
	if query.After != nil {
		n.after = query.After.Labels()
	}
	return n
}

// Offer adds a record's namespace. It keeps no reference to ns.
func (n *Namespaces) Offer(id uint64, ns memory.Namespace) {
	n.scratch = slices.AppendSeq(n.scratch[:0], ns.All())
	labels := n.scratch
	if !beginsWith(labels, n.prefix) || !EndsIn(labels, n.suffix) {
		return
	}
	if labels = n.query.CutLabels(labels); n.query.After == nil || slices.Compare(labels, n.after) > 0 {
		n.first.Offer(id, labels)
	}
}

func beginsWith(labels, prefix []string) bool {
	return len(labels) >= len(prefix) && slices.EqualFunc(prefix, labels[:len(prefix)], labelFits)
}

// EndsIn reports whether some labels fit a NamespaceQuery's suffix.
func EndsIn(labels, suffix []string) bool {
	return len(labels) >= len(suffix) && slices.EqualFunc(suffix, labels[len(labels)-len(suffix):], labelFits)
}

func labelFits(pattern, label string) bool { return pattern == "*" || pattern == label }

// LabelBytes is what they take in memory.
func LabelBytes(labels []string) (bytes int) {
	const header = 16
	for _, label := range labels {
		bytes += header + len(label)
	}
	return bytes
}

// IDs returns the first record offered of each namespace up to the end of the page, also of those before Offset.
func (n *Namespaces) IDs() []uint64 { return n.first.IDs() }
