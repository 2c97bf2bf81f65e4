package check

import (
	"sort"
)

// An era is a stretch in which names keep their meaning. Era 0 is before the
// first migration, and each migration adds two: while it is open, and after.
type era int

func openEra(migration int) era { return era(2*migration + 1) }

func (e era) isOpen() bool { return e%2 == 1 }

// before returns the era that e's migration began in.
func (e era) before() era { return (e - 1) / 2 * 2 }

// migrationOf returns the latest migration of an era other than the first.
func (j *judge) migrationOf(e era) *migration { return j.active[(e-1)/2] }

// eras is those that a call can have taken effect in. It is mostly just one.
type eras struct{ first, last era }

func (j *judge) readEras() {
	j.eraBegins = []moment{{}}
	for _, m := range j.migrations {
		if m.mayBeActive() {
			j.active, j.eraBegins = append(j.active, m), append(j.eraBegins, m.began, m.ended)
		}
	}
	for e := len(j.eraBegins) - 2; e > 0; e-- {
		j.eraBegins[e].latest = min(j.eraBegins[e].latest, j.eraBegins[e+1].latest)
		j.eraBegins[e].earliest = min(j.eraBegins[e].earliest, j.eraBegins[e+1].earliest)
	}
}

func (j *judge) erasOf(start, end Time) eras {
	later := j.eraBegins[1:]
	return eras{
		era(sort.Search(len(later), func(i int) bool { return later[i].latest >= start })),
		era(sort.Search(len(later), func(i int) bool { return later[i].earliest > end || later[i].earliest == Never })),
	}
}
