package upkeep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A node sends the backlogs of the shards that it leads to the target, one parcel at a time. No put waits for that.
// It logs nothing and wakes no shard, so its cost goes by the node, and not by the shard.

const (
	// A parcel leaves so long before its first change would pass the target's lag, or at once if it is full.
	parcelTravel = 500 * time.Millisecond
	parcelBytes  = 4 << 20
	parcelRetry  = 1500 * time.Millisecond

	// Beyond the lag, a follower waits so long for word of a change before it sends it itself,
	followerPatience = 2 * time.Second
	// a leader so long for what it lacks before it writes a patch,
	leaderPatience = 4 * time.Second
	// and so long for the target before it reports a problem.
	reportPatience = 8 * time.Second

	identityLasts = 2500 * time.Millisecond // a node looks at its evidence every 2 s

	minBacklogBytes = 32 << 20
)

type sender struct {
	owing []*Replica // whose backlogs owe anything

	sending memory.Time   // the present that names the parcel on its way, or zero
	sentAt  time.Duration // of the last, or zero if the next need not wait
	failure error         // of the last
	took    time.Duration // the last that has arrived
	leaving bool          // the node is about to stop

	arrived   wire.Dispatch // the last parcel that did, which stays unbundled
	arrivedAt memory.Time
	recalled  bool // that was before this start
}

// owing is a replica's share of that.
type owing struct {
	backlog
	listed       bool
	led          memory.Time // the last change that it has had as the leader
	lackingSince time.Duration
	askAt        time.Duration
	expedition   *expedition // or nil
	expedited    memory.Time // the changes of the last one end here
}

// Adopted is given each state of the replica's shard.
func (r *Replica) Adopted(next *shard.State) {
	if next.LastChange() != r.owing.last {
		r.owing.adopt(next, r.keeper.cfg.Loop.Now())
		r.noteLead()
		r.enlist()
	}
}

// Inherit is for the child of a split that has been born here.
func (r *Replica) Inherit(parent *Replica) {
	r.owing.backlog = parent.owing.forChild()
	r.enlist()
}

func (r *Replica) noteLead() {
	if term, _ := r.shard.Tenure(); term != 0 {
		r.owing.led = r.owing.last
	}
}

func (r *Replica) enlist() {
	if s := &r.keeper.sender; r.owing.owes() && !r.owing.listed {
		s.owing, r.owing.listed = append(s.owing, r), true
	}
}

func (r *Replica) lag() time.Duration { return r.shard.State().Recording().Lag }

func (k *Keeper) tickIncrements(now time.Duration) {
	s := &k.sender
	s.owing = slices.DeleteFunc(s.owing, func(r *Replica) bool {
		r.owing.settleExpedition()
		if r.owing.listed = r.owing.owes() && k.replica(r.id) == r; !r.owing.lacks() {
			r.owing.lackingSince = 0
		}
		return !r.owing.listed
	})
	k.boundBacklogs()
	for _, r := range s.owing {
		r.noteLead()
		r.mendLack(now)
	}
	k.sendParcel(now)
	k.askCorroborator(now)
	k.moveBookmark(now)
	k.putWatermarks(now)
	k.bundle(now)
	k.tellDeliveries(now)
}

// boundBacklogs drops the largest until the rest fit. Followers' go first, since a leader's is likely to cost a patch.
func (k *Keeper) boundBacklogs() {
	excess := -max(minBacklogBytes, int(k.cfg.CacheBytes/8))
	for _, r := range k.sender.owing {
		excess += r.owing.bytes
	}
	if excess <= 0 {
		return
	}
	bySize := slices.SortedStableFunc(slices.Values(k.sender.owing), func(a, b *Replica) int { return cmp.Compare(b.owing.bytes, a.owing.bytes) })
	for _, leading := range []bool{false, true} {
		for _, r := range bySize {
			if excess > 0 && r.owing.bytes > 0 && r.group.Replica().Leading() == leading {
				excess -= r.owing.bytes
				r.owing.forget()
				r.group.Replica().Wake() // to report it
			}
		}
	}
}

