package wire

import (
	"encoding/binary"
	"math"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A Range is the places whose Point lies from First to Last, both included.
type Range struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// Everywhere is the whole hash space.
var Everywhere = Range{0, math.MaxUint32}

// Contains reports whether the place lies in the range.
func (r Range) Contains(place memory.Hash) bool {
	return r.First <= place.Point() && place.Point() <= r.Last
}

// A Member is a storage node.
type Member struct {
	ID      NodeID `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Lost    bool   `json:"lost,omitempty"` // declared lost, and barred for ever
	// Draining has its replicas move away. With Lost, the node has been removed.
	Draining  bool `json:"draining,omitempty"`
	Destroyed bool `json:"destroyed,omitempty"` // an operator vouches that its disk is gone
	// FormerDisk, from store floor 6, holds from a start on another disk until an operator vouches that the disk before is gone.
	FormerDisk bool   `json:"former_disk,omitempty"`
	Disk       uint64 `json:"disk,omitempty"`   // from store floor 6: as the node last reported it
	Ticket     uint64 `json:"ticket,omitempty"` // drawn by a node that joins; founders have none
	Changed    uint64 `json:"changed"`          // the Map.Version of the last change
	// Sidelined, from store floor 7, is the order of a Sideline that stands.
	Sidelined uint64 `json:"sidelined,omitempty"`
}

// A Shard is a range of owners and the nodes that hold it.
type Shard struct {
	ID       GroupID     `json:"id"`
	Range    Range       `json:"range"`
	Parent   GroupID     `json:"parent,omitempty"`  // the shard that it split from, unless it was founded with the cluster
	Split    *Split      `json:"split,omitempty"`   // ordered, and perhaps carried out already
	Replicas []NodeID    `json:"replicas"`          // the first is the preferred leader
	Move     *Relocation `json:"move,omitempty"`    // under way
	Moved    MoveID      `json:"moved,omitempty"`   // the last that ended
	Repairs  uint64      `json:"repairs,omitempty"` // that were ordered, of the shards that it has split from too
	Changed  uint64      `json:"changed"`           // the Map.Version of the last change
}

// A Map is what a client needs to find an owner. It is never changed in place.
type Map struct {
	Version        uint64         `json:"version"` // 0 until the cluster is founded
	Hasher         memory.Hasher  `json:"hasher"`
	Control        []NodeID       `json:"control"`
	ControlChanges ControlChanges `json:"control_seats,omitzero"`
	Members        []Member       `json:"members"` // by id
	Shards         []Shard        `json:"shards"`  // by range
	// OwnerRenames are the migrations of whole owners that have ever been
	// active, oldest first. An owner's place is found through them.
	OwnerRenames []Rename `json:"owner_renames,omitempty"`
	// RenamedBy is a time by which the last of those had begun. It is zero below store floor 5.
	RenamedBy memory.Time `json:"renamed_by,omitzero"`
	// Places is set in a restored cluster, whose owners keep the places that they had.
	Places *memory.Hasher `json:"places,omitempty"`
	// LeaderZone is where shards are led if they can be. It is empty below store floor 7.
	LeaderZone string `json:"leader_zone,omitempty"`
	// CertificateFloor bars the certificates that became valid before it. It is zero below store floor 7.
	CertificateFloor memory.Time `json:"certificate_floor,omitzero"`
}

// LeadsFrom reports whether a member is in the leader zone, or there is none.
func (m *Map) LeadsFrom(id NodeID) bool {
	if m.LeaderZone == "" {
		return true
	}
	member := m.Member(id)
	return member != nil && member.Zone == m.LeaderZone
}

// Placer returns the hasher that gives owners their places.
func (m *Map) Placer() memory.Hasher {
	if m.Places != nil {
		return *m.Places
	}
	return m.Hasher
}

// Cluster returns a number, never zero, that tells this cluster from any other.
// Addresses get reused, so a frame may well reach a stranger.
func (m *Map) Cluster() uint64 {
	id := m.Hasher.Text("cluster")
	return binary.BigEndian.Uint64(id[:]) | 1
}

// ID is the cluster's name for people and files. It is no secret.
func (m *Map) ID() string { return m.Hasher.Text("cluster id").String() }

// ShardOf returns the shard that holds a place.
func (m *Map) ShardOf(place memory.Hash) *Shard { return m.ShardAt(place.Point()) }

// ShardAt returns the shard whose range has a point.
func (m *Map) ShardAt(point uint32) *Shard { return &m.Shards[m.IndexAt(point)] }

// IndexAt returns that shard's index in Shards.
func (m *Map) IndexAt(point uint32) int {
	return sort.Search(len(m.Shards), func(i int) bool { return m.Shards[i].Range.Last >= point })
}

// Member returns a node's entry, or nil.
func (m *Map) Member(id NodeID) *Member {
	i := sort.Search(len(m.Members), func(i int) bool { return m.Members[i].ID >= id })
	if i == len(m.Members) || m.Members[i].ID != id {
		return nil
	}
	return &m.Members[i]
}

// IsLost reports whether the control group has barred a node.
func (m *Map) IsLost(id NodeID) bool {
	member := m.Member(id)
	return member != nil && member.Lost
}

// Since returns the map less the members and shards that a holder of the given
// version has.
func (m *Map) Since(version uint64) *Map {
	delta := *m
	delta.Members = changedSince(m.Members, func(m Member) bool { return m.Changed > version })
	delta.Shards = changedSince(m.Shards, func(s Shard) bool { return s.Changed > version })
	return &delta
}

// With returns the map brought up to date by a delta from Since. Members and
// shards are added or changed, never removed.
func (m *Map) With(delta *Map) *Map {
	if delta.Version <= m.Version {
		return m
	}
	next := *delta
	next.Members = merge(m.Members, delta.Members, func(m Member) uint64 { return uint64(m.ID) })
	next.Shards = merge(m.Shards, delta.Shards, func(s Shard) uint64 { return uint64(s.Range.First) })
	return &next
}

func changedSince[T any](all []T, changed func(T) bool) (some []T) {
	for _, item := range all {
		if changed(item) {
			some = append(some, item)
		}
	}
	return some
}

// merge joins two sorted lists. Where keys are equal, newer wins.
func merge[T any](older, newer []T, key func(T) uint64) []T {
	if len(newer) == 0 {
		return older
	}
	all := make([]T, 0, len(older)+len(newer))
	for _, item := range newer {
		for ; len(older) > 0 && key(older[0]) <= key(item); older = older[1:] {
			if key(older[0]) < key(item) {
				all = append(all, older[0])
			}
		}
		all = append(all, item)
	}
	return append(all, older...)
}

// A MapRequest asks any node for what has changed since a version.
type MapRequest struct {
	Since     uint64  `json:"since"`
	KeysSince *uint64 `json:"keys_since,omitempty"` // asks for any later revision of the keys too
	Packed    bool    `json:"packed,omitempty"`     // only after a reply with Packs
}

// A MapReply has a delta, which may be no newer than the asker's map.
type MapReply struct {
	Err   *memory.Error `json:"error,omitempty"` // Unavailable until the node knows the map and the time
	Delta *Map          `json:"delta,omitempty"`
	Keys  *Keys         `json:"keys,omitempty"`
	Now   memory.Time   `json:"now"`
	// ControlLeader is a hint, or zero.
	ControlLeader NodeID `json:"control_leader,omitempty"`
	// From store floor 7, Packs offers to send Packed in place of Delta's shards.
	Packs  bool   `json:"packs,omitempty"`
	Packed []byte `json:"packed,omitempty"`
}
