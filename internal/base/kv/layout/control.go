package layout

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A key of the control group is ControlSpace, one of these parts, and what the
// comment lists before the colon. Its value is JSON. Whatever changes often has
// a key of its own, so that an entry writes only what it changed.
const (
	ControlAudit        ControlList  = 'a' // sequence number: wire.AuditEntry
	ControlBinaries     ControlValue = 'b' // : each node's store version
	ControlClock        ControlValue = 'c' // : lease.Clock
	leaseEndPart                     = 'e' // fleet, lease id: wire.LeaseEnd, of the raise under way
	floorPart                        = 'f' // fleet: floor.Floor
	ControlMigrations   ControlList  = 'g' // sequence number: a migration
	apiKeyPart                       = 'i' // key id: wire.Key
	ControlKeysRevision ControlValue = 'j' // : wire.Keys.Revision
	ControlBackups      ControlValue = 'k' // : the backups
	ControlLeases       ControlList  = 'l' // lease id: lease.Lease
	controlMapPart                   = 'm' // the map; see Map
	ControlMarks        ControlValue = 'n' // : wire.MarksOrder
	ControlProofs       ControlList  = 'p' // position: wire.DrainProof
	ControlCalls        ControlList  = 'r' // call id: its remembered outcome
	ControlReports      ControlList  = 's' // shard id: wire.ShardReport
	ControlTemplates    ControlValue = 't' // : the lists of owner templates
	ControlSigning      ControlValue = 'u' // : the keys of the proofs of erases
	ControlViewVersion  ControlValue = 'v' // : the View's version
	ControlPolicies     ControlValue = 'y' // : the policies
)

func control(part byte) kv.Key { return kv.In(ControlSpace).Byte(part) }

// Control spans the control group's state.
func Control() kv.Span { return kv.Under(kv.In(ControlSpace)) }

// A ControlValue is a part with a single key.
type ControlValue byte

// Key returns that key.
func (v ControlValue) Key() []byte { return control(byte(v)) }

// Span holds that key alone.
func (v ControlValue) Span() kv.Span { return kv.Under(v.Key()) }

// A ControlList is a part with a key for each of some numbers.
type ControlList byte

// Key returns the key for one number.
func (l ControlList) Key(n uint64) []byte { return control(byte(l)).Uint64(n) }

// Span holds them all, in order.
func (l ControlList) Span() kv.Span { return kv.Under(control(byte(l))) }

// Floor is the key of a fleet's floor.
func Floor(fleet memory.Fleet) []byte { return control(floorPart).Byte(fleet[0]) }

// Floors spans those of all fleets.
func Floors() kv.Span { return kv.Under(control(floorPart)) }

func leaseEnds(fleet memory.Fleet) kv.Key { return control(leaseEndPart).Byte(fleet[0]) }

// LeaseEnd is the key of a lease that ended while a fleet's floor was being raised.
func LeaseEnd(fleet memory.Fleet, lease uint64) []byte { return leaseEnds(fleet).Uint64(lease) }

// LeaseEnds spans those of a fleet.
func LeaseEnds(fleet memory.Fleet) kv.Span { return kv.Under(leaseEnds(fleet)) }

// APIKey is where an API key's record is kept.
func APIKey(id wire.KeyID) []byte { return control(apiKeyPart).Bytes([]byte(id)) }

// APIKeys spans those records.
func APIKeys() kv.Span { return kv.Under(control(apiKeyPart)) }

// A Map is one stored copy of the shard map. It has a key for each member and
// each shard, so that a change costs the same in a cluster of any size.
type Map struct{ space, part byte }

// These follow a Map's space and part.
const (
	mapHeadPart   = 'h' // : wire.Map, without members and shards
	mapMemberPart = 'm' // id: wire.Member
	mapShardPart  = 's' // the range's first point: wire.Shard
)

// ControlMap is the control group's copy of the map.
func ControlMap() Map { return Map{ControlSpace, controlMapPart} }

func (m Map) key(part byte) kv.Key { return kv.In(m.space).Byte(m.part).Byte(part) }

// Head is the key of all but the members and the shards.
func (m Map) Head() []byte { return m.key(mapHeadPart) }

// HeadSpan holds that key alone.
func (m Map) HeadSpan() kv.Span { return kv.Under(m.Head()) }

// Member is the key of one member.
func (m Map) Member(id wire.NodeID) []byte { return m.key(mapMemberPart).Uint64(uint64(id)) }

// Members spans them by id.
func (m Map) Members() kv.Span { return kv.Under(m.key(mapMemberPart)) }

// Shard is the key of the shard with a range.
func (m Map) Shard(r wire.Range) []byte { return m.key(mapShardPart).Uint32(r.First) }

// Shards spans them by range.
func (m Map) Shards() kv.Span { return kv.Under(m.key(mapShardPart)) }
