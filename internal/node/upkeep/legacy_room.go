package upkeep

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A conversion writes a shard's rows anew, and the old ones leave the disk only with later
// compactions. So while it lasts, each replica tells its peers whether it has room for a
// second copy of the shard, and the leader goes on only while all have.
const (
	roomEvery = time.Second
	// A replica that is silent for this long holds nothing up, as with any other entry.
	roomLasts = 5 * roomEvery
	// Bodies grow as they leave Pebble. So beside that copy, a conversion leaves
	// puts this part of what the node keeps back, which goes by the size of its store.
	keptBackPerLeft = 2
)

// A conversion is what a replica knows of the room for one.
type conversion struct {
	began     time.Duration // when it saw that one was under way
	measureAt time.Duration
	measuring bool
	rooms     map[wire.NodeID]room
}

type room struct {
	enough  bool
	heardAt time.Duration
}

func (k *Keeper) measureRoom(now time.Duration) {
	for r := range shardsAmong(k.awake) {
		if c := &r.conversion; r.shard.State().Converting() && !c.measuring && now >= c.measureAt {
			if c.measuring, c.measureAt = true, now+roomEvery; c.began == 0 {
				c.began = now
			}
			places := r.shard.State().Range()
			k.cfg.Loop.Go(func() {
				needed := k.cfg.Store.Size(places) + k.cfg.Store.KeptBack()/keptBackPerLeft
				free := k.cfg.Store.Spare()
				k.cfg.Loop.Post(func(now time.Duration) { r.tellRoom(needed, free, now) })
			})
		}
	}
}

func (r *Replica) tellRoom(needed, free uint64, now time.Duration) {
	k, said := r.keeper, &wire.Room{Enough: free > needed}
	if before, known := r.conversion.rooms[k.cfg.ID]; !said.Enough && (!known || before.enough) {
		k.cfg.Logger.Warn("a shard's conversion waits for free space on this node's disk; make room",
			"shard", r.id, "needed_bytes", needed, "free_bytes", free)
	}
	r.conversion.measuring = false
	r.NoteRoom(k.cfg.ID, said, now)
	for _, id := range r.group.Replica().Peers() {
		r.send(id, wire.RoomTopic, said)
	}
}

// NoteRoom takes a replica's word on its room for a conversion.
func (r *Replica) NoteRoom(of wire.NodeID, said *wire.Room, now time.Duration) {
	if r.conversion.rooms == nil {
		r.conversion.rooms = map[wire.NodeID]room{}
	}
	r.conversion.rooms[of] = room{said.Enough, now}
}

func (r *Replica) mayConvert(now time.Duration) bool {
	c := &r.conversion
	// A replica that is too full to apply entries may not know of the conversion.
	return r.shard.State().Converting() && !r.shard.Space().AnyLacksSpace() && c.rooms[r.keeper.cfg.ID].enough && !slices.ContainsFunc(r.group.Replica().Voters, func(id wire.NodeID) bool {
		return !c.rooms[id].enough && now-max(c.rooms[id].heardAt, c.began) < roomLasts
	})
}
