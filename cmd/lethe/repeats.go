package main

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// BeforeResolve refuses a second value for a flag that takes one. The parser would
// keep the last, so `erase -o ana -o bo` would leave ana and report success.
func (*CLI) BeforeResolve(parsed *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range parsed.Path {
		flag := step.Flag
		if flag == nil || flag.IsBool() || flag.IsCumulative() {
			continue
		}
		if given[flag] {
			return fmt.Errorf("--%s is given twice, and takes one value", flag.Name)
		}
		given[flag] = true
	}
	return nil
}
