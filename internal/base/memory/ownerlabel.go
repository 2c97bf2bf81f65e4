package memory

import (
	"slices"
	"strings"
)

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

// Conversations is the first label of what LangGraph's saver keeps. The second is a thread's whole id.
const Conversations = "checkpoints"

// EmptiedField is in the value of a record whose content the saver has pruned.
const EmptiedField = "lethe:emptied"

// ConversationAdvice is for the refusal of a name that spells such an id otherwise.
const ConversationAdvice = "LangGraph's saver keeps a thread's whole id as one label, in which a template's owner is the text " + OwnerLabel

// ConversationID returns the parts, between slashes, of the id that a namespace spells in one label or in several. It is nil outside Conversations.
func (ns Namespace) ConversationID() []string {
	labels := ns.Labels()
	if len(labels) < 2 || labels[0] != Conversations {
		return nil
	}
	return strings.Split(strings.Join(labels[1:], "/"), "/")
}

// Conversation returns the namespace in which the saver keeps the thread with these parts of an id.
func Conversation(id []string) Namespace { return NewNamespace(Conversations, strings.Join(id, "/")) }

// IsConversationPart reports whether a label is one under which the saver keeps a kind of a thread's records.
func IsConversationPart(label string) bool {
	return slices.Contains([]string{"heads", "marks", "pieces", "transcripts", "values", "writes"}, label)
}

// InsideConversation reports whether a namespace is one that the saver keeps within a thread's.
func (ns Namespace) InsideConversation() bool {
	labels := ns.Labels()
	return len(labels) > 2 && labels[0] == Conversations && IsConversationPart(labels[2])
}
