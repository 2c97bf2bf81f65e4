package barrier

import "github.com/lanternway/lethe/internal/base/memory"

// While a migration is open a record has two names, and is stored under one of them.

// OtherName returns a record's other live name, if it has one.
func (n *Names) OtherName(name memory.Name) (memory.Name, bool) {
	if open := n.Open(); open != nil {
		return open.Twin(name)
	}
	return name, false
}

// Find returns the row of a live name, dead or alive, or nil.
func (o *Owner) Find(name memory.Name) *Row { return o.FindAbove(name, 0) }

// FindAbove is Find for a caller who knows that it is not among the rows up to a revision.
func (o *Owner) FindAbove(name memory.Name, revision uint64) *Row {
	row := o.Named(name, revision)
	if row == nil {
		if other, ok := o.Names.OtherName(name); ok {
			return o.Named(other, revision)
		}
	}
	return row
}

// ValueAs returns a record's value in the layout of one of its live names.
func (o *Owner) ValueAs(live Live, name memory.Name) []byte {
	return o.ValueIn(new([]byte), live, name)
}

// ValueIn is ValueAs with a buffer for the result, which its next use overwrites.
func (o *Owner) ValueIn(buffer *[]byte, live Live, name memory.Name) []byte {
	if name == live.Name() {
		return live.Value()
	}
	open := o.Names.Open()
	value, ok := open.ValueIn(buffer, live.Value(), open.Side(name))
	if !ok {
		o.Corrupt(live.Revision(), "has a value that does not fit the open migration")
	}
	return value
}

// Alive returns the live record of a name, if there is one.
func (o *Owner) Alive(name memory.Name) (Live, bool) {
	if row := o.Find(name); row != nil {
		live, fate := o.Judge(row)
		return live, fate == Alive
	}
	return Live{}, false
}
