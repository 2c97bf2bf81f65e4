package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
)

// chainLength is how many of one owner's batches may be under way. Their shard then never waits for the next.
const chainLength = 3

// A turn saves one owner's lines in order. A batch is atomic, so one bad line
// fails it; batches then shrink until that line stands alone, and grow again.
type turn struct {
	*Importer
	owner  string
	lines  []*input // that have no verdict yet
	sent   int      // of those, in the chain
	chain  []*batch // each applies only after the one before
	most   int      // lines in a batch
	smooth bool     // the last batch was saved
}

func (im *Importer) save(ctx context.Context, lines []*input) error {
	t := &turn{Importer: im, owner: lines[0].owner, lines: lines, most: batchLines}
	for t.extend(ctx); len(t.chain) > 0; t.extend(ctx) {
		first := t.chain[0]
		if <-first.done; first.err == nil {
			t.saved(first)
		} else if err := t.failed(first); err != nil {
			return fmt.Errorf("stopped at line %d: %w", first.lines[0].Number, err)
		}
	}
	im.backlog.done(t.owner) // not after a failure, or later lines could pass those that it has left
	return nil
}

func (t *turn) extend(ctx context.Context) {
	for len(t.chain) == 0 || len(t.chain) < chainLength && t.smooth {
		if len(t.lines)-t.sent < batchLines {
			t.lines = append(t.lines, t.backlog.more(t.owner)...)
		}
		if len(t.lines) == t.sent {
			return
		}
		lines, after := nextBatch(t.lines[t.sent:], t.most), ""
		if len(t.chain) > 0 {
			after = t.chain[len(t.chain)-1].key
		}
		t.chain, t.sent = append(t.chain, t.launch(ctx, lines, after)), t.sent+len(lines)
	}
}

func (t *turn) saved(b *batch) {
	t.count(b)
	t.sent -= len(b.lines)
	t.drop(len(b.lines))
	t.chain, t.smooth, t.most = t.chain[1:], t.most == batchLines, min(2*t.most, batchLines)
}

// failed takes back the whole chain, of which none can apply now. It returns an error if the import cannot go on.
func (t *turn) failed(b *batch) error {
	for _, each := range t.chain {
		each.cancel()
		<-each.done
	}
	t.chain, t.sent, t.smooth = nil, 0, false
	switch refusal, _ := errors.AsType[*memory.Error](b.err); {
	case refusal != nil && b.after != "" && aboutLine(refusal.Code): // it is tried alone
	case refusal == nil || !aboutLine(refusal.Code):
		return b.err
	case t.dropMalformed(len(b.lines)):
	case len(b.lines) > 1:
		t.most = len(b.lines) / 2
	default:
		t.refuse(b.lines[0], refusal)
		t.drop(1)
	}
	return nil
}

func (t *turn) drop(count int) {
	clear(t.lines[:count]) // or they would outlive their place in the window
	t.lines = t.lines[count:]
}

// dropMalformed reports whether any of the next lines was no put body. Lines are decoded here only after a refusal.
func (t *turn) dropMalformed(count int) bool {
	var good []*input
	for _, line := range t.lines[:count] {
		if _, err := line.Decode(); err != nil {
			t.refuse(line, err)
		} else {
			good = append(good, line)
		}
	}
	t.drop(count - len(good))
	copy(t.lines, good)
	return len(good) < count
}

func nextBatch(lines []*input, most int) []*input {
	count := 1
	for size := len(lines[0].Text); count < min(most, len(lines)) && size+len(lines[count].Text) <= batchBytes; count++ {
		size += len(lines[count].Text)
	}
	return lines[:count]
}

// aboutLine reports whether other lines may fare better than one with this code.
func aboutLine(code memory.Code) bool {
	return slices.Contains([]memory.Code{
		memory.InvalidRequest, memory.ExpiryRequired, memory.TooLarge, memory.RevisionMismatch, memory.StaleEpoch,
		memory.NameRetired, memory.RecentlyErased, memory.Conflict, memory.NotFound,
	}, code)
}
