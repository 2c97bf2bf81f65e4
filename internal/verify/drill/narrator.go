package drill

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/cli/show"
)

// A narrator tells what happens, a line at a time, under the time since the start.
type narrator struct {
	mu    sync.Mutex
	out   io.Writer
	began time.Time
}

func (n *narrator) heading(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fmt.Fprintf(n.out, "\n"+format+"\n", args...)
}

func (n *narrator) say(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := int(time.Since(n.began).Seconds())
	fmt.Fprintf(n.out, "%4d:%02d  %s\n", s/60, s%60, show.Safe(fmt.Sprintf(format, args...)))
}

// count returns a number with a noun whose plural is regular.
func count[N int | uint64](n N, noun string) string { return show.Count(n, noun, noun+"s") }

func seconds(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }
