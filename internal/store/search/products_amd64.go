package search

import (
	"golang.org/x/sys/cpu"

	"github.com/lanternway/lethe/internal/base/memory"
)

// startWide sums whole rounds of lanes, and returns how many dimensions that was.
func (s *sums) startWide(query []float64, v memory.Vector) int {
	rounds := min(len(query), v.Dimensions()) / lanes
	if rounds == 0 || !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return 0
	}
	sumAVX2(s, &query[0], &v[0], rounds)
	return rounds * lanes
}

//go:noescape
func sumAVX2(s *sums, query *float64, v *byte, rounds int)
