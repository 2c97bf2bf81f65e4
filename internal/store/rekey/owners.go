package rekey

import "slices"

// OtherNames returns the names, live or retired, that an owner has or had besides a live one.
func (h *History) OtherNames(owner string) []string {
	if !h.renamesOwners() {
		return nil
	}
	names := []string{h.Root(owner)}
	for _, alias := range h.owners.appendAliases(nil, wholeOwner(owner)) {
		names = append(names, alias.Owner)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == owner })
}
