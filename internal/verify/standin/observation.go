package standin

import (
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// An observation is a call, with who made it. Times are on the worker's machine
// until its crew converts them.
type observation struct {
	ledger.Call
	Owner     int
	Crew      int // whose process made it
	Version   client.Version
	First     bool // its process began with it
	Straggler bool // its process has been paused
	Echo      bool // it is no call, and only its times count

	Latency time.Duration // from when it was due
	Message string        // of its error
}

// end notes how a call ended, and reports whether it was answered.
func (o *observation) end(validity client.Validity, err error) bool {
	// In this order, a pause between the two can only shorten the validity.
	o.Ended = host.Elapsed()
	o.ValidUntil = o.Ended + validity.Remaining()
	if err != nil {
		o.Code, o.Message = client.CodeOf(err), err.Error()
	}
	return err == nil
}

func (o *observation) convert(clock offset) {
	o.Sent, o.Ended, o.ValidUntil = clock.earliest(o.Sent), clock.latest(o.Ended), clock.earliest(o.ValidUntil)
}

func (o *observation) code(c *codec.Coder) {
	o.Encode(c)
	codec.Int(c, &o.Owner)
	codec.Int(c, &o.Crew)
	codec.Uint(c, &o.Version)
	codec.Bools(c, &o.First, &o.Straggler, &o.Echo)
	codec.Int(c, &o.Latency)
	codec.String(c, &o.Message)
}

// A parcel is observations on their way to their judge.
type parcel []observation

// Code is the binary form.
func (p *parcel) Code(c *codec.Coder) { codec.Each(c, (*[]observation)(p), (*observation).code) }
