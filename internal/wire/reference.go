package wire

import (
	"strings"
	"unicode"

	"github.com/lanternway/lethe/internal/base/memory"
)

// MaxReferenceBytes bounds Op.Reference.
const MaxReferenceBytes = 128

// ReferenceText is empty if the Op has no Reference.
func (op *Op) ReferenceText() string {
	if op.Reference == nil {
		return ""
	}
	return *op.Reference
}

func (op *Op) hasReference() bool { return op.Kind.Erases() && op.ReferenceText() != "" }

// CheckReference refuses one that has the owner's name, since the ledger keeps it beyond the purge.
func CheckReference(reference, owner string) *memory.Error {
	switch {
	case reference == "":
		return nil
	case len(reference) > MaxReferenceBytes:
		return memory.Errorf(memory.TooLarge, "reference has %d bytes; the limit is %d", len(reference), MaxReferenceBytes)
	case words(owner) != "" && strings.Contains(" "+words(reference)+" ", " "+words(owner)+" "):
		return memory.Errorf(memory.InvalidRequest, "reference has the owner's name, which would outlast the erase; give a ticket's number")
	}
	return memory.CheckText("reference", reference)
}

// words returns a text's words in lower case, with one space between them.
// In a script without spaces, a name may begin and end at any character.
func words(text string) string {
	var spaced strings.Builder
	for _, r := range strings.ToLower(text) {
		switch {
		case memory.IsSeparator(r):
			spaced.WriteByte(' ')
		case memory.IsUnspaced(r):
			spaced.WriteString(" " + string(r) + " ")
		case !unicode.In(r, unicode.Cf, unicode.Variation_Selector): // which do not show
			spaced.WriteRune(r)
		}
	}
	return strings.Join(strings.Fields(spaced.String()), " ")
}
