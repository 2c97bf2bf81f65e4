//go:build faults && spiral

package faults_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	floodFor, noiseFor = 6 * time.Second, 4 * time.Second
	// A call is good if its answer is right, and comes so soon after it was due to be sent.
	goodWithin, eraseWithin = time.Second, 2 * time.Second

	leastAtTwice, leastAtFourTimes = 0.7, 0.6 // of capacity
	mostLateBehindAGateway         = 0.1      // of the calls, where it has the time to refuse them
	normalWithin                   = 2 * time.Second
	quietReadP99                   = 50 * time.Millisecond
)

func TestOverload(t *testing.T) {
	servers, callers := newCluster(t).shareCores(3, 3)
	newCluster(t).run("taskset", "-apc", callers, fmt.Sprint(os.Getpid()))
	runtime.GOMAXPROCS(3)
	debug.SetGCPercent(400)
	ration.PrepareFor(mostSockets) // or the noisy callers would stop this whole process, with the quiet ones
	one, two, _ := strings.Cut(servers, ",")

	t.Run("gateway", func(t *testing.T) {
		p := startPlatform(t, two, one)
		busy, quiet := p.tenant("busy", 2000, p.overHTTP), p.tenant("quiet", 100, p.overHTTP)
		capacity := p.flood("turns", busy.turn, 2, leastAtTwice, busy, quiet)
		p.stall(capacity, busy.turn, p.Nodes[0])
		p.stall(capacity, busy.turn, p.Gateways[0])
	})
	t.Run("nodes", func(t *testing.T) {
		p := startPlatform(t, one, two)
		busy, quiet := p.tenant("busy", 2000, p.overGo), p.tenant("quiet", 100, p.overGo)
		capacity := p.flood("turns", busy.turn, 4, leastAtFourTimes, busy, quiet)
		p.stall(capacity, busy.turn, p.Nodes[0])
		p.flood("puts", busy.put, 4, leastAtFourTimes, busy, quiet)
	})
	t.Run("relayed", func(t *testing.T) {
		p := startPlatform(t, one, two)
		busy, quiet := p.tenant("busy", 2000, p.overHTTP), p.tenant("quiet", 100, p.overHTTP)
		p.mostLate = mostLateBehindAGateway
		p.flood("puts", busy.put, 2, leastAtTwice, busy, quiet)
	})
	t.Run("inside", func(t *testing.T) {
		p := startPlatform(t, one, "")
		busy, quiet := p.tenant("busy", 2000, p.overHTTP), p.tenant("quiet", 100, p.overHTTP)
		p.flood("turns", busy.turn, 2, leastAtTwice, busy, quiet)
	})
	t.Run("noise", func(t *testing.T) {
		p := startPlatform(t, two, one)
		noisy, quiet := p.tenant("noisy", 1, p.overHTTP), p.tenant("quiet", 200, p.overHTTP)
		for _, n := range noisesOf(noisy) {
			reads, puts := atRate(100, noiseFor, goodWithin, quiet.read), atRate(100, noiseFor, goodWithin, quiet.put)
			made := inLoops(n.callers, noiseFor, n.call)
			t.Logf("Beside %s (%.0f a second): reads %v; puts %v", n.name, made, reads.wait(), puts.wait())
			if made == 0 || reads.p99() > quietReadP99 || len(reads.failed)+len(puts.failed) > 0 {
				t.Errorf("%s are not served, or have held up another tenant", n.name)
			}
			noisy.way.(*overHTTP).hangUp()
		}
	})
}

type nuisance struct {
	name    string
	callers int
	call    timedCall
}

func noisesOf(t *tenant) []nuisance {
	c, megabyte := t.way.(*overHTTP), strings.Repeat("a long story ", 77_000)
	var batches atomic.Int64
	return []nuisance{
		{"turns of one owner", 1000, t.turn},
		{"bulk saves", 8, func(by time.Time) error {
			puts, batch := make([]string, 300), batches.Add(1)
			for i := range puts {
				puts[i] = fmt.Sprintf(`{"put":{"key":"%d.%d","ttl_seconds":3600,"value":"%s"}}`, batch, i, noteText)
			}
			return c.post(by, api.PathBatch, `{"owner":"noisy:large","operations":[`+strings.Join(puts, ",")+`]}`, nil)
		}},
		{"searches of all those", 64, func(by time.Time) error {
			return c.post(by, api.PathSearch, `{"owner":"noisy:large","query":"green tea"}`, nil)
		}},
		{"erases", 500, t.erase},
		{"puts of a megabyte", 32, func(by time.Time) error {
			_, err := c.put(by, "noisy:stories", fmt.Sprint(rand.IntN(32)), megabyte)
			return err
		}},
	}
}

