package wire

import "github.com/lanternway/lethe/internal/base/memory"

// A Leap is time that has passed, or seems to have, without an entry in the control group's log.
type Leap struct {
	From memory.Time `json:"from"`
	To   memory.Time `json:"to"`
}

// A Ceiling that is not zero has a restore take the leaps since its backup for those of wrong clocks.
type Ceiling struct {
	At    memory.Time `json:"at"` // stands for any later time of the evidence
	Leaps []Leap      `json:"leaps"`
}
