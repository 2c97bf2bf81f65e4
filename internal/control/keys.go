package control

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Nodes check keys against their view, which may be old. So each shard logs the
// keys' revision as it would a fence, and its leader serves only with a view that
// is at least as new. A change is done once every shard has reported it.

const (
	maxKeys    = 10_000
	maxKeyName = 100
	// A key's rate, in operations a second on each node.
	defaultRate         = 200_000
	defaultConfinedRate = 2_000
	maxRate             = 100_000_000
	// Its rate in bytes. The default follows the other rate, and pays for the largest request in two seconds at most.
	defaultBytesPerOperation = 8 << 10
	leastDefaultByteRate     = 4 << 20
	minByteRate              = 1_000 // a smaller number was meant in some other unit
	maxByteRate              = 1_000_000_000_000
)

func checkKey(call *wire.Call) *memory.Error {
	k := call.Key
	switch {
	case k == nil || len(k.ID) != len(new(wire.Credential).ID()):
		return invalid("id is not that of a key; `lethe key list` shows them")
	case call.Verb != wire.CreateKey:
		return nil
	case k.Name == "" || len(k.Name) > maxKeyName:
		return invalid("a key needs a name of 1 to %d bytes", maxKeyName)
	case len(k.Roles) == 0 || len(k.Roles) > len(wire.Roles) || slices.ContainsFunc(k.Roles, func(r wire.Role) bool { return !slices.Contains(wire.Roles, r) }):
		return invalid("roles must be one or more of %v", wire.Roles)
	case k.Rate < 0 || k.Rate > maxRate:
		return invalid("rate must be from 1 to %d", maxRate)
	case k.BytesPerSecond != 0 && (k.BytesPerSecond < minByteRate || k.BytesPerSecond > maxByteRate):
		return invalid("bytes_per_second must be from %d to %d", minByteRate, int64(maxByteRate))
	case k.Owner != "" && k.OwnerPrefix != "":
		return invalid("give owner or owner_prefix, not both")
	case k.Owner+k.OwnerPrefix == "":
		return nil
	case administers(*k):
		return invalid("an admin key cannot be confined, since it can make other keys")
	}
	return memory.CheckText("the owner or its prefix", k.Owner+k.OwnerPrefix)
}

// checkKeysPrefix is no part of checkKey, since earlier entries and restored keys may have any prefix.
func checkKeysPrefix(k *wire.Key) *memory.Error {
	if k == nil || k.OwnerPrefix == "" {
		return nil
	}
	return memory.CheckTenantPrefix(k.OwnerPrefix)
}

// checkByteRate keeps such a rate out of a log that an older binary may apply.
func (m *Machine) checkByteRate(k *wire.Key) *memory.Error {
	if k != nil && k.BytesPerSecond != 0 && !m.hasByteRates() {
		return wire.ErrByteRateNeedsFloor
	}
	return nil
}

func (m *Machine) hasByteRates() bool { return m.floors.Store.Version >= memory.ByteRates }

func administers(k wire.Key) bool { return slices.Contains(k.Roles, wire.AdminRole) }

func (m *Machine) keyAt(id wire.KeyID) (int, bool) { return keyAmong(m.keys.Live, id) }

func keyAmong(keys []wire.Key, id wire.KeyID) (int, bool) {
	return slices.BinarySearchFunc(keys, id, func(k wire.Key, id wire.KeyID) int { return cmp.Compare(k.ID, id) })
}

// checkKeysKept refuses a re-key that would bring an owner within reach of a confined key. Only the operator knows
// whether a prefix's keys are those of a tenant that is to gain owners, or of one that has left.
func (m *Machine) checkKeysKept(mapping *rekey.Mapping, handTo []string) *memory.Error {
	history := m.history()
	for _, k := range m.keys.Live {
		mayBeMeant := k.OwnerPrefix != "" && mapping.AddsTo(k.OwnerPrefix)
		isStranger := func(old string) bool {
			given, _ := mapping.Twin(memory.Name{Owner: old, Key: "any"})
			holder, _ := history.ResolveOwner(given.Owner)
			goesBack := old == holder && !mayBeMeant // a sale asks each time, since its tenant may have left since the last
			return !goesBack && !k.Reaches(old)
		}
		gains := slices.ContainsFunc(mapping.FormerOwners(k.Owner+k.OwnerPrefix, k.Owner != ""), isStranger)
		switch {
		case !gains, mayBeMeant && slices.Contains(handTo, k.OwnerPrefix):
		case mayBeMeant:
			return memory.Errorf(memory.Conflict, "this migration hands owners to key %s (%q), which is confined to the prefix %q; "+
				"if that tenant is to have them, give that prefix in --hand-to (hand_to), and otherwise revoke the key", k.ID, k.Name, k.OwnerPrefix)
		default:
			return memory.Errorf(memory.Conflict, "key %s is confined to names that this migration gives to owners whom it may not use now; "+
				"revoke it, and make the keys for the new names once the migration has started", k.ID)
		}
	}
	return nil
}

