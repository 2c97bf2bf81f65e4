package wire

import (
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A TemplateList is the owner templates of one store, gateway or saver. The first that fits wins.
type TemplateList struct {
	Templates []string `json:"templates"`
	Saver     bool     `json:"saver,omitempty"` // they place threads by their ids, and not items by their namespaces
	Confinement
}

// A Confinement is the owners that a key reaches. The zero one is all.
type Confinement struct {
	Owner       string `json:"owner,omitempty"`
	OwnerPrefix string `json:"owner_prefix,omitempty"`
}

// Covers reports whether it has every owner of the other.
func (c Confinement) Covers(other Confinement) bool {
	if c.Owner != "" {
		return c.Owner == other.Owner
	}
	return strings.HasPrefix(other.Owner+other.OwnerPrefix, c.OwnerPrefix)
}

// Confinement returns the owners that the key reaches.
func (k *Key) Confinement() Confinement { return Confinement{k.Owner, k.OwnerPrefix} }

// The verbs of LangGraph's owner templates. All but RegisterTemplates, which a tenant
// may call, fill Reply.Templates with the lists that the cluster knows.
const (
	ListTemplates     Verb = "templates/list"
	RegisterTemplates Verb = "templates/register" // Templates, for the owners of the caller's key; refused if a known list places otherwise
	AllowTemplates    Verb = "templates/allow"    // Templates; registers it all the same
	ForgetTemplates   Verb = "templates/forget"   // Templates
)

// AboutTemplates reports whether the verb is one of those.
func (v Verb) AboutTemplates() bool {
	return v == ListTemplates || v == RegisterTemplates || v == AllowTemplates || v == ForgetTemplates
}

// ErrTemplatesNeedFloor refuses them while an older binary may be a replica.
var ErrTemplatesNeedFloor = memory.Errorf(memory.NeedsFloor,
	"the cluster keeps owner templates from store floor %d; upgrade it, and raise the floor", memory.KnownTemplates)
