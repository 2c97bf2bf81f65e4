package rekey

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternway/lethe/internal/base/memory"
)

const maxVariables = 16

// A variable is an index into a migration's variables.
type variable uint8

// variables numbers the variables of one migration as they are met.
type variables []string

func (vs *variables) intern(name string) (variable, error) {
	if name == "" || strings.ContainsFunc(name, notInVariable) {
		return 0, fmt.Errorf("%q is not a variable's name, which has only letters, digits, _ and -; write {{ and }} for literal braces", name)
	}
	if i := slices.Index(*vs, name); i >= 0 {
		return variable(i), nil
	}
	if len(*vs) == maxVariables {
		return 0, fmt.Errorf("a migration may have at most %d variables", maxVariables)
	}
	*vs = append(*vs, name)
	return variable(len(*vs) - 1), nil
}

func notInVariable(r rune) bool {
	return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '_' && r != '-'
}

// bindings are the texts that variables stand for in one name.
type bindings struct {
	bound [maxVariables]bool
	text  [maxVariables]string
}

// bind reports false if the variable already stands for something else.
func (b *bindings) bind(v variable, text string) bool {
	if b.bound[v] {
		return b.text[v] == text
	}
	b.bound[v], b.text[v] = true, text
	return true
}

// A template describes an owner, a label or a key.
type template struct {
	prefix string
	holes  []hole
	seal   *seal // in place of both, for an owner
}

// A hole is a variable and the literal text after it, which only the last may lack.
type hole struct {
	variable variable
	literal  string
}

func parseTemplate(text string, vs *variables) (template, error) {
	var t template
	if len(text) > memory.MaxNameBytes || !utf8.ValidString(text) {
		return t, fmt.Errorf("it must be valid UTF-8 of at most %d bytes", memory.MaxNameBytes)
	}
	literal := &t.prefix
	for text != "" {
		switch brace := strings.IndexAny(text, "{}"); {
		case brace < 0:
			*literal, text = *literal+text, ""
		case brace > 0:
			*literal, text = *literal+text[:brace], text[brace:]
		case len(text) > 1 && text[1] == text[0]:
			*literal, text = *literal+text[:1], text[2:]
		default:
			name, rest, closed := strings.Cut(text[1:], "}")
			if text[0] == '}' || !closed {
				return t, errors.New("a brace has no partner; write {{ and }} for literal braces")
			}
			if len(t.holes) > 0 && *literal == "" {
				return t, errors.New("nothing shows where one variable ends and the next begins; put text between them")
			}
			v, err := vs.intern(name)
			if err != nil {
				return t, err
			}
			t.holes = append(t.holes, hole{variable: v})
			literal, text = &t.holes[len(t.holes)-1].literal, rest
		}
	}
	return t, nil
}

// match binds the template's variables. Each but the last takes as little as it
// can, so nothing is tried twice.
func (t *template) match(text string, b *bindings) bool {
	if t.seal != nil {
		return t.seal.matches(text)
	}
	text, ok := strings.CutPrefix(text, t.prefix)
	if !ok || len(t.holes) == 0 {
		return ok && text == ""
	}
	last := t.holes[len(t.holes)-1]
	if text, ok = strings.CutSuffix(text, last.literal); !ok {
		return false
	}
	for _, h := range t.holes[:len(t.holes)-1] {
		var taken string
		if taken, text, ok = strings.Cut(text, h.literal); !ok || !b.bind(h.variable, taken) {
			return false
		}
	}
	return b.bind(last.variable, text)
}

func (t *template) render(b *bindings) string {
	text := t.prefix
	for _, h := range t.holes {
		text = text + b.text[h.variable] + h.literal
	}
	return text
}

// known reports whether all of the template's variables are bound.
func (t *template) known(b *bindings) bool {
	return !slices.ContainsFunc(t.holes, func(h hole) bool { return !b.bound[h.variable] })
}

// excludes reports whether it is plain that no text fits both templates. A nil
// one fits any text.
func (t *template) excludes(other *template) bool {
	if t == nil || other == nil {
		return false
	}
	if other.seal != nil {
		t, other = other, t
	}
	switch {
	case other.seal != nil:
		return t.seal.hash != other.seal.hash
	case t.seal != nil:
		return len(other.holes) == 0 && !t.seal.matches(other.prefix)
	case len(t.holes)+len(other.holes) == 0:
		return t.prefix != other.prefix
	}
	return !strings.HasPrefix(t.prefix, other.prefix) && !strings.HasPrefix(other.prefix, t.prefix)
}

func sameTemplate(a, b template) bool {
	return a.prefix == b.prefix && slices.Equal(a.holes, b.holes)
}
