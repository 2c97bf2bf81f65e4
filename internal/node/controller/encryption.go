package controller

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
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

func (c *Controller) keyHolders(now time.Duration) keyHolders {
	all := keyHolders{own: c.BackupKeys}
	for _, m := range c.state.View().Map.Members {
		holder := keyHolder{id: m.ID}
		if report, heard := c.reports[m.ID]; heard && c.up(m.ID, now) {
			holder.up, holder.keys = true, report.BackupKeys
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

// chooseKey gives a task the key that the target is to have. It reports false if the task must wait for more check-ins.
func (c *Controller) chooseKey(task *wire.Task, now time.Duration) bool {
	switch {
	case task.Kind == wire.PulseTask && task.Identity.Encrypted:
		task.Key = c.keyHolders(now).preferred()
	case task.Kind == wire.OwnTask && task.After == 0:
		all := c.keyHolders(now)
		if now-c.planner.since < UpFor && all.first(func(h keyHolder) bool { return !h.up }) != 0 {
			return false
		}
		task.Key, task.Obstacle = all.founding(task.Floor)
	}
	return true
}

// preferred returns the key that every node gives first, if all are up to say so.
func (all keyHolders) preferred() string {
	if len(all.own) == 0 || all.first(func(h keyHolder) bool { return slices.Index(h.keys, all.own[0]) != 0 }) != 0 {
		return ""
	}
	return all.own[0]
}

// founding returns the key of a new target, which is plain only if no node has any.
func (all keyHolders) founding(floor memory.Version) (string, error) {
	switch keyless := all.first(func(h keyHolder) bool { return h.up && len(h.keys) == 0 }); {
	case !all.anyKey():
		return "", nil
	case floor < memory.PlainVersion:
		return "", memory.Errorf(memory.NeedsFloor, "a node has a backup key, and encryption needs store floor %d; raise it first", memory.PlainVersion)
	case keyless != 0:
		return "", fmt.Errorf("the backup key is missing on node %d, and other nodes have one; give every node the same --backup-key", keyless)
	}
	if i := slices.IndexFunc(all.own, func(key string) bool { return all.without(key) == 0 }); i >= 0 {
		return all.own[i], nil
	}
	return "", errNoCommonKey
}

var errNoCommonKey = errors.New("the backup key is wrong on some node, as `lethe backup status` shows; give every node the same --backup-key")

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
	switch lacking := all.without(status.Key); {
	case status.Problem != nil || status.State != wire.TargetActive:
	case status.Key == "" && all.anyKey():
		status.Problem = new(backup.ErrPlainTarget.Error())
	case status.Key != "" && lacking != 0:
		status.Problem = new(fmt.Sprintf("the backup key %s is missing on node %d, so it confirms no erase; restart it with that --backup-key", status.Key, lacking))
	}
}
