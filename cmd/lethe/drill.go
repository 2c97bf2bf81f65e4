package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/verify/drill"
)

// DrillCmd is `lethe drill`.
type DrillCmd struct {
	Input string `placeholder:"FILE" help:"Use the records in this file: JSON Lines of put bodies."`
	JSON  bool   `help:"Print the verdict as JSON, and the story on standard error."`

	Nodes     string        `default:"3" placeholder:"N|HOST:PORT,..." help:"Storage nodes to start (default: 3), or the addresses of a running, empty cluster."`
	Gateway   string        `placeholder:"URL" help:"A gateway of that running cluster, for a third of the traffic."`
	Processes int           `default:"6" help:"Reader/writer processes. Every third calls through the gateway."`
	Records   int           `placeholder:"N" help:"Records to begin with (default: 2000, or all of --input)."`
	Rate      int           `placeholder:"N" help:"Calls a second, in all (default: 600, or fewer for large records)."`
	Seed      *uint64       `placeholder:"N" help:"Decides the calls, releases and faults, but not their timing (default: random)."`
	Lease     time.Duration `default:"6s" help:"How long a silent process keeps its lease."`
	Dir       string        `placeholder:"DIR" help:"Where the drill makes its directory (default: the temporary directory)."`
	Keep      bool          `help:"Keep that directory, with the logs and the last round's history, even if the drill passes."`

	Faults    []string      `placeholder:"all|NAME" help:"In place of the story, run random releases under these faults."`
	Duration  time.Duration `default:"1m" help:"The least time to spend on --faults, or on a running cluster."`
	Round     time.Duration `default:"1m" help:"How much of that time is judged at once."`
	Tamper    []string      `placeholder:"all|NAME" help:"Afterwards, damage the stopped cluster and ask for a rollback."`
	OldBinary string        `type:"existingfile" placeholder:"PATH" help:"In place of the story, upgrade from this lethe binary, of this store version or the one before. --faults strike between the steps."`
	Disaster  bool          `help:"Play only the end of the story: the loss of every node, and a restore. With --faults, play it after them."`
	Target    locationArg   `placeholder:"LOCATION" help:"In place of the story, back up to this empty target, lose every node under load, and restore to three times."`
}

// Help lists the faults and scenes.
func (DrillCmd) Help() string {
	return "Starts a cluster and a fleet of reader/writers, takes them through a release, a rollback, a crash and a restore, " +
		"and judges every call against the five promises. Exits 0 only if all hold.\n\n" +
		"Faults: " + strings.Join(drill.FaultNames(), ", ") + ".\n\nTampering: " + strings.Join(drill.TamperNames(), ", ") + "."
}

// Run plays the drill and prints its verdict.
func (c *DrillCmd) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return err
	}
	story := io.Writer(os.Stdout)
	if c.JSON {
		story = os.Stderr
	}
	report, err := drill.Run(ctx, options, story)
	if err != nil {
		return err
	}
	if c.JSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		err = out.Encode(report)
	} else {
		report.Print(os.Stdout)
	}
	if !report.Passed {
		return errors.New("the drill failed")
	}
	return err
}

func (c *DrillCmd) options() (o drill.Options, err error) {
	o = drill.Options{
		Dir: c.Dir, Keep: c.Keep, Lease: c.Lease, Gateway: c.Gateway, Processes: c.Processes, Records: cmp.Or(c.Records, 2000),
		Seed:   *cmp.Or(c.Seed, new(rand.Uint64N(1_000_000))),
		Faults: c.Faults, Duration: c.Duration, Round: c.Round, Tamper: c.Tamper, Disaster: c.Disaster, OldBinary: c.OldBinary,
		Target: string(c.Target),
	}
	if o.Nodes, err = strconv.Atoi(c.Nodes); err != nil {
		o.Addresses = strings.Split(c.Nodes, ",")
	}
	if err := (foundingFlags{Lease: c.Lease}).check(); err != nil {
		return o, err
	}
	if c.Input != "" {
		if err := c.readInput(&o); err != nil {
			return o, fmt.Errorf("--input %s: %w", c.Input, err)
		}
	}
	o.Rate = cmp.Or(c.Rate, drill.RateFor(o.Input))
	o.Binary, err = os.Executable()
	return o, err
}

func (c *DrillCmd) readInput(o *drill.Options) error {
	file, err := os.Open(c.Input)
	if err != nil {
		return err
	}
	defer file.Close()
	var leftOut int
	if o.Input, leftOut, err = drill.ReadInput(file, c.Records); leftOut > 0 {
		fmt.Fprintf(os.Stderr, "Left out %s too near a size limit to be tagged and re-keyed.\n", show.Count(leftOut, "record", "records"))
	}
	return err
}

// DrillWorkerCmd is one of a drill's reader/writer processes.
type DrillWorkerCmd struct{}

// Run works until the drill closes its standard input.
func (DrillWorkerCmd) Run(ctx context.Context) error { return drill.Work(ctx, os.Stdin, os.Stdout) }
