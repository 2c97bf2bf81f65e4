package memory

import (
	"regexp"
	"strings"
)

// Templates and lists of namespaces take * for any label, and re-keys {id} for any text. Erases and
// policies take both as they are, so they look out for callers who expect otherwise.
var wildcard = regexp.MustCompile(`\*+|\$?\{+[\w-]+\}+`)

// HasWildcard reports whether a label or a key looks like a pattern. OwnerLabel is none.
// A node's loop asks this of each erase in a batch, for which the regular expression is too slow.
func HasWildcard(text string) bool {
	if strings.Contains(text, "*") {
		return true
	}
	for rest := text; text != OwnerLabel; {
		_, inside, opens := strings.Cut(rest, "{")
		if !opens {
			break
		}
		rest = strings.TrimLeftFunc(inside, isInPlaceholder)
		if len(rest) < len(inside) && strings.HasPrefix(rest, "}") {
			return true
		}
	}
	return false
}

func isInPlaceholder(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '_' || r == '-'
}

// Wildcard returns the first label that HasWildcard, or nothing.
func (ns Namespace) Wildcard() string {
	for label := range ns.All() {
		if HasWildcard(label) {
			return label
		}
	}
	return ""
}

// AsPattern returns a test of what a label or a key would fit, if its wildcards stood for any text.
func AsPattern(text string) (fits func(string) bool) {
	if !HasWildcard(text) {
		return func(other string) bool { return other == text }
	}
	literals := wildcard.Split(text, -1)
	return func(other string) bool {
		rest, ok := strings.CutPrefix(other, literals[0])
		for i := 1; ok && i < len(literals)-1; i++ {
			_, rest, ok = strings.Cut(rest, literals[i])
		}
		return ok && strings.HasSuffix(rest, literals[len(literals)-1])
	}
}
