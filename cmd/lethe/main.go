// Lethe is a replicated memory store for AI assistants. This one binary is its
// storage node, its gateway and its command line.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
)

// CLI lists the commands. Each has a file of its own and a method
// Run(ctx context.Context) error, whose context ends at SIGINT or SIGTERM.
type CLI struct {
	Put      PutCmd      `cmd:"" group:"Memories" help:"Save a memory."`
	Get      GetCmd      `cmd:"" group:"Memories" help:"Print one memory's value."`
	List     ListCmd     `cmd:"" group:"Memories" help:"List an owner's memories, last written first."`
	Search   SearchCmd   `cmd:"" group:"Memories" help:"Find memories by their words, by an embedding, or by both."`
	Touch    TouchCmd    `cmd:"" group:"Memories" help:"Give a memory a new lifetime."`
	Stats    StatsCmd    `cmd:"" group:"Memories" help:"Count an owner's memories and their bytes."`
	Erase    EraseCmd    `cmd:"" group:"Memories" help:"Erase a memory, a namespace or an owner, for good."`
	Reopen   ReopenCmd   `cmd:"" group:"Memories" help:"Let an owner whom an erase has closed be written again."`
	Erasures ErasuresCmd `cmd:"" group:"Memories" help:"Print the feed of erases, for caches and warehouses."`
	Receipt  ReceiptCmd  `cmd:"" group:"Memories" help:"Show whether an erase's bytes have left the disks."`
	Proof    ProofCmd    `cmd:"" group:"Memories" help:"Check the signed proof of an erase."`
	Import   ImportCmd   `cmd:"" group:"Memories" help:"Save memories from JSON Lines."`
	Export   ExportCmd   `cmd:"" group:"Memories" help:"Write memories as JSON Lines."`

	Status    StatusCmd    `cmd:"" group:"Operations" help:"Show the cluster."`
	Floor     FloorCmd     `cmd:"" group:"Operations" help:"Shut out old versions, with proof."`
	Migrate   MigrateCmd   `cmd:"" group:"Operations" help:"Re-key memories; commit or roll back."`
	Templates TemplatesCmd `cmd:"" group:"Operations" help:"List, allow and forget LangGraph's owner templates."`
	Key       KeyCmd       `cmd:"" group:"Operations" help:"Make, list and revoke API keys."`
	Audit     AuditCmd     `cmd:"" group:"Operations" help:"List what admins have done."`
	Certs     CertsCmd     `cmd:"" group:"Operations" help:"Make and renew a cluster's TLS certificates, and bar old ones."`
	Policy    PolicyCmd    `cmd:"" group:"Operations" help:"Cap lifetimes in a namespace."`
	Backup    BackupCmd    `cmd:"" group:"Operations" help:"Back up to a directory or S3; verify backups."`
	Restore   RestoreCmd   `cmd:"" group:"Operations" help:"Restore a backup into a new cluster, without what was erased since."`
	Repair    RepairCmd    `cmd:"" group:"Operations" help:"Rebuild the shards that have lost two disks, each from its survivor."`

	Drill      DrillCmd      `cmd:"" help:"See the main job done, and judged, on a cluster of its own."`
	Bench      BenchCmd      `cmd:"" help:"Measure a running cluster, and check every answer."`
	Standin    StandinCmd    `cmd:"" help:"Run a customer's week on a cluster of any size, and check every answer."`
	Dev        DevCmd        `cmd:"" help:"Run a whole cluster on this machine."`
	Node       NodeCmd       `cmd:"" help:"Run or repair one storage node."`
	Gateway    GatewayCmd    `cmd:"" help:"Run one HTTP gateway."`
	MCP        MCPCmd        `cmd:"" name:"mcp" help:"Serve one owner's memories over MCP, on standard input and output."`
	Version    VersionCmd    `cmd:"" help:"Print this binary's version."`
	Completion CompletionCmd `cmd:"" help:"Print the script that completes commands and flags in a shell."`

	DrillWorker   DrillWorkerCmd   `cmd:"" hidden:""`
	CompleteWords CompleteWordsCmd `cmd:"" hidden:"" passthrough:""`
}

// Exit codes. An error with a method ExitCode() int chooses its own.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// A usageError comes from the flags alone, so a supervisor does not try again.
type usageError struct{ error }

func (usageError) ExitCode() int { return exitUsage }

func wrongUsage(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func main() { os.Exit(run(os.Args[1:])) }

func newParser(cli *CLI) *kong.Kong {
	return kong.Must(cli,
		kong.Name("lethe"),
		kong.Description("A replicated memory store for AI assistants. What has expired or been erased stays gone.\n\n"+environmentHelp),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Resolvers(kong.ResolverFunc(fromEnvironment)),
		kong.TypeMapper(reflect.TypeFor[*time.Time](), kong.MapperFunc(decodeTime)),
	)
}

func run(args []string) (exitCode int) {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := newParser(&CLI{}).Parse(receiptLast(args))
	if err != nil {
		fmt.Fprintf(os.Stderr, "lethe: %v\nRun %q for usage.\n", err, helpCommand(err))
		return exitUsage
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	err = runSelected(ctx, command)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		if fmt.Fprintln(os.Stderr, "lethe: interrupted"); errors.Is(err, memory.OutcomeUnknown) {
			fmt.Fprintln(os.Stderr, "lethe:", show.SafeLines(err.Error()))
		}
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "lethe:", show.SafeLines(err.Error()))
	if coder := kong.ExitCoder(nil); errors.As(err, &coder) {
		return coder.ExitCode()
	}
	return exitFailed
}

// runSelected lets go of the parser first. A small node would mark its many objects in every collection.
func runSelected(ctx context.Context, parsed *kong.Context) error {
	if command, ok := reflect.TypeAssert[interface{ Run(context.Context) error }](parsed.Selected().Target.Addr()); ok {
		return command.Run(ctx)
	}
	return parsed.Run()
}

// helpCommand returns the way to get help on the command that failed to parse.
func helpCommand(err error) string {
	if parse, ok := errors.AsType[*kong.ParseError](err); ok && parse.Context != nil && parse.Context.Selected() != nil {
		return parse.Context.Selected().FullPath() + " --help"
	}
	return "lethe --help"
}
