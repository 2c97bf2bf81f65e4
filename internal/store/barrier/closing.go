package barrier

// Closed reports whether an erase has closed the owner, and nobody has reopened it.
func (o *Owner) Closed() bool { return o.state.Closed }

// Close marks the owner beside its epoch. So the mark holds under all of its names, and has none of them.
func (o *Owner) Close() {
	o.state.BeginPacking() // only that form of the state has room for the mark
	o.state.Closed = true
}

// Reopen takes the mark away.
func (o *Owner) Reopen() { o.state.Closed = false }
