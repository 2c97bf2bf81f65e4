package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestFlagsFromTheEnvironment(t *testing.T) {
	for name, value := range map[string]string{
		"LETHE_NODE_DIR": "/data", "LETHE_NODE_MEMORY_MB": "256", "LETHE_NODE_LISTEN": "a:1", "LETHE_NODE_QUORUM_READS": "true", "LETHE_NODE_SHARDS": "",
		"LETHE_GATEWAY_NODES": "a:1,b:1", "LETHE_DEV_NODES": "many",
		"LETHE_ENDPOINT": "http://shared", "LETHE_PUT_ENDPOINT": "http://own", "LETHE_PUT_TTL": "1h", "LETHE_PUT_OWNER": "ana",
		"LETHE_ALL": "true", "LETHE_GET_OWNER": "\xff", "LETHE_NODE_JOIN_KEY": "secret",
	} {
		t.Setenv(name, value)
	}
	parse := func(args string) (cli CLI, err error) {
		_, err = newParser(&cli).Parse(strings.Fields(args))
		return cli, err
	}
	for args, holds := range map[string]func(CLI) bool{
		"node":                           func(c CLI) bool { n := c.Node.Run; return n.Dir == "/data" && n.MemoryMB == 256 && n.QuorumReads },
		"node run --dir /other":          func(c CLI) bool { return c.Node.Run.Dir == "/other" && c.Node.Run.Listen == "a:1" },
		"node --join a:1":                func(c CLI) bool { return c.Node.Run.Joining.JoinKey == "secret" },
		"gateway":                        func(c CLI) bool { return len(c.Gateway.Nodes) == 2 && c.Gateway.Listen == "127.0.0.1:7400" },
		"put -k k 1":                     func(c CLI) bool { return c.Put.Owner == "ana" && *c.Put.TTL == 3600 && c.Put.Endpoint == "http://own" },
		"put -k k --keep-until-erased 1": func(c CLI) bool { return c.Put.TTL == nil },
		"erase -o ana -k k":              func(c CLI) bool { return !c.Erase.All && c.Erase.Endpoint == "http://shared" },
	} {
		if cli, err := parse(args); err != nil || !holds(cli) {
			t.Errorf("lethe %s has the wrong flags, or failed: %v", args, err)
		}
	}
	for args, name := range map[string]string{"dev": "LETHE_DEV_NODES", "get -k k": "LETHE_GET_OWNER"} {
		if _, err := parse(args); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("lethe %s should blame %s: %v", args, name, err)
		}
	}
}

func TestNoVariableSetsTwoFlags(t *testing.T) {
	seen := map[string]bool{}
	for _, command := range newParser(&CLI{}).Model.Leaves(false) {
		for _, flag := range command.Flags {
			name := variable(command, flag)
			if seen[name] {
				t.Errorf("%s is taken", name)
			}
			seen[name] = true
		}
	}
	_ = kong.Visit(newParser(&CLI{}).Model, func(v kong.Visitable, next kong.Next) error {
		if flag, ok := v.(*kong.Flag); ok && len(flag.Envs) > 0 && seen[flag.Envs[0]] {
			t.Errorf("%s is both shared and one command's", flag.Envs[0])
		}
		return next(nil)
	})
}

func TestCompletionInBash(t *testing.T) {
	t.Parallel()
	const script = `eval "$("$0" completion bash)"; COMP_WORDS=(lethe "$@"); COMP_CWORD=$#; _lethe "$0"; echo "${COMPREPLY[*]}"`
	for typed, want := range map[string]string{
		"mig":                  "migrate",
		"floor w":              "withdraw",
		"node --memory":        "--memory-mb",
		"--he":                 "--help",
		"node --clock":         "", // hidden
		"node --dir s":         "", // a file, and not `node status`
		"node --dir = d --wit": "--witness-dir",
		"floor raise --fleet ": "app store",
		"completion ":          "bash zsh fish",
	} {
		args := append([]string{"-c", script, devtest.Binary(t)}, strings.Split(typed, " ")...)
		if got, err := exec.CommandContext(devtest.Context(t), "bash", args...).CombinedOutput(); err != nil || strings.TrimSpace(string(got)) != want {
			t.Errorf("lethe %s: got %q and %v, want %q", typed, got, err, want)
		}
	}
}

func TestTheCommandLineNamesTheCluster(t *testing.T) {
	for name, value := range map[string]string{
		"LETHE_PEERS": "1=other:1", "LETHE_NODE_STATUS_PEERS": "1=other:1", "LETHE_ENDPOINT": "http://other",
		"LETHE_NODE_REMOVE_NODES": "other:1", "LETHE_KEY_CREATE_NODES": "other:1", "LETHE_NODE_JOIN": "other:1",
	} {
		t.Setenv(name, value)
	}
	for args, holds := range map[string]func(CLI) bool{
		"node declare-lost 3 --endpoint e":               func(c CLI) bool { return c.Node.DeclareLost.Cluster.Peers == nil },
		"node declare-lost 3":                            func(c CLI) bool { return len(c.Node.DeclareLost.Cluster.Peers) == 1 },
		"node declare-lost 3 --endpoint e --peers 2=a:1": func(c CLI) bool { return c.Node.DeclareLost.Cluster.Peers[0].ID == 2 },
		"node status --endpoint e":                       func(c CLI) bool { return c.Node.Status.Cluster.Peers == nil },
		"node remove 3 --endpoint e":                     func(c CLI) bool { return c.Node.Remove.Nodes == nil },
		"node remove 3":                                  func(c CLI) bool { return len(c.Node.Remove.Nodes) == 1 },
		"key create k --roles admin --endpoint e":        func(c CLI) bool { return c.Key.Create.Nodes == nil },
		"node --dir d --id 2 --peers 2=a:1":              func(c CLI) bool { return c.Node.Run.Joining.Join == nil },
		"node --dir d":                                   func(c CLI) bool { return len(c.Node.Run.Joining.Join) == 1 },
	} {
		var cli CLI
		if _, err := newParser(&cli).Parse(strings.Fields(args)); err != nil || !holds(cli) {
			t.Errorf("lethe %s goes to the wrong cluster, or failed: %v", args, err)
		}
	}
	if _, err := newParser(&CLI{}).Parse([]string{"node", "remove", "3", "--nodes", ""}); err == nil {
		t.Error("an empty --nodes leaves the choice to the environment")
	}
}
