package sim

import (
	"bytes"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// Which tier holds a row shows in no answer, so the simulator watches the disks.
const (
	recentWritten    Case = "tails written back"
	headWritten      Case = "write-backs of owners with a head"
	pageWritten      Case = "write-backs of owners with pages"
	linkWritten      Case = "write-backs of owners with links"
	annexWritten     Case = "write-backs of annexes"
	segmentRead      Case = "values read from segments"
	segmentRemoved   Case = "segments removed"
	segmentWiped     Case = "segments wiped in place"
	tailsTrimmed     Case = "logs of tails trimmed"
	rowsConverted    Case = "commits that converted rows"
	writeBackUndone  Case = "deaths that undid a write-back"
	conversionUndone Case = "deaths that undid a step of a conversion"
)

var tierCases = []Case{recentWritten, headWritten, pageWritten, linkWritten, annexWritten, segmentRead, segmentRemoved, segmentWiped, tailsTrimmed, rowsConverted, writeBackUndone, conversionUndone}

// commits counts a disk's batches, and notes the last of two kinds.
type commits struct{ count, writeBack, conversion int }

// noteUndone follows the loss of a disk's last batches.
func (w *world) noteUndone(m *machine, batches int) {
	kept := max(m.commits.count-batches, 0)
	if m.commits.writeBack > kept {
		w.count(writeBackUndone)
	}
	if m.commits.conversion > kept {
		w.count(conversionUndone)
	}
	m.commits = commits{}
}

type watchedBatch struct {
	kv.Batch
	server *server

	recent, head, page, link, annex, trimmed bool
	// Only a conversion moves a shard's cursors, deletes keyed rows and packs rows, all at once.
	worked, unkeyed, packed bool
}

func (d slowDisk) Batch() kv.Batch { return &watchedBatch{Batch: d.Store.Batch(), server: d.server} }

func (b *watchedBatch) Set(key, value []byte) {
	if place, owned := layout.PlaceOf(key); owned {
		if bytes.Equal(key, layout.Root(place)) {
			head, pages := packed.Tiers(value)
			b.recent, b.head, b.page = true, b.head || head, b.page || pages
			links, annex := packed.NewTiers(value)
			b.link, b.annex = b.link || links, b.annex || annex
		}
	} else {
		b.worked = b.worked || bytes.Contains(value, []byte(`"swept"`))
	}
	b.Batch.Set(key, value)
}

func (b *watchedBatch) Delete(key []byte) {
	if place, owned := layout.PlaceOf(key); owned {
		b.unkeyed = b.unkeyed || bytes.Equal(key, layout.RowPart.Key(place, layout.RevisionIn(key)))
	}
	b.Batch.Delete(key)
}

func (b *watchedBatch) AppendEntry(group wire.GroupID, index uint64, entry []byte) {
	b.packed = b.packed || group == layout.TailLog
	b.Batch.AppendEntry(group, index, entry)
}

func (b *watchedBatch) DropEntries(group wire.GroupID, lo, hi uint64) {
	b.trimmed = b.trimmed || group == layout.TailLog
	b.Batch.DropEntries(group, lo, hi)
}

func (b *watchedBatch) Commit() error {
	w, m := b.server.world, b.server.machine
	before := m.disk.Unsynced()
	if err := b.Batch.Commit(); err != nil || m.disk.Unsynced() == before {
		return err
	}
	m.commits.count++
	conversion := b.worked && b.unkeyed && b.packed
	for c, met := range map[Case]bool{recentWritten: b.recent, headWritten: b.head, pageWritten: b.page, linkWritten: b.link, annexWritten: b.annex,
		tailsTrimmed: b.trimmed, rowsConverted: conversion} {
		if met {
			w.count(c)
		}
	}
	if b.recent {
		m.commits.writeBack = m.commits.count
		w.mayCutPower(m, 200)
	}
	if conversion {
		m.commits.conversion = m.commits.count
		w.mayCutPower(m, 3)
	}
	return nil
}

// mayCutPower aims at a commit, before the next sync can save it.
func (w *world) mayCutPower(m *machine, odds int) {
	if cut := Case(check.PowerLoss); w.stormy && w.allows(cut) && w.oneIn(odds) {
		w.deal(fault{name: cut, run: (*world).powerLoss}, m)
	}
}

func (d slowDisk) ReadSegment(id, offset uint32, into []byte) error {
	d.server.world.count(segmentRead)
	return d.Store.ReadSegment(id, offset, into)
}

func (d slowDisk) RemoveSegment(id uint32) error {
	d.server.world.count(segmentRemoved)
	defer d.server.world.mayCutPower(d.server.machine, 50)
	return d.Store.RemoveSegment(id)
}

func (d slowDisk) WipeSegment(id uint32, stretches []kv.Stretch) error {
	d.server.world.count(segmentWiped)
	defer d.server.world.mayCutPower(d.server.machine, 10)
	return d.Store.WipeSegment(id, stretches)
}
