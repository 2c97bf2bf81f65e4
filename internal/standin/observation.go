package standin

import (
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/host"
)

type operation uint8

const (
	list operation = iota
	get
	put
)

// An observation is one call and its answer, less the content, which its worker
// has checked. Times are on the worker's machine until its crew converts them.
type observation struct {
	Operation operation
	Owner     int
	ID        recordID // of a get or a put
	Version   client.Version
	First     bool // its process began with it
	Straggler bool // its process has been paused

	Latency     time.Duration // from when it was due
	Sent, Ended moment
	ValidUntil  moment // of a read

	Code    client.Code // empty if it was answered
	Message string
	Shown   []sighting // newest first
	More    bool       // a list ended before the oldest record
	Garbled bool       // it showed a name or a value that nobody wrote
}

// A sighting is a record that a read returned, or a put saved.
type sighting struct {
	ID       recordID
	Revision uint64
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
	codec.Uint(c, &o.Operation)
	codec.Int(c, &o.Owner)
	codec.Uint(c, &o.ID)
	codec.Uint(c, &o.Version)
	codec.Bool(c, &o.First)
	codec.Bool(c, &o.Straggler)
	codec.Int(c, &o.Latency)
	codec.Int(c, &o.Sent)
	codec.Int(c, &o.Ended)
	codec.Int(c, &o.ValidUntil)
	codec.String(c, &o.Code)
	codec.String(c, &o.Message)
	codec.Each(c, &o.Shown, func(s *sighting, c *codec.Coder) {
		codec.Uint(c, &s.ID)
		codec.Uint(c, &s.Revision)
	})
	codec.Bool(c, &o.More)
	codec.Bool(c, &o.Garbled)
}

// A parcel is observations on their way to their judge.
type parcel []observation

// Code is the binary form.
func (p *parcel) Code(c *codec.Coder) { codec.Each(c, (*[]observation)(p), (*observation).code) }
