//go:build faults && spiral

package faults_test

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/standin"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	lethe      = flag.String("binary", "", "the lethe binary to try")
	owners     = flag.Int("owners", 13000, "with about 290 records each")
	shardMB    = flag.Int("shard-mb", 80, "the size at which a shard splits")
	rate       = flag.Float64("rate", 2000, "turns a second, of ten calls each")
	nodeBinary = flag.String("node-binary", "", "another one for the nodes, such as an older release")
	cores      = flag.Int("cores", 10, "of which the nodes share seven in ten")
	keep       = flag.String("keep", "", "a folder that gets the nodes' logs")
)

const (
	spiralNodes, spiralCrews = 6, 8
	busyNode, cutNode        = wire.NodeID(6), wire.NodeID(2)
	faultFor, calmFor        = 15 * time.Second, 20 * time.Second
	longestCall              = 10 * time.Second
	mostSnapshots            = 7
)

// slowable have disks of their own, so that a limit holds up nothing else on the machine.
var slowable = []wire.NodeID{3, 4, 5}

// One node stands for a busy host: it has half a core, and stands still late in a bulk load that splits every
// shard. Under the steady load that follows, a second node is cut off, and then a third gets a slow disk.
func TestOneReplicaThatFallsBehindHarmsNobody(t *testing.T) {
	s := newSpiral(t)
	s.mountSlowable()
	s.begin()
	s.disks = s.confine("blkio", s.Nodes[slowable[0]-1:slowable[len(slowable)-1]]...)
	s.starveBusyNode()
	s.direct(slices.Repeat([]string{"steady"}, int((3*calmFor+2*faultFor+longestCall)/hold)+1)...)
	s.load(faultFor)
	s.part("calm", calmFor)
	s.part("before the cut", longestCall) // these calls may still be waiting when it begins

	mend := s.isolate(cutNode)
	s.part("cut", faultFor)
	mend()
	s.part("after the cut", calmFor)

	slow := slices.MaxFunc(slowable, func(a, b wire.NodeID) int { return cmp.Compare(s.leads(a), s.leads(b)) })
	lift := s.disks.limitWrites(s.nodeDir(slow), 5)
	s.part("slow disk", faultFor)
	lift()
	s.part("after it", calmFor)
	s.judge()
}

// hold is the length of a steady act. The director waits half of one before its first.
const hold = 10 * time.Second

// A spiral is a cluster under `lethe standin`.
type spiral struct {
	*cluster
	seed      uint64
	disks     cgroup
	loadCores string
	label     string       // the file that names the present part to the director
	loaded    atomic.Int64 // records
	serving   atomic.Bool
	parts     []*part
	tallies   sync.WaitGroup
	outcome   chan outcome
}

type part struct {
	name      string
	snapshots int // installed up to its end
}

type outcome struct {
	*standin.Report
	err error
}

func newSpiral(t *testing.T) *spiral {
	return &spiral{cluster: newCluster(t), seed: uint64(time.Now().Unix()), label: filepath.Join(t.TempDir(), "part"), outcome: make(chan outcome, 1)}
}

func (s *spiral) mountSlowable() {
	for _, id := range slowable {
		s.mountImage(s.nodeDir(id), s.TempDir(), 16<<10)
		s.run("sh", "-c", `losetup --direct-io=on "$(findmnt -no SOURCE "$0")"`, s.nodeDir(id))
	}
}

func (s *spiral) begin() {
	var err error
	s.Cluster, err = dev.New(dev.Config{Binary: cmp.Or(*nodeBinary, *lethe), Dir: s.dir, Nodes: spiralNodes, Shards: 10})
	s.must(err)
	s.Cleanup(s.close)

	var peers []string
	for _, node := range s.Nodes {
		peers = append(peers, fmt.Sprintf("%d=%s@z%d", node.ID, node.Address, node.ID%3))
	}
	nodeCores, loadCores := s.shareCores(*cores*7/10, *cores-*cores*7/10)
	for _, node := range s.Nodes {
		node.Argv = slices.Concat(
			[]string{"env", "GOMAXPROCS=4", "taskset", "-c", nodeCores, "setpriv", fmt.Sprint("--regid=", groupOf(node.ID)), "--clear-groups"},
			node.Argv,
			[]string{"--peers", strings.Join(peers, ","), fmt.Sprint("--shard-mb=", *shardMB), "--memory-mb=1024", "--metrics-listen=" + probeAddress(node.ID)})
	}
	s.must(s.Start(devtest.Context(s.T)))
	s.loadCores = loadCores
}

func (s *spiral) starveBusyNode() cgroup {
	limit := s.confine("cpu", s.Nodes[busyNode-1])
	limit.limitCPU(50)
	return limit
}

func (s *spiral) close() {
	s.must(s.Close())
	for _, node := range s.Nodes {
		if *keep != "" {
			s.run("install", "-D", "-t", *keep, node.LogPath)
		}
	}
}

// groupOf tells a node's packets from all others.
func groupOf(id wire.NodeID) int { return 47000 + int(id) }

func (s *spiral) isolate(id wire.NodeID) (mend func()) {
	s.Logf("Node %d leads %d groups as it is cut off.", id, s.leads(id))
	_, port, _ := net.SplitHostPort(s.Nodes[id-1].Address)
	s.run("nft", fmt.Sprintf("table inet cut { chain out { type filter hook output priority 0; meta skgid %d drop; tcp dport %s drop; tcp sport %[2]s drop; }; }", groupOf(id), port))
	return func() { s.run("nft", "delete table inet cut") }
}

