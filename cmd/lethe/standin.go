package main

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/lanternway/lethe/internal/verify/standin"
)

// StandinCmd is `lethe standin`.
type StandinCmd struct {
	Direct StandinDirectCmd `cmd:"" help:"Tell the story, and print the verdict. Run one, anywhere."`
	Crew   StandinCrewCmd   `cmd:"" help:"Run reader/writer processes, and judge a share of the answers. Run one on each load machine."`
	Echo   StandinEchoCmd   `cmd:"" help:"Answer plain echoes, as a yardstick for the calls. Run one on each storage machine."`
	Worker StandinWorkerCmd `cmd:"" hidden:""`
}

// Help warns of what a run leaves behind.
func (StandinCmd) Help() string {
	return "A run raises the cluster's app floor, which cannot be undone. Use a cluster that serves nobody else."
}

type standinFlags struct {
	AccessFlags
	// Lets crews run on other machines, as in journal/scale.md; the gain was not measured. It is off because they check no caller.
	// Turn it on for a run across machines, on a network that nobody else can reach.
	Insecure bool `env:"LETHE_INSECURE" help:"Listen beyond loopback. The director and the crews trust whoever reaches them."`
}

func (f *standinFlags) listen(address string) (net.Listener, error) {
	if err := (&listenFlags{Insecure: f.Insecure}).mayExpose(address, "run on one machine"); err != nil {
		return nil, err
	}
	return net.Listen("tcp", address)
}

// StandinDirectCmd is `lethe standin direct`.
type StandinDirectCmd struct {
	Flags  standinFlags `embed:""`
	Nodes  []string     `required:"" placeholder:"HOST:PORT" help:"Some of the cluster's storage nodes."`
	Echoes []string     `placeholder:"HOST:PORT" help:"Where 'lethe standin echo' listens."`
	Listen string       `default:"127.0.0.1:7390" help:"Where crews reach the director."`
	Crews  int          `default:"1" help:"Crews to wait for."`
	JSON   bool         `help:"Print the report as JSON."`

	Owners     int `group:"Data" default:"1700" help:"Owners, with 100 records at the median and 3,000 at p99."`
	Giants     int `group:"Data" placeholder:"N" help:"Owners that have a million records."`
	ValueBytes int `group:"Data" default:"400" help:"The size of each value."`

	Processes int     `group:"Load" default:"20" help:"Reader/writer processes, spread over the crews."`
	Rate      float64 `group:"Load" default:"333" help:"Turns a second in all, of nine reads and a write. At 0 the processes only hold leases."`

	Acts       []string      `group:"Story" default:"steady,roll,rekey" help:"In order, from steady, faults, roll, restart, rekey, saturate and rate=N."`
	Hold       time.Duration `group:"Story" default:"30s" help:"How long steady and saturate last."`
	Erases     int           `group:"Story" default:"100" help:"Erases to make while rows move there and back."`
	RekeyOneIn int           `group:"Story" default:"24" placeholder:"N" help:"The re-key moves one record in so many."`
	RekeyRate  rateFlag      `group:"Story" placeholder:"N" help:"Rows a second per node, or max."`
	FaultFile  string        `group:"Story" placeholder:"FILE" help:"While you cause a fault, put its name in this file; the report shows those calls apart."`
}

// Run prints the report, and fails unless every answer was judged right.
func (s *StandinDirectCmd) Run(ctx context.Context) error {
	cfg := standin.Config{
		Nodes: s.Nodes, Echoes: s.Echoes,
		Population: standin.Population{Seed: rand.Uint64N(1 << 48), Owners: s.Owners, Giants: s.Giants, ValueBytes: s.ValueBytes, RekeyOneIn: s.RekeyOneIn},
		Crews:      s.Crews, Processes: s.Processes, Rate: s.Rate,
		Acts: s.Acts, Hold: s.Hold, Erases: s.Erases, RekeyRate: int(s.RekeyRate), FaultFile: s.FaultFile,
	}
	if err := cfg.Check(); err != nil {
		return err
	}
	listener, err := s.Flags.listen(s.Listen)
	if err != nil {
		return err
	}
	report, err := standin.Direct(ctx, cfg, standin.Access(s.Flags.AccessFlags), listener, os.Stderr)
	if s.JSON {
		return cmp.Or(json.NewEncoder(os.Stdout).Encode(report), err, report.Err())
	}
	report.Print(os.Stdout)
	return cmp.Or(err, report.Err())
}

// StandinCrewCmd is `lethe standin crew`.
type StandinCrewCmd struct {
	Flags    standinFlags `embed:""`
	Director string       `default:"127.0.0.1:7390" help:"The director's address."`
	Listen   string       `default:"127.0.0.1:0" help:"Where other crews reach this one."`
}

// Run returns when the run is over.
func (s *StandinCrewCmd) Run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	listener, err := s.Flags.listen(s.Listen)
	if err != nil {
		return err
	}
	return standin.RunCrew(ctx, s.Director, standin.Access(s.Flags.AccessFlags), listener, []string{self, "standin", "worker"})
}

// StandinEchoCmd is `lethe standin echo`.
type StandinEchoCmd struct {
	Flags  standinFlags `embed:""`
	Listen string       `default:"127.0.0.1:7389" help:"Where the processes reach it."`
}

// Run returns when ctx ends.
func (s *StandinEchoCmd) Run(ctx context.Context) error {
	listener, err := s.Flags.listen(s.Listen)
	if err != nil {
		return err
	}
	return standin.ServeEchoes(ctx, listener)
}

// StandinWorkerCmd is one of a crew's reader/writer processes.
type StandinWorkerCmd struct {
	AccessFlags
	Assignment string `arg:""`
}

// Run makes turns until ctx ends.
func (s *StandinWorkerCmd) Run(ctx context.Context) error {
	var assignment standin.Assignment
	if err := json.Unmarshal([]byte(s.Assignment), &assignment); err != nil {
		return err
	}
	return standin.Work(ctx, assignment, standin.Access(s.AccessFlags), os.Stdout)
}
