package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestAReKeyThatTheReleaseBeganEndsEitherWay(t *testing.T) {
	if *released == "" {
		t.Skip("it needs -released; .ci/upgrade runs it")
	}
	for end, layout := range map[string]*strings.Replacer{
		"rollback": strings.NewReplacer(),
		"commit":   strings.NewReplacer(`["turns"]`, `["dialogue"]`),
	} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			old := operator{t, *released, devtest.Start(t, dev.Config{Binary: *released, Gateways: 1, Lease: 3 * time.Second})}
			admin := devtest.Dial(t, old.cluster, client.Options{Version: 2, Timeout: devtest.Patience})
			await := func(reached func(*client.MigrationStatus) bool) {
				devtest.Eventually(t, func() error {
					status, err := admin.Migration(t.Context(), "dialogue")
					if err == nil && !reached(status) {
						return fmt.Errorf("the re-key is %s, at %+v", status.State, status.Counts)
					}
					return err
				})
			}
			old.fill(memory.StoreVersion.OldestFloor(), t.TempDir())
			old.must("", `migrate start dialogue --version=2 --from={"namespace":["turns"]} --to={"namespace":["dialogue"]} --rate=20`)
			await(func(s *client.MigrationStatus) bool { return s.Moved > 100 })
			old.must("", "migrate pause dialogue")
			old.must("", "erase -o user-3 -n turns --all")
			export := old.must("", "export")

			upgraded := operator{t, devtest.Binary(t), old.cluster}
			for _, p := range old.cluster.Processes() {
				p.Kill()
			}
			upgraded.startOn(upgraded.binary, old.cluster.Processes()...)
			if err := old.cluster.Ready(devtest.Context(t)); err != nil {
				t.Fatal(err)
			}
			devtest.Eventually(t, func() error { // it is refused until the nodes have checked in
				_, err := upgraded.run("", "floor", "raise", "--fleet=store", fmt.Sprint(memory.StoreVersion), "--wait")
				if err != nil && !strings.Contains(err.Error(), "would have no majority at store version") {
					t.Fatal(err)
				}
				return err
			})
			await(func(s *client.MigrationStatus) bool { return s.State == client.Moving && s.Moved < s.ToMove })
			upgraded.must("", "migrate throttle dialogue max")
			upgraded.must("", "migrate resume dialogue")
			await(func(s *client.MigrationStatus) bool { return s.State == client.Moved })
			if end == "commit" {
				upgraded.must("", "floor raise 2 --evict --wait")
			}
			upgraded.must("", "migrate "+end+" dialogue --wait")
			upgraded.holds(layout.Replace(export))
		})
	}
}
