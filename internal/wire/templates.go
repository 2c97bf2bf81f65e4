package wire

import "github.com/lanternway/lethe/internal/base/memory"

// The verbs of LangGraph's owner templates. Each fills Reply.Templates with all the lists that the cluster knows.
const (
	ListTemplates     Verb = "templates/list"
	RegisterTemplates Verb = "templates/register" // Templates; refused if a known list places a namespace otherwise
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