// mendLack is for a replica that has restarted, got a snapshot or dropped its backlog. The others may know that the
// target has those changes, or send them. Otherwise its leader writes a patch.
func (r *Replica) mendLack(now time.Duration) {
	o := &r.owing
	if !o.lacks() {
		return
	}
	if o.lackingSince == 0 {
		o.lackingSince = now
		r.recallDelivery()
	}
	if o.lacks() && now >= o.askAt {
		o.askAt = now + r.lag()
		r.tellDelivery(true)
	}
	alone := len(r.group.Replica().Members()) == 1
	if o.lacks() && r.group.Replica().Ready() && (alone || now-o.lackingSince >= r.lag()+leaderPatience) {
		r.startPatch(now)
	}
}

// sends reports whether the replica has changes for the next parcel.
func (r *Replica) sends(now time.Duration) bool {
	o := &r.owing
	if !o.ready(0, r.shard.State()) {
		return false
	}
	oldest := o.runs[0]
	return oldest.to <= o.led || now-oldest.madeAt >= r.lag()+followerPatience
}

// hurries reports whether those changes cannot wait for the node's usual time. A new leader's may be nearly
// due, and a former leader may soon stop or be deleted, while its successor may never have had them.
func (r *Replica) hurries(now time.Duration) bool {
	oldest := r.owing.runs[0]
	if oldest.to <= r.owing.expedited { // an erase has gone ahead of it
		return true
	}
	if r.group.Replica().Leading() {
		return now-oldest.madeAt >= r.lag()-parcelTravel
	}
	return oldest.to <= r.owing.led
}

// Leave sends what the node owes as a leader at once, and saves what it knows the target to have. It reports whether that has ended, or failed.
func (k *Keeper) Leave(now time.Duration) (done bool) {
	s := &k.sender
	if !s.leaving && len(k.corroborators.waiting) > 0 {
		k.recallBookmark()
		defer k.saveBookmark()
	}
	s.leaving, k.deliveries.saveAt = true, now
	k.tellDeliveries(now)
	k.sendParcel(now)
	return s.sending == 0 || s.failure != nil
}

// due returns the replicas for a parcel, by their oldest changes, or nil if it is too soon for one.
func (s *sender) due(now time.Duration) (due []*Replica) {
	bytes, usual, hurried, awaited := 0, false, s.leaving, false
	for _, r := range s.owing {
		if r.sends(now) {
			bytes += r.owing.bytes
			usual = usual || s.sentAt == 0 || now-s.sentAt >= r.lag()-parcelTravel
			hurried = hurried || r.hurries(now)
			awaited = awaited || r.owing.expedition != nil
		}
	}
	rested := s.failure == nil || now-s.sentAt >= parcelRetry
	early := (hurried || bytes >= parcelBytes) && rested
	if bytes == 0 || !usual && !early && !awaited {
		return nil
	}
	due = slices.DeleteFunc(slices.Clone(s.owing), func(r *Replica) bool { return !r.sends(now) })
	slices.SortStableFunc(due, func(a, b *Replica) int { return cmp.Compare(a.owing.runs[0].to, b.owing.runs[0].to) })
	return due
}

