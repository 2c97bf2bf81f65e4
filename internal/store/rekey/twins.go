package rekey

import "github.com/lanternway/lethe/internal/base/memory"

// Twins finds the twins of a run of valid names. Neighbours mostly differ in their
// keys alone, so unless a migration looks at keys, one answer serves for them all.
// The zero Twins is ready for any one Mapping.
type Twins struct {
	scope, twin memory.Name // with anyText for a key
	paired      bool
}

// Of is Mapping.Twin.
func (t *Twins) Of(m *Mapping, n memory.Name) (memory.Name, bool) {
	if m.from.key != nil {
		return m.Twin(n)
	}
	if n.Owner != t.scope.Owner || n.Namespace != t.scope.Namespace {
		t.scope = memory.Name{Owner: n.Owner, Namespace: n.Namespace}.Clone()
		t.scope.Key = anyText
		t.twin, t.paired = m.Twin(t.scope)
	}
	if !t.paired {
		return memory.Name{}, false
	}
	return memory.Name{Owner: t.twin.Owner, Namespace: t.twin.Namespace, Key: n.Key}, true
}
