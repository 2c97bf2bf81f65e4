package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

const environmentHelp = "Every flag can come from the environment, as LETHE_COMMAND_FLAG: for example, LETHE_NODE_MEMORY_MB."

// variable names a flag in the environment. The name holds the command, because
// a node's --listen is not a gateway's, and no --all is meant for every command.
// The few flags that mean the same everywhere also have an env tag, which yields to this.
func variable(command *kong.Node, flag *kong.Flag) string {
	name := flag.Name
	for ; command.Parent != nil; command = command.Parent {
		if command.Parent.DefaultCmd != command {
			name = command.Name + "_" + name
		}
	}
	return "LETHE_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// fromEnvironment supplies a flag that the command line lacks.
func fromEnvironment(parsed *kong.Context, command *kong.Path, flag *kong.Flag) (any, error) {
	name := variable(command.Node(), flag)
	text := os.Getenv(name)
	switch {
	case text == "" || command.App != nil || excluded(parsed, flag):
		return nil, nil
	case !utf8.ValidString(text): // the parser would mend it, which makes it another name
		return nil, fmt.Errorf("%s is not valid UTF-8", name)
	}
	// The parser is about to do the same, but its error would not name the variable.
	if err := flag.Parse(kong.Scan().PushTyped(text, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem()); err != nil {
		return nil, fmt.Errorf("from %s: %s", name, strings.TrimPrefix(err.Error(), flag.ShortSummary()+": "))
	}
	return text, nil
}

// excluded reports whether the command line has a flag that rules this one out.
func excluded(parsed *kong.Context, flag *kong.Flag) bool {
	return slices.ContainsFunc(parsed.Path, func(given *kong.Path) bool {
		return given.Flag != nil && slices.ContainsFunc(given.Flag.Xor, func(group string) bool { return slices.Contains(flag.Xor, group) })
	})
}
