package check

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A template is one part of a pattern: text with {variables}.
type template struct {
	text    string
	matcher *regexp.Regexp
	names   []string
}

var templateToken = regexp.MustCompile(`(?s)\{\{|\}\}|\{[^{}]+\}|[^{}]+`)

func newTemplate(text *string) *template {
	if text == nil {
		return nil
	}
	t, expression := &template{}, ""
	for _, token := range templateToken.FindAllString(*text, -1) {
		switch {
		case token == "{{" || token == "}}":
			token = token[:1]
		case token[0] == '{':
			t.names, t.text, expression = append(t.names, token), t.text+variableMark, expression+"(.+?)"
			continue
		}
		t.text, expression = t.text+token, expression+regexp.QuoteMeta(token)
	}
	t.matcher = regexp.MustCompile("(?s)^" + expression + "$")
	return t
}

// variableMark stands for a variable in template.text. It is in no UTF-8.
const variableMark = "\xff"

// bind matches text and notes the variables. A nil template matches anything.
func (t *template) bind(text string, variables map[string]string) bool {
	if t == nil {
		return true
	}
	if len(t.names) == 0 {
		return text == t.text
	}
	groups := t.matcher.FindStringSubmatch(text)
	for i := 1; i < len(groups); i++ {
		variables[t.names[i-1]] = groups[i]
	}
	return groups != nil
}

// fill writes the template out. A nil template keeps the text as it was.
func (t *template) fill(was string, variables map[string]string) string {
	if t == nil {
		return was
	}
	text := t.text
	for _, name := range t.names {
		text = strings.Replace(text, variableMark, variables[name], 1)
	}
	return text
}

// A pattern is one side of a migration.
type pattern struct {
	owner, key *template
	labels     []*template
}

// newPattern compiles p, taking the parts that it leaves out from selector.
func newPattern(p, selector wire.Pattern) pattern {
	compiled := pattern{owner: newTemplate(cmp.Or(p.Owner, selector.Owner)), key: newTemplate(cmp.Or(p.Key, selector.Key))}
	if labels := cmp.Or(p.Namespace, selector.Namespace); labels != nil {
		for _, label := range *labels {
			compiled.labels = append(compiled.labels, newTemplate(&label))
		}
	}
	return compiled
}

// bindScope matches an owner and namespace, and returns the labels below the pattern's.
func (p *pattern) bindScope(n memory.Name, variables map[string]string) (below []string, ok bool) {
	matched := 0
	for label := range n.Namespace.All() {
		if matched == len(p.labels) {
			below = append(below, label)
		} else if matched++; !p.labels[matched-1].bind(label, variables) {
			return nil, false
		}
	}
	return below, matched == len(p.labels) && p.owner.bind(n.Owner, variables)
}

// rewrite returns the name in the other pattern's form, if it fits this one.
func (p *pattern) rewrite(n memory.Name, other *pattern) (memory.Name, bool) {
	variables := map[string]string{}
	below, ok := p.bindScope(n, variables)
	if !ok || !p.key.bind(n.Key, variables) {
		return n, false
	}
	var labels []string
	for _, label := range other.labels {
		labels = append(labels, label.fill("", variables))
	}
	return memory.Name{
		Owner:     other.owner.fill(n.Owner, variables),
		Namespace: memory.NewNamespace(append(labels, below...)...),
		Key:       other.key.fill(n.Key, variables),
	}, true
}

// A side says which of a migration's patterns a name fits.
type side int

const (
	neither side = iota
	oldSide
	newSide
)

// twin returns the side that a name is on, and its name on the other.
func (m *migration) twin(n memory.Name) (memory.Name, side) {
	if twin, ok := m.to.rewrite(n, &m.from); ok {
		if _, isNew := m.to.rewrite(twin, &m.from); isNew {
			return n, neither // it is the new name of no old one
		}
		return twin, newSide
	}
	if twin, ok := m.from.rewrite(n, &m.to); ok {
		return twin, oldSide
	}
	return n, neither
}

func (m *migration) renamesOwners() bool {
	return m.To.Owner != nil && m.From.Owner != nil && *m.To.Owner != *m.From.Owner
}
