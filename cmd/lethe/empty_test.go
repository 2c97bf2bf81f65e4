package main

import (
	"strings"
	"testing"
)

func TestAnEmptyFlagNeverMeansOff(t *testing.T) {
	for _, args := range []string{
		"node --dir d --backup-key", "node --dir d --tls", "node --dir d --gateway-tls", "node --dir d --join-key", "node --dir", "status --api-key",
		"gateway --nodes a:1 --mcp-owner", "backup verify ./b --backup-key", "drill --target",
		"templates allow t --owner", "templates allow t --owner-prefix", "export --owner", "backup",
	} {
		_, err := newParser(&CLI{}).Parse(append(strings.Fields(args), ""))
		if err == nil || !strings.Contains(err.Error(), "is empty") {
			t.Errorf(`lethe %s "" got %v`, args, err)
		}
	}
}

func TestAnEmptyVariableNeverMeansOff(t *testing.T) {
	for _, c := range []struct{ variable, args, overriding string }{
		{"LETHE_NODE_BACKUP_KEY", "node --dir d", "--backup-key k"},
		{"LETHE_TLS", "node --dir d", "--tls t"},
		{"LETHE_API_KEY", "status", "--api-key k"},
		{"LETHE_ENDPOINT", "erase -o ana --all", "--endpoint e"},
		{"LETHE_EXPORT_OWNER", "export", "--owner ana"},
	} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, "")
			_, err := newParser(&CLI{}).Parse(strings.Fields(c.args))
			if err == nil || !strings.Contains(err.Error(), c.variable+" is empty") {
				t.Errorf("lethe %s got %v", c.args, err)
			}
			if _, err := newParser(&CLI{}).Parse(strings.Fields(c.args + " " + c.overriding)); err != nil {
				t.Errorf("with %s, lethe %s got %v", c.overriding, c.args, err)
			}
		})
	}
}

func TestAnEmptyVariableWidensNoErase(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "lethe put -o ana -n prefs -k k --ttl 1d 1")
	term.expect(2, "LETHE_ERASE_NAMESPACE= lethe erase -o ana --all", "LETHE_ERASE_NAMESPACE is empty")
	term.expect(0, "lethe get -o ana -n prefs -k k")
}
