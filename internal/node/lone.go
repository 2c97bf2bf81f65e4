package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/wire"
)

// A lone node has no peer to tell it that a copy of its store has gone on, but its backup target may.
// So after a start it writes nothing there before it has looked, and serves only then. If the target is away,
// a node that has merely restarted serves all the same. One that has rebooted waits, since its mounts may have changed.

// vettingPatience is how long calls wait for a target that does not answer, unless the node insists.
const vettingPatience = 5 * time.Second

var (
	errVetting = memory.Errorf(memory.Unavailable, "the node must compare its store with the backup target before it serves; "+
		"if the target is away, bring it back, or give it up with `lethe backup stop --target-lost`")
	errUnknownToTarget = errors.New("the backup target knows nothing of this cluster: it was emptied, or is not mounted")
	errBehindTarget    = fmt.Errorf("%w, as its backup target shows", ErrBehindWitness)
)

type vetting struct {
	holdsCalls atomic.Bool

	owed, busy bool
	insists    bool // on an answer from its own target
	retryAt    time.Duration
	waiting    []func(err error) // work at the target
}

func (n *Node) isSoleVoter(g *group) bool {
	return slices.Equal(g.replica.Voters, []wire.NodeID{n.cfg.ID})
}

func (n *Node) isAlone() bool {
	return n.control != nil && !slices.ContainsFunc(n.groups, func(g *group) bool { return !n.isSoleVoter(g) })
}

func (n *Node) beginVetting() {
	n.vetting.owed = n.isAlone() && n.view.Load() != nil
	n.vetting.insists = !n.syncer.DiskCurrent || n.identity.Unvetted != nil // an earlier start may have been the reboot
	n.vetting.holdsCalls.Store(n.vetting.owed)
}

// vet runs on each tick.
func (n *Node) vet(now time.Duration) {
	v := &n.vetting
	if v.busy && n.view.Load().Orders.Backup.Stream.ID == 0 { // a look at a target that was given up may never end
		v.holdsCalls.Store(false)
	}
	switch {
	case !v.owed || v.busy || now < v.retryAt:
		return
	case !n.isAlone():
		n.endVetting(now)
		return
	case !n.control.replica.Ready():
		return
	}
	state := n.control.controller.State()
	view := state.View()
	if view == nil || view.Orders.Backup.Stream.ID == 0 {
		n.endVetting(now)
		return
	}
	if n.identity.Unvetted == nil {
		n.identity.Unvetted = new(state.Tick())
		n.stop(n.saveIdentity())
	}
	if !slices.ContainsFunc(n.groups, func(g *group) bool { return !g.replica.Ready() }) {
		n.compareWithTarget(view.Orders.Backup.Stream, view.Orders.Backup.Identity, now)
	}
}

func (n *Node) compareWithTarget(stream wire.Stream, known wire.TargetIdentity, now time.Duration) {
	v := &n.vetting
	var journals []backup.Journal
	for _, g := range n.groups {
		if s, ok := g.machine.(*shardGroup); ok && s.state.Journal().Stream == stream {
			journals = append(journals, s.state.Journal())
		}
	}
	tips, tick := make([]backup.Tip, len(journals)), *n.identity.Unvetted
	v.busy = true
	insists, tenure := v.insists, backup.Unknown
	if !insists {
		n.loop.At(now+vettingPatience, func(time.Duration) { v.holdsCalls.Store(false) })
	}
	n.visitTarget(stream.Location, known.OfAnyCopy(), func(b backup.Bucket) (err error) { // a copy of the target proves as much
		if insists {
			tenure, err = backup.TenureOf(b, stream.ID)
			if tenure == backup.Unknown {
				return cmp.Or(err, errUnknownToTarget)
			}
		}
		pulsed, err := backup.PulsedTick(b, stream.ID)
		if pulsed > tick {
			return errBehindTarget
		}
		for i := 0; i < len(tips) && err == nil; i++ {
			tips[i], err = journals[i].Tip(b)
		}
		return err
	}, func(err error, now time.Duration) {
		if stream == n.succession.stream { // the wait may have outlasted that for the first look
			n.noteTenure(tenure)
		}
		for i, tip := range tips {
			if s := (*n.shards.Load())[journals[i].Last.Shard]; s != nil && s.state.Journal().Stream == stream && s.lacks(tip) {
				err = errBehindTarget
			}
		}
		switch {
		case err == nil:
			n.endVetting(now)
		case errors.Is(err, errBehindTarget) && n.isAlone():
			n.stop(err)
		default:
			v.end(err, now)
		}
	})
}

func (s *shardGroup) lacks(tip backup.Tip) (lacks bool) {
	j := s.state.Journal()
	err := s.Read(func(r kv.Reader) (err error) {
		lacks, err = j.Lacks(r, tip)
		return err
	})
	s.Stop(err)
	return lacks && err == nil
}

// endVetting syncs before the next pulse, which a later start would otherwise take for a copy's.
func (n *Node) endVetting(now time.Duration) {
	if n.identity.Unvetted == nil {
		n.vetting.end(nil, now)
		return
	}
	n.identity.Unvetted, n.vetting.busy = nil, true
	n.syncer.AfterSync(true, func() { n.vetting.end(nil, now) })
	n.stop(n.saveIdentity())
}

// end follows a look that has found nothing against the store. One that has failed is repeated.
func (v *vetting) end(err error, now time.Duration) {
	waiting := v.waiting
	v.owed, v.busy, v.retryAt, v.waiting = err != nil, false, now+evidence.Retry, nil
	v.holdsCalls.Store(v.owed && v.insists && v.holdsCalls.Load())
	for _, resume := range waiting {
		resume(err)
	}
}
