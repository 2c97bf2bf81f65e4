package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// clusterFlags say which cluster a command acts on.
var clusterFlags = []string{"cluster", "endpoint", "join", "nodes", "peers"}

// rivals pairs the flags that each lead to a cluster. Of two that stay set, the first counts.
var rivals = map[string]string{"peers": "endpoint", "nodes": "endpoint", "join": "peers"}

// A flagSource is where a flag has its value from. The later ones are meant for fewer commands.
type flagSource int

const (
	fromDefault flagSource = iota
	fromSharedVariable
	fromOwnVariable
	fromCommandLine
)

func sourceOf(parsed *kong.Context, flag *kong.Flag) flagSource {
	switch {
	case slices.ContainsFunc(parsed.Path, func(step *kong.Path) bool { return step.Flag == flag && !step.Resolved }):
		return fromCommandLine
	case os.Getenv(variable(parsed.Selected(), flag)) != "":
		return fromOwnVariable
	case slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }):
		return fromSharedVariable
	}
	return fromDefault
}

// A comparer is a command that can check whether two ways lead to one cluster.
type comparer interface{ compareWays() }

// AfterApply keeps a command to the cluster that is named for it most closely.
func (*CLI) AfterApply(parsed *kong.Context) error {
	if err := refuseEmpty(parsed); err != nil {
		return err
	}
	flags := map[string]*kong.Flag{}
	for _, flag := range parsed.Flags() {
		if !slices.Contains(clusterFlags, flag.Name) || flag.Target.Kind() == reflect.Pointer { // a number of nodes
			continue
		}
		flags[flag.Name] = flag
	}
	for name, flag := range flags {
		rival := flags[rivals[name]]
		if rival == nil {
			continue
		}
		switch own, other := sourceOf(parsed, flag), sourceOf(parsed, rival); {
		case own < other:
			flag.Target.SetZero()
		case own > other || own == fromDefault || own == fromCommandLine || name == "join": // a joiner may keep the founders' settings
		default:
			command, ok := reflect.TypeAssert[comparer](parsed.Selected().Target.Addr())
			if !ok {
				return fmt.Errorf("the environment gives both --%s and --%s, which may be of two clusters; give one on the command line", name, rival.Name)
			}
			command.compareWays()
		}
	}
	return nil
}
