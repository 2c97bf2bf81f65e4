package upkeep

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A node sends a parcel so often, if it has changes, and at once after a full one.
	sendEvery   = time.Second
	parcelBytes = 8 << 20

	// It bundles a tray that has so many parcels or bytes, or whose first is so old.
	trayParcels = 256
	trayBytes   = backup.BundleBytes
	trayAge     = 10 * time.Minute

	// A leader that lacks changes waits so long for another replica to send them.
	lackPatience = 5 * time.Second
	// One without a lease shows by an entry that it still leads, so often.
	confirmEvery = 3 * time.Second

	minBacklogBytes = 64 << 20
)

// A sender takes a node's backlogs to a continuous target, one parcel at a time. Nothing waits for it.
type sender struct {
	sendAt   time.Duration
	sending  memory.Time // the present that names the parcel on its way, or zero
	bundling bool
	trays    []*tray // that have parcels
	failing  bool
}

type tray struct {
	backup.Tray
	location string
	identity wire.TargetIdentity

	parcels, bytes int
	bundleAt       time.Duration
}

// Adopted is given each state of the replica's shard.
func (r *Replica) Adopted(next *shard.State) { r.backlog.adopt(next) }

func (r *Replica) sends() bool {
	return r.backlog.state != nil && r.backlog.state.Sending().Backup != 0
}

func (k *Keeper) tickIncrements(now time.Duration) {
	if now < k.sender.sendAt {
		return
	}
	k.sender.sendAt = now + sendEvery - moment
	k.boundBacklogs()
	for r := range k.shards() {
		if r.sends() && r.group.Replica().Ready() {
			r.mendLack(now)
			r.logSent(now)
		} else {
			r.lackingSince = 0
		}
	}
	k.sendParcel(now)
	k.bundle(now)
}

// boundBacklogs drops the largest until the rest fit. Followers' go first, since a leader's is likely to cost a new backup.
func (k *Keeper) boundBacklogs() {
	excess := -max(minBacklogBytes, int(k.cfg.CacheBytes/8))
	for r := range k.shards() {
		excess += r.backlog.bytes
	}
	if excess <= 0 {
		return
	}
	bySize := slices.SortedStableFunc(k.shards(), func(a, b *Replica) int { return cmp.Compare(b.backlog.bytes, a.backlog.bytes) })
	for _, leading := range []bool{false, true} {
		for _, r := range bySize {
			if excess > 0 && r.backlog.bytes > 0 && r.group.Replica().Leading() == leading {
				excess -= r.backlog.bytes
				r.backlog.forget()
			}
		}
	}
}

func (k *Keeper) sendParcel(now time.Duration) {
	s, present := &k.sender, k.cfg.Clock.Present(now)
	if s.sending != 0 || present == 0 {
		return
	}
	var due []*Replica
	for r := range k.shards() {
		if b := &r.backlog; b.ready(0) && (r.group.Replica().Leading() || b.sent < r.lacked) {
			due = append(due, r)
		}
	}
	if len(due) == 0 {
		return
	}
	slices.SortStableFunc(due, func(a, b *Replica) int { return cmp.Compare(a.backlog.runs[0].to, b.backlog.runs[0].to) })
	t := k.trayOf(&due[0].backlog)
	due = slices.DeleteFunc(due, func(r *Replica) bool { return r.backlog.runs[0].backup != t.Backup })
	var increments []backup.Increment
	bytes := 0
	for i := 0; i < len(due) && bytes < parcelBytes; i++ {
		due[i].noteCurrent(now)
		increment, size := due[i].backlog.next(parcelBytes - bytes)
		increments, bytes = append(increments, increment), bytes+size
	}
	s.sending = present
	to, nonce := t.Tray, k.cfg.Random.Uint64()
	k.node.AtTarget(t.location, t.identity, func(b backup.Bucket) error { return to.Send(b, increments, present, nonce) }, func(err error, now time.Duration) {
		if err != nil && !s.failing {
			k.cfg.Logger.Warn("writes cannot reach the backup target, so a restore would lack them", "error", err)
		}
		if s.sending, s.failing = 0, err != nil; err != nil {
			return
		}
		s.fill(t, bytes, now)
		more := bytes >= parcelBytes
		for i, increment := range increments {
			b := &due[i].backlog
			b.arrived(increment.To)
			more = more || b.ready(0) && (b.runs[0].backup != to.Backup || b.runs[0].places != increment.Range)
		}
		if more {
			k.sendParcel(now)
		}
	})
}

func (k *Keeper) trayOf(b *backlog) *tray {
	stream := b.state.Journal().Stream
	t := &tray{Tray: backup.Tray{Stream: stream.ID, Backup: b.runs[0].backup, Node: k.cfg.ID}, location: stream.Location}
	s := &k.sender
	s.trays = slices.DeleteFunc(s.trays, func(other *tray) bool { return other.Stream != stream.ID })
	for _, other := range s.trays {
		if other.identity = b.state.TargetIdentity(); other.Tray == t.Tray {
			t = other
		}
	}
	t.identity = b.state.TargetIdentity()
	return t
}

