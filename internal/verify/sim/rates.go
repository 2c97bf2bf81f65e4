package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// FirstRatedSeed begins the seeds in which, for spells of the storm, calls present a key with the least rate in bytes.
// Its refusals then meet resends and changes of leader, and the checker wants a refused write to have changed nothing.
const FirstRatedSeed = 20_000_000_000

const (
	// PastByteRate counts the calls that such a key was refused.
	PastByteRate Case = "writes refused for their key's rate in bytes"
	lowRate      Case = "low_rate"
)

func (p *profile) prepareForRates() {
	p.Tenants, p.MixedBinaries = true, false
	p.FoundedAt, p.StoreFloor = memory.StoreVersion, memory.StoreVersion
}

func (w *world) presentRatedKey() {
	w.createKey(wire.KeySpec{Roles: []wire.Role{wire.AdminRole}})
	var credential wire.Credential
	w.fill(credential[:])
	spec := wire.KeySpec{Name: "rated", Roles: wire.Roles, BytesPerSecond: 1000}
	w.register(&wire.Key{ID: credential.ID(), KeySpec: spec, Digest: credential.Digest()})
	for w.now < w.calmAt {
		w.during(lowRate, func() bool {
			w.ratedKey = &credential
			w.sleep(w.withinStorm(w.between(time.Second, 8*time.Second)))
			w.ratedKey = nil
			return true
		})
		w.sleep(w.spell())
	}
}

func (w *world) checkRate(request *session.Request, err *memory.Error) {
	if err.Scope != memory.KeyRate {
		return
	}
	if sent := (wire.Request{Ops: request.Ops}); !sent.Saves() {
		w.fail("a call that saves nothing was refused for its key's rate: %w", err)
	}
	w.count(PastByteRate)
}
