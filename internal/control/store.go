package control

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/floor"
	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/lease"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The second byte of a key, with what follows it and the JSON that it holds.
// Whatever changes often has a key of its own, so that an entry writes only
// what it changed.
const (
	auditKey        = 'a' // sequence number: wire.AuditEntry
	binariesKey     = 'b' // each node's store version
	clockKey        = 'c' // lease.Clock
	endKey          = 'e' // fleet, lease id: wire.LeaseEnd, of the raise under way
	floorKey        = 'f' // fleet: floor.Floor
	migrationKey    = 'g' // sequence number: migration
	apiKeyKey       = 'i' // key id: wire.Key
	keysRevisionKey = 'j' // wire.Keys.Revision
	backupsKey      = 'k' // backups
	leaseKey        = 'l' // lease id: lease.Lease
	mapKey          = 'm' // the parts of the map; see SaveMap
	proofKey        = 'p' // position: wire.DrainProof
	repeatKey       = 'r' // call id: remembered
	shardKey        = 's' // shard id: wire.ShardReport
	viewKey         = 'v' // the View's version
	policiesKey     = 'y' // policies
)

func key(kind byte) kv.Key { return kv.In(kv.ControlSpace).Byte(kind) }

func numberKey[T ~uint64](kind byte, n T) kv.Key { return key(kind).Uint64(uint64(n)) }

func fleetKey(kind byte, fleet memory.Fleet) kv.Key { return key(kind).Byte(fleet[0]) }

func (m *Machine) save(k kv.Key, value any) { m.batch.Set(k, wire.JSON(value)) }

// Load reads the state that earlier entries left, which may be none. It refuses
// a binary that is below the store fence.
func Load(r kv.Reader, binary memory.Version) (*Machine, error) {
	m := &Machine{binary: binary, leases: lease.NewTable()}
	cluster, err := LoadMap(r, key(mapKey))
	if cluster == nil || err != nil {
		return m, err
	}
	m.adopt(cluster)
	l := &loader{reader: r}
	each(l, key(binariesKey), func(b *map[wire.NodeID]memory.Version) { m.binaries = *b })
	each(l, key(shardKey), func(s *wire.ShardReport) {
		if at, ok := m.shardAt[s.Shard]; ok {
			m.shards[at] = *s
		} else {
			l.fail(numberKey(shardKey, s.Shard), errors.New("it reports on a shard that the map lacks"))
		}
	})
	each(l, key(clockKey), func(c *lease.Clock) { m.leases.Clock = *c })
	each(l, key(leaseKey), m.leases.Add)
	each(l, key(floorKey), func(f *floor.Floor) { *m.floors.Of(f.Fleet) = *f })
	for _, fleet := range memory.Fleets {
		if raise := m.floors.Of(fleet).Raise; raise != nil {
			each(l, fleetKey(endKey, fleet), func(end *wire.LeaseEnd) { raise.Ended = append(raise.Ended, *end) })
		}
	}
	each(l, key(proofKey), func(p *wire.DrainProof) { m.proofs = append(m.proofs, *p) })
	each(l, key(migrationKey), func(g *migration) { m.migrations = append(m.migrations, g) })
	each(l, key(policiesKey), func(p *policies) { m.policies = *p })
	each(l, key(backupsKey), func(b *backups) { m.backups = *b })
	each(l, key(repeatKey), func(c *remembered) { m.calls = append(m.calls, *c) })
	each(l, key(apiKeyKey), func(k *wire.Key) { m.keys.Live = append(m.keys.Live, *k) })
	each(l, key(keysRevisionKey), func(revision *uint64) { m.keys.Revision = *revision })
	each(l, key(auditKey), func(e *wire.AuditEntry) { m.trail = append(m.trail, *e) })
	m.view = m.draftView()
	each(l, key(viewKey), func(version *uint64) { m.view.Version = *version })
	if l.err != nil {
		return nil, l.err
	}
	return m, m.checkBinary()
}

// A loader stops at its first error.
type loader struct {
	reader kv.Reader
	err    error
}

func (l *loader) fail(k []byte, err error) {
	l.err = fmt.Errorf("the control group's key %x is corrupt; empty this node's directory so that it is rebuilt from its peers: %w", k, err)
}

// each decodes the values under a prefix, in order.
func each[T any](l *loader, prefix kv.Key, use func(*T)) {
	if l.err != nil {
		return
	}
	for k, data := range l.reader.Scan(kv.Under(prefix)) {
		value := new(T)
		if err := json.Unmarshal(data, value); err != nil {
			l.fail(k, err)
			return
		}
		use(value)
	}
}
