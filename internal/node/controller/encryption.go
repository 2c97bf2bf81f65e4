package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Backup keys never leave their nodes. Each node reports their ids, from which the leader chooses the target's.

// keyHolders is who holds which keys.
type keyHolders struct {
	own     []string
	members []keyHolder
}

type keyHolder struct {
	id   wire.NodeID
	up   bool
	keys []string // unknown unless it is up
}

// A keyReport is a node's word. It repeats that each second.
type keyReport struct {
	keys []string
	at   time.Duration
}

// awaitsKeyHolders reports whether a new leader may have yet to hear of a node's keys.
func (c *Controller) awaitsKeyHolders(now time.Duration) bool {
	return now-c.group.LeadsSince() < UpFor && c.keyHolders(now).first(func(h keyHolder) bool { return !h.up }) != 0
}

func (c *Controller) keyHolders(now time.Duration) keyHolders {
	all := keyHolders{own: c.BackupKeys}
	for _, m := range c.state.View().Map.Members {
		holder := keyHolder{id: m.ID}
		if said, heard := c.backupKeys[m.ID]; heard && now-said.at < UpFor {
			holder.up, holder.keys = true, said.keys
		}
		if !m.Lost {
			all.members = append(all.members, holder)
		}
	}
	return all
}

// first returns the lowest node that matches, or zero.
func (all keyHolders) first(matches func(keyHolder) bool) wire.NodeID {
	if i := slices.IndexFunc(all.members, matches); i >= 0 {
		return all.members[i].id
	}
	return 0
}

func (all keyHolders) without(key string) wire.NodeID {
	return all.first(func(h keyHolder) bool { return h.up && !slices.Contains(h.keys, key) })
}

func (all keyHolders) anyKey() bool {
	return len(all.own) > 0 || all.first(func(h keyHolder) bool { return len(h.keys) > 0 }) != 0
}

// admitTarget returns what to log for a call that sets the target.
func (c *Controller) admitTarget(call *wire.Call, now time.Duration) (*wire.Call, *memory.Error) {
	if call.Verb != wire.SetTarget || call.Backup == nil {
		return call, nil
	}
	status, floor := c.state.Query(&wire.Call{Verb: wire.GetBackups}).Backups, c.state.StoreFloor()
	logged, args := *call, *call.Backup
	logged.Backup, args.Plain, args.Key, args.OnlyPeriods = &args, false, "", false
	all := c.keyHolders(now)
	var refusal *memory.Error
	switch isNew := status.State == wire.NoTarget; {
	case call.Backup.Plain && status.Key != "":
		return nil, memory.Errorf(memory.Conflict, "the target is encrypted, and stays so until `lethe backup stop`")
	case call.Backup.Plain, !c.Secure && !all.anyKey():
	default:
		if args.Key, refusal = all.founding(floor); isNew && refusal != nil {
			return nil, refusal
		}
		args.OnlyPeriods = refusal != nil && floor >= memory.EncryptedTargets
	}
	return &logged, nil
}

// preferred returns the key that every node gives first, if all are up to say so.
func (all keyHolders) preferred() string {
	if len(all.own) == 0 || all.first(func(h keyHolder) bool { return slices.Index(h.keys, all.own[0]) != 0 }) != 0 {
		return ""
	}
	return all.own[0]
}

const (
	howToEncrypt = "make a key with `lethe backup keygen FILE`, and start every node with `--backup-key FILE`"
	orPlain      = "; to back up without encryption, give --plain"
)

// founding returns the key of a new target.
func (all keyHolders) founding(floor memory.Version) (string, *memory.Error) {
	switch keyless := all.first(func(h keyHolder) bool { return h.up && len(h.keys) == 0 }); {
	case floor < memory.EncryptedTargets:
		return "", memory.Errorf(memory.NeedsFloor, "an encrypted target needs store floor %d: raise it, %s%s", memory.EncryptedTargets, howToEncrypt, orPlain)
	case !all.anyKey():
		return "", memory.Errorf(memory.Conflict, "a cluster with TLS encrypts its backups: %s%s", howToEncrypt, orPlain)
	case keyless != 0:
		return "", memory.Errorf(memory.Conflict, "the backup key is missing on node %d, and other nodes have one; give every node the same --backup-key", keyless)
	}
	if i := slices.IndexFunc(all.own, func(key string) bool { return all.without(key) == 0 }); i >= 0 {
		return all.own[i], nil
	}
	return "", memory.Errorf(memory.Conflict, "the backup key is wrong on some node, as `lethe backup status` shows; give every node the same --backup-key")
}

// describe adds the nodes' keys to a status.
func (all keyHolders) describe(status *wire.Backups) {
	if status.Key != "" {
		status.Keys = []wire.BackupKey{{ID: status.Key, Needed: true}}
	}
	for _, holder := range all.members {
		for rank, id := range holder.keys {
			i := slices.IndexFunc(status.Keys, func(k wire.BackupKey) bool { return k.ID == id })
			if i < 0 {
				i, status.Keys = len(status.Keys), append(status.Keys, wire.BackupKey{ID: id})
			}
			key := &status.Keys[i]
			if key.Nodes = append(key.Nodes, holder.id); rank == 0 {
				key.FirstOn = append(key.FirstOn, holder.id)
			}
		}
	}
	if lacking := all.without(status.Key); status.Key != "" && lacking != 0 && status.Problem == nil {
		status.Problem = new(fmt.Sprintf("the backup key %s is missing on node %d, so it cannot use the target; restart it with that --backup-key", status.Key, lacking))
	}
}
