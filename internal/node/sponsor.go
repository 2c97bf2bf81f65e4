package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// Among three nodes, A is dead, B reboots, and C is well. B's witness is gone, and nobody can sideline A.
// So B, as it stops in order, has C stand in for the witness:
//
//  1. C, the sponsor, gives B a random token, and holds it in memory. B stores it as its last write.
//  2. A store with a token starts with its replicas held, even if its witness fits, and shows the token to the sponsor.
//  3. The sponsor vouches for it only to the first process of B that it hears after that, and only if it has heard no
//     other node. No process of B can have counted meanwhile: on that store it was held, and a rejoin needs the sponsor.
//
// A sponsor that is declared lost may still run, so such a store waits until the token has lapsed before it rejoins
// without the sponsor's word. journal/sponsors.md has the whole argument.

// A sponsorship is stored with the node's identity.
type sponsorship struct {
	Sponsor wire.NodeID `json:"sponsor"`
	Token   uint64      `json:"token"`
	// Unwitnessed says that some start has found it without its witness, or that a peer has doubted it.
	Unwitnessed bool `json:"unwitnessed,omitempty"`

	void bool // the store rejoins now
}

// sponsoring is what a node holds as it stops, and as a sponsor.
type sponsoring struct {
	offered *sponsorship // with a zero token if the sponsor has none to give
	askAt   time.Duration
	done    bool // the node does no more work

	kept keptToken
}

type keptToken struct {
	of              wire.NodeID
	token           uint64
	until           time.Duration
	stopping, first uint64 // incarnations
}

// soleCompanion returns the one peer that the node hears, if all groups are on them and one silent node.
// Both ends ask that, since either may have missed a move.
func (n *Node) soleCompanion(now time.Duration) wire.NodeID {
	if n.control == nil || n.identity.Sponsorship != nil || n.storeFence() < memory.SponsoredStops {
		return 0
	}
	others := n.control.replica.Peers()
	slices.Sort(others)
	isElsewhere := func(g *group) bool {
		return len(g.replica.Voters) != 3 || !slices.Equal(slices.Sorted(slices.Values(g.replica.Peers())), others)
	}
	if len(others) != 2 || slices.ContainsFunc(n.groups, isElsewhere) || slices.ContainsFunc(others, n.isLost) {
		return 0
	}
	for listed := range n.knownMap().Groups {
		if slices.ContainsFunc(listed.Holders(), func(id wire.NodeID) bool { return !n.control.replica.Has(id) }) {
			return 0
		}
	}
	if heard := slices.DeleteFunc(others, func(id wire.NodeID) bool { return !n.mail.Hears(id, now) }); len(heard) == 1 {
		return heard[0]
	}
	return 0
}

// takeSponsorIfDue reports whether a planned stop need wait no longer for a token. It stores one once all else is done.
func (n *Node) takeSponsorIfDue(allElseDone bool, now time.Duration) bool {
	s, sponsor := &n.sponsoring, n.soleCompanion(now)
	switch {
	case sponsor == 0:
		return true
	case s.offered == nil || s.offered.Sponsor != sponsor:
		n.askSponsor(sponsor, wire.TokenAskTopic, 0, now)
	case s.offered.Token == 0:
		return true
	case allElseDone && !slices.ContainsFunc(n.groups, func(g *group) bool { return g.replica.Applying() }): // which may change a roster
		n.identity.Sponsorship = s.offered
		n.stop(cmp.Or(n.saveIdentity(), n.keys.Sync()))
		s.done = true
		n.cfg.Logger.Info("a peer will vouch for this store, so a reboot need not wait for the silent node", "sponsor", sponsor)
		return true
	}
	return now >= n.leaveBy
}

func (n *Node) askSponsor(sponsor wire.NodeID, topic wire.Topic, token uint64, now time.Duration) {
	if now >= n.sponsoring.askAt {
		n.sponsoring.askAt = now + replica.BeatEvery/2
		n.send(sponsor, topic, 0, &wire.Voucher{Token: token, Round: n.sidelines.rejoins})
	}
}

