package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A node's key is NodeSpace and one of these parts.
const (
	censusPart              = 'C' // commits, namespace: what a policy of store version 3 takes to have retired that
	generationPart          = 'G' // node: its latest generation
	arrivalPart             = 'I' // group: where the keys of its accepted snapshot lie in segments
	NodeAPIKeys    NodePart = 'K' // the API keys of the last view
	NodeLossVote   NodePart = 'L' // its vote on accepting a loss
	nodeMapPart             = 'M' // the map of the last view; see Map
	NodeStartCount NodePart = 'S' // what the witness said at the last start that it vouched for
	NodeBookmark   NodePart = 'b' // how far it has sent its parcels to the backup target
	stagedPart              = 'c' // group, sequence number: a chunk of a snapshot on its way in
	NodeDeliveries NodePart = 'd' // how far the backup target has each shard's changes
	NodeIdentity   NodePart = 'i' // who it is, and of which cluster
	acceptedPart            = 'm' // group: nothing. Its staged snapshot is being installed.
	NodeLastPurge  NodePart = 'p' // its last pass of purging
	NodeSyncCount  NodePart = 's' // the count of its syncs
	NodeView       NodePart = 'v' // the rest of the last view
)

// A NodePart is a single key of the node.
type NodePart byte

// Key returns it.
func (p NodePart) Key() []byte { return kv.In(NodeSpace).Byte(byte(p)) }

// NodeMap is the node's copy of the map.
func NodeMap() Map { return Map{NodeSpace, nodeMapPart} }

// Generation is the key of the latest that is known of a node, which may be this one.
func Generation(id wire.NodeID) []byte {
	return kv.In(NodeSpace).Byte(generationPart).Uint64(uint64(id))
}

// Generations spans them.
func Generations() kv.Span { return kv.Under(kv.In(NodeSpace).Byte(generationPart)) }

// NodeIn takes a Generation key apart.
func NodeIn(key []byte) wire.NodeID { return wire.NodeID(lastNumber(key)) }

// Census is the key of that of a namespace, after a number of commits.
func Census(commits int, ns memory.Hash) []byte {
	return kv.In(NodeSpace).Byte(censusPart).Uint64(uint64(commits)).Bytes(ns[:])
}

// Censuses spans them.
func Censuses() kv.Span { return kv.Under(kv.In(NodeSpace).Byte(censusPart)) }

func staged(id wire.GroupID) kv.Key { return kv.In(NodeSpace).Byte(stagedPart).Uint64(uint64(id)) }

// StagedChunk is the key of one chunk of a snapshot that a group is receiving.
func StagedChunk(id wire.GroupID, seq uint64) []byte { return staged(id).Uint64(seq) }

// StagedChunks spans them in order.
func StagedChunks(id wire.GroupID) kv.Span { return kv.Under(staged(id)) }

// SnapshotAccepted marks a group whose staged chunks must be installed, also after a crash.
func SnapshotAccepted(id wire.GroupID) []byte {
	return kv.In(NodeSpace).Byte(acceptedPart).Uint64(uint64(id))
}

// Arrival marks a group that has switched to a snapshot whose keys are still in segments.
func Arrival(id wire.GroupID) []byte { return kv.In(NodeSpace).Byte(arrivalPart).Uint64(uint64(id)) }

// Arrivals spans them.
func Arrivals() kv.Span { return kv.Under(kv.In(NodeSpace).Byte(arrivalPart)) }
