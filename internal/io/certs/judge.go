package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

// disputeMargin is how far the agreed time may be behind the machine's clock, and still count as the same.
const disputeMargin = time.Minute

// A Judge checks certificates for a storage node, by the time that the nodes have agreed on.
// The machine's clock may be anything, but the node needs its peers to find that out. So until
// then it lets in more while that clock is in doubt, and afterwards it judges those again.
//
// A nil Judge means no TLS.
type Judge struct {
	bundle *Bundle
	wall   func() time.Time
	agreed func() (time.Time, bool) // false only until there has been one
	// disputed says that the agreed time may be the word of a peer that has expired by the machine's clock.
	// It then clears no such peer. That lasts until the two times agree.
	disputed atomic.Bool

	mu        sync.Mutex
	passed    time.Time        // by the node's own certificate and its store
	undated   map[string]chain // of the peers that were dialled before then
	refusal   error            // a peer's, of this node's certificate
	ownJudged bool
}

// NewJudge returns nil for a nil Bundle.
func (b *Bundle) NewJudge(wall func() time.Time, agreed func() (time.Time, bool)) *Judge {
	if b == nil {
		return nil
	}
	return &Judge{bundle: b, wall: wall, agreed: agreed, passed: b.current.Load().own[0].NotBefore, undated: map[string]chain{}}
}

// NotePassed takes a time that the node's store shows to have come.
func (j *Judge) NotePassed(t time.Time) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if t.After(j.passed) {
		j.passed = t
	}
}

// Follow is the Bundle's, by the agreed time if there is one.
func (j *Judge) Follow(ctx context.Context, logger *slog.Logger, then func(changed bool)) {
	j.bundle.follow(ctx, logger, func() time.Time {
		if now, ok := j.agreed(); ok {
			return now
		}
		return j.wall()
	}, then)
}

// files returns what the Bundle holds now.
func (j *Judge) files() *material { return j.bundle.current.Load() }

// verifyUndated refuses what has expired by a time that has passed. Its holder could otherwise pose as most of
// the clocks, and turn the time back. If that time rules out the node's own certificate as well it is in doubt, and
// counts only together with the machine's clock. That clock alone refuses nobody: see journal/certificates.md.
func (j *Judge) verifyUndated(c chain) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	m := j.files()
	byStore := m.verifyFrom(c, j.passed)
	if m.verifyAt(m.own, j.passed) == nil || m.verifyFrom(c, j.wall()) != nil {
		return byStore
	}
	return nil
}

// expiredByClock reports whether the machine's clock is past a chain's end, and yet within the node's own dates.
func (j *Judge) expiredByClock(c chain) bool {
	m, wall := j.files(), j.wall()
	return m.verifyFrom(c, wall) != nil && m.verifyAt(m.own, wall) == nil
}

// Disputes reports whether the node keeps out peers that only the agreed time would let in.
func (j *Judge) Disputes() bool {
	now, agreed := j.agreed()
	return agreed && j.disputed.Load() && j.wall().Sub(now) >= disputeMargin
}

// ToNodes returns the settings for sending mail.
func (j *Judge) ToNodes() *tls.Config {
	if j == nil {
		return nil
	}
	return j.bundle.toNodes(func(c chain) error {
		if now, ok := j.agreed(); ok {
			return j.files().verifyAt(c, now)
		}
		err := j.verifyUndated(c)
		if err == nil {
			j.mu.Lock()
			defer j.mu.Unlock()
			j.undated[string(c[0].Raw)] = c
		}
		return err
	})
}

// AsNode returns the settings that the node listens with. Each connection needs a Visitor.
func (j *Judge) AsNode() *tls.Config {
	if j == nil {
		return nil
	}
	config := j.bundle.AsNode()
	config.ClientAuth, config.VerifyConnection = tls.RequestClientCert, func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		if err := j.bundle.checkFloor(state.PeerCertificates); err != nil {
			return err
		}
		if now, ok := j.agreed(); ok {
			return j.files().verifyAt(state.PeerCertificates, now)
		}
		return j.verifyUndated(state.PeerCertificates)
	}
	return config
}

// Own returns the dates of the node's certificate.
func (j *Judge) Own() wire.CertificateDates {
	m := j.files()
	return wire.CertificateDates{From: DatesOf(m.own[0]).From, Until: memory.TimeOf(m.expiry())}
}

