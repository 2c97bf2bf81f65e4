package admit

import (
	"math"
	"time"
)

// On a virtual or shared machine some calls always wait a little, so a re-key never has any leisure.
// No fixed least share suits both a node that is idle but for that, and one whose cores are nearly full.
// So a re-key's follows how many calls are delayed, and how long threads wait for a core.
const (
	leastFoothold, mostFoothold = 1.0 / 64, 3.0 / 8
	footholdKept                = 0.7 // by each Observe in distress
	// Moved rows are written back later, so their cost shows late.
	footholdDoublesIn = 2 * time.Second

	// Each Observe keeps so much of the earlier signs. A hiccup counts for little, and so do a few calls.
	signsKept   = 0.8
	leastDelays = 10
)

// A pressure is one request in so many that is delayed, or so long a wait for a core.
type pressure struct {
	delayedPart float64
	coreWait    time.Duration
}

func (p pressure) showsIn(s *Signs) bool {
	return float64(s.Delayed)*p.delayedPart > float64(s.Requests) || s.CoreWait > p.coreWait
}

var (
	uneasy     = pressure{10, time.Millisecond}    // the foothold is at most leastShare
	distressed = pressure{4, 2 * time.Millisecond} // it shrinks
	// Toward its end the other nodes of a machine have mostly done. What then keeps the cores busy is not the re-key, so only calls count.
	distressedAtEnd = pressure{distressed.delayedPart, math.MaxInt64}
)

// A foothold is the share that a re-key keeps when it has no leisure.
type foothold struct {
	share float64

	// Of the last half second or so:
	requests, delayed float64
	followed          float64
	coreWait          time.Duration
}

func (f *foothold) observe(s *Signs, elapsed time.Duration) {
	f.requests = signsKept*f.requests + float64(s.Requests)
	f.delayed = signsKept*f.delayed + float64(s.Delayed)
	f.followed = signsKept*f.followed + float64(s.Followed)
	f.coreWait = scale(f.coreWait, signsKept) + scale(s.CoreWait, 1-signsKept)

	distress := distressed
	if s.RekeyEnding {
		distress = distressedAtEnd
	}
	grown := f.share * math.Exp2(float64(elapsed)/float64(footholdDoublesIn))
	switch {
	case f.feels(distress) && distress.showsIn(s): // or one stall would count for as long as it is remembered
		f.share = max(min(f.share, leastShare)*footholdKept, leastFoothold)
	case f.feels(uneasy), !s.Rekeying:
		f.share = min(grown, leastShare)
	default:
		f.share = min(grown, mostFoothold)
	}
}

func (f *foothold) feels(p pressure) bool {
	callsQueue := f.delayed >= leastDelays && f.delayed*p.delayedPart > f.requests
	hasCallers := f.requests+f.followed >= 1
	return callsQueue || hasCallers && f.coreWait > p.coreWait
}

// RestAfterWriteBack returns how long moved rows wait after a job has written some back. That can cost
// many times as much as their move, and goes on after it. It is zero unless calls have lately been in distress.
func (p *Pacer) RestAfterWriteBack(took time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(scale(took, max(leastShare/p.foothold.share-1, 0)), LongestRest)
}
