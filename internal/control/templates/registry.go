package templates

import (
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A room bounds some of the lists, by number and by the size of their JSON.
type room struct{ lists, bytes int }

// Tenants have a room of their own, so they take none from the lists for all owners. One tenant has a small part of it.
var (
	roomForAll        = room{256, 32 << 10}
	roomForTenants    = room{2048, 256 << 10}
	roomForEachTenant = room{16, 2 * maxListBytes}
)

// A Registry is the lists that a cluster knows, oldest first.
type Registry []List

// includes reports whether a is b, for the same owners or for more.
func includes(a, b List) bool {
	return a.Saver == b.Saver && slices.Equal(a.Templates, b.Templates) && a.Covers(b.Confinement)
}

// Has reports whether the list is registered for all its owners, with its templates in this order.
func (r Registry) Has(list List) bool {
	return slices.ContainsFunc(r, func(known List) bool { return includes(known, list) })
}

// Without returns a copy that lacks the list, also where it is known for only some of its owners.
func (r Registry) Without(list List) Registry {
	return slices.DeleteFunc(slices.Clone(r), func(known List) bool { return includes(list, known) })
}

// With returns a copy that has the list, or refuses one for which there is no room.
func (r Registry) With(list List) (Registry, *memory.Error) {
	if r.Has(list) {
		return r, nil
	}
	grown := append(r.Without(list), list)
	isAlike := func(known List) bool { return known.Confinement == list.Confinement }
	switch {
	case !isConfined(list) && !grown.fits(roomForAll, isAlike):
		return nil, roomForAll.refusal("for all owners")
	case isConfined(list) && !grown.fits(roomForEachTenant, isAlike):
		return nil, roomForEachTenant.refusal("for this key's owners")
	case !grown.fits(roomForTenants, isConfined):
		return nil, memory.Errorf(memory.InvalidRequest, "the cluster has no room for more lists of owner templates from confined keys; "+
			"run `lethe templates allow %s`, which keeps this list once for all owners", Arguments(List{Templates: list.Templates, Saver: list.Saver}))
	}
	return grown, nil
}

// Following returns a copy in which each list for a prefix of owners is also known for the prefix that a re-key
// gives them, as far as there is room. An empty one stands for none. No other list needs that: a key for
// all owners meets every list, and a key for one has its list held against all that this owner has.
func (r Registry) Following(after func(prefix string) string) Registry {
	grown := r
	for _, list := range r {
		if list.OwnerPrefix == "" {
			continue
		}
		list.OwnerPrefix = after(list.OwnerPrefix)
		if with, err := grown.With(list); list.OwnerPrefix != "" && err == nil {
			grown = with
		}
	}
	return grown
}

func isConfined(list List) bool { return list.Confinement != wire.Confinement{} }

func (r Registry) fits(limit room, counts func(List) bool) bool {
	counted := slices.DeleteFunc(slices.Clone(r), func(known List) bool { return !counts(known) })
	return len(counted) <= limit.lists && len(wire.JSON(counted)) <= limit.bytes
}

func (r room) refusal(whose string) *memory.Error {
	return memory.Errorf(memory.InvalidRequest, "the cluster has no room for more than %d lists of owner templates %s, or %d bytes of them; "+
		"drop unused ones with `lethe templates forget`, and write {any} for a label that differs between stores", r.lists, whose, r.bytes)
}

// Rival returns a registered list that places something of the same owners otherwise, or nil.
// A list that is registered itself has none: the operator has allowed it, or the later one.
func (r Registry) Rival(list List) *List {
	if r.Has(list) {
		return nil
	}
	for i := range r {
		if areRivals(list, r[i]) {
			return &r[i]
		}
	}
	return nil
}

// Refusal names the cause and the ways out. It shows the rival only if that is given, and within the list's own owners.
func Refusal(list List, rival *List) *memory.Error {
	others := "others that this cluster knows"
	if rival != nil && list.Covers(rival.Confinement) {
		others = Arguments(*rival) + ", which this cluster knows,"
	}
	return memory.Errorf(memory.InvalidRequest, "the owner templates %s and %s place some namespace or thread differently, so each would miss what the other has saved. "+
		"Go back to those, which `lethe templates list` shows. If what they placed is moved or gone, drop them with `lethe templates forget`. "+
		"If both are to be used, run `lethe templates allow %[1]s`", Arguments(list), others)
}

// Arguments writes a list as `lethe templates allow` and `forget` take it from a shell.
func Arguments(list List) string {
	var words []string
	for _, text := range list.Templates {
		words = append(words, quoted(text))
	}
	if list.Saver {
		words = append(words, "--saver")
	}
	if list.Owner != "" {
		words = append(words, "--owner="+quoted(list.Owner))
	}
	if list.OwnerPrefix != "" {
		words = append(words, "--owner-prefix="+quoted(list.OwnerPrefix))
	}
	return strings.Join(words, " ")
}

func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
