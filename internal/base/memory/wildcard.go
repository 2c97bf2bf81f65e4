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
	const outside = -1
	inBraces := outside // how many bytes of a placeholder's name have passed
	for _, c := range []byte(text) {
		switch {
		case c == '*', c == '}' && inBraces > 0:
			return text != OwnerLabel
		case c == '{':
			inBraces = 0
		case inBraces != outside && isInPlaceholder(c):
			inBraces++
		default:
			inBraces = outside
		}
	}
	return false
}

func isInPlaceholder(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '-'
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
