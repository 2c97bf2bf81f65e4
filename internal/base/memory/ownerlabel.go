package memory

import "slices"

// OwnerLabel stands for the owner's name in the namespaces that LangGraph's store
// saves to: ana's memories/ana/notes is stored as memories/{owner}/notes. So one
// policy or migration covers every owner, and an owner can be renamed.
const OwnerLabel = "{owner}"

// WithOwnerLabel returns the namespace with OwnerLabel in place of one label.
func (ns Namespace) WithOwnerLabel(at int) Namespace {
	labels := ns.Labels()
	labels[at] = OwnerLabel
	return NewNamespace(labels...)
}

// HasOwnerLabel reports whether the namespace is given as LangGraph's store saves it.
func (ns Namespace) HasOwnerLabel() bool { return slices.Contains(ns.Labels(), OwnerLabel) }
