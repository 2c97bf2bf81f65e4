package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// runTransfers exports and imports as the command line does, beside whatever else
// is played, until the function that it returns is called.
func (d *drill) runTransfers(ctx context.Context) (stop func()) {
	gateway, err := remote.New(remote.Options{Endpoint: d.gateway, Process: "courier"})
	if err != nil || d.cluster == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	judged := make(chan *check.Report)
	go func() {
		report, p := new(check.Report), d.world.Process("courier", 1)
		for n := 0; host.Sleep(ctx, time.Second) == nil; n++ {
			report.Add(check.JudgeTransfer(p.Transfer(d.fleet.names(), fmt.Sprintf("courier-%d-%d.", d.rounds, n), &courier{ctx, gateway, d.clock, nil})))
		}
		judged <- report
	}()
	return func() {
		cancel()
		d.report.judged.Add(<-judged)
		gateway.Close()
	}
}

// A courier is a workload.Courier on a gateway.
type courier struct {
	ctx     context.Context
	gateway *remote.Gateway
	clock   clock
	file    []byte
}

func (c *courier) Now() check.Time { return c.clock.now() }

func (c *courier) Do(owner string, op wire.Op) (found string, _ error) {
	path, body, _ := bodyOf(owner, op)
	if put, ok := body.(*api.Put); ok {
		for _, s := range op.Ancestors {
			put.Ancestors = append(put.Ancestors, api.Source{Namespace: s.Namespace.Labels(), Key: s.Key})
		}
	}
	reply, err := remote.Call[api.Found](c.ctx, c.gateway, path, body)
	if err == nil && reply.Memory != nil {
		found = string(reply.Memory.Value)
	}
	return found, err
}

func (c *courier) Export(owner string) error {
	var file bytes.Buffer
	err := (&transfer.Exporter{Gateway: c.gateway, Out: &file}).Owner(c.ctx, owner)
	c.file = file.Bytes()
	return err
}

func (c *courier) Import(owner, key string) (wire.Verdict, error) {
	var input []byte
	for line, err := range api.ReadLines(bytes.NewReader(c.file)) {
		if err == nil && line.Put.Key == key {
			line.Put.Owner = owner
			input = api.AppendLine(input, &line.Put)
		}
	}
	var refusal error
	im := transfer.Importer{Gateway: c.gateway, Refused: func(_ int, why *memory.Error) { refusal = why }, Progress: func(transfer.Imported) {}}
	counts, err := im.Run(c.ctx, bytes.NewReader(input))
	if errors.Is(err, transfer.ErrEmpty) {
		return "missing from the export", nil
	}
	return map[transfer.Imported]wire.Verdict{
		{Imported: 1}: wire.LineSaved, {Unchanged: 1}: wire.LineUnchanged, {Expired: 1}: wire.LineExpired,
		{Erased: 1}: wire.LineErased, {Changed: 1}: wire.LineChanged,
	}[counts], errors.Join(err, refusal)
}
