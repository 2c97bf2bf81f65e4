package wire

import "github.com/lanternway/lethe/internal/base/memory"

// The control group answers a repeated call with the state of its subject. These
// are the refusals for a caller whose wish that state does not fulfil.

// NothingWithdrawn refuses a withdrawal that has found no raise.
func (f *FloorStatus) NothingWithdrawn() error {
	return memory.Errorf(memory.Conflict, "no raise is under way, so none was withdrawn: the %s floor is %d, and only that version and later ones can run", f.Fleet, f.Floor)
}

// CheckStarted refuses the start of a migration whose rollback has begun.
func (m *MigrationStatus) CheckStarted() error {
	if m.State != RollingBack && m.State != RolledBack {
		return nil
	}
	return memory.Errorf(memory.Conflict, "migration %q is %s; to get its layout, start it again under a new name", m.Name, m.State)
}
