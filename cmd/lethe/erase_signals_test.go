package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/lanternway/lethe/internal/edge/api"
)

func TestASignalLeavesNoErasedOwnerWithoutAReceipt(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) { // under nohup, the command would inherit that
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)
		t.Cleanup(func() { signal.Stop(hangups) })
	}
	for _, name := range []string{"INT", "TERM", "HUP"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			term := newTerminal(t)
			twice := "kill -" + name + " $(cat pid) && sleep 0.2 && kill -" + name + " $(cat pid) && sleep 0.2"
			erase := "lethe erase --all --keep-open --reference T-1 --owners "
			term.expect(0, "seq -f a:%g 200 > owners")
			term.expect(1, "echo $$ > pid; exec "+erase+"owners"+term.interposed(api.PathErase, 100, twice), "Erased 128 owners", "72 owners have no receipt. ")
			term.expect(0, erase+"owners-left-*", "Erased 72 owners")
			term.expect(0, "lethe erasures | grep -c T-1 | grep -x 200")
		})
	}
}

func TestAKilledEraseLeavesAFileOfTheOwnersWithoutAReceipt(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	erase := "lethe erase --all --keep-open --owners "
	term.expect(0, "seq -f a:%g 200 > owners")
	term.expect(137, "(echo $BASHPID > pid; exec "+erase+"owners"+term.interposed(api.PathErase, 150, "kill -KILL $(cat pid)")+" > printed); exit", "--owners ./owners-left-")
	term.expect(0, erase+"owners-left-* >> printed", "Erased 72 owners")
	term.expect(0, "cut -f1 printed | sort | cmp - <(sort owners)")
	term.expect(0, "ls owners-left-* | wc -l | grep -x 1") // one that ends leaves none
}

func TestATenantsReferenceNamesNoneOfItsOwners(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	term.expect(0, "for o in acme:ana acme:bo; do lethe put -o $o -k k --ttl 1d --text tea; done")
	term.expect(1, "lethe erase --all --owner-prefix acme: --reference 'asked by acme:bo'", "owner's name", "Nothing was erased")
	term.expect(0, "lethe export", "2 memories")
}
