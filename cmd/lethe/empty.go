package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// neverEmpty are the flags that name a key, a certificate, a place, an owner or a namespace. Without one, a command runs unprotected,
// elsewhere or on everything. An empty value is what a script gives when its lookup has failed, so it must not mean that.
var neverEmpty = []string{
	"api-key", "join-key", "backup-key", "tls", "gateway-tls", "https-cert", "https-key",
	"cluster", "endpoint", "join", "nodes", "peers", "target", "dir", "witness-dir", "embed-url", "hosts", "input",
	"owner", "owner-prefix", "mcp-owner", "namespace",
}

// refuseEmpty looks at the first place that sets each of those flags.
func refuseEmpty(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		if !slices.Contains(neverEmpty, flag.Name) {
			continue
		}
		if sourceOf(parsed, flag) == fromCommandLine {
			if isEmpty(flag.Target) {
				return fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
			}
			continue
		}
		if excluded(parsed, flag) {
			continue
		}
		for _, name := range append([]string{variable(parsed.Selected(), flag)}, flag.Envs...) {
			text, isSet := os.LookupEnv(name)
			if isSet && text == "" {
				return fmt.Errorf("%s is empty; give it a value, or unset it", name)
			}
			if isSet {
				break
			}
		}
	}
	return nil
}

func isEmpty(value reflect.Value) bool {
	value = reflect.Indirect(value)
	return (value.Kind() == reflect.String || value.Kind() == reflect.Slice) && value.Len() == 0
}