// Disowns reports whether a chain that was let in has since been barred, or has lost its authority.
func (j *Judge) Disowns(c []*x509.Certificate) bool {
	return j.bundle.checkFloor(c) != nil || j.files().verifyEver(c) != nil
}

// IsGateway reports whether a certificate is a gateway's.
func IsGateway(leaf *x509.Certificate) bool { return standingOf(leaf) == access.Gateway }

// IsRefusal reports whether a connection has ended because the other end did not take this one's certificate.
func IsRefusal(cause error) bool {
	alert, ok := errors.AsType[*net.OpError](cause)
	return ok && alert.Op == "remote error"
}

// NoteEnd takes the cause for which a connection to a peer has ended.
func (j *Judge) NoteEnd(cause error) {
	if j != nil && IsRefusal(cause) {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.refusal = cause
	}
}

// Review reports whether the node has dialled a peer that the agreed time now rules out. It fails if
// the node has started with a certificate that is out of date: by that time, or else by both its
// own clock and its store or a peer's word.
func (j *Judge) Review() (redial bool, err error) {
	if j == nil {
		return false, nil
	}
	now, agreed := j.agreed()
	if !agreed {
		if err := j.verifyUndated(j.files().own); err != nil {
			return false, fmt.Errorf("this node's certificate, by its store and this machine's clock: %w", err)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if !agreed {
		if j.refusal != nil {
			if j.refusal, err = nil, j.files().verifyAt(j.files().own, j.wall()); err != nil {
				return false, fmt.Errorf("a peer refuses this node's certificate, and by this machine's clock: %w", err)
			}
		}
		return false, nil
	}
	if j.disputed.Load() && j.wall().Sub(now) < disputeMargin {
		j.disputed.Store(false)
	}
	if !j.ownJudged {
		if j.ownJudged, err = true, j.files().verifyAt(j.files().own, now); err != nil {
			return false, fmt.Errorf("this node's certificate, by the time that the nodes agree on: %w", err)
		}
	}
	for _, c := range j.undated {
		redial = redial || j.files().verifyAt(c, now) != nil
	}
	clear(j.undated)
	return redial, nil
}

// A Visitor is the other end of one incoming connection, for one goroutine at a time.
type Visitor struct {
	judge    *Judge
	chain    chain
	dated    bool // it has been judged by the agreed time
	disputed bool // it has expired by the machine's clock, and keeps its standing while the agreed time is disputed
	standing access.Standing
}

// Visitor takes a connection that AsNode has let in, whose state is nil without TLS.
func (j *Judge) Visitor(state *tls.ConnectionState) *Visitor {
	switch {
	case state == nil:
		return &Visitor{standing: access.Plain}
	case len(state.PeerCertificates) == 0:
		return &Visitor{standing: access.Stranger}
	}
	v := &Visitor{judge: j, chain: state.PeerCertificates}
	if _, ok := j.agreed(); ok && !j.disputed.Load() {
		return v
	}
	v.judgeBy(j.wall())
	if v.standing == access.OutOfDate && standingOf(v.chain[0]) == access.Node {
		v.standing = j.standingOutsideDates(v.chain)
	}
	v.disputed = j.expiredByClock(v.chain)
	if v.disputed && v.standing == access.Undated {
		j.disputed.Store(true)
	}
	return v
}

// standingOutsideDates is for a node's certificate that the machine's clock rules out. If nothing
// says that it has expired, it is from the future, which shows only that this clock is behind.
func (j *Judge) standingOutsideDates(c chain) access.Standing {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.files().verifyFrom(c, j.passed) == nil && j.files().verifyFrom(c, j.wall()) == nil {
		return access.Node
	}
	return access.Undated
}

func (v *Visitor) judgeBy(now time.Time) {
	if v.standing = standingOf(v.chain[0]); v.judge.files().verifyAt(v.chain, now) != nil {
		v.standing = access.OutOfDate
	}
}

// Standing returns what the connection has proved by now.
func (v *Visitor) Standing() access.Standing {
	if v.chain == nil {
		return v.standing
	}
	if v.judge.bundle.checkFloor(v.chain) != nil {
		return access.OutOfDate
	}
	if v.disputed && v.judge.disputed.Load() {
		return v.standing
	}
	if !v.dated {
		if now, ok := v.judge.agreed(); ok {
			v.judgeBy(now)
			v.dated = true
		}
	}
	return v.standing
}
