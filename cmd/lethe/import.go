package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/cli/transfer"
)

// ImportCmd is `lethe import`.
type ImportCmd struct {
	File      string `arg:"" help:"JSON Lines of put bodies, or - for standard input."`
	Name      string `name:"file" placeholder:"NAME" help:"Names an export from below store floor 5, so that its parts or edited copies count as one file. The default is a hash of its bytes."`
	SameNames bool   `help:"Give your word that whatever of this export has been in this cluster had the same name here, and came at store floor 3 or later."`
	MayRevive bool   `help:"Let in memories from before this cluster left store floor 5. One that an import of that time had, and that has expired here, can come back."`
	RemoteFlags
}

// Run saves every line that it can, and fails if any was refused or there was none.
func (c *ImportCmd) Run(ctx context.Context) error {
	input, err := openInput(c.File)
	if err != nil {
		return err
	}
	defer input.Close()
	return c.with(func(out console) error {
		var ticker show.Ticker
		importer := transfer.Importer{
			Gateway: out.Gateway, File: c.Name, SameNames: c.SameNames, MayRevive: c.MayRevive,
			Refused: func(line int, why *memory.Error) {
				fmt.Fprintf(os.Stderr, "line %d: %s\n", line, show.Safe(why.Error()))
			},
			Progress: func(counts transfer.Imported) {
				if ticker.Due() {
					fmt.Fprintf(os.Stderr, "%s so far\n", show.Count(counts.Lines(), "line", "lines"))
				}
			},
		}
		counts, err := importer.Run(ctx, input)
		if errors.Is(err, transfer.ErrJoined) {
			return err
		}
		// One that has given up may have raised its mark, though nothing got in.
		if (err != nil || counts.Refused > 0 && counts.Imported > 0) && importer.NeedsName() {
			fmt.Fprintf(os.Stderr, "To go on with this export from a pipe, in parts or edited, give --file %s.\n", show.Safe(importer.File))
		}
		if err != nil {
			if counts.Imported > 0 {
				fmt.Fprintf(os.Stderr, "At least %s got in. The file can be imported again.\n", show.Count(counts.Imported, "memory", "memories"))
			}
			return err
		}
		if counts.Refused > 0 {
			err = fmt.Errorf("%s refused, as named above, so the import is incomplete", show.Count(counts.Refused, "line was", "lines were"))
		}
		return errors.Join(err, out.print(counts, func(w io.Writer) { describeImport(w, counts) }))
	})
}

func describeImport(w io.Writer, counts transfer.Imported) {
	fmt.Fprintf(w, "Imported %s.\n", show.Count(counts.Imported, "memory", "memories"))
	skipped := func(lines int, why string) {
		if lines > 0 {
			fmt.Fprintf(w, "Skipped %s: %s.\n", show.Count(lines, "line", "lines"), why)
		}
	}
	skipped(counts.Unchanged, "the memory is there already")
	skipped(counts.Expired, "expires_at has passed, or a policy has ended the memory")
	skipped(counts.Erased, "an erase in this cluster covers the memory or one of its ancestors, or has closed its owner until `lethe reopen`")
	skipped(counts.Changed, "the memory has been rewritten in this cluster, or has gone from it")
}
