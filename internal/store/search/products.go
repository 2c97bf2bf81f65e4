package search

import (
	"encoding/binary"
	"math"

	"github.com/lanternway/lethe/internal/base/memory"
)

// lanes is the number of partial sums. They are added up in the same order with
// and without vector instructions.
const lanes = 16

type sums struct{ dot, squares [lanes]float64 }

// Products returns v's dot product with the query and with itself. The product
// of two float32s is exact in a float64, and neither these sums nor their product
// can overflow or vanish there, so magnitude does not matter and every machine
// gets the same score.
func Products(query []float64, v memory.Vector) (dot, squares float64) {
	var s sums
	done := s.startWide(query, v)
	s.add(query[done:], v[4*done:])
	return total(&s.dot), total(&s.squares)
}

func (s *sums) add(query []float64, v memory.Vector) {
	for i, q := range query {
		x := float64(math.Float32frombits(binary.LittleEndian.Uint32(v[4*i:])))
		s.dot[i%lanes] += q * x
		s.squares[i%lanes] += x * x
	}
}

func total(l *[lanes]float64) float64 {
	quarter := func(i int) float64 { return (l[i] + l[i+1]) + (l[i+2] + l[i+3]) }
	return (quarter(0) + quarter(4)) + (quarter(8) + quarter(12))
}
