package server_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// eraseDiarist returns a function that tells whether the erase's receipt says purged.
func (d diary) eraseDiarist(t *testing.T) (isPurged func() bool) {
	ctx := devtest.Context(t)
	erased, err := d.EraseOwner(ctx, diarist)
	d.must(err)
	return func() bool {
		status, err := d.Receipt(ctx, erased.Receipt)
		d.must(err)
		return status.State == client.Purged
	}
}

func TestReceiptsWaitForTheOriginalOfACopyUntilItIsDeclaredDestroyed(t *testing.T) {
	for name, suffix := range map[string]string{"at its path": "", "renamed": ".old"} {
		t.Run(name, func(t *testing.T) {
			d, p := loneNode(t)
			original, copied := d.goOnInACopy(p)
			if suffix != "" {
				d.must(os.Rename(original, original+suffix))
			}
			d.must(p.Start("--dir="+copied, "--purge-within=1s"))
			isPurged := d.eraseDiarist(t)
			passes := func() int { return strings.Count(p.Output(), "msg=purged") }
			for before := passes(); passes() < before+8; time.Sleep(50 * time.Millisecond) {
				if isPurged() {
					t.Fatal("the receipt says purged, and the original has the notes")
				}
			}
			d.ok(d.DeclareDestroyed(devtest.Context(t), 1))
			for !isPurged() {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}

func TestNoReceiptWaitsAfterADirectoryIsMoved(t *testing.T) {
	d, p := loneNode(t)
	d.fill(diarist, "notes", 10, untilErased)
	p.Kill()
	moved := p.Dir + "-moved"
	d.must(os.Rename(p.Dir, moved))
	d.must(p.Start("--dir="+moved, "--purge-within=1s"))
	for isPurged := d.eraseDiarist(t); !isPurged(); {
		time.Sleep(50 * time.Millisecond)
	}
}
