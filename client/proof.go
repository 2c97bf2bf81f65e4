package client

import (
	"context"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

// A Statement is what the proof of an erase says.
type Statement = wire.Statement

// ProofKeys verify the proofs of a cluster. Its Status has them.
type ProofKeys = wire.ProofKeys

// ProveErase returns a signed statement of how far the erase with this receipt has come, which VerifyErase checks without
// any cluster. Unless erase is nil, it also shows what was erased. It takes the receipts of a cluster from which this
// one was restored too.
func (c *Client) ProveErase(ctx context.Context, receipt string, erase *Erase, options ...CallOption) (string, error) {
	r, err := parseReceipt(receipt)
	if erase == nil {
		erase = new(Erase)
	} else if err == nil {
		err = memory.CheckText("owner", erase.Owner)
	}
	op := r.question(*erase)
	op.Proves = true
	proof, failure := one(ctx, c, operation{owner: erase.Owner, Op: op, err: err}, options, func(a answer) (string, error) { return string(a.Report), nil })
	if failure != nil {
		return "", failure
	}
	statement, failure := attest.Unverified(proof)
	if failure != nil {
		return "", failure
	}
	if !statement.Restored { // or else the seal is the lost cluster's
		if _, err := openReceipt(receipt, c.link.session.Map().Hasher); err != nil {
			return "", err
		}
	}
	return proof, nil
}

// VerifyErase returns what a proof says, if one of the keys has signed it. Unless erase is nil, the proof
// must be that of this very erase. Any failure is ErrInvalidRequest.
func VerifyErase(proof string, keys ProofKeys, erase *Erase) (*Statement, error) {
	if erase == nil {
		return attest.Verify(proof, keys, nil)
	}
	return attest.Verify(proof, keys, &memory.Name{Owner: erase.Owner, Namespace: memory.NewNamespace(erase.Namespace...), Key: erase.Key})
}
