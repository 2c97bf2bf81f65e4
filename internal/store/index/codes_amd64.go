package index

import "golang.org/x/sys/cpu"

// startDotCodes sums whole rounds of 32, and returns how many dimensions that was.
func startDotCodes(query []int16, codes []int8) (sum int32, done int) {
	rounds := min(len(query), len(codes)) / 32
	if rounds == 0 || !cpu.X86.HasAVX2 {
		return 0, 0
	}
	return dotCodesAVX2(&query[0], &codes[0], rounds), rounds * 32
}

//go:noescape
func dotCodesAVX2(query *int16, codes *int8, rounds int) int32