// A platform is three nodes and a gateway, on cores of their own. A gateway that is given none runs inside a node.
type platform struct {
	*cluster
	mostLate float64 // of a flood's calls
	admin    *client.Client
}

func startPlatform(t *testing.T, nodeCores, gatewayCores string) platform {
	p := platform{cluster: newCluster(t), mostLate: 1}
	var err error
	p.Cluster, err = dev.New(dev.Config{Binary: *lethe, Dir: p.dir, Nodes: 3, Gateways: 1, GatewaysInNodes: gatewayCores == ""})
	p.must(err)
	t.Cleanup(func() { p.must(p.Close()) })
	for _, node := range p.Nodes {
		node.Argv = append([]string{"taskset", "-c", nodeCores}, node.Argv...)
	}
	for _, gateway := range p.Gateways {
		gateway.Argv = append([]string{"taskset", "-c", gatewayCores}, gateway.Argv...)
	}
	p.must(p.Start(devtest.Context(t)))
	p.admin = p.dial()
	p.admin = p.admin.WithKey(p.newKey("admin", wire.Roles))
	return p
}

// newKey has a rate that hides nothing.
func (p platform) newKey(name string, roles []wire.Role) string {
	key, _, err := p.admin.CreateKey(devtest.Context(p.T), client.KeySpec{Name: name, Roles: roles, Rate: 10_000_000})
	p.must(err)
	return key
}

func (p platform) overHTTP(key string) way {
	return &overHTTP{address: strings.TrimPrefix(p.Endpoint(), "http://"), key: key}
}

func (p platform) overGo(key string) way {
	return overGo{devtest.Dial(p.T, p.Cluster, client.Options{APIKey: key})}
}

// flood sends a multiple of what patient callers get done, and then half of that.
func (p platform) flood(name string, call timedCall, times, least float64, busy, quiet *tenant) (capacity float64) {
	capacity = max(inLoops(128, 2*time.Second, call), inLoops(768, 2*time.Second, call))
	others, erases := atRate(50, floodFor, goodWithin, quiet.turn), atRate(30, floodFor, eraseWithin, busy.erase)
	flood := atRate(times*capacity, floodFor, goodWithin, call)
	time.Sleep(floodFor)
	ebb := atRate(capacity/2, normalWithin, goodWithin, call)
	time.Sleep(normalWithin)
	after := atRate(capacity/2, time.Second, goodWithin, call).wait()

	goodput := float64(len(flood.wait().good)) / floodFor.Seconds() / capacity
	p.Logf("At %.0f times %.0f %s a second, goodput is %.0f%%: %v", times, capacity, name, 100*goodput, flood)
	p.Logf("Another tenant: %v. Erases: %v. At half load: %v, and then %v", others.wait(), erases.wait(), ebb.wait(), after)
	if goodput < least || len(others.failed)+len(erases.failed)+len(after.failed) > 0 {
		p.Errorf("goodput must be %.0f%%, and nothing fail but the flood", 100*least)
	}
	if late := float64(flood.failed["late"]) / floodFor.Seconds() / capacity / times; late > p.mostLate {
		p.Errorf("%.0f%% of the flood's calls have had neither an answer nor a refusal in time", 100*late)
	}
	return capacity
}

// stall stops a process for a second, at half load.
func (p platform) stall(capacity float64, call timedCall, process *dev.Process) {
	calls := atRate(capacity/2, 4*time.Second, 5*time.Second, call)
	time.Sleep(time.Second / 2)
	p.must(process.Pause())
	time.Sleep(time.Second)
	p.must(process.Resume())
	if p.Logf("Around a stall of %s: %v", process.Name, calls.wait()); len(calls.failed) > 0 {
		p.Error("calls that could have waited have failed")
	}
}

// A tenant has owners of which a few are far busier than the rest.
type tenant struct {
	way
	t      *testing.T
	name   string
	newest []atomic.Uint64 // each owner's latest revision that was acknowledged
}

