package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// A bulkErase makes one erase for many owners, and prints a line for each. It takes each
// owner once, because a second erase would take what they have saved since their receipt.
type bulkErase struct {
	out  console
	each api.Erase

	receipted                 map[string]bool
	missed, leftOpen, inDoubt int
}

func newBulkErase(out console, each *api.Erase) *bulkErase {
	return &bulkErase{out: out, each: *each, receipted: map[string]bool{}}
}

// An ownerErase is one of those lines.
type ownerErase struct {
	Owner  string        `json:"owner"`
	Erased *api.Erased   `json:"erased,omitzero"`
	Error  *memory.Error `json:"error,omitzero"`
}

// preview prints the owners as a list that --owners reads back.
func (b *bulkErase) preview(owners []string) error {
	owners = b.withoutReceipt(owners)
	_, err := io.WriteString(os.Stdout, transfer.ListOfOwners(owners, b.out.json))
	fmt.Fprintf(os.Stderr, "It would erase %s.\n", show.Count(len(owners), "owner", "owners"))
	return err
}

// withoutReceipt returns those of the owners who have none yet, each once.
func (b *bulkErase) withoutReceipt(owners []string) (left []string) {
	seen := map[string]bool{}
	for _, owner := range owners {
		if !b.receipted[owner] && !seen[owner] {
			left = append(left, owner)
			seen[owner] = true
		}
	}
	return left
}

// checkReference looks at all owners first, since each one's entry in the feed would show a name that is in it.
func (b *bulkErase) checkReference(owners []string) error {
	for _, owner := range owners {
		if refusal := wire.CheckReference(b.each.Reference, owner); refusal != nil {
			return fmt.Errorf("%w. That was for %+q. Nothing was erased", refusal, owner)
		}
	}
	return nil
}

// holdSignals keeps a second Ctrl-C, a closed terminal and a reader that has gone from ending the process
// before it has named the owners who are left. The first two end the context.
func holdSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	held := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		held = append(held, syscall.SIGHUP)
	}
	return signal.NotifyContext(ctx, held...)
}

// erase works on many owners at once, and begins no more after a failure or an interruption.
// Those that are under way get time for their receipts, or they would have to be erased again.
func (b *bulkErase) erase(ctx context.Context, owners []string) error {
	const atOnce, grace = 128, 5 * time.Second
	ctx, release := holdSignals(ctx)
	defer release()
	underWay, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() {
		time.AfterFunc(grace, giveUp)
		time.AfterFunc(2*grace, release) // its output may be blocked
	})

	owners = b.withoutReceipt(owners)
	left := keepOwnersLeft(owners)
	defer left.remove()
	for some := range slices.Chunk(owners, atOnce) {
		if ctx.Err() != nil {
			return b.stoppedAt(errors.New("an interruption"), b.withoutReceipt(owners))
		}
		results := make([]ownerErase, len(some))
		var running sync.WaitGroup
		for i, owner := range some {
			running.Go(func() { results[i] = b.eraseOne(underWay, owner) })
		}
		running.Wait()
		var failure error
		for i := range results {
			failure = cmp.Or(failure, b.report(&results[i]))
		}
		if failure != nil {
			return b.stoppedAt(failure, b.withoutReceipt(owners))
		}
		left.drop(len(some))
	}
	return nil
}

func (b *bulkErase) eraseOne(ctx context.Context, owner string) ownerErase {
	body := b.each
	body.Owner = owner
	erased, err := remote.Call[api.Erased](ctx, b.out.Gateway, api.PathErase, &body)
	if err != nil {
		refusal, ok := errors.AsType[*memory.Error](err)
		if !ok {
			refusal = memory.Errorf(memory.OutcomeUnknown, "%v", err)
		}
		return ownerErase{Owner: owner, Error: refusal}
	}
	return ownerErase{Owner: owner, Erased: erased}
}

// report prints and counts a result, and fails unless that has given the owner a receipt.
func (b *bulkErase) report(result *ownerErase) error {
	printErr := b.out.print(result, result.describe)
	if result.Error != nil {
		if result.Error.Code == memory.OutcomeUnknown {
			b.inDoubt++
		}
		return result.Error
	}
	if printErr != nil {
		b.inDoubt++
		return printErr
	}
	b.receipted[result.Owner] = true
	if result.Erased.Missed() {
		b.missed++
	}
	if b.each.Closes() && !result.Erased.LeftClosed() {
		b.leftOpen++
	}
	return nil
}

// stoppedAt hands over the owners who are left. It wraps no refusal, which would say that nothing had happened.
func (b *bulkErase) stoppedAt(failure error, left []string) error {
	stopped := fmt.Sprintf("it stopped at %v\n%s no receipt", failure, show.Count(len(left), "owner has", "owners have"))
	if b.inDoubt > 0 {
		stopped += fmt.Sprintf(", though %d of them may be erased already", b.inDoubt)
	}
	list := transfer.ListOfOwners(left, false)
	path, err := saveOwnersLeft(list)
	if err != nil {
		fmt.Fprint(os.Stderr, list)
		return fmt.Errorf("%s. They are listed above, for want of a file (%s). Go on by giving just those to --owners", stopped, err.Error())
	}
	return fmt.Errorf("%s. Go on with --owners %s and the same other flags, and then delete that file", stopped, path)
}

func (b *bulkErase) sumUp() {
	fmt.Fprintf(os.Stderr, "Erased %s.\n", show.Count(len(b.receipted), "owner", "owners"))
	if b.missed > 0 {
		fmt.Fprintf(os.Stderr, "Warning: %d of them had no live memory in the erase's scope. Unless it is a repeat, check the spelling.\n", b.missed)
	}
	if b.leftOpen > 0 {
		fmt.Fprintf(os.Stderr, "Warning: %d of them could not be closed. %s\n", b.leftOpen, closingNeeds)
	}
}

func (e *ownerErase) describe(w io.Writer) {
	switch owner := show.Safe(e.Owner); {
	case e.Error != nil:
		fmt.Fprintf(w, "%s\tfailed\t%s\n", owner, show.Safe(e.Error.Error()))
	case e.Erased.Missed():
		fmt.Fprintf(w, "%s\tempty\t%s\n", owner, e.Erased.Receipt)
	default:
		fmt.Fprintf(w, "%s\terased\t%s\n", owner, e.Erased.Receipt)
	}
}
