package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// data makes a run's names, values and draws. Owners are numbered from the busiest.
type data struct {
	Data
	origin     time.Time // of the run's moments
	values     *ledger.Values
	names      []string   // by owner
	sizes      []int      // by owner: the records loaded into each of its lasting namespaces
	weights    []float64  // of the owners up to each one
	namespaces [][]string // Namespace first
	lasting    int        // the first of those that records are loaded into
}

func newData(d Data, origin time.Time) *data {
	d.Lifetime = cmp.Or(d.Lifetime, Day)
	made := &data{Data: d, origin: origin, values: ledger.NewValues(d.Seed, "text", d.ValueBytes), namespaces: [][]string{d.Namespace}}
	for _, label := range d.Lasting {
		made.namespaces, made.lasting = append(made.namespaces, []string{label}), 1
	}
	total := 0.0
	for owner := range d.Owners {
		total += math.Pow(float64(owner+1), -d.Skew)
		made.weights = append(made.weights, total)
		made.names = append(made.names, fmt.Sprintf("%s-%d", made.runName(), owner))
		made.sizes = append(made.sizes, int(math.Ceil(d.size(owner)/float64(max(len(d.Lasting), 1)))))
	}
	return made
}

// size does not depend on the seed, since the busiest owners' sizes sway a run's
// figure. Steps of the golden ratio spread any run of owners evenly over all sizes.
func (d *Data) size(owner int) float64 {
	if digits := math.Log10(float64(owner + 1)); d.LargeRecords > 0 && owner > 0 && math.Pow(10, math.Round(digits)) == float64(owner+1) {
		return float64(d.LargeRecords)
	}
	_, quantile := math.Modf(0.5 + float64(owner)*math.Phi)
	return float64(d.Records) * math.Exp(d.Sigma*math.Sqrt2*math.Erfinv(2*quantile-1))
}

// LastingRecords returns about how many records are loaded.
func (d *Data) LastingRecords() int {
	total := 0.0
	for owner := range d.Owners {
		total += d.size(owner)
	}
	return int(total)
}

func (d *data) now() ledger.Moment { return time.Since(d.origin) }

// drawOwner draws a turn's owner. The standard library's Zipf needs an exponent above 1.
func (d *data) drawOwner(random *rand.Rand) int {
	if random.Float64() < d.Uniform {
		return random.IntN(d.Owners)
	}
	owner, _ := slices.BinarySearch(d.weights, random.Float64()*d.weights[d.Owners-1])
	return owner
}

// runName begins the name of each of the run's owners.
func (d *data) runName() string { return fmt.Sprintf("bench-%012x", d.Seed) }

// A collection numbers one namespace of one owner. Each has a ledger.
type collection int

func (d *data) collection(owner, namespace int) collection {
	return collection(owner*len(d.namespaces) + namespace)
}

func (d *data) scope(c collection) Name {
	return Name{Owner: d.names[int(c)/len(d.namespaces)], Namespace: d.namespaces[int(c)%len(d.namespaces)]}
}

func (d *data) name(c collection, id ledger.ID) Name {
	name := d.scope(c)
	name.Key = strconv.FormatUint(uint64(id), 10)
	return name
}

// Loaded records count from zero. The id of a turn's record is the microsecond of
// its put and then its process, so ids rise in real time, and fit in a float64.
const (
	firstPutID   ledger.ID = 1 << 32
	maxProcesses           = 256
)

// IDsIn returns by how much the keys of turns' records rise in a span of time.
func IDsIn(span time.Duration) int64 { return span.Microseconds() * maxProcesses }

// putID takes any moment from a lifetime before the run's origin on.
func (d *data) putID(at ledger.Moment, process int) ledger.ID {
	return firstPutID + ledger.ID(IDsIn(at+d.Lifetime)) + ledger.ID(process)
}

func (d *data) putAt(id ledger.ID) ledger.Moment {
	return time.Duration((id-firstPutID)/maxProcesses)*time.Microsecond - d.Lifetime
}

// lifetime leaves out a Day, which no run reaches.
func (d *data) lifetime(id ledger.ID) time.Duration {
	if id < firstPutID || d.Lifetime == Day {
		return ledger.Never
	}
	return d.Lifetime
}

func (d *data) record(c collection, id ledger.ID) Record {
	deadline := Day
	if id >= firstPutID {
		deadline = d.putAt(id) + d.Lifetime
	}
	return Record{Name: d.name(c, id), Value: d.value(c, id), ExpiresAt: memory.TimeOf(d.origin.Add(deadline))}
}

// note makes records what a call has shown, and marks it if one is not as it was put.
func (d *data) note(call *ledger.Call, c collection, records []Record) {
	scope := d.scope(c)
	call.Shown, call.Garbled = call.Shown[:0], false
	for i := range records {
		r := &records[i]
		id, err := strconv.ParseUint(r.Key, 10, 64)
		named := err == nil && (r.Key[0] != '0' || r.Key == "0") && r.Owner == scope.Owner && slices.Equal(r.Namespace, scope.Namespace)
		call.Garbled = call.Garbled || !named || r.Revision == 0 || !d.isValue(r.Value, c, ledger.ID(id))
		call.Shown = append(call.Shown, ledger.Sighting{ID: ledger.ID(id), Revision: r.Revision})
	}
}