func (k *Keeper) sendParcel(now time.Duration) {
	s, present := &k.sender, k.cfg.Clock.Present(now)
	if s.sending != 0 || present == 0 {
		return
	}
	due := s.due(now)
	if due == nil {
		return
	}
	t := k.trayOf(due[0])
	var members []*Replica
	var parcel []backup.Increment
	var changes [][][]byte
	bytes, more := 0, false
	for _, r := range due {
		if bytes >= parcelBytes || k.trayOf(r).Tray != t.Tray {
			more = true
			continue
		}
		span, some, size := r.owing.next(r.shard.State(), parcelBytes-bytes)
		members, parcel, changes, bytes = append(members, r), append(parcel, backup.Increment{Span: span}), append(changes, some), bytes+size
		more = more || r.owing.ready(len(some), r.shard.State())
	}
	s.sending, s.sentAt = present, now
	began, nonce := now, k.cfg.Random.Uint64()
	sent := t.Dispatch(present, nonce, due[0].owing.runs[0].to)
	k.recallBookmark()
	previous, recalled, lapsed := s.arrived, s.recalled, false
	follows := previous.Stream == t.Stream
	k.node.AtTarget(t.location, k.toCheck(t.identity, now), func(b backup.Bucket) error {
		if err := backup.CheckRoom(b); err != nil {
			return err
		}
		for i := range parcel {
			parcel[i].Changes = slices.Concat(changes[i]...)
		}
		lapsed = follows && recalled && hasLostRecalled(b, t.identity, t.Node, previous)
		err := t.Send(b, parcel, present, nonce)
		if err == nil && follows && !recalled {
			lapsed = hasLost(b, t.identity, previous)
		}
		return err
	}, func(err error, now time.Duration) {
		if err != nil && s.failure == nil {
			k.cfg.Logger.Warn("writes cannot reach the backup target, so a restore would lack them", "error", err)
		}
		defer k.followParcel(now)
		if s.sending, s.failure = 0, err; err != nil {
			return
		}
		if s.took = now - began; lapsed {
			k.node.Lapsed()
		}
		s.arrived, s.arrivedAt, s.recalled = sent, present, false
		k.bundler.count(t, bytes)
		for i, r := range members {
			r.owing.sent(parcel[i].Span)
		}
		k.bookmark.latest = backup.Bookmark{Stream: sent.Stream, Backup: sent.Backup, Sent: sent.Since}
		k.awaitCorroborator(sent, present, members, now)
		k.saveBookmark()
		if more {
			s.sentAt = 0
		}
	})
}

// forget ends the looks for a parcel whose loss has been noted.
func (s *sender) forget(lost wire.Dispatch) {
	if s.arrived == lost {
		s.arrived = wire.Dispatch{}
	}
}

// toCheck spares a request if other work has just checked the identity. Until the next check a copy is as a clone, which a corroborator finds.
func (k *Keeper) toCheck(known wire.TargetIdentity, now time.Duration) wire.TargetIdentity {
	if at := k.node.IdentifiedAt(); at != 0 && now-at < identityLasts && len(k.node.Neighbours()) > 0 {
		return known.Unchecked()
	}
	return known
}

// lateAt is when a leader is to report that the target lacks its writes, or sched.Never.
func (r *Replica) lateAt() time.Duration {
	o, patience := &r.owing, r.lag()+reportPatience
	at := sched.Never
	if len(o.runs) > 0 {
		at = o.runs[0].madeAt + patience
	}
	if o.lacks() && o.lackingSince != 0 {
		at = min(at, o.lackingSince+patience)
	}
	return at
}

// WritesLate says why a restore would lack more of a leader's writes than it should, or is empty.
func (r *Replica) WritesLate(now time.Duration) string {
	if !r.group.Replica().Leading() {
		return ""
	}
	if now < r.lateAt() {
		return r.disputed()
	}
	cause := "it is slow to answer"
	if r.owing.lacks() {
		cause = "they have a gap, and the shard is being backed up anew"
	}
	if failure := r.keeper.sender.failure; failure != nil {
		cause = failure.Error()
	}
	return fmt.Sprintf("a restore would lack its latest writes, as node %d has not got them to the target: %s", r.keeper.cfg.ID, cause)
}

// A tray is a backup.Tray, and the way to it.
type tray struct {
	backup.Tray
	location string
	identity wire.TargetIdentity
}

// trayOf returns the one for a replica's oldest changes.
func (k *Keeper) trayOf(r *Replica) tray {
	state := r.shard.State()
	stream := state.Journal().Stream
	return tray{backup.Tray{Stream: stream.ID, Backup: r.owing.runs[0].backup, Node: k.cfg.ID}, stream.Location, state.TargetIdentity()}
}
