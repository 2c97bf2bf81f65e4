//go:build !amd64

package index

func startDotCodes([]int16, []int8) (sum int32, done int) { return 0, 0 }