// fill counts a parcel.
func (s *sender) fill(t *tray, bytes int, now time.Duration) {
	if !slices.Contains(s.trays, t) {
		s.trays, t.bundleAt = append(s.trays, t), now+trayAge
	}
	if t.parcels, t.bytes = t.parcels+1, t.bytes+bytes; t.parcels >= trayParcels || t.bytes >= trayBytes {
		t.bundleAt = now
	}
	for _, earlier := range s.trays {
		if earlier.Backup < t.Backup {
			earlier.bundleAt = now
		}
	}
}

// bundle takes one tray at a time. One that fails is tried again only if it gets more parcels, since a restore reads those too.
func (k *Keeper) bundle(now time.Duration) {
	s := &k.sender
	i := slices.IndexFunc(s.trays, func(t *tray) bool { return now >= t.bundleAt })
	if s.bundling || s.failing || i < 0 {
		return
	}
	t, more := s.trays[i], false
	s.trays, s.bundling, t.parcels, t.bytes = slices.Delete(s.trays, i, i+1), true, 0, 0
	of, before, nonce := t.Tray, cmp.Or(s.sending, k.cfg.Clock.Present(now)), k.cfg.Random.Uint64()
	k.node.AtTarget(t.location, t.identity, func(b backup.Bucket) (err error) {
		for more = true; more && err == nil; {
			more, err = of.Bundle(b, before, nonce)
		}
		return err
	}, func(error, time.Duration) { s.bundling = false })
}

func (r *Replica) noteCurrent(now time.Duration) {
	if r.group.Replica().Ready() && r.group.Replica().ServesAt(now) {
		r.backlog.current = max(r.backlog.current, r.keeper.cfg.Clock.Present(now))
	}
}

// logSent lets the other replicas drop what the target has.
func (r *Replica) logSent(now time.Duration) {
	b, present := &r.backlog, r.keeper.cfg.Clock.Present(now)
	r.noteCurrent(now)
	logged, calm := b.state.Sending(), len(b.runs) == 0 && !b.lacks()
	if b.sent > logged.Sent || calm && !logged.Clean || present.Sub(b.current) > confirmEvery {
		r.logSending(b.state.Sent(b.sent, calm), now)
	}
}

func (r *Replica) logSending(e *wire.Entry, now time.Duration) {
	present := r.keeper.cfg.Clock.Present(now)
	r.loggingSent = r.loggingSent || r.shard.Log(e, now, func(result *shard.Outcome, _ time.Duration) {
		if r.loggingSent = false; result != nil {
			r.backlog.current = max(r.backlog.current, present)
		}
	})
}

// mendLack is for a leader that has restarted, got a snapshot or dropped its backlog. If no other replica
// has those changes either, it logs the gap, and the control group starts a backup.
func (r *Replica) mendLack(now time.Duration) {
	b := &r.backlog
	if !b.lacks() {
		r.lackingSince = 0
		return
	}
	others := slices.DeleteFunc(slices.Clone(r.group.Replica().Members()), func(id wire.NodeID) bool { return id == r.keeper.cfg.ID })
	if r.lackingSince = cmp.Or(r.lackingSince, now); len(others) == 0 || now-r.lackingSince >= lackPatience {
		r.logSending(b.state.Lost(b.from), now)
		return
	}
	for _, id := range others {
		r.send(id, wire.LackTopic, &wire.Lack{UpTo: b.from})
	}
}

// TakeLack takes a leader's request, or the answer to this node's.
func (k *Keeper) TakeLack(from wire.NodeID, id wire.GroupID, lack *wire.Lack) {
	r := k.replica(id)
	if r == nil || !r.sends() {
		return
	}
	switch b := &r.backlog; {
	case lack.Sent != 0:
		if b.arrived(lack.Sent); lack.UpTo >= b.from {
			b.from = min(b.from, b.sent)
		}
	case b.lacks() || b.state.Time() < lack.UpTo:
	case len(b.runs) == 0 || b.sent >= lack.UpTo:
		r.send(from, wire.LackTopic, &wire.Lack{UpTo: lack.UpTo, Sent: b.sent})
	default:
		r.lacked = lack.UpTo
		k.sendParcel(k.cfg.Loop.Now())
	}
}

// Coverage says how far the target has the writes of the shards that the node leads.
func (k *Keeper) Coverage(now time.Duration) (all []wire.Coverage) {
	for r := range k.shards() {
		if b := &r.backlog; r.sends() && r.group.Replica().Ready() {
			r.noteCurrent(now)
			progress := b.state.Report().Backup
			all = append(all, wire.Coverage{Shard: r.id, Range: b.state.Range(), Step: progress.Step, Base: progress.Base, Until: b.covered()})
		}
	}
	return all
}
