//go:build faults && spiral

package faults_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/standin"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	withBusyNode = flag.Bool("busy-node", false, "give one node half a core during the change too")
	withRollout  = flag.Bool("rollout", true, "end the change with a rollout")
)

const (
	rekeyErases = 10_000

	mostOverCalm            = 1.5 // of read p99
	longestErase            = 200 * time.Millisecond
	leastChecked, leastMove = 100_000, 5_000 // rows a second per node
)

// Under a steady load, every record is re-keyed and rolled back: first at a brisk pace, and then at the
// highest. After that all nodes restart in turn, while the processes roll to a new version.
func TestChangeGoesUnnoticed(t *testing.T) {
	c := &change{spiral: newSpiral(t)}
	if c.begin(); *withBusyNode {
		c.busy = c.starveBusyNode()
	}
	c.client = devtest.Dial(t, c.Cluster, client.Options{})
	acts := []string{"steady", "steady", "rekey"}
	if *withRollout {
		acts = append(acts, "roll", "steady", "steady")
	}
	c.direct(acts...)
	c.load(0)
	c.act("warm up")
	stopErasing := c.timeErases()
	time.Sleep(hold / 2)
	c.act("calm")
	if c.rekey(); *withRollout {
		c.act("rollout")
		c.restartNodes()
	}
	c.act("")
	stopErasing()
	c.judgeChange()
}

type change struct {
	*spiral
	client *client.Client
	busy   cgroup
	status client.MigrationStatus // the latest

	mu   sync.Mutex
	acts []*act
}

// An act has the counters at its start.
type act struct {
	name          string
	at            time.Time
	rows, written float64
	cpuSeconds    float64
	waited, turns float64 // of threads, for a core
	erases        []time.Duration
}

