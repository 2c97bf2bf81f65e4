package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is how a node lives beside binaries of other store versions.

// storeFence is the store version below which the cluster has begun to shut
// binaries out, as far as the node knows.
func (n *Node) storeFence() memory.Version {
	if view := n.view.Load(); view != nil {
		return view.Orders.Fences.Store
	}
	return 0
}

// checkBinary stops a node as soon as it hears that it is below the floor, which
// may be long before its logs say so.
func checkBinary(binary, fence memory.Version) error {
	if binary < fence {
		return fmt.Errorf("this lethe binary has store version %d, below the cluster's store floor of %d; run a newer binary", binary, fence)
	}
	return nil
}

// markFloor has older binaries stop before they open the store.
func (n *Node) markFloor(fence memory.Version) error {
	if fence < memory.MarkedStores || fence <= n.markedFloor || n.cfg.MarkFloor == nil {
		return nil
	}
	n.markedFloor = fence
	return n.cfg.MarkFloor(fence)
}

// openRows reads the store floor first, since to open the rows may rewrite them.
func openRows(cfg Config, keys kv.Store) (*packed.Store, error) {
	fence, err := storedFence(keys)
	if err = cmp.Or(err, checkBinary(cfg.StoreVersion, fence)); err != nil {
		return nil, err
	}
	store, err := packed.Open(keys, packed.Options{MemoryBytes: cfg.CacheBytes, PageBytes: cfg.PageBytes})
	if err != nil || fence < memory.AnnexedBodies {
		return store, err
	}
	mended, err := store.MendAnnexes(barrier.ValuesInUse)
	if mended > 0 {
		cfg.Logger.Warn("an older binary has written to this store above its floor; its large values and embeddings are mended", "annexes", mended)
	}
	return store, err
}

// storedFence decodes nothing else of the saved view, whose form may be a later version's.
func storedFence(keys kv.Store) (memory.Version, error) {
	var view struct {
		Orders struct {
			Fences memory.Versions `json:"fences"`
		} `json:"orders"`
	}
	snapshot := keys.Snapshot()
	err := readJSON(snapshot, layout.NodeView.Key(), &view)
	return view.Orders.Fences.Store, cmp.Or(snapshot.Close(), err)
}

// heeds reports whether a letter counts. A node below the floor has no vote and no
// say, and nor has one below the window. It may only check in, and the answer stops it.
func (n *Node) heeds(mail *wire.Mail, letter wire.Letter) bool {
	return mail.StoreVersion >= max(n.storeFence(), n.oldestFloor()) || letter.Topic == wire.CheckInTopic
}

func (s *shardGroup) storeFence() memory.Version { return s.state.StoreFence() }

func (c *controlGroup) storeFence() memory.Version { return c.controller.State().StoreFence() }

// fenced reports, off the loop, whether the shard has switched a store version on.
func (s *shardGroup) fenced(version memory.Version) bool {
	return s.reads.State().StoreFence() >= version
}

// takeIfFenced takes a request that an earlier store version could not read. It
// is logged only behind the fence, where no such replica will ever get to it.
//
// A refusal is confirmed as a read is. Otherwise a former leader could give one
// after the floor has risen.
func (s *shardGroup) takeIfFenced(req *request, now time.Duration) {
	if req.Writes() && s.state.CheckNeeds(req.needs) == nil || !s.state.Founded() {
		s.write(req, now) // which refuses it in a shard that has no fence yet
		return
	}
	s.refuseUnfenced(req, now, func() {
		if req.Writes() {
			s.node.loop.Post(func(now time.Duration) { s.write(req, now) })
		} else {
			s.serveLater(req)
		}
	})
}

// refuseUnfenced calls otherwise if the fence has come meanwhile.
func (s *shardGroup) refuseUnfenced(req *request, now time.Duration, otherwise func()) {
	s.confirm(req.Arrived, func(confirmed bool) {
		switch refusal := s.state.RefuseUnfenced(req.wire(), req.needs); {
		case !confirmed:
			s.redirect(req, now)
		case refusal != nil:
			req.answer(refusal)
		default:
			otherwise()
		}
	})
}
