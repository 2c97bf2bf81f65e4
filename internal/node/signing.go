package node

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *controlGroup) NewSigningKey() (key wire.SigningKey) {
	c.node.host.Random(key[:])
	return key
}

// useSigningKey takes the cluster's from a view. It never changes.
func (n *Node) useSigningKey(view *wire.View) {
	if n.signer.Load() == nil && view.SigningKey != (wire.SigningKey{}) {
		n.signer.Store(attest.NewSigner(view.SigningKey))
	}
}

// answerSigned adds the proof to an answer that confirms an erase, off the loop.
func (req *request) answerSigned(resp *wire.Response) {
	n, statement := req.shard.node, resp.Statement
	signer := n.signer.Load()
	if resp.Statement = nil; signer == nil || resp.Err != nil {
		req.answer(resp)
		return
	}
	if req.Owner == "" && req.Permit.Confined() { // the receipt may be another tenant's, and a subject confirms guesses
		statement.Salt, statement.Subject = memory.Hash{}, memory.Hash{}
	}
	n.host.Compute(func() {
		proof, err := signer.Sign(statement)
		if err != nil {
			n.cfg.Logger.Error("an erase is confirmed without its proof", "error", err)
		}
		resp.Results[0].SetProof(proof)
		req.answer(resp)
	})
}
