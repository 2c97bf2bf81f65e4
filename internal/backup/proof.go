package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// At any loss the ranges end some seconds apart. A restore names one that is further behind.
const behindAfter = 10 * time.Second

// A proof finds the time before which a restore has every confirmed write.
type proof struct {
	bucket     Bucket
	search     *search
	watermarks []Watermark
	later      *search // of the folders that the first has left out; nil until it is needed

	latest   memory.Time // at which the cluster is known to have sent increments
	unproven []provenRange
	wholeAt  memory.Time // the earliest of all ranges
}

// A provenRange has every write that was confirmed before its time.
type provenRange struct {
	wire.Reach
	lost bool // the target lacks later ones that it was sent
}

// newProof comes before the search runs, since a node that still runs sends increments ahead of their watermark.
func newProof(s *source, q *search) (*proof, error) {
	marks, err := readWatermarks(s.bucket, s.Stream)
	if err != nil {
		return nil, err
	}
	last, err := getOne[pulse](s.bucket, pulseName)
	if err != nil && !unusable(err) {
		return nil, err
	}
	p := &proof{bucket: s.bucket, search: q, watermarks: marks, wholeAt: q.until}
	if last.Stream == s.Stream && last.Target.Lag() > 0 {
		p.latest = last.Time
	}
	for _, mark := range marks {
		p.latest = max(p.latest, mark.Until)
	}
	return p, nil
}

// add takes a route from a backup's part. With named, the plan already says what that lacks.
func (p *proof) add(r *route, from wire.Part, named bool) error {
	proven, err := p.prove(r)
	p.wholeAt = min(p.wholeAt, proven.Until)
	if r.Until > from.Time {
		p.latest = max(p.latest, r.Until)
	}
	if !named && proven.Until < p.search.until {
		p.unproven = append(p.unproven, proven)
	}
	return err
}

func (p *proof) prove(r *route) (provenRange, error) {
	proven := provenRange{Reach: r.Reach}
	if r.forked { // lost nodes that are only cut off go on saying that nothing has changed
		return proven, nil
	}
	for _, mark := range p.watermarks {
		switch {
		case !includes(mark.Range, r.Range) || mark.Repairs < r.part.Repairs:
		case mark.Sent <= r.Until:
			proven.Until = max(proven.Until, mark.Until)
		default:
			proven.lost = true
		}
	}
	if proven.Until >= p.search.until {
		return proven, nil
	}
	idle, err := p.goesOnOnlyLater(r)
	if idle {
		proven.Until = p.search.until
	}
	return proven, err
}

// goesOnOnlyLater reports whether a route's next increment lies with a backup that began long after the search's time.
func (p *proof) goesOnOnlyLater(r *route) (bool, error) {
	if p.later == nil {
		p.later = &search{places: wire.Everywhere, nodes: p.search.nodes, links: map[wire.Range][]link{}}
		for _, t := range p.search.leftOut {
			if err := p.later.in(p.bucket, t); err != nil {
				return false, err
			}
		}
	}
	joins := func(l link) bool { return l.From <= r.Until && r.Until < l.To && l.Repairs >= r.part.Repairs }
	return slices.ContainsFunc(p.later.linksOf(r.Range), joins), nil
}

// report follows the last route.
func (p *proof) report(e *wire.Extent) {
	for _, r := range p.unproven {
		if r.lost {
			e.AddLack(describeLack(r.Reach, "their increments were sent, so the target has lost them or was put back, or they went to a clone of it"))
		} else if r.Until < p.latest.Add(-behindAfter) {
			e.AddLack(describeLack(r.Reach, "nothing at the target shows that there were none"))
		}
	}
	if asked := p.search.until; asked != Latest && p.wholeAt < asked && e.Lacks == nil {
		e.AddLack(fmt.Sprintf("any writes after %s, if there were some: the target has no increments of it from then on", p.wholeAt))
	}
	e.LastWrite = p.wholeAt
}
