package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// eraseListed reads the whole list before its first erase.
func (c *EraseCmd) eraseListed(ctx context.Context, bulk *bulkErase) error {
	text, err := readText(*c.Owners)
	if err != nil {
		return err
	}
	owners, err := transfer.ReadOwners(bytes.NewReader(text))
	if err != nil {
		return fmt.Errorf("%w. Nothing was erased", err)
	}
	if c.Skip >= uint(len(owners)) {
		return fmt.Errorf("the list has %s, which leaves nobody to erase", show.Count(len(owners), "owner", "owners"))
	}
	for _, owner := range owners {
		if refusal := wire.CheckReference(c.Reference, owner); refusal != nil {
			return fmt.Errorf("%w. That was for %+q. Nothing was erased", refusal, owner)
		}
	}
	done, err := bulk.erase(ctx, owners[c.Skip:])
	if bulk.sumUp(); err != nil {
		done += int(c.Skip)
		return fmt.Errorf("the first %d of the %d owners are erased; go on with --skip %d. The next got %s", done, len(owners), done, err.Error())
	}
	return nil
}

// eraseTenant walks through all the cluster's owners, until a walk finds none that has the prefix.
// A walk that a re-key could make miss an owner gets a conflict, and an erase reaches an owner by a retired name too.
func (c *EraseCmd) eraseTenant(ctx context.Context, bulk *bulkErase) error {
	const mostWalks = 3
	prefix := *c.OwnerPrefix
	switch refusal := memory.CheckTenantPrefix(prefix); {
	case refusal != nil:
		return wrongUsage("--owner-prefix: %s", refusal.Message)
	case bulk.each.Scope != api.OwnerScope:
		return wrongUsage("--owner-prefix erases whole owners, and so takes --all alone")
	}
	defer bulk.sumUp()
	for range mostWalks {
		before := bulk.done
		err := bulk.eraseAllWith(ctx, prefix)
		refusal, _ := errors.AsType[*memory.Error](err)
		switch {
		case refusal != nil && refusal.Code == memory.Conflict && !bulk.dryRun:
			return fmt.Errorf("the tenant may be erased only in part; run this again, and also with the new prefix of any owners who were renamed. It stopped at %s", err.Error())
		case err != nil && (bulk.done == 0 || bulk.dryRun):
			return err
		case err != nil:
			return fmt.Errorf("the tenant is erased only in part; run this again to go on. It stopped at %s", err.Error())
		case bulk.done == 0:
			return fmt.Errorf("no owner whose name begins with %+q has a live memory; unless this is a repeat, check the spelling, and that no re-key has renamed them", prefix)
		case bulk.done == before || bulk.dryRun:
			return nil
		}
	}
	return errors.New("something still saves memories for this tenant; revoke its API keys, and run this again")
}

// A bulkErase repeats one erase for many owners, and prints a line for each.
type bulkErase struct {
	out    console
	each   api.Erase
	dryRun bool

	done, missed, leftOpen int
}

// An ownerErase is one of those lines.
type ownerErase struct {
	Owner  string        `json:"owner"`
	Erased *api.Erased   `json:"erased,omitzero"`
	Error  *memory.Error `json:"error,omitzero"`

	err error
}

func (b *bulkErase) eraseAllWith(ctx context.Context, prefix string) error {
	for request := (api.ListOwners{Prefix: prefix, Limit: new(wire.MaxLimit)}); ; {
		page, err := remote.Call[api.Owners](ctx, b.out.Gateway, api.PathOwners, &request)
		if err == nil { // a gateway that ignored the prefix must not cost everybody their memories
			_, err = b.erase(ctx, slices.DeleteFunc(page.Owners, func(owner string) bool { return !strings.HasPrefix(owner, prefix) }))
		}
		if err != nil || page.Cursor == nil {
			return err
		}
		request.Cursor = *page.Cursor
	}
}

// erase works on many owners at once, and begins no more after a failure. It returns how many came before that one.
func (b *bulkErase) erase(ctx context.Context, owners []string) (confirmed int, failure error) {
	const atOnce = 128
	for some := range slices.Chunk(owners, atOnce) {
		results := make([]ownerErase, len(some))
		var running sync.WaitGroup
		for i, owner := range some {
			running.Go(func() { results[i] = b.eraseOne(ctx, owner) })
		}
		running.Wait()
		for i := range results {
			b.count(&results[i])
			printErr := b.out.print(&results[i], results[i].describe)
			if failure = cmp.Or(failure, results[i].err, printErr); failure == nil {
				confirmed++
			}
		}
		if failure != nil {
			break
		}
	}
	return confirmed, failure
}

func (b *bulkErase) eraseOne(ctx context.Context, owner string) ownerErase {
	if b.dryRun {
		return ownerErase{Owner: owner}
	}
	body := b.each
	body.Owner = owner
	erased, err := remote.Call[api.Erased](ctx, b.out.Gateway, api.PathErase, &body)
	if err != nil {
		refusal, ok := errors.AsType[*memory.Error](err)
		if !ok {
			refusal = memory.Errorf(memory.OutcomeUnknown, "%v", err)
		}
		return ownerErase{Owner: owner, Error: refusal, err: err}
	}
	return ownerErase{Owner: owner, Erased: erased}
}

func (b *bulkErase) count(result *ownerErase) {
	if result.err == nil {
		b.done++
	}
	if erased := result.Erased; erased != nil && erased.Missed() {
		b.missed++
	}
	if erased := result.Erased; erased != nil && b.each.Closes() && !erased.LeftClosed() {
		b.leftOpen++
	}
}

func (b *bulkErase) sumUp() {
	if b.dryRun {
		fmt.Fprintf(os.Stderr, "It would erase %s.\n", show.Count(b.done, "owner", "owners"))
		return
	}
	fmt.Fprintf(os.Stderr, "Erased %s.\n", show.Count(b.done, "owner", "owners"))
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
	case e.Erased == nil:
		fmt.Fprintln(w, owner)
	case e.Erased.Missed():
		fmt.Fprintf(w, "%s\tempty\t%s\n", owner, e.Erased.Receipt)
	default:
		fmt.Fprintf(w, "%s\terased\t%s\n", owner, e.Erased.Receipt)
	}
}
