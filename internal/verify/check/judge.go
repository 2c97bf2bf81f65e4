package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Options set how well a store must serve. The zero Options are the defaults.
type Options struct {
	// MinServed is the share of calls outside faults that must get a result or
	// a refusal that the history justifies. The default is 0.99.
	MinServed float64
	// Recovery is how long after its end a fault still excuses failures. The default is 5 s.
	Recovery time.Duration
	// StoreFloor is the one at the history's start. The default is the oldest at which this binary serves.
	StoreFloor memory.Version
}

// A judge holds what the admin steps say, which is the same for all owners.
type judge struct {
	*History
	Options
	report Report
	finish Time    // when the last call began or was answered
	origin Time    // of the times in explanations
	steps  []*Step // by end

	floors, storeFloors floors
	migrations          []*migration
	active              []*migration // those that had two names in use
	eraBegins           []moment
	layouts             map[layout]*layout
	policies            []*policy

	crashes, powerLosses []Time
	excused              map[*Call]bool // failures that only their owner's names explain
}

// Judge returns the verdict on a history, which it does not change.
func Judge(h *History, opts Options) *Report {
	j := newJudge(h, opts)
	owners := j.callsByOwner()
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		j.judgeOwner(name, owners[name])
	}
	j.checkService()
	j.checkAdmissions()
	return &j.report
}

func newJudge(h *History, opts Options) *judge {
	opts.MinServed, opts.Recovery = cmp.Or(opts.MinServed, 0.99), cmp.Or(opts.Recovery, 5*time.Second)
	opts.StoreFloor = cmp.Or(opts.StoreFloor, memory.StoreVersion.OldestFloor())
	j := &judge{History: h, Options: opts, origin: Never, layouts: map[layout]*layout{}, excused: map[*Call]bool{}}
	j.report.Add(&Report{Calls: len(h.Calls)})
	for i := range h.Calls {
		call := &h.Calls[i]
		if j.origin, j.finish = min(j.origin, call.Start), max(j.finish, call.Start); call.End != Never {
			j.finish = max(j.finish, call.End)
		}
	}
	for i := range h.Steps {
		j.origin, j.steps = min(j.origin, h.Steps[i].Start), append(j.steps, &h.Steps[i])
	}
	slices.SortStableFunc(j.steps, func(a, b *Step) int { return cmp.Compare(a.End, b.End) })

	j.crashes, j.powerLosses = j.faultStarts(Crash, PowerLoss), j.faultStarts(PowerLoss)
	j.readFloors()
	j.migrations = j.readMigrations()
	j.readEras()
	j.readPolicies()
	return j
}

// callsByOwner splits the calls by place, which a renamed owner keeps.
func (j *judge) callsByOwner() map[string][]*Call {
	owners, firstNames := map[string][]*Call{}, map[nameInEra]string{}
	for i := range j.Calls {
		call := &j.Calls[i]
		if call.Err == "" && len(call.Results) != len(call.Ops) {
			j.violate(call.End, []Promise{Linearizable}, "a reply has %d results for %d operations", len(call.Results), len(call.Ops)).cite(call)
			continue
		}
		j.checkFence(call)
		j.checkNeedsFloor(call)
		during, name := j.erasOf(call.Start, call.End), call.Owner
		if during.last > 0 {
			key := nameInEra{memory.Name{Owner: name}, during.last}
			if _, ok := firstNames[key]; !ok {
				firstNames[key] = j.firstOwner(name, during.last)
			}
			name = firstNames[key]
		}
		// Until its rename is active, an owner's new name is a stranger's, who has nothing.
		if during.first < during.last && call.sawNothing() && name != j.firstOwner(call.Owner, during.first) {
			if !call.renews() {
				continue
			}
			// Its reply proves nothing, but any of its attempts may have renewed.
			call = new(*call)
			call.Results, call.Err = nil, memory.Unavailable
		}
		owners[name] = append(owners[name], call)
	}
	return owners
}

func (c *Call) reads() bool {
	return slices.ContainsFunc(c.Ops, func(op Op) bool { return !op.Kind.Writes() })
}

func (c *Call) writes() bool {
	return slices.ContainsFunc(c.Ops, func(op Op) bool { return op.Kind.Writes() })
}

func (c *Call) sawNothing() bool {
	return !c.writes() && !slices.ContainsFunc(c.Results, func(r Result) bool { return len(r.Rows)+len(r.Namespaces) > 0 })
}

// test counts a hard case that could have broken a promise.
func (j *judge) test(p Promise, c Case) {
	j.report.Tested[p]++
	j.report.Hard[c]++
}

func (j *judge) count(c Case) { j.report.Hard[c]++ }

// An owner is the checker's model of one place.
type owner struct {
	*judge
	called   [][]string              // by era
	records  map[memory.Name]*record // by origin
	meanings map[nameInEra]meaning

	requests   []*request
	reads      []*read
	renewers   []renewer
	byRevision map[uint64]*write
	byValue    map[uint64]placement
	log        []*request // those with a position, in order
	loose      []*write   // puts and touches with no sure place in it
	known      []knowledge
	gaps       []uint64 // epochs that no known erase made
	erases     []*write
	views      map[viewKey]*view

	retractions []func() // of the losses that the current hearing has assumed
}

// A record is one logical record, whatever it is called.
type record struct {
	origin   memory.Name
	names    []*names // by era
	limits   []limit
	versions []*write // its sure writes, in order
	loose    []*write // those that may have applied to it, at some time
	erasures []cover
	parents  []*record // that any of its puts has named as sources
	met      int       // the stamp of the last hearing whose reply held it

	unnamedTouches int // revisions that some loose touch must have made
	losses         []loss
	lastLoss       Time
}

func (o *owner) record(origin memory.Name) *record {
	if o.records[origin] == nil {
		o.records[origin] = &record{origin: origin}
	}
	return o.records[origin]
}

func (j *judge) judgeOwner(name string, calls []*Call) {
	o := &owner{
		judge: j, called: j.ownerNames(name), records: map[memory.Name]*record{}, meanings: map[nameInEra]meaning{},
		byRevision: map[uint64]*write{}, views: map[viewKey]*view{},
	}
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
	o.collect(calls)
	o.collectRenewers(calls)
	o.identify()
	o.order()
	o.placeErases()
	o.buildVersions()
	o.checkRenewals()
	o.checkConditions()
	o.checkForward(o.checkReads(), calls)
	o.checkRefusals(calls)
	o.checkMeanings(calls)
	o.excuseRepeats(calls)
	o.checkVersions()
}
