package shard_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the oracle's model of names. It follows concrete ones forward, and takes
// from package rekey only what one migration makes of one name.

// A timeline has each line's names in each era. A re-key adds two eras, or one while it is open.
type timeline struct {
	eras     [][][]memory.Name
	renames  []wire.Rename
	mappings []*rekey.Mapping
	searched map[string]bool
}

func paths(depth int, labels ...string) []string {
	all := []string{""}
	for i := 0; strings.Count(all[i], "/") < depth; i++ {
		for _, label := range labels {
			all = append(all, all[i]+"/"+label)
		}
	}
	return all
}

var firstNames = func() (names [][]memory.Name) {
	for _, owner := range []string{"u1", "t1"} {
		for _, path := range paths(3, "a", "b", "c", "z") {
			for _, key := range []string{"k", "v:k", "a:k"} {
				names = append(names, []memory.Name{{Owner: owner, Namespace: ns(path), Key: key}})
			}
		}
	}
	return names
}()

func timelineOf(renames []wire.Rename) timeline {
	tl := timeline{eras: [][][]memory.Name{firstNames}}
	for _, r := range renames {
		tl = tl.then(r)
	}
	return tl
}

// then ends the lines that are in a re-key's way, as its check demands.
func (tl timeline) then(r wire.Rename) timeline {
	m, _ := rekey.Compile(r.Migration)
	during, after := make([][]memory.Name, len(firstNames)), make([][]memory.Name, len(firstNames))
	for line, names := range tl.now() {
		if names != nil {
			during[line], after[line] = rename(names[0], m, r.State)
		}
	}
	next := timeline{append(slices.Clip(tl.eras), during), append(slices.Clip(tl.renames), r), append(slices.Clip(tl.mappings), m), map[string]bool{}}
	if r.State != wire.BothNames {
		next.eras = append(next.eras, after)
	}
	return next
}

// rename returns a line's names while a re-key is open, and after it.
func rename(n memory.Name, m *rekey.Mapping, end wire.RenameState) (during, after []memory.Name) {
	side := m.Side(n)
	if side == rekey.Neither {
		during = []memory.Name{n}
		return during, during
	}
	twin, ok := m.Twin(n)
	if side == rekey.New || !ok {
		return nil, nil
	}
	if during = []memory.Name{n, twin}; end == wire.NewNames {
		return during, during[1:]
	}
	return during, during[:1]
}

func (tl timeline) present() int         { return len(tl.eras) - 1 }
func (tl timeline) now() [][]memory.Name { return tl.eras[tl.present()] }

// reaches reports whether a name with no key, or with no namespace either, has another in it.
func reaches(scope, n memory.Name) bool {
	return scope == n || scope.Key == "" && scope.Owner == n.Owner && scope.Namespace.Covers(n.Namespace)
}

func (tl timeline) shows(era int, scope memory.Name, line int) bool {
	return slices.ContainsFunc(tl.eras[era][line], func(n memory.Name) bool { return reaches(scope, n) })
}

// live reports whether any name in a scope is in use. The lines are few, so a deep
// search also takes many more names back to the first era.
func (tl timeline) live(era int, scope memory.Name, deep bool) bool {
	for line := range firstNames {
		if tl.shows(era, scope, line) {
			return true
		}
	}
	if !deep || tl.searched == nil {
		return false
	}
	if scope.Key != "" {
		return tl.existed(era, scope)
	}
	question := fmt.Sprint(era, scope)
	if _, known := tl.searched[question]; !known {
		tl.searched[question] = tl.arrived(era, scope) || slices.ContainsFunc(deepPaths, func(below string) bool {
			in := memory.NewNamespace(append(scope.Namespace.Labels(), ns(below).Labels()...)...)
			return slices.ContainsFunc(deepKeys, func(key string) bool {
				return slices.ContainsFunc(deepEnds, func(end string) bool {
					return tl.existed(era, memory.Name{Owner: scope.Owner, Namespace: in, Key: strings.ReplaceAll(key+end, "/", ":")[1:]})
				})
			})
		})
	}
	return tl.searched[question]
}

// arrived takes first names with more keys than the lines have forward, since re-keys may
// have nested them deeper than any search goes.
func (tl timeline) arrived(era int, scope memory.Name) bool {
	called := tl.holder(scope.Owner, era)
	return called != nil && slices.ContainsFunc(shortPaths, func(path string) bool {
		return slices.ContainsFunc(deepKeys, func(key string) bool {
			names := []memory.Name{{Owner: called[0], Namespace: ns(path), Key: strings.ReplaceAll(key+"/k", "/", ":")[1:]}}
			for i := 0; names != nil && 2*i < era; i++ {
				during, after := rename(names[0], tl.mappings[i], tl.renames[i].State)
				if names = after; era == 2*i+1 {
					names = during
				}
			}
			return slices.ContainsFunc(names, func(n memory.Name) bool { return reaches(scope, n) })
		})
	})
}

var shortPaths = paths(1, "z", "a", "b", "c")

var deepPaths, deepKeys = paths(3, "z", "a", "b", "c"), append(paths(2, "z", "v", "w", "a", "b", "c"), paths(3, "v", "w")[7:]...)

// deepEnds has one that no pattern spells out.
var deepEnds = []string{"/k", "/q", "/k-old", "/q-old", "/q-old-old"}

func (tl timeline) existed(era int, n memory.Name) bool {
	for i := (era+1)/2 - 1; i >= 0; i-- {
		m, open := tl.mappings[i], era == 2*i+1
		side := m.Side(n)
		if side == rekey.Neither {
			continue
		}
		twin, ok := m.Twin(n)
		if !ok || !open && (side == rekey.New) != (tl.renames[i].State == wire.NewNames) {
			return false
		}
		if side == rekey.New {
			n = twin
		}
	}
	return true
}

// holder returns, for each era up to one, a name of the owner who has a name in that, or nil if nobody has.
func (tl timeline) holder(owner string, in int) []string {
	called := make([]string, in+1)
	for era := len(called) - 1; era > 0; era-- {
		called[era] = owner
		m, state := tl.mappings[(era-1)/2], tl.renames[(era-1)/2].State
		side := m.OwnerSide(owner)
		twin, ok := m.Twin(memory.Name{Owner: owner, Key: "k"})
		switch open := era%2 == 1; {
		case side == rekey.Neither, side == rekey.New && !ok: // a re-key leaves alone a new name that it gives to nobody
		case !ok, !open && (side == rekey.New) != (state == wire.NewNames):
			return nil
		case open && side == rekey.New:
			owner = twin.Owner
		}
	}
	called[0] = owner
	return called
}

// caps reports whether a line has been in a namespace since a policy was set, or
// was there when the namespace was last live before that.
func (tl timeline) caps(in memory.Namespace, set, line int, deep bool) bool {
	for era, lines := range slices.Backward(tl.eras) {
		names := lines[line]
		scope := memory.Name{Owner: names[len(names)-1].Owner, Namespace: in}
		if tl.shows(era, scope, line) {
			return true
		}
		if era <= set && (!slices.ContainsFunc(tl.eras[:era], func(e [][]memory.Name) bool { return in.Covers(e[line][0].Namespace) }) || tl.live(era, scope, deep)) {
			break
		}
	}
	return false
}
