package wire

import "github.com/lanternway/lethe/internal/base/codec"

// A Trial asks a voter of the control group whether it can use a backup target that its leader cannot. It comes back with the answer.
type Trial struct {
	Nonce    uint64
	Location string
	Unused   bool // the target need hold nothing yet
	ReadOnly bool
	Passed   bool
}

// Code is the binary form.
func (t *Trial) Code(c *codec.Coder) {
	codec.Uint(c, &t.Nonce)
	codec.String(c, &t.Location)
	codec.Bools(c, &t.Unused, &t.ReadOnly, &t.Passed)
}
