package link_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/raft/link"
	"github.com/lanternway/lethe/internal/wire"
)

// An end is one incarnation's link, with the frames that it has sent.
type end struct {
	*link.Link
	t    *testing.T
	sent [][]byte
}

func newEnd(t *testing.T, self, peer wire.NodeID, incarnation uint64) *end {
	e := &end{t: t}
	e.Link = link.New(self, peer, incarnation, func(frame []byte) { e.sent = append(e.sent, frame) })
	return e
}

func (e *end) say() []byte {
	if err := e.Send(wire.Letter{Topic: wire.BeatTopic}); err != nil {
		e.t.Fatal(err)
	}
	e.Flush()
	return e.sent[len(e.sent)-1]
}

func (e *end) hears(frame []byte) bool {
	var mail wire.Mail
	if err := codec.Decode(frame[1:], &mail); err != nil {
		e.t.Fatal(err)
	}
	return e.Accept(&mail) && len(mail.Letters) > 0
}

// meet has a write to b, and reports whether letters then pass both ways.
func meet(a, b *end) bool {
	if !b.hears(a.say()) && len(b.sent) > 0 {
		a.hears(b.sent[len(b.sent)-1])
	}
	return b.hears(a.say()) && a.hears(b.say())
}

func TestOnlyCurrentIncarnationsHearEachOther(t *testing.T) {
	old, peer := newEnd(t, 1, 2, 100), newEnd(t, 2, 1, 200)
	if !meet(old, peer) {
		t.Fatal("two new nodes cannot talk")
	}
	fromOld, toOld := slices.Clone(old.sent), slices.Clone(peer.sent)

	current := newEnd(t, 1, 2, 7)
	if !meet(current, peer) {
		t.Fatal("a restarted node cannot talk")
	}
	if slices.ContainsFunc(fromOld, peer.hears) {
		t.Error("delayed mail from the earlier incarnation counts")
	}
	if slices.ContainsFunc(toOld, current.hears) {
		t.Error("delayed mail to the earlier incarnation counts")
	}
	if !peer.hears(current.say()) || !current.hears(peer.say()) {
		t.Error("delayed mail broke the link")
	}
}

func TestOtherClustersAreIgnored(t *testing.T) {
	a, b := newEnd(t, 1, 2, 100), newEnd(t, 2, 1, 200)
	a.SetCluster(1)
	if b.SetCluster(3); meet(a, b) {
		t.Error("nodes of two clusters talk")
	}
}

func TestALetterThatFitsNoFrameIsRefusedAndALargeOneTravelsAlone(t *testing.T) {
	e, body := newEnd(t, 1, 2, 10), make([]byte, wire.MaxMailBytes)
	if err := errors.Join(e.Send(wire.Letter{Body: body[:500_000]}), e.Send(wire.Letter{Body: body[:wire.MaxMailBytes-100]})); err != nil || len(e.sent) != 2 {
		t.Fatalf("got %d frames, and %v", len(e.sent), err)
	}
	if err := e.Send(wire.Letter{Body: body}); !errors.Is(err, wire.ErrFrameTooLarge) || len(e.sent) != 2 {
		t.Fatalf("got %d frames, and %v", len(e.sent), err)
	}
}

// A log keeps an entry that fills a client's frame, and a Raft message adds to it.
func TestMailCarriesAnEntryThatFillsAFrame(t *testing.T) {
	e := newEnd(t, 1, 2, 10)
	if err := e.Send(wire.Letter{Body: make([]byte, wire.MaxFrameBytes+1<<10)}); err != nil || len(e.sent) != 1 {
		t.Fatalf("got %d frames, and %v", len(e.sent), err)
	}
}

func TestNoMailIsLargerThanItsReceiverTakes(t *testing.T) {
	body := make([]byte, wire.MaxMailBytes)
	for short := range 100 {
		e := newEnd(t, 1, 2, 10)
		err := e.Send(wire.Letter{Body: body[short:]})
		if e.Flush(); (err == nil) != (len(e.sent) == 1) || err == nil && len(e.sent[0]) > wire.MaxMailBytes {
			t.Fatalf("a letter %d bytes short of the limit gave %d frames, and %v", short, len(e.sent), err)
		}
	}
}
