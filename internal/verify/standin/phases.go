package standin

import "time"

// A Phase is work that many machines share. Its times are seconds from its start,
// and the time from Most to All is its long tail.
type Phase struct {
	Name string  `json:"name"`
	Half float64 `json:"half"`
	Most float64 `json:"most"` // nine tenths
	All  float64 `json:"all"`
	// Last is what it was last seen to wait for.
	Last string `json:"last"`

	began time.Duration
	done  float64
}

// phases follows one phase at a time.
type phases []Phase

// note says how much of a phase is done, from 0 to 1. Another name ends the one before.
func (ps *phases) note(now time.Duration, name string, done float64, waitsFor string) {
	if len(*ps) == 0 || (*ps)[len(*ps)-1].Name != name {
		ps.end(now)
		*ps = append(*ps, Phase{Name: name, began: now})
	}
	p := &(*ps)[len(*ps)-1]
	if p.reach(now, done); waitsFor != "" {
		p.Last = waitsFor
	}
}

func (ps phases) end(now time.Duration) {
	if len(ps) > 0 {
		ps[len(ps)-1].reach(now, 1)
	}
}

func (p *Phase) reach(now time.Duration, done float64) {
	for share, at := range map[float64]*float64{0.5: &p.Half, 0.9: &p.Most, 1: &p.All} {
		if p.done < share && share <= done {
			*at = (now - p.began).Seconds()
		}
	}
	p.done = max(p.done, done)
}
