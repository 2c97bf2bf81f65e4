package main

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// BeforeResolve refuses a command line that the parser would read otherwise than it was meant.
func (*CLI) BeforeResolve(parsed *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range parsed.Path {
		flag := step.Flag
		if flag == nil || flag.IsBool() {
			continue
		}
		// The parser would keep the last, so `erase -o ana -o bo` would leave ana and report success.
		if given[flag] && !flag.IsCumulative() {
			return fmt.Errorf("--%s is given twice, and takes one value", flag.Name)
		}
		given[flag] = true
		if err := checkShortForm(flag, parsed.Args); err != nil {
			return err
		}
	}
	return nil
}

// checkShortForm refuses a value that is joined to a short flag: -o=ana would name "=ana", and -owner=ana "wner=ana".
func checkShortForm(flag *kong.Flag, args []string) error {
	if flag.Short == 0 {
		return nil
	}
	short := "-" + string(flag.Short)
	for _, arg := range args {
		if arg == "--" {
			break
		}
		if value, joined := strings.CutPrefix(arg, short); joined && value != "" {
			return fmt.Errorf("%s would give --%s the value %q; write %s VALUE, or --%[2]s=VALUE", arg, flag.Name, value, short)
		}
	}
	return nil
}
