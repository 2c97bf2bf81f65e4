package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
)

// maxSkew is how far any clock may be from true time.
const maxSkew = 500 * time.Millisecond

// clockFile holds the offset that a node adds to its wall clock.
func clockFile(node *dev.Process) string { return node.Dir + ".clock" }

// skewClocks puts every clock at one bound or the other. They stay there, under
// the faults that follow, until the round ends.
func (b *blow) skewClocks(ctx context.Context) (string, error) {
	var offsets []string
	for _, node := range b.cluster.Nodes {
		offset := []time.Duration{-maxSkew, maxSkew}[b.rng.IntN(2)]
		if err := setClock(ctx, node, offset); err != nil {
			return "", err
		}
		offsets = append(offsets, fmt.Sprintf("%+d", offset.Milliseconds()))
	}
	return fmt.Sprintf("the clocks are now %s ms off", strings.Join(offsets, ", ")), host.Sleep(ctx, b.length)
}

func (b *blow) wildClock(ctx context.Context) (string, error) {
	offset := []time.Duration{5 * time.Second, time.Hour, 48 * time.Hour, 3650 * 24 * time.Hour}[b.rng.IntN(4)]
	direction := "ahead"
	if b.rng.IntN(2) == 0 {
		offset, direction = -offset, "behind"
	}
	text, _ := os.ReadFile(clockFile(b.node))
	before, _ := time.ParseDuration(string(text)) // zero if it was never set
	if err := cmp.Or(setClock(ctx, b.node, offset), host.Sleep(ctx, b.length)); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s was %s %s for %s", b.node.Name, offset.Abs(), direction, seconds(b.length)), setClock(ctx, b.node, before)
}

func (d *drill) setClocksRight(ctx context.Context) error {
	if d.cluster == nil {
		return nil
	}
	for _, node := range d.cluster.Nodes {
		if err := setClock(ctx, node, 0); err != nil {
			return err
		}
	}
	return nil
}

// setClock returns once the node's own clock shows the offset.
func setClock(ctx context.Context, node *dev.Process, offset time.Duration) error {
	if err := os.WriteFile(clockFile(node), []byte(offset.String()), 0o600); err != nil {
		return err
	}
	return await(ctx, node.Name+"'s clock to change", func() error {
		earliest := host.Wall()
		state, err := node.State(ctx)
		if err != nil {
			return err
		}
		if shown := state.Wall.Add(-offset); shown < earliest || shown > host.Wall() {
			return noEffect(fmt.Sprintf("it is %s off, not %s", state.Wall.Sub(earliest), offset))
		}
		return nil
	})
}
