package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestDeployedCommandsParse keeps the units and manifests to flags that exist.
func TestDeployedCommandsParse(t *testing.T) {
	t.Setenv("LETHE_GATEWAY_NODES", "10.0.0.1:7500") // as lethe.env does
	command := regexp.MustCompile(`ExecStart=\S+(.+)|args:((?:\n +- .+)+)`)
	for _, file := range []string{"systemd/lethe-node.service", "systemd/lethe-gateway.service", "kubernetes/nodes.yaml", "kubernetes/gateways.yaml"} {
		text, err := os.ReadFile(filepath.Join("..", "..", "deploy", file))
		found := command.FindStringSubmatch(string(text))
		if found == nil {
			t.Fatalf("%s has no command: %v", file, err)
		}
		if _, err := newParser(&CLI{}).Parse(strings.Fields(found[1] + strings.ReplaceAll(found[2], " - ", " "))); err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

// Credentials are copies that systemd makes once, at the start.
func TestTheUnitsReadTheCertificatesThatAreRenewed(t *testing.T) {
	for _, role := range []string{"node", "gateway"} {
		unit, err := os.ReadFile(filepath.Join("..", "..", "deploy", "systemd", "lethe-"+role+".service"))
		if !regexp.MustCompile(`(?m)^ExecStart=.* --tls /etc/lethe/` + role + `$`).Match(unit) {
			t.Errorf("the %s does not read the files that the install guide copies: %v", role, err)
		}
	}
}
