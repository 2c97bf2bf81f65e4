//go:build !amd64

package search

import "github.com/lanternway/lethe/internal/base/memory"

func (*sums) startWide([]float64, memory.Vector) int { return 0 }