// load returns once the steady load has begun. Late in it, the busy node stands still for up to so long.
func (s *spiral) load(standstill time.Duration) {
	began := time.Now()
	await := func(happened func() bool, patience time.Duration) bool {
		for end := time.Now().Add(patience); !happened(); time.Sleep(200 * time.Millisecond) {
			if time.Now().After(end) {
				return false
			}
		}
		return true
	}
	serving := s.serving.Load
	if standstill > 0 && await(func() bool { return s.loaded.Load() > int64(*owners)*160 || serving() }, 3*time.Minute) {
		s.must(s.Nodes[busyNode-1].Pause())
		await(serving, standstill)
		s.must(s.Nodes[busyNode-1].Resume())
	}
	if !await(serving, 2*time.Minute) {
		s.Fatalf("the load has not ended: %d records", s.loaded.Load())
	}
	s.Logf("The load took %.0f s.", time.Since(began).Seconds())
	s.tally("load")
}

func (s *spiral) direct(acts ...string) {
	s.name("load")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	cfg := standin.Config{
		Nodes: s.Addresses(), Population: standin.Population{Seed: s.seed, Owners: *owners, ValueBytes: 400},
		Crews: spiralCrews, Processes: 24, Rate: *rate, FaultFile: s.label,
		Hold: hold, Acts: acts, Erases: rekeyErases, RekeyRate: 15_000,
	}
	go func() {
		report, err := standin.Direct(s.Context(), cfg, standin.Access{}, listener, s)
		s.outcome <- outcome{report, err}
	}()
	for range spiralCrews {
		crew := exec.CommandContext(s.Context(), "taskset", "-c", s.loadCores, *lethe, "standin", "crew", "--director", listener.Addr().String())
		s.must(crew.Start())
		s.Cleanup(func() { _ = crew.Wait() }) // the director hears of its failures
	}
}

var (
	recordsLoaded = regexp.MustCompile(`(\d+) records loaded`)
	preparing     = regexp.MustCompile(` s  (gather|load)\b`)
)

// Write takes the director's progress lines.
func (s *spiral) Write(line []byte) (int, error) {
	if found := recordsLoaded.FindSubmatch(line); found != nil {
		count, _ := strconv.ParseInt(string(found[1]), 10, 64)
		s.loaded.Store(count)
	}
	if !preparing.Match(line) {
		s.serving.Store(true)
	}
	return len(line), nil
}

func (s *spiral) name(part string) {
	s.must(os.WriteFile(s.label+".new", []byte(part), 0o600))
	s.must(os.Rename(s.label+".new", s.label))
}

func (s *spiral) part(name string, lasts time.Duration) {
	s.name(name)
	time.Sleep(lasts)
	s.tally(name)
}

// tally ends a part. It does not wait for the nodes, since one that is cut off answers only after the cut.
func (s *spiral) tally(name string) {
	p := &part{name: name}
	s.parts = append(s.parts, p)
	s.tallies.Go(func() {
		for _, node := range s.Nodes {
			p.snapshots += s.metric(node.ID, "lethe_node_snapshots_installed_total")
		}
	})
}

func (s *spiral) leads(id wire.NodeID) int {
	return s.metric(id, `lethe_node_replicas{state="leading"}`)
}

// metric returns zero for a node that does not answer in time.
func (c *cluster) metric(id wire.NodeID, series string) int {
	_, page := c.probe(id, "/metrics")
	_, rest, _ := strings.Cut(page, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return int(value)
}

func (s *spiral) finish() *standin.Report {
	s.name("end")
	r := <-s.outcome
	if err := cmp.Or(r.err, r.Err()); err != nil {
		s.Error(err)
	}
	return r.Report
}

// worstOf joins the stretches of a part, with all their calls as Reads, and fails the test if one of those has.
func (s *spiral) worstOf(r *standin.Report, part string) (all standin.Stretch) {
	for _, each := range r.Stretches {
		if each.Fault == part {
			all.Reads, all.Failed, all.Failure = all.Reads+each.Reads+each.Writes, all.Failed+each.Failed, cmp.Or(all.Failure, each.Failure)
			all.ReadP99, all.PutP99, all.Longest = max(all.ReadP99, each.ReadP99), max(all.PutP99, each.PutP99), max(all.Longest, each.Longest)
		}
	}
	if all.Failed > 0 {
		s.Errorf("%s: %d calls failed, such as: %s", part, all.Failed, all.Failure)
	}
	return all
}

func (s *spiral) judge() {
	r := s.finish()
	s.tally("end")
	s.tallies.Wait()
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\n\tcalls\tfailed\tread p99 ms\tput p99 ms\tlongest ms\tsnapshots so far\t\n")
	for _, p := range s.parts {
		all := s.worstOf(r, p.name)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%d\t\n", p.name, all.Reads, all.Failed, all.ReadP99, all.PutP99, all.Longest, p.snapshots)
		if all.Reads == 0 && p.name != "load" && p.name != "end" {
			s.Errorf("%s: no call was made", p.name)
		}
	}
	s.must(table.Flush())
	status, err := s.dial().Status(devtest.Context(s.T))
	s.must(err)
	s.Logf("%s%d records were loaded into %d shards, and %d read back.", &text, r.Loaded, len(status.Shards), r.ReadBack)

	for _, node := range s.Nodes {
		if s.metric(node.ID, "lethe_node_responsive") == 0 {
			s.Errorf("%s does not answer, so its snapshots are not counted: %v", node.Name, node.Err())
		}
	}
	if installed := s.parts[len(s.parts)-1].snapshots; installed > mostSnapshots {
		s.Errorf("%d snapshots were installed; %d may be", installed, mostSnapshots)
	}
}
