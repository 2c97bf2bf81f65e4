package main

import (
	"fmt"
	"io"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// FloorVerifyCmd is `lethe floor verify`.
type FloorVerifyCmd struct {
	File string `arg:"" help:"What floor proof, proofs or raise printed with --json, or - for standard input."`
}

// Run checks drain proofs.
func (c *FloorVerifyCmd) Run() error {
	return verifyFile(c.File, "proof", "lethe floor proof VERSION --json", floor.Verify, func(p *wire.DrainProof) string {
		return fmt.Sprintf("the %s floor rose to %d after %s had ended and %s had logged the fence",
			p.Fleet, p.Version, show.Count(len(p.Leases), "old lease", "old leases"), show.Count(len(p.Shards), "shard", "shards"))
	})
}

// MigrateVerifyCmd is `lethe migrate verify`.
type MigrateVerifyCmd struct {
	File string `arg:"" help:"What migrate report or rollback printed with --json, or - for standard input."`
}

// Run checks a rollback's report.
func (c *MigrateVerifyCmd) Run() error {
	return verifyFile(c.File, "report", "lethe migrate report NAME --json", control.VerifyRollback, func(r *wire.RollbackReport) string {
		return fmt.Sprintf("%s was rolled back on %s, which showed evidence for %s",
			r.Migration, show.Count(len(r.Shards), "shard", "shards"), show.Count(r.Totals.EpochsAudited, "erase", "erases"))
	})
}

// verifyFile checks a file that is a T, or has one or several in a field named
// after the noun.
func verifyFile[T any](path, noun, source string, verify func(*T) error, claim func(*T) string) error {
	input, err := openInput(path)
	if err != nil {
		return err
	}
	defer input.Close()
	data, err := io.ReadAll(api.UTF8(input))
	if err != nil {
		return err
	}
	items := []string{string(data)}
	for _, field := range gjson.GetManyBytes(data, noun, noun+"s") {
		if field.Exists() {
			items = nil
			for _, item := range field.Array() {
				items = append(items, item.Raw)
			}
		}
	}
	if len(items) == 0 {
		return fmt.Errorf("the file holds no %s; get one from `%s`", noun, source)
	}
	for _, text := range items {
		item := new(T)
		if err := api.DecodeReport("the "+noun, []byte(text), item); err != nil {
			return fmt.Errorf("%s\nThe file should be what `%s` prints", err.Message, source)
		}
		if err := verify(item); err != nil {
			return fmt.Errorf("the %s does not hold: %w\nCompare it with what `%s` prints", noun, err, source)
		}
		fmt.Printf("The %s holds: %s.\n", noun, show.Safe(claim(item)))
	}
	fmt.Printf("A %s is not signed, so this shows only that its parts agree. To rule out an edit, compare it with `%s`.\n", noun, source)
	return nil
}
