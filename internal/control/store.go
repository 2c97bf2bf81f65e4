package control

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/control/templates"
	"github.com/lanternway/lethe/internal/wire"
)

func (m *Machine) save(k []byte, value any) { m.batch.Set(k, wire.JSON(value)) }

// Load reads the state that earlier entries left, which may be none. It refuses
// a binary that is below the store fence.
func Load(r kv.Reader, binary memory.Version) (*Machine, error) {
	m := &Machine{binary: binary, leases: lease.NewTable()}
	cluster, err := LoadMap(r, layout.ControlMap())
	if cluster == nil || err != nil {
		return m, err
	}
	m.adopt(cluster)
	l := &loader{reader: r}
	each(l, layout.ControlBinaries.Span(), func(b *map[wire.NodeID]memory.Version) { m.binaries = *b })
	each(l, layout.ControlReports.Span(), func(s *wire.ShardReport) {
		if at, ok := m.shardAt[s.Shard]; ok {
			m.shards[at] = *s
		} else {
			l.fail(layout.ControlReports.Key(uint64(s.Shard)), errors.New("it reports on a shard that the map lacks"))
		}
	})
	each(l, layout.ControlClock.Span(), func(c *lease.Clock) { m.leases.Clock = *c })
	each(l, layout.ControlLeases.Span(), m.leases.Add)
	each(l, layout.Floors(), func(f *floor.Floor) { *m.floors.Of(f.Fleet) = *f })
	for _, fleet := range memory.Fleets {
		if raise := m.floors.Of(fleet).Raise; raise != nil {
			each(l, layout.LeaseEnds(fleet), func(end *wire.LeaseEnd) { raise.Ended = append(raise.Ended, *end) })
		}
	}
	each(l, layout.ControlProofs.Span(), func(p *wire.DrainProof) { m.proofs = append(m.proofs, *p) })
	each(l, layout.ControlMigrations.Span(), func(g *migration) { m.migrations = append(m.migrations, g) })
	each(l, layout.ControlPolicies.Span(), func(p *policies) { m.policies = *p })
	each(l, layout.ControlBackups.Span(), func(b *backups) { m.backups = *b })
	each(l, layout.ControlMarks.Span(), func(order *wire.MarksOrder) { m.marks = *order })
	each(l, layout.ControlCalls.Span(), func(c *remembered) { m.calls = append(m.calls, *c) })
	each(l, layout.APIKeys(), func(k *wire.Key) { m.keys.Live = append(m.keys.Live, *k) })
	each(l, layout.ControlKeysRevision.Span(), func(revision *uint64) { m.keys.Revision = *revision })
	each(l, layout.ControlSigning.Span(), func(s *signing) { m.signing = *s })
	each(l, layout.ControlTemplates.Span(), func(known *templates.Registry) { m.templates = *known })
	each(l, layout.ControlAudit.Span(), func(e *wire.AuditEntry) { m.trail = append(m.trail, *e) })
	m.view = m.draftView()
	each(l, layout.ControlViewVersion.Span(), func(version *uint64) { m.view.Version = *version })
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

// each decodes the values in a span, in order.
func each[T any](l *loader, span kv.Span, use func(*T)) {
	if l.err != nil {
		return
	}
	for k, data := range l.reader.Scan(span) {
		value := new(T)
		if err := json.Unmarshal(data, value); err != nil {
			l.fail(k, err)
			return
		}
		use(value)
	}
}
