// Package link carries letters between two nodes, and lets through only those
// that pass between their current incarnations.
//
// A node that restarts may have forgotten what it said, so nothing that an
// earlier incarnation sent, or was sent, may count once the new one is known.
// Incarnations are random and have no order. A link therefore takes one for
// current only when it echoes the link's challenge, and then changes the
// challenge: an earlier incarnation cannot have seen the new one.
package link

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// fullBytes is the size at which mail leaves without waiting for Flush.
	fullBytes = 1 << 20
	// letterBytes is about what a letter takes besides its body.
	letterBytes = 8
)

// A Link is one node's end of its exchange with one peer.
type Link struct {
	next wire.Mail // the addresses, and the letters that wait
	size int
	head []wire.Letter // see SetLetterhead
	send func(frame []byte)

	express express
}

// New returns a link that knows no incarnation of the peer yet.
func New(self, peer wire.NodeID, incarnation uint64, send func(frame []byte)) *Link {
	return &Link{next: wire.Mail{From: self, To: peer, FromIncarnation: incarnation, Challenge: 1}, send: send}
}

// SetStoreVersion marks all later mail as from a binary of this version.
func (l *Link) SetStoreVersion(version memory.Version) { l.next.StoreVersion = version }

// SetCluster marks all later mail as from this cluster.
func (l *Link) SetCluster(cluster uint64) { l.next.Cluster = cluster }

// SetLetterhead has all later letters go in mail that begins with this one.
func (l *Link) SetLetterhead(letter wire.Letter) {
	l.Flush()
	l.head = []wire.Letter{letter}
}

// Accept reports whether the mail's letters count. If it may be from a new
// incarnation, it answers with the challenge.
func (l *Link) Accept(mail *wire.Mail) bool {
	ours := &l.next
	foreign := mail.Cluster != ours.Cluster && mail.Cluster != 0 && ours.Cluster != 0
	switch forUs := mail.ToIncarnation == ours.FromIncarnation; {
	case foreign || mail.To != ours.From:
		return false
	case forUs && mail.FromIncarnation == ours.ToIncarnation:
		ours.Echo = max(ours.Echo, mail.Challenge)
		return true
	case forUs && mail.Echo == ours.Challenge:
		// Letters that wait were written for the earlier incarnation.
		ours.Letters, l.size, l.express.letters = nil, 0, nil
		ours.ToIncarnation, ours.Echo = mail.FromIncarnation, mail.Challenge
		ours.Challenge++
		return true
	}
	greeting := *ours
	greeting.ToIncarnation, greeting.Echo, greeting.Letters = mail.FromIncarnation, mail.Challenge, nil
	_ = l.post(&greeting, 0)
	return false
}

// Send queues a letter, unless it is too large for a frame.
func (l *Link) Send(letter wire.Letter) error {
	l.express.noteSent(len(letter.Body))
	if len(letter.Body) >= fullBytes {
		l.Flush() // so that it has a frame to itself
		alone := l.next
		alone.Letters = append(slices.Clone(l.head), letter)
		return l.post(&alone, len(letter.Body))
	}
	if len(l.next.Letters) == 0 {
		l.next.Letters = append(l.next.Letters, l.head...)
	}
	l.next.Letters = append(l.next.Letters, letter)
	if l.size += letterBytes + len(letter.Body); l.size >= fullBytes {
		l.Flush()
	}
	return nil
}

// Flush sends the letters that wait, as one frame for each way.
func (l *Link) Flush() {
	l.flushExpress()
	if len(l.next.Letters) == 0 {
		return
	}
	_ = l.post(&l.next, l.size)
	clear(l.next.Letters)
	l.next.Letters, l.size = l.next.Letters[:0], 0
}

// post fails only for mail that is far past fullBytes.
func (l *Link) post(mail *wire.Mail, size int) error {
	frame := codec.Append(append(make([]byte, 0, 96+letterBytes+size), byte(wire.PeerFrame)), mail)
	if len(frame) > wire.MaxMailBytes {
		return wire.ErrFrameTooLarge
	}
	l.send(frame)
	return nil
}
