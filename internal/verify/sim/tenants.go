package sim

import (
	"fmt"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

// Some clusters have API keys. Few callers present one, since all pass for nodes, but a re-key must heed them.

const (
	handOverRefused Case = "re-keys refused for handing owners to a tenant's key"
	handedOver      Case = "re-keys that handed owners to a tenant's key"
)

func (w *world) standing() access.Standing {
	if w.Tenants {
		return access.Node
	}
	return access.Plain
}

// startHandingOver is start, after a tenant has got a key whose prefix a renaming of all owners leads into.
func (w *world) startHandingOver(call wire.Call) bool {
	from, to := call.Migration.From.Owner, call.Migration.To.Owner
	if !w.Tenants || to == nil {
		return w.start(call)
	}
	prefix, renamesAll := strings.CutSuffix(*to, "all:{owner}")
	if !renamesAll || strings.HasPrefix(*from, prefix) {
		return w.start(call)
	}
	w.createKey(wire.KeySpec{Roles: []wire.Role{wire.AdminRole}})
	tenant := w.createKey(wire.KeySpec{Roles: []wire.Role{wire.ReadRole}, OwnerPrefix: prefix})

	call.HandTo = pick(w.dice, nil, []string{"another:"})
	if err := w.insist(call).Err; err == nil || err.Code != memory.Conflict {
		w.fail("%s hands owners to a key that it does not name, and got: %v", wire.JSON(call), err)
	} else if strings.Contains(err.Message, "--hand-to") {
		w.count(handOverRefused)
	}
	call.HandTo = []string{prefix}
	started := w.start(call)
	if started {
		w.count(handedOver)
	} else if err := w.history.Steps[len(w.history.Steps)-1].Reply.Err; strings.Contains(err.Message, string(tenant.ID)) {
		w.fail("%s names the key's prefix, and got: %w", wire.JSON(call), err)
	}
	w.insist(wire.Call{Verb: wire.RevokeKey, Key: tenant}) // or it would stand in the way of later re-keys
	return started
}

func (w *world) createKey(spec wire.KeySpec) *wire.Key {
	spec.Name = w.newName("key")
	key := &wire.Key{ID: wire.KeyID(fmt.Sprintf("%016x", w.named)), KeySpec: spec}
	w.fill(key.Digest[:])
	w.register(key)
	return key
}

func (w *world) register(key *wire.Key) {
	// An earlier try may have made it.
	if err := w.insist(wire.Call{Verb: wire.CreateKey, Key: key}).Err; err != nil && !strings.Contains(err.Message, "has this id already") {
		w.fail("no key was made: %w", err)
	}
}

// insist is ask for a call that the checker knows nothing of.
func (w *world) insist(call wire.Call) *wire.Reply {
	for {
		reply := w.tryCall(call)
		if reply.Err == nil || reply.Err.Code != memory.Unavailable && reply.Err.Code != memory.OutcomeUnknown {
			return reply
		}
	}
}
