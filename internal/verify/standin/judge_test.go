package standin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

const ms = time.Millisecond

// In these histories a record's revision is its id, and a call takes 5 ms.
const brief = firstDrawnID + 50 - firstDrawnID%50

func call(op ledger.Operation, at moment, id ledger.ID, shown ...ledger.ID) observation {
	o := observation{Call: ledger.Call{Operation: op, ID: id, Sent: at, Ended: at + 5*ms, ValidUntil: at}, Version: 2}
	if op != ledger.Put {
		o.ValidUntil += 50 * ms
	}
	for _, id := range shown {
		o.Shown = append(o.Shown, ledger.Sighting{ID: id, Revision: uint64(id)})
	}
	return o
}

func putAt(at moment, id ledger.ID) observation        { return call(ledger.Put, at, id, id) }
func listAt(at moment, shown ...ledger.ID) observation { return call(ledger.List, at, 0, shown...) }

func with(o observation, edit func(*observation)) observation {
	edit(&o)
	return o
}

func failing(code client.Code) func(*observation) {
	return func(o *observation) { o.Code, o.Shown = code, nil }
}

func TestJudge(t *testing.T) {
	eraseKey := func(l *ledger.Ledger) { l.BeginErase(2, 1000*ms)(1100 * ms) }
	wipe := func(l *ledger.Ledger) { l.BeginWipe(1000 * ms)(1100 * ms) }
	// Every history follows the puts of records 1 and 2, at 10 and 20 ms.
	for name, c := range map[string]struct {
		erase   func(*ledger.Ledger)
		history []observation
		broken  int
	}{
		"all is shown":                  {history: parcel{listAt(30*ms, 2, 1), call(ledger.Get, 30*ms, 1, 1), call(ledger.Get, 30*ms, 7)}},
		"a full page":                   {history: parcel{with(listAt(30*ms, 2), func(o *observation) { o.More = true })}},
		"a read overlaps a put":         {history: parcel{putAt(30*ms, 3), listAt(33*ms, 2, 1), listAt(32*ms, 3, 2, 1)}},
		"a stale list":                  {history: parcel{listAt(30*ms, 1)}, broken: 3},
		"a stale get":                   {history: parcel{call(ledger.Get, 30*ms, 2)}, broken: 3},
		"a page ends early":             {history: parcel{listAt(30*ms, 2)}, broken: 3},
		"a gap below a newer record":    {history: parcel{putAt(30*ms, 3), listAt(33*ms, 4, 2, 1)}, broken: 3},
		"out of order":                  {history: parcel{listAt(30*ms, 1, 2)}, broken: 3},
		"the wrong record":              {history: parcel{call(ledger.Get, 30*ms, 1, 2)}, broken: 3},
		"garbled":                       {history: parcel{with(listAt(30*ms, 2, 1), func(o *observation) { o.Garbled = true })}, broken: 3},
		"a put applied twice":           {history: parcel{with(call(ledger.Get, 30*ms, 2, 2), func(o *observation) { o.Shown[0].Revision = 9 })}, broken: 3},
		"a revision repeats":            {history: parcel{with(putAt(30*ms, 3), func(o *observation) { o.Shown[0].Revision = 2 })}, broken: 3},
		"a revision falls":              {history: parcel{putAt(30*ms, 5), putAt(40*ms, 4)}, broken: 3},
		"a put in doubt shows later":    {history: parcel{with(putAt(30*ms, 3), failing(client.ErrOutcomeUnknown)), listAt(40*ms, 2, 1), listAt(50*ms, 3, 2, 1)}},
		"another reader had seen it":    {history: parcel{listAt(40*ms, 3, 2, 1), listAt(50*ms, 2, 1)}, broken: 3},
		"a refused put shows":           {history: parcel{with(putAt(30*ms, 3), failing(client.ErrUnavailable)), listAt(40*ms, 3, 2, 1)}, broken: 1},
		"a put that showed is refused":  {history: parcel{listAt(40*ms, 3, 2, 1), with(putAt(38*ms, 3), failing(client.ErrOverloaded))}, broken: 1},
		"reads overlap an erase":        {eraseKey, parcel{listAt(1010*ms, 2, 1), listAt(1020*ms, 1), listAt(1200*ms, 1)}, 0},
		"gone before its erase":         {eraseKey, parcel{listAt(900*ms, 1)}, 3},
		"erased, and shown":             {eraseKey, parcel{call(ledger.Get, 1200*ms, 2, 2)}, 2},
		"valid beyond the erase":        {eraseKey, parcel{listAt(1080*ms, 2, 1)}, 2},
		"gone, and back":                {eraseKey, parcel{listAt(1010*ms, 1), listAt(1020*ms, 2, 1)}, 2},
		"a put overlaps a wipe":         {wipe, parcel{putAt(1050*ms, 3), putAt(1060*ms, 4), listAt(1200*ms, 4)}, 0},
		"wiped, and shown":              {wipe, parcel{listAt(1200*ms, 1)}, 2},
		"a wipe takes a later put":      {wipe, parcel{putAt(1200*ms, 3), listAt(1300 * ms)}, 3},
		"it outlived a wipe, then went": {wipe, parcel{putAt(1050*ms, 3), listAt(1200*ms, 3), listAt(1300 * ms)}, 3},
		"it expires in time":            {history: parcel{putAt(time.Second, brief), listAt(7900*ms, brief, 2, 1), listAt(8000*ms, 2, 1)}},
		"it expires early":              {history: parcel{putAt(time.Second, brief), listAt(4*time.Second, 2, 1)}, broken: 3},
		"it expires late":               {history: parcel{putAt(time.Second, brief), listAt(8000*ms, brief, 2, 1)}, broken: 2},
		"it expires, and is back":       {history: parcel{putAt(time.Second, brief), listAt(5900*ms, 2, 1), listAt(6000*ms, brief, 2, 1)}, broken: 2},
		"old, before the floor":         {history: parcel{with(listAt(9*time.Second, 2, 1), func(o *observation) { o.Version = 1 })}},
		"old, and valid after it":       {history: parcel{with(listAt(9990*ms, 2, 1), func(o *observation) { o.Version = 1 })}, broken: 4},
		"old, and writes after it":      {history: parcel{with(putAt(11*time.Second, 3), func(o *observation) { o.Version = 1 })}, broken: 4},
	} {
		t.Run(name, func(t *testing.T) {
			j, p := new(judge), &plan{Floor: 2, RaisedAt: 10 * time.Second}
			j.receive(parcel{putAt(10*ms, 1), putAt(20*ms, 2)})
			if j.catchUp(26*ms, p); c.erase != nil {
				c.erase(j.ledgerOf(0))
			}
			slices.Reverse(c.history) // the order of arrival must not matter
			j.receive(c.history)
			j.catchUp(time.Minute, p)

			var want [5]int64
			if c.broken > 0 {
				want[c.broken-1] = 1
			}
			if v := j.verdict; v.Violations != want || v.Judged != int64(2+len(c.history)) {
				t.Errorf("want violations %v, got %+v", want, v)
			}
		})
	}
}

