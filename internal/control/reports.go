package control

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// News returns the part of a report that would change the state, or nil. Nodes
// report all the time; only news is logged.
func (m *Machine) News(report *wire.NodeReport) *wire.NodeReport {
	if m.cluster == nil {
		return nil
	}
	member := m.cluster.Member(report.Node)
	if member == nil || member.Lost {
		return nil
	}
	news := &wire.NodeReport{Node: report.Node, Address: report.Address, Zone: m.zoneNews(member, report), StoreVersion: report.StoreVersion}
	for _, id := range report.Lost {
		if lost := m.cluster.Member(id); lost != nil && !lost.Lost {
			news.Lost = append(news.Lost, id)
		}
	}
	if news.Lost != nil && m.floors.Store.Version >= memory.WholeVersion {
		news.LostBy = report.LostBy
	}
	if report.Disk != member.Disk && m.floors.Store.Version >= memory.WholeVersion {
		news.Disk, news.NewDisk = m.diskNews(member, report)
	}
	for _, shard := range report.Leads {
		// A replica of version 2 would not store this.
		shard.Converted = shard.Converted && m.floors.Store.Version >= memory.StrictVersion
		at, known := m.shardAt[shard.Shard]
		if known {
			// One from before a split speaks only for what the shard has kept.
			shard.Range.Last = min(shard.Range.Last, m.cluster.Shards[at].Range.Last)
		}
		if known && differs(m.shards[at], m.merge(m.shards[at], shard)) || m.newborn(&shard) {
			news.Leads = append(news.Leads, shard)
		}
	}
	for _, end := range report.Moved {
		if m.awaits(end) {
			news.Moved = append(news.Moved, end)
		}
	}
	if m.changesNothing(news) {
		return nil
	}
	return news
}

func (m *Machine) changesNothing(news *wire.NodeReport) bool {
	return news.Lost == nil && news.Moved == nil && news.Leads == nil && news.Disk == 0 && news.Zone == "" && !m.moved(news) && !m.upgraded(news)
}

func (m *Machine) zoneNews(member *wire.Member, report *wire.NodeReport) string {
	if report.Zone == member.Zone || m.floors.Store.Version < memory.ReportedZones {
		return ""
	}
	return report.Zone
}

// diskNews returns the name to list for a member's disk, if any, and whether it follows one that was never listed.
// Disks are listed from store floor 6. So in a cluster that began earlier, a first name that is of a new disk replaces another.
// Floor 6 cannot log that. It lists no name, and the node then confirms no purge.
func (m *Machine) diskNews(member *wire.Member, report *wire.NodeReport) (name uint64, replaces bool) {
	wasRaised := slices.ContainsFunc(m.proofs, func(p wire.DrainProof) bool { return p.Fleet == memory.StoreFleet })
	replaces = report.NewDisk && member.Disk == 0 && !member.FormerDisk && wasRaised
	if replaces && m.floors.Store.Version < memory.UnlistedDisks {
		return 0, false
	}
	return report.Disk, replaces
}

func (m *Machine) moved(r *wire.NodeReport) bool {
	return r.Address != "" && r.Address != m.cluster.Member(r.Node).Address
}

func (m *Machine) upgraded(r *wire.NodeReport) bool {
	return r.StoreVersion != 0 && r.StoreVersion != m.binaries[r.Node]
}

// hear takes in a report. A stale address, zone or store version is put right by the
// node's next one.
func (m *Machine) hear(report *wire.NodeReport) {
	news := m.News(report)
	if news == nil {
		return
	}
	if m.upgraded(news) {
		m.binaries[news.Node] = news.StoreVersion
		m.save(layout.ControlBinaries.Key(), m.binaries)
	}
	if m.moved(news) {
		m.changeMember(news.Node, func(member *wire.Member) { member.Address = news.Address })
	}
	if news.Zone != "" {
		m.changeMember(news.Node, func(member *wire.Member) { member.Zone = news.Zone })
	}
	if news.Disk != 0 {
		m.changeMember(news.Node, func(member *wire.Member) {
			member.Disk, member.FormerDisk = news.Disk, member.FormerDisk || member.Disk != 0 || news.NewDisk
		})
	}
	for _, id := range news.Lost {
		m.changeMember(id, func(member *wire.Member) { member.Lost = true })
		by := cmp.Or(news.LostBy[id], wire.Actor{Name: fmt.Sprint("a caller of node ", news.Node)})
		m.audit(&wire.Call{Verb: declaredLost, Node: &wire.Member{ID: id}, By: by}, nil)
	}
	for _, end := range news.Moved {
		m.endMove(end)
	}
	for _, shard := range news.Leads {
		if m.newborn(&shard) {
			m.endSplit(&shard)
		}
		known := &m.shards[m.shardAt[shard.Shard]]
		*known = m.merge(*known, shard)
		m.save(layout.ControlReports.Key(uint64(shard.Shard)), known)
	}
}

func (m *Machine) changeMember(id wire.NodeID, edit func(*wire.Member)) {
	m.changeMap(func(next *wire.Map) {
		member := next.Member(id)
		edit(member)
		member.Changed = next.Version
	})
}

// merge joins two reports of one shard, whichever was sent first. Fences and
// policies do not go by the index, since a leader holds them back for a while:
// a new leader may know less of them at a later index than the old one did.
func (m *Machine) merge(known, heard wire.ShardReport) wire.ShardReport {
	if heard.Index == known.Index && m.floors.Store.Version >= memory.MendedVersion {
		known.Converted = known.Converted || heard.Converted // which News has left out below floor 3
	}
	if heard.Index > known.Index {
		known, heard = heard, known
	}
	for _, fleet := range memory.Fleets {
		if fence := *heard.Fences.Of(fleet); fence.Version > known.Fences.Of(fleet).Version {
			*known.Fences.Of(fleet) = fence
		}
	}
	known.Policies, known.Keys, known.Marks = max(known.Policies, heard.Policies), max(known.Keys, heard.Keys), max(known.Marks, heard.Marks)
	return known
}

// differs reports whether a merged report says more than a higher index.
func differs(known, merged wire.ShardReport) bool {
	known.Index = merged.Index
	return merged.Index != 0 && !reflect.DeepEqual(known, merged)
}
