package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A link is an increment that has been found in a parcel, or a bundle that has yet to be read.
type link struct {
	Increment
	node   wire.NodeID // of a parcel
	parcel string      // to read again, if the changes were not kept
	bundle string
}

// keptBytes bounds the changes that a search keeps. Parcels pile up without end while they cannot be bundled.
const keptBytes = 8 << 20

// A search is for the increments and the patches that follow a backup.
type search struct {
	until  memory.Time
	places wire.Range
	nodes  func(wire.NodeID) bool // whose parcels are read
	keep   bool                   // the changes in those, or else where they are
	kept   int                    // bytes
	forks  []wire.Fork

	links   map[wire.Range][]link
	patches []wire.Part
	damaged []error // parcels, whose ranges and spans are unknown
	leftOut []Tray  // of the backups whose increments are all too late

	unfinished []string // parcels
}

func (q *search) run(s *source) error {
	times, err := backupTimes(s.bucket)
	q.links = map[wire.Range][]link{}
	passed := false
	for _, backup := range times {
		t := Tray{Stream: s.Stream, Backup: backup}
		if passed {
			q.leftOut = append(q.leftOut, t)
		} else if err == nil && backup >= s.Parts[0].Backup {
			err = q.in(s.bucket, t)
		}
		passed = backup.Add(-wire.ClockSlack) > q.until // this one could only show a gap
	}
	return err
}

// in lists the bundles after it has read the parcels, since a node that still runs may be making the one of the other.
func (q *search) in(b Bucket, t Tray) error {
	prefix := incrementsPrefix(t.Backup, t.Stream)
	err := eachNamed(b, prefix, func(name string) error {
		if !parses(name, trayFormat, &t.Node) || !q.nodes(t.Node) {
			return nil
		}
		damaged, err := t.parcels(b, memory.LastTime, func(name string, parcel increments) bool {
			if parcel == nil {
				q.unfinished = append(q.unfinished, name)
			}
			for _, in := range parcel {
				q.add(link{Increment: in, node: t.Node, parcel: name})
			}
			return true
		})
		q.damaged = append(q.damaged, damaged...)
		return err
	})
	if err != nil {
		return err
	}
	return eachNamed(b, prefix, func(name string) error {
		if patch, ok := parsePatch(t.Backup, name); ok {
			q.patches = append(q.patches, patch)
		}
		var places wire.Range
		if !parses(name, bundlesFormat, &places.First, &places.Last) || !places.Overlaps(q.places) {
			return nil
		}
		return eachNamed(b, prefix+name, func(bundle string) error {
			if span, ok := parseBundle(places, bundle); ok {
				q.add(link{Increment: Increment{Span: span}, bundle: prefix + name + bundle})
			}
			return nil
		})
	})
}

func (q *search) add(l link) {
	if !l.Range.Overlaps(q.places) {
		return
	}
	known := q.links[l.Range]
	switch last := len(known) - 1; {
	case q.keep && q.kept+len(l.Changes) <= keptBytes:
		l.Changes, l.parcel = slices.Clone(l.Changes), "" // to let go of the parcel
		q.kept += len(l.Changes)
	case !q.keep && last >= 0 && known[last].node == l.node && known[last].To == l.From:
		known[last].To = l.To // a plan holds the links of all shards
		return
	default:
		l.Changes = nil
	}
	q.links[l.Range] = append(known, l)
}

// eachNamed visits what lies in a folder, by its name there.
func eachNamed(b Bucket, folder string, visit func(name string) error) error {
	names, err := b.List(folder)
	for i := 0; i < len(names) && err == nil; i++ {
		err = visit(names[i][len(folder):])
	}
	return err
}

// parsePatch takes a name among a backup's increments.
func parsePatch(backup memory.Time, name string) (patch wire.Part, ok bool) {
	patch.Backup = backup
	ok = parses(name, patchFormat, &patch.Range.First, &patch.Range.Last, &patch.Shard, (*int64)(&patch.Time), &patch.Repairs)
	return patch, ok
}

// parseBundle takes a name among a range's bundles.
func parseBundle(places wire.Range, name string) (span Span, ok bool) {
	span.Range = places
	ok = parses(name, bundleFormat, (*int64)(&span.From), (*int64)(&span.To), &span.Repairs)
	return span, ok
}

func parses(name, format string, numbers ...any) bool {
	_, err := fmt.Sscanf(name, format, numbers...)
	return err == nil
}