func TestReadBackBlamesLossAndRollback(t *testing.T) {
	l := &ledger.Ledger{Lifetime: lifeUnderTest}
	for id := range ledger.ID(3) {
		o := putAt(0, id+1)
		l.Judge(&o.Call)
	}
	l.BeginErase(1, 10*ms)(20 * ms)
	if wrong := finalPage(l, new(listAt(time.Second, 2)), 3, true); wrong != nil {
		t.Errorf("a second page: %v", wrong)
	}
	if wrong := finalPage(l, new(listAt(time.Second, 3)), ledger.FromTheTop, true); wrong == nil || wrong.Promise != 1 {
		t.Errorf("a lost record: %v", wrong)
	}
	if wrong := finalPage(l, new(listAt(time.Second, 3, 2, 1)), ledger.FromTheTop, true); wrong == nil || wrong.Promise != 5 {
		t.Errorf("a revived record: %v", wrong)
	}
}

func TestScribeKnowsWhatItWrote(t *testing.T) {
	s := newScribe(Population{Seed: 1, ValueBytes: 64, RekeyOneIn: 1}, newLayout)
	garbled := func(edit func(*client.Memory)) bool {
		p, o := s.put(3, 77), observation{Owner: 3}
		m := client.Memory{Owner: p.Owner, Namespace: p.Namespace, Key: p.Key, Value: p.Value}
		edit(&m)
		s.note(&o, m)
		return o.Garbled
	}
	if garbled(func(*client.Memory) {}) {
		t.Error("a record as it was put is garbled")
	}
	for name, edit := range map[string]func(*client.Memory){
		"owner":     func(m *client.Memory) { m.Owner = s.ownerName(4) },
		"namespace": func(m *client.Memory) { m.Namespace = oldLayout.namespace },
		"key":       func(m *client.Memory) { m.Key = oldLayout.key(77) },
		"value":     func(m *client.Memory) { m.Value = s.put(3, 78).Value },
	} {
		if !garbled(edit) {
			t.Errorf("another %s went unnoticed", name)
		}
	}
}

func TestClockBoundsHoldUnderDriftAndLopsidedTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	director := func(local time.Duration) moment { return time.Hour + local - local/1100 }
	var c sharedClock
	for local := time.Second; local < time.Minute; local += pollEvery {
		out, back := time.Duration(random.Int64N(int64(ms))), time.Duration(random.Int64N(int64(20*ms)))
		c.observe(director(local+out), local, local+out+back)
		for _, at := range []time.Duration{local - 30*time.Second, local, local + time.Second} {
			if o := c.read(); o.earliest(at) > director(at) || o.latest(at) < director(at) {
				t.Fatalf("%v is not within %v and %v", director(at), o.earliest(at), o.latest(at))
			}
		}
	}
	if o := c.read(); o.high-o.low > 10*ms {
		t.Errorf("the bounds are %v apart", o.high-o.low)
	}
}

func TestPopulationHasTheDesignsSkew(t *testing.T) {
	p, total := Population{Owners: 170_000}, 0
	for owner := range p.Owners {
		total += p.size(owner)
	}
	if median, p99 := p.size(p.Owners/2), p.size(p.Owners*99/100); median > 101 || median < 100 || p99/100 != 30 || total/1_000_000 != 49 {
		t.Errorf("median %d, p99 %d, %d in all", median, p99, total)
	}
}
