package show

import (
	"fmt"
	"io"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Floor writes a fleet's floor and, during a raise, who holds it up.
func Floor(w io.Writer, f *wire.FloorStatus) {
	if f.State == wire.Raised {
		line(w, "The %s floor is %d.", f.Fleet, f.Floor)
		return
	}
	line(w, "The %s floor is %d, and is %s for %d.", f.Fleet, f.Floor, f.State, f.Target)
	if len(f.Holdouts) == 0 {
		waitingFor(w, f.WaitingFor)
		return
	}
	for _, h := range f.Holdouts[:min(len(f.Holdouts), mostHoldouts)] {
		line(w, "  held up by %s at version %d: %s", h.Label(), *h.Versions.Of(f.Fleet), outlook(h))
	}
	more(w, len(f.Holdouts)-mostHoldouts)
	if !f.Evict && f.Fleet == memory.AppFleet {
		line(w, "  Upgrade or stop them, add --evict to refuse their renewals, or run `lethe floor withdraw`.")
	}
}

// Thousands of processes or shards must not flood the screen.
const (
	mostHoldouts = 10
	mostReasons  = 3
)

func more(w io.Writer, unlisted int) {
	if unlisted > 0 {
		line(w, "  and %s more; --json lists them all", number(unlisted))
	}
}

func waitingFor(w io.Writer, reasons []string) {
	for _, reason := range reasons[:min(len(reasons), mostReasons)] {
		line(w, "  waiting for: %s", reason)
	}
	more(w, len(reasons)-mostReasons)
}

func outlook(h wire.Holder) string {
	switch {
	case h.Node != 0:
		return "until it runs a newer binary"
	case h.IsEvicted:
		return "evicted, its lease lapses in " + seconds(h.LapsesIn)
	}
	return "its lease lapses in " + seconds(h.LapsesIn) + " unless it renews"
}

// Raises writes a table of past raises.
func Raises(w io.Writer, raises []wire.PastRaise) {
	if len(raises) == 0 {
		line(w, "No floor has been raised.")
		return
	}
	var rows [][]any
	for _, p := range raises {
		rows = append(rows, []any{p.Fleet, p.From, p.Version, p.RaisedAt.UTC().Format(time.RFC3339), p.OldLeases, p.Shards})
	}
	table(w, "FLEET\tFROM\tTO\tRAISED\tOLD LEASES\tSHARDS", rows)
}

// Proof writes one drain proof in full.
func Proof(w io.Writer, p *wire.DrainProof) {
	line(w, "The %s floor rose from %d to %d at %s.", p.Fleet, p.From, p.Version, p.RaisedAt.UTC().Format(time.RFC3339))
	line(w, "Closed at tick %d, fenced from tick %d, raised at tick %d.", p.ClosedTick, p.FenceTick, p.RaisedTick)
	var leases, shards [][]any
	for _, l := range p.Leases {
		leases = append(leases, []any{l.Lease, l.Process, *l.Versions.Of(p.Fleet), l.Ended, l.AtTick})
	}
	for _, s := range p.Shards {
		shards = append(shards, []any{s.Shard, hashRange(s.Range), s.Version, s.Index})
	}
	section(w, "OLD LEASE\tPROCESS\tVERSION\tENDED\tAT TICK", leases)
	section(w, "SHARD\tRANGE\tFENCE\tAT INDEX", shards)
}

func hashRange(r wire.Range) string { return fmt.Sprintf("%08x-%08x", r.First, r.Last) }

// section is a table after a blank line, or nothing if it has no rows.
func section(w io.Writer, header string, rows [][]any) {
	if len(rows) > 0 {
		fmt.Fprintln(w)
		table(w, header, rows)
	}
}
