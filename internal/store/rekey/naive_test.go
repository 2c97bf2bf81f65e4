package rekey_test

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// naiveMapping is a migration done with regular expressions.
type naiveMapping struct{ wire.Migration }

var (
	token       = regexp.MustCompile(`(?s)\{\{|\}\}|\{[^}]*\}|.`)
	expressions sync.Map
)

func isVariable(token string) bool { return len(token) > 2 && token[0] == '{' }

func expand(template string, variable, literal func(string) string) string {
	return token.ReplaceAllStringFunc(template, func(token string) string {
		if isVariable(token) {
			return variable(token)
		}
		return literal(strings.NewReplacer("{{", "{", "}}", "}").Replace(token))
	})
}

type expression struct {
	*regexp.Regexp
	variables []string
}

func expressionOf(template string) expression {
	if e, ok := expressions.Load(template); ok {
		return e.(expression)
	}
	var e expression
	e.Regexp = regexp.MustCompile("(?s)^" + expand(template, func(v string) string {
		e.variables = append(e.variables, v)
		return "(.*?)"
	}, regexp.QuoteMeta) + "$")
	expressions.Store(template, e)
	return e
}

// rewrite returns n in the target's form, if it fits the source.
func rewrite(n memory.Name, source, target wire.Pattern) (memory.Name, bool) {
	values := map[string]string{}
	fits := func(template *string, text string) bool {
		if template == nil {
			return true
		}
		e := expressionOf(*template)
		groups := e.FindStringSubmatch(text)
		if groups == nil {
			return false
		}
		for i, v := range e.variables {
			if earlier, ok := values[v]; ok && earlier != groups[i+1] {
				return false
			}
			values[v] = groups[i+1]
		}
		return true
	}
	fill := func(template *string, text string) string {
		if template == nil {
			return text
		}
		return expand(*template, func(v string) string { return values[v] }, strings.Clone)
	}

	labels, wanted := n.Namespace.Labels(), *cmp.Or(source.Namespace, new([]string))
	if len(labels) < len(wanted) || !fits(source.Owner, n.Owner) || !fits(source.Key, n.Key) {
		return n, false
	}
	for i := range wanted {
		if !fits(&wanted[i], labels[i]) {
			return n, false
		}
	}
	var filled []string
	for _, label := range *cmp.Or(target.Namespace, new([]string)) {
		filled = append(filled, fill(&label, ""))
	}
	return memory.Name{
		Owner:     fill(target.Owner, n.Owner),
		Namespace: memory.NewNamespace(slices.Concat(filled, labels[len(wanted):])...),
		Key:       fill(target.Key, n.Key),
	}, true
}

func (m naiveMapping) other(n memory.Name) (rekey.Side, memory.Name) {
	to := wire.Pattern{Owner: cmp.Or(m.To.Owner, m.From.Owner), Namespace: cmp.Or(m.To.Namespace, m.From.Namespace), Key: cmp.Or(m.To.Key, m.From.Key)}
	if old, ok := rewrite(n, to, m.From); ok {
		return rekey.New, old
	}
	if renamed, ok := rewrite(n, m.From, to); ok {
		return rekey.Old, renamed
	}
	return rekey.Neither, n
}

func (m naiveMapping) pair(n memory.Name) (rekey.Side, memory.Name, bool) {
	side, twin := m.other(n)
	if twinSide, back := m.other(twin); twinSide == side || back != n || twin.Check() != nil {
		return side, memory.Name{}, false
	}
	return side, twin, true
}