// openSponsorship follows the look at the witness.
func (n *Node) openSponsorship() error {
	switch s := n.identity.Sponsorship; {
	case s == nil:
		return nil
	case n.syncer.DiskBehind:
		n.identity.Sponsorship = nil
	case !n.syncer.DiskCurrent:
		s.Unwitnessed = true
	}
	if s := n.identity.Sponsorship; s != nil {
		n.cfg.Logger.Info("the store waits for its sponsor, even if that is declared lost", "sponsor", s.Sponsor, "at_most", n.cfg.TokenLasts)
	}
	return n.saveIdentity()
}

// mayBeCurrent reports whether the disk is known to be current, or may yet turn out so.
func (n *Node) mayBeCurrent() bool { return n.syncer.DiskCurrent || n.identity.Sponsorship != nil }

// awaitedSponsor returns the node for whose verdict the replicas are held, or zero.
func (n *Node) awaitedSponsor() wire.NodeID {
	if s := n.identity.Sponsorship; s != nil && !s.void {
		return s.Sponsor
	}
	return 0
}

// awaitVerdict runs at each tick.
func (n *Node) awaitVerdict(now time.Duration) {
	s := n.identity.Sponsorship
	if s == nil {
		return
	}
	isLeft := func(id wire.NodeID) bool { return !n.isLost(id) }
	lapsed := now-n.startedAt >= n.cfg.TokenLasts+n.cfg.TokenLasts/100 // whatever the clocks' drift
	needsRepair := !slices.ContainsFunc(n.peers.neighbours, isLeft)
	if lapsed || needsRepair {
		s.void = true
		n.stop(n.mail.Rejoin(now))
		return
	}
	n.askSponsor(s.Sponsor, wire.VerdictAskTopic, s.Token, now)
}

// takeVerdict ends the wait of a store with a token. Whatever the sponsor says, it will vouch for no other process.
func (n *Node) takeVerdict(from wire.NodeID, verdict *wire.Voucher, now time.Duration) error {
	s := n.identity.Sponsorship
	switch {
	case s == nil || s.Sponsor != from || verdict.Round != n.sidelines.rejoins: // a later generation may outrank a copy that went on since
		return nil
	case n.held || s.Unwitnessed && verdict.Token != s.Token:
		s.void = true
		return n.mail.Rejoin(now)
	}
	if s.Unwitnessed {
		n.cfg.Logger.Info("its sponsor has vouched for the store")
	}
	n.identity.Sponsorship = nil
	err := n.saveIdentity()
	for _, g := range n.groups {
		g.touch()
		err = cmp.Or(err, g.replica.Release())
	}
	return err
}

// follow comes before any letter of a mail is read.
func (k *keptToken) follow(mail *wire.Mail) {
	if k.of == mail.From && k.first == 0 && mail.FromIncarnation != k.stopping {
		k.first = mail.FromIncarnation
	}
	if k.of != 0 && (k.of != mail.From || cmp.Or(k.first, k.stopping) != mail.FromIncarnation) {
		*k = keptToken{}
	}
}

// openToken takes the letters of both parts.
func (n *Node) openToken(from wire.NodeID, topic wire.Topic, said *wire.Voucher, now time.Duration) {
	k := &n.sponsoring.kept
	if now >= k.until {
		*k = keptToken{}
	}
	switch topic {
	case wire.TokenAskTopic:
		if n.soleCompanion(now) != from {
			*k = keptToken{}
		} else if k.of == 0 || k.first != 0 {
			*k = keptToken{of: from, token: n.random.Uint64() | 1, until: now + n.cfg.TokenLasts, stopping: n.peer(from).incarnation}
		}
		n.send(from, wire.TokenTopic, 0, &wire.Voucher{Token: k.token})
	case wire.TokenTopic:
		n.sponsoring.offered = &sponsorship{Sponsor: from, Token: said.Token}
	case wire.VerdictAskTopic:
		if said.Token != k.token {
			said.Token = 0
		}
		n.send(from, wire.VerdictTopic, 0, said)
	default:
		n.stop(n.takeVerdict(from, said, now))
	}
}
