package dev

import (
	"slices"
	"strings"
)

// Overridden returns a command line without the flags that come again later in it,
// which lethe would refuse. The entries of a map, written --flag=KEY=VALUE, count apart.
// It is not for a command that repeats a flag to make a list.
func Overridden(args []string) (kept []string) {
	seen, end := map[string]bool{}, len(args)
	for i, arg := range slices.Backward(args) {
		if !strings.HasPrefix(arg, "--") {
			continue
		}
		if last := strings.LastIndexByte(arg, '='); last >= 0 {
			arg = arg[:last]
		}
		if !seen[arg] {
			kept = slices.Concat(args[i:end], kept)
		}
		seen[arg], end = true, i
	}
	return slices.Concat(args[:end], kept)
}
