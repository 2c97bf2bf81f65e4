package rekey

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A pattern describes one side of a migration. A nil owner or key fits any, and
// a namespace may have more labels than the pattern.
type pattern struct {
	owner  *template
	labels []template
	key    *template
}

func parsePattern(side string, p wire.Pattern, vs *variables) (parsed pattern, refusal *memory.Error) {
	parse := func(part string, text *string) *template {
		if text == nil {
			return nil
		}
		t, err := parseTemplate(*text, vs)
		if part == "owner" && isSealed(text) {
			t = template{}
			t.seal, err = parseSeal(*text)
		}
		if err != nil && refusal == nil {
			refusal = invalid("%s.%s: %v", side, part, err)
		}
		return &t
	}
	parsed.owner = parse("owner", p.Owner)
	if p.Namespace != nil {
		if len(*p.Namespace) > memory.MaxLabels {
			return parsed, invalid("%s.namespace has %d labels; the limit is %d", side, len(*p.Namespace), memory.MaxLabels)
		}
		for i, label := range *p.Namespace {
			parsed.labels = append(parsed.labels, *parse(fmt.Sprintf("namespace[%d]", i), &label))
		}
	}
	parsed.key = parse("key", p.Key)
	return parsed, refusal
}

// uses returns the variables that appear in the pattern.
func (p *pattern) uses() (used [maxVariables]bool) {
	mark := func(t *template) {
		if t != nil {
			for _, h := range t.holes {
				used[h.variable] = true
			}
		}
	}
	mark(p.owner)
	for i := range p.labels {
		mark(&p.labels[i])
	}
	mark(p.key)
	return used
}

// excludes reports whether it is plain that no namespace and key fit both patterns.
func (p *pattern) excludes(other *pattern) bool {
	for i := range min(len(p.labels), len(other.labels)) {
		if p.labels[i].excludes(&other.labels[i]) {
			return true
		}
	}
	return p.key.excludes(other.key)
}

func (p *pattern) match(n memory.Name, b *bindings) bool {
	return p.matchScope(n, b) && (p.key == nil || p.key.match(n.Key, b))
}

// matchScope matches all but the key.
func (p *pattern) matchScope(n memory.Name, b *bindings) bool {
	matched, ok := p.matchLabels(n.Namespace, b)
	return ok && matched == len(p.labels) && (p.owner == nil || p.owner.match(n.Owner, b))
}

// matchLabels matches as many labels as both the pattern and ns have.
func (p *pattern) matchLabels(ns memory.Namespace, b *bindings) (matched int, ok bool) {
	for label := range ns.All() {
		if matched == len(p.labels) {
			break
		}
		if !p.labels[matched].match(label, b) {
			return matched, false
		}
		matched++
	}
	return matched, true
}

// render rewrites n, which fitted the source pattern with these bindings.
func (p *pattern) render(n memory.Name, source *pattern, b *bindings) memory.Name {
	if p.sealed() {
		n.Owner = p.owner.seal.open(source.owner, n.Owner)
	} else if p.owner != nil {
		n.Owner = p.owner.render(b)
	}
	if len(p.labels)+len(source.labels) > 0 {
		n.Namespace = p.renderLabels(n.Namespace, source, b)
	}
	if p.key != nil {
		n.Key = p.key.render(b)
	}
	return n
}

// renderLabels rewrites the labels that fitted the source pattern and carries
// the others over. It stops short at a label with an unbound variable.
func (p *pattern) renderLabels(ns memory.Namespace, source *pattern, b *bindings) memory.Namespace {
	labels := make([]string, 0, 8)
	for i := range p.labels {
		if !p.labels[i].known(b) {
			return memory.NewNamespace(labels...)
		}
		labels = append(labels, p.labels[i].render(b))
	}
	skip := len(source.labels)
	for label := range ns.All() {
		if skip--; skip < 0 {
			labels = append(labels, label)
		}
	}
	return memory.NewNamespace(labels...)
}

// anyText stands for text that no pattern spells out: it is a noncharacter.
// What holds for a name made with it holds for names in general.
const anyText = "\uffff"

// example returns the most general name that fits the pattern.
func (p *pattern) example() memory.Name { return p.exampleIn(area{}) }