// admitActor refuses a call whose key was revoked after a node had let it in.
func (m *Machine) admitActor(by wire.Actor) *memory.Error {
	if _, live := m.keyAt(by.Key); by.Key != "" && !live {
		return memory.Errorf(memory.Unauthenticated, "key %s has been revoked", by.Key)
	}
	return nil
}

func (m *Machine) answerKeys(call *wire.Call) wire.Reply {
	var err *memory.Error
	switch call.Verb {
	case wire.ListKeys:
		reply := wire.Reply{Keys: []wire.KeyStatus{}}
		for _, k := range m.keys.Live {
			k.Digest = memory.Hash{}
			reply.Keys = append(reply.Keys, wire.KeyStatus{Key: k, State: wire.KeyActive, WaitingFor: []string{}})
		}
		return reply
	case wire.CreateKey:
		err = m.createKey(*call.Key)
	case wire.RevokeKey:
		err = m.revokeKey(call.Key.ID)
	default:
	}
	if err != nil {
		return refuse(err)
	}
	return wire.Reply{Key: m.keyStatus(call.Key.ID)}
}

func (m *Machine) createKey(k wire.Key) *memory.Error {
	at, exists := m.keyAt(k.ID)
	switch {
	case exists:
		return memory.Errorf(memory.Conflict, "a key has this id already; try again")
	case len(m.keys.Live) == 0 && !administers(k):
		return memory.Errorf(memory.Conflict, "the first key must have the role admin, since every call needs a key from then on")
	case len(m.keys.Live) >= maxKeys:
		return memory.Errorf(memory.TooLarge, "there are %d keys, which is the limit; revoke some, or confine fewer by a prefix", maxKeys)
	}
	if k.CreatedAt = m.time; k.Owner+k.OwnerPrefix != "" {
		k.Rate = cmp.Or(k.Rate, defaultConfinedRate)
	}
	k.Rate = cmp.Or(k.Rate, defaultRate)
	if m.hasByteRates() {
		k.BytesPerSecond = cmp.Or(k.BytesPerSecond, max(int64(k.Rate)*defaultBytesPerOperation, leastDefaultByteRate))
	}
	m.save(layout.APIKey(k.ID), k)
	m.reviseKeys(slices.Insert(slices.Clone(m.keys.Live), at, k))
	return nil
}

func (m *Machine) revokeKey(id wire.KeyID) *memory.Error {
	at, exists := m.keyAt(id)
	if !exists {
		return memory.Errorf(memory.NotFound, "there is no live key %q; `lethe key list` shows them", id)
	}
	left := slices.Delete(slices.Clone(m.keys.Live), at, at+1)
	if !slices.ContainsFunc(left, administers) {
		return memory.Errorf(memory.Conflict, "this is the last admin key; make another first")
	}
	m.batch.Delete(layout.APIKey(id))
	m.reviseKeys(left)
	m.dropKeylessTemplates()
	return nil
}

func (m *Machine) reviseKeys(live []wire.Key) {
	m.keys = wire.Keys{Revision: m.keys.Revision + 1, Live: live}
	m.save(layout.ControlKeysRevision.Key(), m.keys.Revision)
}

// keyStatus waits for the latest change, whichever key that was about.
func (m *Machine) keyStatus(id wire.KeyID) *wire.KeyStatus {
	status := &wire.KeyStatus{Key: wire.Key{ID: id, KeySpec: wire.KeySpec{Roles: []wire.Role{}}}, State: wire.KeyRevoked, WaitingFor: []string{}}
	if at, live := m.keyAt(id); live {
		status.Key, status.State = m.keys.Live[at], wire.KeyActive
		status.Digest = memory.Hash{}
	}
	switch {
	case !floor.Everywhere(m.shards, m.hasKeys):
		status.State, status.WaitingFor = wire.KeyWaiting, m.waitForShards(m.hasKeys, "log the change of keys")
	case status.State == wire.KeyRevoked && m.owesKeys():
		status.State, status.WaitingFor = wire.KeyWaiting, []string{"the backup target, so that no restore brings the key back; it opens nothing here any more"}
	case m.owesKeys():
		status.State, status.WaitingFor = wire.KeyWaiting, []string{"the backup target, so that a restore brings the key back; it works here already"}
	}
	return status
}
