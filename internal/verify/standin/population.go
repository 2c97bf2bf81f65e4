package standin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// A Population is a run's owners, numbered from the smallest. Their sizes are
// log-normal, with 100 records at the median and 3,000 at p99, and each takes
// turns in proportion to its size. All of it follows from these fields, so
// processes share no table.
type Population struct {
	Seed       uint64 `json:"seed"` // a cluster must not see one twice
	Owners     int    `json:"owners"`
	Giants     int    `json:"giants"` // the busiest owners, who get a million records
	ValueBytes int    `json:"value_bytes"`
	// RekeyOneIn says how many records there are for each that a re-key moves. They lie between each other.
	RekeyOneIn int `json:"rekey_one_in"`
}

const (
	medianRecords = 100
	sizeSpread    = 1.462 // ln(3000/100), over the 2.326 deviations to p99
	giantRecords  = 1_000_000
)

func (p *Population) isGiant(owner int) bool { return owner >= p.Owners-p.Giants }

// size returns how many records an owner is loaded with.
func (p *Population) size(owner int) int {
	if p.isGiant(owner) {
		return giantRecords
	}
	deviations := math.Sqrt2 * math.Erfinv((2*float64(owner)+1)/float64(p.Owners)-1)
	return int(math.Ceil(medianRecords * math.Exp(sizeSpread*deviations)))
}

// drawOwner picks by size. A log-normal weighted by itself is the same one, shifted.
func (p *Population) drawOwner(random *rand.Rand) int {
	share := (1 + math.Erf((random.NormFloat64()+sizeSpread)/math.Sqrt2)) / 2
	return min(int(share*float64(p.Owners)), p.Owners-1)
}

func (p *Population) runName() string { return fmt.Sprintf("standin-%012x", p.Seed) }

// Loaded records count from zero, and workers draw their ids at random.
const (
	firstDrawnID ledger.ID = 1 << 62
	lifetime               = 24 * time.Hour
	// briefLifetime is for one put in fifty, so that records expire all through a run.
	briefLifetime = 5 * time.Second
)

func lifetimeOf(id ledger.ID) time.Duration {
	if id >= firstDrawnID && id%50 == 0 {
		return briefLifetime
	}
	return lifetime
}

// lifeUnderTest leaves out the lifetimes that no run reaches.
func lifeUnderTest(id ledger.ID) time.Duration {
	if lifetimeOf(id) == briefLifetime {
		return briefLifetime
	}
	return ledger.Never
}

// A layout is how one release names records and their one field.
type layout struct {
	namespace []string
	keyPrefix string
	field     string
}

var (
	notes = []string{"notes"} // covers every layout

	oldLayout   = layout{[]string{"notes", "episodes"}, "", "text"}
	newLayout   = layout{[]string{"notes", "episodic", "v2"}, "note:", "content"}
	factsLayout = layout{[]string{"notes", "facts"}, "", "text"} // of the records that no re-key moves
)

func (l *layout) key(id ledger.ID) string { return l.keyPrefix + strconv.FormatUint(uint64(id), 36) }

func (p *Population) migration(version client.Version) client.Migration {
	return client.Migration{
		Name: p.runName(), Version: version,
		From:   client.Pattern{Owner: new(p.runName() + "-{n}"), Namespace: &oldLayout.namespace, Key: new("{id}")},
		To:     client.Pattern{Namespace: &newLayout.namespace, Key: new(newLayout.keyPrefix + "{id}")},
		Fields: map[string]string{oldLayout.field: newLayout.field},
	}
}

// A scribe writes records as one release does, and recognizes them.
type scribe struct {
	Population
	moving, staying form
	ownerPrefix     string
}

// A form is a layout with its values.
type form struct {
	layout
	values *ledger.Values
}

func newScribe(p Population, moving layout) *scribe {
	formOf := func(l layout) form { return form{l, ledger.NewValues(p.Seed, l.field, p.ValueBytes)} }
	return &scribe{p, formOf(moving), formOf(factsLayout), p.runName() + "-"}
}

func (s *scribe) layoutOf(id ledger.ID) *form {
	if id%ledger.ID(s.RekeyOneIn) == 0 {
		return &s.moving
	}
	return &s.staying
}

// covering returns the narrowest namespace that has all of an owner's records.
func (s *scribe) covering() []string {
	if s.RekeyOneIn == 1 {
		return s.moving.namespace
	}
	return notes
}

func (s *scribe) ownerName(owner int) string { return s.ownerPrefix + strconv.Itoa(owner) }

func (s *scribe) put(owner int, id ledger.ID) client.PutRequest {
	f := s.layoutOf(id)
	return client.PutRequest{
		Owner: s.ownerName(owner), Namespace: f.namespace, Key: f.key(id),
		Value: f.values.Of(owner, id), Lifetime: client.Lifetime{TTL: lifetimeOf(id)},
	}
}

// note adds memories to an observation, and marks it if one is not as it was put.
func (s *scribe) note(o *observation, memories ...client.Memory) {
	name := s.ownerName(o.Owner)
	o.Shown = make([]ledger.Sighting, len(memories))
	for i := range memories {
		m := &memories[i]
		digits := strings.TrimPrefix(m.Key, s.moving.keyPrefix)
		id, err := strconv.ParseUint(digits, 36, 64)
		f := s.layoutOf(ledger.ID(id))
		named := err == nil && len(m.Key) == len(f.keyPrefix)+len(digits) && m.Owner == name && slices.Equal(m.Namespace, f.namespace)
		if !named || !f.values.Is(m.Value, o.Owner, ledger.ID(id)) {
			o.Garbled = true
		}
		o.Shown[i] = ledger.Sighting{ID: ledger.ID(id), Revision: m.Revision}
	}
}
