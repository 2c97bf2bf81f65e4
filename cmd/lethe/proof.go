package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// ProofCmd is `lethe proof`.
type ProofCmd struct {
	Keys   ProofKeysCmd   `cmd:"" help:"Print the public keys that verify the cluster's proofs."`
	Verify ProofVerifyCmd `cmd:"" help:"Check a proof, without any cluster."`
}

func printProof(ctx context.Context, out console, body *api.GetReceipt) error {
	_, err := ask(ctx, out, api.PathProveErase, body, func(w io.Writer, reply *api.EraseProof) { fmt.Fprintln(w, reply.Proof) })
	return err
}

// ProofKeysCmd is `lethe proof keys`.
type ProofKeysCmd struct{ RemoteFlags }

// Run prints a JSON Web Key Set.
func (c *ProofKeysCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		status, err := remote.Call[wire.Status](ctx, out.Gateway, api.PathStatus, struct{}{})
		if err != nil {
			return err
		}
		if len(status.ProofKeys) == 0 {
			return memory.Errorf(memory.NeedsFloor, "the cluster signs proofs from store floor %d", memory.SignedProofs)
		}
		out.json = true
		return out.print(wire.ProofKeySet{Keys: status.ProofKeys}, nil)
	})
}

// ProofVerifyCmd is `lethe proof verify`.
type ProofVerifyCmd struct {
	File string `arg:"" help:"What lethe receipt --proof has printed, or - for standard input."`
	Keys string `required:"" placeholder:"FILE" help:"What lethe proof keys has printed."`
	ErasedFlags
}

// Run fails unless the proof holds.
func (c *ProofVerifyCmd) Run() error {
	proof, proofErr := readText(c.File)
	keys, keysErr := readText(c.Keys)
	if err := errors.Join(proofErr, keysErr); err != nil {
		return err
	}
	var set wire.ProofKeySet
	if json.Unmarshal(keys, &set) != nil || len(set.Keys) == 0 {
		return fmt.Errorf("%s is not a JSON Web Key Set; give what `lethe proof keys` prints", c.Keys)
	}
	var erase *client.Erase
	if e := c.erase(); e != nil {
		erase = &client.Erase{Owner: e.Owner, Namespace: e.Namespace}
		if e.Key != nil {
			if erase.Key = *e.Key; erase.Key == "" {
				return wrongUsage("--key is empty")
			}
		}
	}
	statement, err := client.VerifyErase(string(proof), set.Keys, erase)
	if err == nil {
		show.Statement(os.Stdout, statement, erase != nil)
	}
	return err
}

// readText reads a file as editors and shells save it.
func readText(path string) ([]byte, error) {
	input, err := openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(api.UTF8(input))
}
