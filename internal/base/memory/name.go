// Package memory holds the words that every other package uses: names, times,
// records, versions, errors and limits.
package memory

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Name identifies a record. Its parts are any UTF-8, compared exactly.
type Name struct {
	Owner     string    `json:"owner"`
	Namespace Namespace `json:"namespace"`
	Key       string    `json:"key"`
}

// Code is the binary form.
func (n *Name) Code(c *codec.Coder) {
	codec.String(c, &n.Owner)
	n.Namespace.Code(c)
	codec.String(c, &n.Key)
}

// Clone returns a Name that shares no memory with a decoder's input.
func (n Name) Clone() Name {
	return Name{strings.Clone(n.Owner), n.Namespace.Clone(), strings.Clone(n.Key)}
}

func (n Name) String() string {
	return fmt.Sprintf("owner %q, namespace %s, key %q", n.Owner, n.Namespace, n.Key)
}

// A Namespace is a list of labels. The zero Namespace is the root.
type Namespace struct {
	// Each label follows its length, so a prefix by whole labels is a prefix of
	// the string, and namespaces compare with ==.
	packed string
}

// NewNamespace returns the namespace with these labels.
func NewNamespace(labels ...string) Namespace {
	packed := make([]byte, 0, 64)
	for _, label := range labels {
		packed = append(binary.AppendUvarint(packed, uint64(len(label))), label...)
	}
	return Namespace{string(packed)}
}

// firstLabel splits off one label. It reports false at the end, and for bytes
// that NewNamespace did not write.
func firstLabel(packed string) (label, rest string, ok bool) {
	size, n := binary.Uvarint([]byte(packed[:min(len(packed), binary.MaxVarintLen32)]))
	if n <= 0 || size > uint64(len(packed)-n) || n > 1 && packed[n-1] == 0 {
		return "", packed, false
	}
	return packed[n : n+int(size)], packed[n+int(size):], true
}

// All yields the labels in order.
func (ns Namespace) All() iter.Seq[string] {
	return func(yield func(string) bool) {
		for label, rest, ok := firstLabel(ns.packed); ok && yield(label); {
			label, rest, ok = firstLabel(rest)
		}
	}
}

// Labels returns the labels, and never nil.
func (ns Namespace) Labels() []string { return slices.AppendSeq([]string{}, ns.All()) }

// Prefixes yields every namespace that covers ns except the root, shortest first.
func (ns Namespace) Prefixes() iter.Seq[Namespace] {
	return func(yield func(Namespace) bool) {
		for _, rest, ok := firstLabel(ns.packed); ok && yield(Namespace{ns.packed[:len(ns.packed)-len(rest)]}); {
			_, rest, ok = firstLabel(rest)
		}
	}
}

// Covers reports whether other is ns or lies below it.
func (ns Namespace) Covers(other Namespace) bool { return strings.HasPrefix(other.packed, ns.packed) }

// Size is the number of bytes that the labels take in memory.
func (ns Namespace) Size() int { return len(ns.packed) }

// AppendTo appends the labels, each after its length.
func (ns Namespace) AppendTo(dst []byte) []byte { return append(dst, ns.packed...) }

// IsRoot reports whether ns has no labels.
func (ns Namespace) IsRoot() bool { return ns.packed == "" }

// Clone returns a Namespace that shares no memory with a decoder's input.
func (ns Namespace) Clone() Namespace { return Namespace{strings.Clone(ns.packed)} }

func (ns Namespace) String() string {
	quoted := ns.Labels()
	for i, label := range quoted {
		quoted[i] = fmt.Sprintf("%q", label)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}

// Code is the binary form. Check rejects a decoded namespace that is malformed.
//
// Inlined in another package, its generic call would move the caller's Coder to the heap.
//
//go:noinline
func (ns *Namespace) Code(c *codec.Coder) { codec.String(c, &ns.packed) }

// CodeNamespaceAt codes an optional namespace that a flag has announced.
func CodeNamespaceAt(c *codec.Coder, ns **Namespace) {
	if c.Decoding() {
		*ns = new(Namespace)
	}
	(*ns).Code(c)
}

// MarshalJSON writes the list of labels.
func (ns Namespace) MarshalJSON() ([]byte, error) { return json.Marshal(ns.Labels()) }

// UnmarshalJSON reads a list of labels.
func (ns *Namespace) UnmarshalJSON(data []byte) error {
	var labels []string
	err := json.Unmarshal(data, &labels)
	*ns = NewNamespace(labels...)
	return err
}