func (p platform) tenant(name string, owners int, dial func(key string) way) *tenant {
	t := &tenant{dial(p.newKey(name, []wire.Role{wire.ReadRole, wire.WriteRole, wire.EraseRole})), p.T, name, make([]atomic.Uint64, owners)}
	var notes []client.Operation
	for i := range topics * notesInTopic {
		notes = append(notes, noteOf("", i/notesInTopic, fmt.Sprint(i%notesInTopic)))
	}
	const savers = 16
	var saving sync.WaitGroup
	for first := range savers {
		saving.Go(func() {
			for i := first; i < owners; i += savers {
				if _, err := p.admin.Batch(p.Context(), t.owner(i), notes); err != nil {
					p.Error(err)
				}
			}
		})
	}
	saving.Wait()
	devtest.Eventually(p.T, func() error { return t.turn(time.Now().Add(goodWithin)) })
	return t
}

func (t *tenant) owner(i int) string { return fmt.Sprint(t.name, ":", i) }

func (t *tenant) pick() int { return int(math.Pow(float64(len(t.newest)+1), rand.Float64())) - 1 }

func (t *tenant) read(by time.Time) error { return t.readOf(by, t.pick()) }
func (t *tenant) put(by time.Time) error  { return t.putOf(by, t.pick()) }

func (t *tenant) turn(by time.Time) error {
	i := t.pick()
	if err := t.readOf(by, i); err != nil {
		return err
	}
	return t.putOf(by, i)
}

func (t *tenant) erase(by time.Time) error {
	return t.forget(by, fmt.Sprint(t.name, ":leaver", rand.IntN(50)), fmt.Sprint(rand.Int()))
}

func (t *tenant) readOf(by time.Time, i int) error {
	known := t.newest[i].Load()
	found, newest, err := t.recall(by, t.owner(i))
	if err == nil && (found != topics*notesInTopic+3 || newest < known) {
		t.t.Errorf("%s has %d memories up to revision %d, after %d was acknowledged", t.owner(i), found, newest, known)
		return errWrong
	}
	return err
}

func (t *tenant) putOf(by time.Time, i int) error {
	known := t.newest[i].Load()
	revision, err := t.note(by, t.owner(i), fmt.Sprint(rand.IntN(notesInTopic)))
	if err != nil {
		return err
	}
	if revision <= known {
		t.t.Errorf("%s got revision %d after %d", t.owner(i), revision, known)
		return errWrong
	}
	t.newest[i].CompareAndSwap(known, revision)
	return nil
}

// A timedCall gives up at the time that it is given.
type timedCall func(by time.Time) error

// inLoops returns how many calls a second succeed for callers that wait for each answer.
func inLoops(callers int, length time.Duration, call timedCall) float64 {
	var all sync.WaitGroup
	var served atomic.Int64
	end := time.Now().Add(length)
	for range callers {
		all.Go(func() {
			for time.Now().Before(end) {
				if call(end) == nil {
					served.Add(1)
				} else {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	all.Wait()
	return float64(served.Load()) / length.Seconds()
}

// A stream is calls that are sent at random moments, whatever has become of the earlier ones.
type stream struct {
	calls  sync.WaitGroup
	mu     sync.Mutex
	good   []time.Duration
	failed map[string]int
}

func atRate(rate float64, length, within time.Duration, call timedCall) *stream {
	s, next := &stream{failed: map[string]int{}}, time.Now()
	s.calls.Go(func() {
		for end := next.Add(length); next.Before(end); next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
			due := next
			time.Sleep(time.Until(due))
			s.calls.Go(func() {
				err := call(due.Add(within))
				took := time.Since(due)
				s.mu.Lock()
				defer s.mu.Unlock()
				switch {
				case took >= within:
					s.failed["late"]++
				case err != nil:
					s.failed[fmt.Sprintf("%.32s", err)]++
				default:
					s.good = append(s.good, took)
				}
			})
		}
	})
	return s
}

func (s *stream) wait() *stream {
	s.calls.Wait()
	slices.Sort(s.good)
	return s
}

func (s *stream) p99() time.Duration {
	if len(s.good) == 0 {
		return time.Hour
	}
	return s.good[len(s.good)*99/100].Round(time.Millisecond)
}

func (s *stream) String() string {
	return fmt.Sprintf("%d good, p99 %v, failed %s", len(s.good), s.p99(), strings.TrimPrefix(fmt.Sprint(s.failed), "map"))
}