func (c *change) act(name string) {
	c.name(name)
	c.Log(time.Now().Format(time.TimeOnly), "begins:", cmp.Or(name, "the end"))
	a := &act{name: name, at: time.Now(), rows: float64(c.status.ToMove + c.status.Moved + c.status.Restored)}
	for _, node := range c.Nodes {
		a.written += procField(node.Pid(), "io", 11)
		a.cpuSeconds += (procField(node.Pid(), "stat", 13) + procField(node.Pid(), "stat", 14)) / 100
		threads, _ := os.ReadDir(fmt.Sprint("/proc/", node.Pid(), "/task"))
		for _, thread := range threads {
			file := "task/" + thread.Name() + "/schedstat"
			a.waited, a.turns = a.waited+procField(node.Pid(), file, 1), a.turns+procField(node.Pid(), file, 2)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.acts = append(c.acts, a)
}

func procField(pid int, file string, field int) (value float64) {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/", file))
	if fields := strings.Fields(string(text)); field < len(fields) {
		_, _ = fmt.Sscan(fields[field], &value)
	}
	return value
}

func (c *change) rekey() {
	m := &c.status
	c.follow(func() bool { return m.State != "" })
	c.act("check")
	c.follow(func() bool { return m.State != client.Preparing })
	c.pass("move", client.Moving, func() (done, all uint64) { return m.Moved, m.ToMove })
	c.follow(func() bool { return m.State == client.RollingBack })
	c.act("audit")
	c.follow(func() bool { return m.Restored > 0 })
	c.pass("restore", client.RollingBack, func() (done, all uint64) { return m.Undone(), m.Moved })
	c.follow(func() bool { return m.State == client.RolledBack })
}

// pass sets its last rows apart, since some nodes have none left by then.
func (c *change) pass(name string, state wire.MigrationState, rows func() (done, all uint64)) {
	reach := func(percent uint64) {
		c.follow(func() bool {
			done, all := rows()
			return 100*done >= percent*all || c.status.State != state
		})
	}
	c.act(name)
	reach(35)
	_, err := c.client.PaceMigration(devtest.Context(c.T), c.status.Name, client.Pace{RowsPerSecond: new(client.Unthrottled)})
	c.must(err)
	c.act(name + " at max")
	reach(85)
	c.act("end of " + name)
}

func (c *change) follow(enough func() bool) {
	for end := time.Now().Add(5 * time.Minute); !enough(); time.Sleep(100 * time.Millisecond) {
		if status, err := c.client.Status(c.Context()); err == nil && len(status.Migrations) > 0 {
			c.status = status.Migrations[0]
		}
		if time.Now().After(end) || len(c.outcome) > 0 {
			c.finish()
			c.Fatalf("the re-key has stopped at %+v", c.status)
		}
	}
}

func (c *cluster) awaitLeaveToStop(admin *client.Client, node *dev.Process) {
	for ctx := devtest.Context(c.T); ; time.Sleep(100 * time.Millisecond) {
		hazards, err := admin.StopHazards(ctx, node.ID)
		if c.must(err); len(hazards) == 0 {
			return
		}
	}
}

func (c *change) restartNodes() {
	for _, node := range c.Nodes {
		c.awaitLeaveToStop(c.client, node)
		c.must(node.Stop())
		if c.must(node.Start()); node.ID == busyNode && *withBusyNode {
			c.busy.set("cgroup.procs", node.Pid())
		}
		c.must(c.Ready(devtest.Context(c.T)))
		time.Sleep(3 * time.Second)
	}
	time.Sleep(2 * time.Second) // for the last to get its shards back
}

// timeErases erases from the busiest owners in turn, a hundred times a second. The stand-in's own erases are checked, but not timed.
func (c *change) timeErases() (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		for i, tick := 0, time.Tick(10*time.Millisecond); ctx.Err() == nil; i++ {
			<-tick
			calls.Go(func() { c.timeErase(fmt.Sprintf("standin-%012x-%d", c.seed, *owners-1-i%200)) })
		}
	})
	stop = func() {
		cancel()
		calls.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *change) timeErase(owner string) {
	c.mu.Lock()
	a, began, version := c.acts[len(c.acts)-1], time.Now(), client.Version(1)
	c.mu.Unlock()
	if a.name == "rollout" || a.name == "" {
		version++
	}
	if _, err := c.client.As(version, "change").EraseKey(c.Context(), client.EraseKeyRequest{Owner: owner, Namespace: []string{"scratch"}, Key: "k"}); err != nil {
		c.Errorf("%s: an erase failed: %v", a.name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a.erases = append(a.erases, time.Since(began))
}

func (c *change) judgeChange() {
	r := c.finish()
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\n\tseconds\tfailed\tp99 ms: read\tput\terase\tcores\twait for one, µs\trows/s a node\tbytes a row\t\n")
	var calmP99, calmWrites float64
	for i, a := range c.acts[:len(c.acts)-1] {
		next, failed, most := c.acts[i+1], c.worstOf(r, a.name).Failed, longestStretch(r, a.name)
		seconds, rows, written := next.at.Sub(a.at).Seconds(), next.rows-a.rows, next.written-a.written
		if a.name == "calm" {
			calmP99, calmWrites = most.ReadP99, written/seconds
		}
		slices.Sort(a.erases)
		erase, rate := append(a.erases, 0)[len(a.erases)*99/100], rows/seconds/spiralNodes
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%.1f\t%.1f\t%d\t%.2f\t%.0f\t%.0f\t%.0f\t\n", a.name, seconds, failed, most.ReadP99, most.PutP99, erase.Milliseconds(),
			max(next.cpuSeconds-a.cpuSeconds, 0)/seconds, max(next.waited-a.waited, 0)/max(next.turns-a.turns, 1)/1000,
			rate, min(rows, 1)*max(written-calmWrites*seconds, 0)/max(rows, 1))

		if erase > longestErase {
			c.Errorf("%s misses a goal of speed: erases took %v at p99", a.name, erase)
		}
		least := map[string]float64{"check": leastChecked, "move": leastMove, "restore": leastMove}[strings.TrimSuffix(a.name, " at max")]
		if rate < least {
			c.Errorf("%s misses a goal of speed: under %.0f rows a second", a.name, least)
		}
		if least > 0 && most.ReadP99 > mostOverCalm*calmP99 {
			c.Errorf("%s misses a goal of speed: read p99 is %.1f times calm", a.name, most.ReadP99/calmP99)
		}
	}
	c.must(table.Flush())
	c.Logf("%s%d records were loaded, %d erases checked, and %d records read back.", &text, r.Loaded, r.Erases, r.ReadBack)
}

// longestStretch stands for a part. The others are slivers where the director's scene has changed a moment apart.
func longestStretch(r *standin.Report, part string) (longest standin.Stretch) {
	for _, each := range r.Stretches {
		if each.Fault == part && each.Reads > longest.Reads {
			longest = each
		}
	}
	return longest
}