func includes(whole, piece wire.Range) bool {
	return whole.First <= piece.First && piece.Last <= whole.Last
}

// linksOf returns those of a range that no split has cut, by their beginnings.
func (q *search) linksOf(places wire.Range) (links []link) {
	for r, some := range q.links {
		if includes(r, places) {
			links = append(links, some...)
		}
	}
	slices.SortStableFunc(links, func(a, b link) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last))
	})
	return links
}

// reaches returns where the last link of each range ends, whether or not a route leads there.
func (q *search) reaches() (all []wire.Reach) {
	for r, links := range q.links {
		last := slices.MaxFunc(links, func(a, b link) int { return cmp.Compare(a.To, b.To) })
		all = append(all, wire.Reach{Range: r, Until: last.To})
	}
	return all
}

// patchesOf returns those of such a range that are later than a part, newest first.
func (q *search) patchesOf(places wire.Range, part wire.Part) []wire.Part {
	patches := slices.DeleteFunc(slices.Clone(q.patches), func(p wire.Part) bool {
		return !includes(p.Range, places) || p.Time <= part.Time || p.Repairs < part.Repairs || q.wasLost(places, p)
	})
	slices.SortFunc(patches, func(a, b wire.Part) int { return cmp.Compare(b.Time, a.Time) })
	return patches
}

// A route is the way of one range from a snapshot to a later time.
type route struct {
	wire.Reach
	part   wire.Part // a backup's, or a patch
	legs   []link    // that join up, each cut to the times that it adds
	beyond bool      // the target has later writes
	damage error     // the first that it has met
	forked bool      // a repair has lost the next writes
}

// A checker finds damage in what a route would take. Any other error ends the route's planning.
type checker interface {
	checkPatch(wire.Part) error
	checkBundle(name string) error
}

// route takes a range of a part as near to a time as it can without a gap.
func (q *search) route(part wire.Part, places wire.Range, until memory.Time, check checker) (*route, error) {
	r, patches := &route{part: part}, q.patchesOf(places, part)
	for _, patch := range patches {
		if patch.Time > until {
			continue
		}
		err := check.checkPatch(patch)
		if err == nil {
			r.part = patch
			break
		} else if !unusable(err) {
			return nil, err
		}
		r.damage = cmp.Or(r.damage, err)
	}
	r.Reach = wire.Reach{Range: places, Until: r.part.Time}
	for _, fork := range q.forks {
		if fork.Range.Overlaps(places) && r.part.Repairs < fork.Repairs && fork.LostAfter < until {
			until, r.forked = fork.LostAfter, true
		}
	}
	err := r.follow(q.linksOf(places), until, check)
	r.beyond = r.beyond || len(patches) > 0 && patches[0].Time > r.Until
	return r, err
}

func (q *search) wasLost(places wire.Range, patch wire.Part) bool {
	return slices.ContainsFunc(q.forks, func(f wire.Fork) bool {
		return f.Range.Overlaps(places) && f.LostAfter < patch.Time && patch.Repairs < f.Repairs
	})
}

// follow goes on for as long as the links join up. They overlap where a replica has sent changes again.
func (r *route) follow(links []link, until memory.Time, check checker) error {
	for _, l := range links {
		if l.To <= r.Until || l.Repairs < r.part.Repairs {
			continue
		}
		if r.beyond = true; l.From > r.Until || r.Until >= until {
			return nil
		}
		if l.bundle != "" {
			if err := check.checkBundle(l.bundle); unusable(err) {
				r.damage = cmp.Or(r.damage, err)
				continue
			} else if err != nil {
				return err
			}
		}
		r.beyond = l.To > until
		l.From, l.To = r.Until, min(l.To, until)
		r.legs, r.Until = append(r.legs, l), l.To
	}
	return nil
}

// lack says which writes up to a time the route has not reached, or is empty.
func (r *route) lack(until memory.Time) string {
	if r.Until >= until || !r.beyond && !r.forked && r.damage == nil {
		return ""
	}
	cause := "their increments have a gap there"
	if r.damage != nil {
		cause = r.damage.Error()
	} else if r.forked {
		cause = "their shard was repaired, and backed up anew only later"
	}
	return describeLack(r.Reach, cause)
}

func describeLack(r wire.Reach, cause string) string {
	share := 100 * (float64(r.Range.Last-r.Range.First) + 1) / (1 << 32)
	return fmt.Sprintf("the writes after %s of about %.3g%% of owners (places %08x to %08x): %s", r.Until, share, r.Range.First, r.Range.Last, cause)
}
