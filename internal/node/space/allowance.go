package space

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A report is old by the time that a leader reads it. So each report allows the leader to log
// only a part of what that node can spare, and puts are refused once a majority has no allowance left.
const (
	// A write takes up to three times its size at first, and other leaders have heard the same.
	sparePerLogged = 8
	// One entry may be larger than that part.
	sparePerEntry = 4
	// Replicas that have filled together free their garbage at different moments. This covers a write-back pass on each.
	filledTogetherFor = 45 * time.Second
)

// An allowance is a node's last report, and how far it lets this node log.
type allowance struct {
	wire.Spare
	upTo    int64 // of Guard.logged
	heardAt time.Duration
}

// NoteReport takes a node's report.
func (g *Guard) NoteReport(of wire.NodeID, spare *wire.Spare, now time.Duration) {
	if spare.Bytes >= ampleBytes {
		delete(g.tight, of)
		return
	}
	// The writes in hand may have yet to reach that disk.
	upTo := g.logged + int64(spare.Bytes/sparePerLogged) - g.node.BytesInHand()
	g.tight[of] = allowance{Spare: *spare, upTo: upTo, heardAt: now}
}

// NoteLogged counts what the node has logged as a leader against all allowances.
func (g *Guard) NoteLogged(bytes int) { g.logged += int64(bytes) }

// lacks reports whether a node has no room for more.
func (g *Guard) lacks(id wire.NodeID) bool {
	allowed, tight := g.tight[id]
	return tight && g.logged >= allowed.upTo
}

// hasFilled tells a disk that lacks room from one whose allowance a burst has used up for a moment.
// Puts stop a little short of a full disk, so it is enough that the node can spare less than rewrites may take besides.
func (g *Guard) hasFilled(id wire.NodeID) bool {
	said := g.tight[id]
	return g.lacks(id) && 2*said.Bytes <= said.RewriteBudget
}

// A leader must apply what it logs in any case, and may go down to its reserve for that.
func (g *Guard) cannotLead(bytes int, part uint64) bool {
	return uint64(bytes)*part > min(g.aboveReserve(), ampleBytes)
}

// AnyLacksSpace is for work that can wait, and so should fill no replica's disk.
func (r *Replica) AnyLacksSpace() bool {
	return slices.ContainsFunc(r.group.Roster().Voters, r.guard.lacks)
}

// OutOfSpace reports whether more rows could stop a node that this group, or another, cannot do without.
func (r *Replica) OutOfSpace(now time.Duration) bool {
	g := r.guard
	if r.outOf(g.lacks, now) {
		return true
	}
	worthWaitingFor := func(id wire.NodeID) bool { return g.hears(id, now) && g.lacks(id) && !r.filling.doesWithout(id) }
	return now < r.filling.waitsForLastUntil && slices.ContainsFunc(r.group.Roster().Voters, worthWaitingFor)
}

// LacksRoomFor reports whether so many bytes are more than the group's nodes allow between two reports.
func (r *Replica) LacksRoomFor(bytes int, now time.Duration) bool {
	return r.guard.cannotLead(bytes, sparePerLogged) || r.votersLackRoomFor(bytes, sparePerLogged, now)
}

func (r *Replica) votersLackRoomFor(bytes int, part uint64, now time.Duration) bool {
	return r.outOf(func(id wire.NodeID) bool {
		said, tight := r.guard.tight[id]
		return tight && uint64(bytes)*part > said.Bytes
	}, now)
}

// outOf reports whether the voters that lack something leave no majority, or include a node that some group needs.
func (r *Replica) outOf(lacks func(wire.NodeID) bool, now time.Duration) bool {
	g, voters := r.guard, r.group.Roster().Voters
	if !slices.ContainsFunc(voters, lacks) {
		return false
	}
	return !g.quorumWithout(r.group.Roster(), lacks, now) || slices.ContainsFunc(voters, func(id wire.NodeID) bool { return lacks(id) && g.tight[id].Needed })
}

// needsNodeAtItsEnd reports whether a voter must apply what is logged, though it is using up what it keeps back.
func (r *Replica) needsNodeAtItsEnd() bool {
	return slices.ContainsFunc(r.group.Roster().Voters, func(id wire.NodeID) bool { return r.guard.tight[id].Needed })
}

// filling is how a group's replicas have filled their disks.
type filling struct {
	waitsForLastUntil time.Duration
	// One that is still full, and when puts first and last went on beside it.
	alone                 wire.NodeID
	aloneFrom, aloneUntil time.Duration
}

// doesWithout reports whether a replica has stayed full for so long that a wait would not help it.
func (f *filling) doesWithout(id wire.NodeID) bool {
	return id == f.alone && f.aloneUntil-f.aloneFrom >= filledTogetherFor
}

// noteFilledTogether has puts wait for the last of the replicas that have filled together. That one is about
// to purge as the others have, and its reserve does not leave it room for both the purge and their refill.
func (r *Replica) noteFilledTogether(now time.Duration) {
	g, f, voters := r.guard, &r.filling, r.group.Roster().Voters
	if !g.hasFilled(f.alone) {
		f.alone = 0
	}
	first := slices.IndexFunc(voters, g.hasFilled)
	if first < 0 {
		return
	}
	heard, roomy := g.countHeard(voters, g.hasFilled, now)
	switch {
	case heard-roomy > 1 && !g.quorumWithout(r.group.Roster(), g.hasFilled, now):
		f.waitsForLastUntil = now + filledTogetherFor
	case now < f.waitsForLastUntil:
	case f.alone == 0:
		f.alone, f.aloneFrom, f.aloneUntil = voters[first], now, now
	default:
		f.aloneUntil = now
	}
}
