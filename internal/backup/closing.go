package backup

import "slices"

// A closing is what the notes since a backup say of an owner. If they say nothing, the backup holds.
type closing uint8

const (
	asInBackup closing = iota
	closedSince
	reopenedSince
)

// takeClosing is given an owner's notes by time. It also returns those that bear on rows, in place.
func takeClosing(notes []Note) (last closing, openNames []int, rest []Note) {
	for _, note := range notes {
		switch {
		case note.Closes:
			last = closedSince
		case note.Reopens:
			last, openNames = reopenedSince, append(openNames, note.OpenNames...)
		}
	}
	slices.Sort(openNames)
	return last, slices.Compact(openNames), slices.DeleteFunc(notes, func(note Note) bool { return note.Reopens })
}
