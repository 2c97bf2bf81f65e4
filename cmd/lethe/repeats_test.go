package main

import (
	"strings"
	"testing"
)

func TestAFlagThatTakesOneValueIsGivenOnce(t *testing.T) {
	t.Setenv("LETHE_GET_OWNER", "ana")
	for args, repeated := range map[string]string{
		"erase -o ana -o bo --all":            "--owner",
		"erase -o ana -k a --key=b":           "--key",
		"erase -o ana -n a -n b":              "--namespace",
		"put -o ana -k k --ttl 1h --ttl 2h 1": "--ttl",
		"node --dir a --dir b":                "--dir",
		"node run --dir a --dir b":            "--dir",

		"erase -o ana --all --all":        "",
		"get -o bo -k k":                  "",
		"gateway --nodes a:1 --nodes b:1": "",
	} {
		_, err := newParser(&CLI{}).Parse(strings.Fields(args))
		if repeated == "" && err != nil || repeated != "" && (err == nil || !strings.Contains(err.Error(), repeated+" is given twice")) {
			t.Errorf("lethe %s got %v", args, err)
		}
	}
}

func TestAShortFlagStandsApartFromItsValue(t *testing.T) {
	for args, refused := range map[string]bool{
		"stats -o=ana": true, "stats -owner=ana": true, "search -owner ana": true, "get -o ana -k=1": true, "list -o ana -n=a": true,
		"stats -o =ana": false, "stats --owner=-ops": false, "put -o ana -k k --text -- -ok": false,
	} {
		_, err := newParser(&CLI{}).Parse(strings.Fields(args))
		if refused != (err != nil) {
			t.Errorf("lethe %s got %v", args, err)
		}
	}
}
