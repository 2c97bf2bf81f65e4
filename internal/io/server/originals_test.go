package server_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

func TestNoReceiptSaysPurgedBesideAnOriginalThatWasRenamed(t *testing.T) {
	if openbug.Reproduces(t, "the receipt says purged, and the original has the notes") {
		return
	}
	d, p := loneNode(t)
	original, copied := d.goOnInACopy(p)
	d.must(os.Rename(original, original+".old"))
	d.must(p.Start("--dir="+copied, "--purge-within=1s"))
	ctx := devtest.Context(t)
	erased, err := d.EraseOwner(ctx, diarist)
	d.must(err)
	passes := func() int { return strings.Count(p.Output(), "msg=purged") }
	for before := passes(); passes() < before+8; time.Sleep(50 * time.Millisecond) {
		status, err := d.Receipt(ctx, erased.Receipt)
		d.must(err)
		if status.State == client.Purged {
			t.Fatal("the receipt says purged, and the original has the notes")
		}
	}
}
