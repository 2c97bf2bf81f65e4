package standin

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// run makes a small run with two crews. Its owners are those of the given seed.
func run(t *testing.T, cluster *dev.Cluster, seed uint64, oneIn int, acts ...string) *Report {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return listener
	}
	ctx, director, argv := devtest.Context(t), listen(), []string{devtest.Binary(t), "standin", "worker"}
	var crews errgroup.Group
	for _, listener := range []net.Listener{listen(), listen()} {
		crews.Go(func() error { return RunCrew(ctx, director.Addr().String(), Access{}, listener, argv) })
	}
	echoes := listen()
	go func() { _ = ServeEchoes(ctx, echoes) }() // a failure leaves the report without echoes
	cfg := Config{
		Echoes: []string{echoes.Addr().String()},
		Nodes:  cluster.Addresses(), Population: Population{Seed: seed, Owners: 10, ValueBytes: 64, RekeyOneIn: oneIn},
		Crews: 2, Processes: 3, Rate: 20, Acts: acts, Hold: time.Second, Erases: 20,
	}
	report, err := Direct(ctx, cfg, Access{}, director, io.Discard)
	if err != nil {
		t.Error(err)
	}
	if err := crews.Wait(); err != nil {
		t.Error(err)
	}
	return report
}

func TestTheStoryHolds(t *testing.T) {
	t.Parallel()
	for _, oneIn := range []int{1, 24} {
		t.Run(fmt.Sprint("one in ", oneIn), func(t *testing.T) {
			t.Parallel()
			r := run(t, devtest.Start(t, dev.Config{Lease: 2 * time.Second}), 1, oneIn, "steady", "roll", "restart", "rekey")
			echoed := slices.ContainsFunc(r.Stretches, func(s Stretch) bool { return s.EchoP50 > 0 })
			if r.Err() != nil || r.Calls == 0 || r.Verdict.Fenced == 0 || r.Erases != 20 || r.Rekey == nil || r.Rekey.Restored == 0 || r.ReadBack == 0 || !echoed {
				var text strings.Builder
				r.Print(&text)
				t.Error(&text)
			}
		})
	}
}

func TestARecordThatVanishesIsNoticed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{})
	c, s := devtest.Dial(t, cluster, client.Options{}), newScribe(Population{Seed: 2, ValueBytes: 64, RekeyOneIn: 1}, oldLayout)
	var meddler errgroup.Group
	meddler.Go(func() error {
		for t.Context().Err() == nil {
			if got, err := c.Get(t.Context(), client.GetRequest{Owner: s.ownerName(9), Namespace: oldLayout.namespace, Key: oldLayout.key(0)}); err == nil && got.Memory != nil {
				_, err = c.EraseKey(t.Context(), client.EraseKeyRequest{Owner: s.ownerName(9), Namespace: oldLayout.namespace, Key: oldLayout.key(0)})
				return err
			}
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	t.Cleanup(func() {
		if err := meddler.Wait(); err != nil {
			t.Error(err)
		}
	})
	if r := run(t, cluster, 2, 1, "steady"); r.Err() == nil || r.Verdict.Violations[0] != 1 {
		t.Errorf("the verdict is %+v", r.Verdict)
	}
}
