package shard

import (
	"fmt"
	"regexp"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// Only the leader knows that a Proof or a Screen has refused a request. Unless the log remembers that, a repeat or a
// late copy could pass once the state has changed. The entry holds only the refusal's code, which applying does not
// interpret. So it brings no name or content to a disk, and a new refusal needs no new store version.

// A refusalBody is the body of a RefusalEntry.
type refusalBody struct {
	place       memory.Hash
	era         uint64 // of the names that led to the place
	id          memory.Hash
	notAfter    memory.Time
	fingerprint uint64
	code        memory.Code
}

// Code is the binary form.
func (b *refusalBody) Code(c *codec.Coder) {
	codec.Fixed(c, b.place[:])
	codec.Uint(c, &b.era)
	codec.Fixed(c, b.id[:])
	codec.Word(c, &b.notAfter)
	codec.Uint(c, &b.fingerprint)
	codec.String(c, &b.code)
	c.Require(b.code != "")
}

// LogRefusal turns a request's entry into one that has the log remember the leader's refusal of it.
// It reports false for a refusal whose repeat is judged anew.
func (s *State) LogRefusal(e *wire.Entry, req *wire.Request, refusal *memory.Error) bool {
	e.Look = wire.Look{}
	if refusal.Code == memory.Unavailable || refusal.Code == memory.Overloaded { // clients retry these under the same id
		return false
	}
	body := refusalBody{s.Place(req.Owner), s.rules.Era(), req.ID, req.NotAfter, req.Fingerprint, refusal.Code}
	e.Kind, e.Body = wire.RefusalEntry, codec.Append(nil, &body)
	return true
}

var errRefusalOvertaken = memory.Errorf(memory.Unavailable, "the shard changed while this write was being judged; try again")

// rememberRefusal applies a RefusalEntry.
func (st *step) rememberRefusal(encoded []byte) (Outcome, error) {
	var body refusalBody
	if err := codec.Decode(encoded, &body); err != nil {
		return Outcome{}, fmt.Errorf("its refusal: %w", err)
	}
	overtaken := Outcome{Response: wire.Refusal(errRefusalOvertaken)}
	if !st.Founded() || st.Closed() || !st.rules.Range.Contains(body.place) || st.rules.Era() != body.era {
		return overtaken, nil
	}
	req := &wire.Request{ID: body.id, NotAfter: body.notAfter, Fingerprint: body.fingerprint}
	earlier, err := st.recall(body.place, req)
	if err != nil || earlier != nil {
		return overtaken, err
	}
	if late := checkNotAfter(req, st.time); late != nil {
		return Outcome{Response: wire.Refusal(late)}, nil
	}
	owner, err := erase.Load(st.batch, body.place)
	if err != nil {
		return Outcome{}, err
	}
	response := &wire.Response{Err: &memory.Error{Code: body.code}, Settled: true, Place: body.place, Epoch: owner.Epoch}
	st.remember(req, response)
	return Outcome{Response: response}, nil
}

// presentEpoch is a part of a stored refusal, whose words are frozen.
var presentEpoch = regexp.MustCompile(`the owner is at epoch \d+, so `)

// WithoutEpoch returns a refusal that does not name the owner's present epoch, which the backup target may lack.
func WithoutEpoch(refusal *memory.Error) *memory.Error {
	if refusal == nil || refusal.Code != memory.StaleEpoch {
		return refusal
	}
	return memory.Errorf(refusal.Code, "%s", presentEpoch.ReplaceAllString(refusal.Message, ""))
}

// StandsFor gives words to a logged refusal of a leader's, and returns any other refusal as it is.
func StandsFor(logged *memory.Error) *memory.Error {
	if logged == nil || logged.Message != "" {
		return logged
	}
	return memory.Errorf(logged.Code, "the first attempt was refused, and has changed nothing; send it under a new idempotency key to have it judged anew, and to learn the cause")
}
