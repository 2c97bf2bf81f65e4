package barrier

// Backlog counts the owner's erases that every row must still be held against.
func (o *Owner) Backlog() int { return len(o.state.Pending) + len(o.state.Cascades) }
