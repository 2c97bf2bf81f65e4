package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/abreast"
)

// An ownerErase is one line of what `lethe erase --owners` prints.
type ownerErase struct {
	Owner  string        `json:"owner"`
	Erased *api.Erased   `json:"erased,omitzero"`
	Error  *memory.Error `json:"error,omitzero"`
}

// eraseOwners repeats an erase for each owner in a file, and fails unless all are confirmed.
func eraseOwners(ctx context.Context, out console, path string, each api.Erase) error {
	input, err := openInput(path)
	if err != nil {
		return err
	}
	defer input.Close()
	if err := checkOwners(input); err != nil {
		return fmt.Errorf("%w. Nothing was erased", err)
	}
	erase := func(ctx context.Context, owner string) ownerErase {
		body := each
		body.Owner = owner
		erased, err := remote.Call[api.Erased](ctx, out.Gateway, api.PathErase, &body)
		return ownerErase{owner, erased, memory.RefusalIn(err)}
	}
	list, erased, failed := transfer.OwnerList{Text: input}, 0, 0
	var first error
	for _, result := range abreast.Map(ctx, list.Owners(), client.ErasesAbreast, erase) {
		if result.Error == nil {
			erased++
		} else if failed++; first == nil {
			first = result.Error
		}
		if err := cmp.Or(out.print(&result, result.describe), ctx.Err()); err != nil {
			return err
		}
	}
	if erased+failed == 0 {
		return cmp.Or(list.Err, errors.New("the list names no owner, so nothing was erased"))
	}
	fmt.Fprintf(os.Stderr, "Erased %s.\n", show.Count(erased, "owner", "owners"))
	if failed > 0 && list.Err == nil {
		return fmt.Errorf("%s not confirmed; erase those owners again. The first got %s", show.Count(failed, "erase was", "erases were"), first.Error())
	}
	return list.Err
}

// checkOwners reads all of a file before its first erase. A pipe can be read only once.
func checkOwners(input io.Reader) error {
	file, seeks := input.(io.Seeker)
	if !seeks {
		return nil
	}
	start, err := file.Seek(0, io.SeekCurrent)
	if isPipe := err != nil; isPipe {
		return nil
	}
	list := transfer.OwnerList{Text: input}
	list.Owners()(func(string) bool { return true })
	_, err = file.Seek(start, io.SeekStart)
	return cmp.Or(list.Err, err)
}

func (e *ownerErase) describe(w io.Writer) {
	if e.Error != nil {
		fmt.Fprintf(w, "%s\tfailed\t%s\n", show.Safe(e.Owner), show.Safe(e.Error.Error()))
	} else {
		fmt.Fprintf(w, "%s\terased\t%s\n", show.Safe(e.Owner), e.Erased.Receipt)
	}
}
