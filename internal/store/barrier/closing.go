package barrier

import "slices"

// Closed reports whether an erase has closed the owner, and nobody has reopened it.
func (o *Owner) Closed() bool { return o.state.Closed }

// Close marks the owner beside its epoch. So the mark holds under all of its names, and has none of them.
func (o *Owner) Close() {
	o.state.BeginPacking() // only that form of the state has room for the mark
	o.state.Closed = true
}

// Reopen takes the mark away.
func (o *Owner) Reopen() { o.state.Closed = false }

// OpenNames are the renames, as rekey.History.GivenBy counts them, whose names for the owner are known not to be closed.
func (o *Owner) OpenNames() []int { return o.state.OpenNames }

// OpenName adds one.
func (o *Owner) OpenName(givenBy int) {
	if !slices.Contains(o.state.OpenNames, givenBy) {
		o.state.BeginPacking()
		o.state.OpenNames = append(slices.Clip(o.state.OpenNames), givenBy)
	}
}
