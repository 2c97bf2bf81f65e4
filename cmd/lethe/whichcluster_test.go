package main

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
)

func TestNoEmptyFlagLeavesTheClusterOpen(t *testing.T) {
	for _, args := range []string{
		"node drain 4 --nodes a:1 --cluster", "gateway --nodes a:1 --cluster", "key create k --roles admin --cluster",
		"node declare-lost 3 --peers", "node --dir d --join", "erase -o ana --all --endpoint",
	} {
		if _, err := newParser(&CLI{}).Parse(append(strings.Fields(args), "")); err == nil {
			t.Errorf(`lethe %s "" is accepted`, args)
		}
	}
}

func TestACommandsOwnVariableNamesTheCluster(t *testing.T) {
	for _, name := range []string{"LETHE_PEERS", "LETHE_NODE_STATUS_ENDPOINT", "LETHE_NODE_REMOVE_NODES", "LETHE_NODE_REMOVE_ENDPOINT"} {
		t.Setenv(name, "1=a:1")
	}
	var cli CLI
	if _, err := newParser(&cli).Parse([]string{"node", "status"}); err != nil || cli.Node.Status.Cluster.Peers != nil {
		t.Errorf("the status asks %v: %v", cli.Node.Status.Cluster.Peers, err)
	}
	if _, err := newParser(&CLI{}).Parse([]string{"node", "remove", "3"}); err == nil {
		t.Error("a removal takes one of two clusters")
	}
}

func TestNoCommandTakesOneClusterForAnother(t *testing.T) {
	t.Parallel()
	a, b := newTerminal(t), newTerminal(t)
	c, err := client.Dial(t.Context(), client.Options{Endpoint: a.cluster.Endpoint()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	peers, newKey := "LETHE_PEERS="+a.cluster.Peers(), "lethe key create root --roles admin --cluster "+c.ClusterID()
	mixed := strings.Split(a.cluster.Peers(), ",")[0] + "," + strings.Split(b.cluster.Peers(), ",")[1]
	for command, refusal := range map[string]string{
		newKey:                               "another cluster",
		"lethe node status --peers " + mixed: "another cluster",
		peers + " lethe node declare-lost 3 --yes":                                     "a gateway of cluster",
		peers + " LETHE_ENDPOINT=$LETHE_ENDPOINT/none lethe node declare-lost 3 --yes": "does not confirm",
	} {
		if got := b.exec("", "bash", "-c", command); got.code != 1 || !strings.Contains(got.stderr, refusal) {
			t.Errorf("$ %s\n%+v", command, got)
		}
	}
	a.expect(0, peers+" lethe node status")
	a.expect(0, peers+" LETHE_ENDPOINT=$LETHE_ENDPOINT/none lethe node status", "node 3")
	a.expect(0, newKey)
}

func TestAWrongFlagExitsAsWrongUsage(t *testing.T) {
	for _, args := range []string{"erase -o ana", "node --dir d --memory-mb 10", "node --dir d", "node --dir d --join a:1", "dev --nodes 0"} {
		if code := run(strings.Fields(args)); code != exitUsage {
			t.Errorf("lethe %s exits with %d", args, code)
		}
	}
}
