package sim

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/repair"
	"github.com/lanternway/lethe/internal/session/feed"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 8, a restore or a repair that takes an erase has what its owner put in the seconds before.
// A repair also keeps what the feed and the receipts have said.

const (
	restoredByEscort Case = "records that a restore without increments owed for a later erase"
	repairedByEscort Case = "records that a repair owed for a later erase"
	repairKeptFeed   Case = "entries of the feed held against a repair"
	repairKeptPurge  Case = "purged receipts held against a repair"
)

const moveWithin = 10 * time.Second

// escorting tells which erases may have left their large escorts behind. That is an open bug.
type escorting struct {
	crampedAt   []memory.Time               // when notes were sent beside an upload that they have overtaken, or to a target that was taken for full
	confirmedAt map[wire.RowRef]memory.Time // of each erase, by its epoch
}

func (w *world) noteRun(name string) {
	if strings.Contains(name, "/notes/") && (strings.Contains(name, "-light") || backup.CheckRoom(w.unlocked(w.objects)) != nil) {
		w.crampedAt = append(w.crampedAt, memory.Time(w.time()))
	}
}

func (w *world) wasCramped(place memory.Hash, epoch uint64, at memory.Time) bool {
	confirmedAt := cmp.Or(w.confirmedAt[wire.RowRef{Place: place, Revision: epoch}], memory.LastTime)
	return slices.ContainsFunc(w.crampedAt, func(t memory.Time) bool { return at.Add(-wire.ClockSlack) <= t && t <= confirmedAt })
}

func (w *world) notePuts(call *check.Call, place memory.Hash) {
	if w.puts == nil {
		w.puts, w.confirmedAt = map[wire.RowRef]uint64{}, map[wire.RowRef]memory.Time{}
	}
	for i, result := range call.Results {
		if call.Ops[i].Kind.Erases() {
			w.confirmedAt[wire.RowRef{Place: place, Revision: result.Epoch}] = memory.Time(call.End)
		}
		if call.Ops[i].Kind == wire.Put && result.Revision != 0 {
			w.puts[wire.RowRef{Place: place, Revision: result.Revision}] = result.Epoch
		}
	}
}

// precedesErase reports whether the next erase of a record's owner has followed its put so soon. Only a read shows a renewal.
func (w *world) precedesErase(s sighting, erasedAt func(place memory.Hash, epoch uint64) memory.Time) bool {
	epoch, known := w.puts[wire.RowRef{Place: s.place, Revision: s.Revision}]
	if !known || s.renewedAt > s.writtenAt || w.StoreFloor < memory.EscortedErases || s.writtenAt <= w.floorRaisedAt.Add(wire.ClockSlack) {
		return false
	}
	at := erasedAt(s.place, epoch+1)
	return at != 0 && at < s.writtenAt.Add(moveWithin) && !w.wasCramped(s.place, epoch+1, at)
}

// compareEscorts restores each backup as if no increment had ever arrived.
func (w *world) compareEscorts() {
	objects := maps.Clone(w.objects)
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.Contains(name, "/increments-") })
	for _, b := range w.completeBackups() {
		r := new(restored)
		var err error
		if r.plan, _, err = backup.NewPlanUntil(w.unlocked(objects), b.Time, backup.Latest); err == nil {
			r.plan.Time = max(r.plan.Time+1, memory.Time(w.time()).Add(wire.ClockSlack))
			err = r.load(w.unlocked(objects))
		}
		if err == nil {
			err = r.checkEpochs()
		}
		r.owes = func(s sighting) bool {
			owes := s.writtenAt > b.Time && len(r.plan.Forks) == 0 && w.precedesErase(s, r.erasedAt)
			if owes {
				w.count(restoredByEscort)
			}
			return owes || s.writtenAt < b.Time.Add(-wire.ClockSlack) && s.Revision <= r.owner(s.place).Revision && w.hasPut(s)
		}
		if err == nil {
			err = r.compare(w.lastRead, policyTerms(w.history.Steps))
		}
		if err != nil {
			w.fail("restore: backup %s with only its escorts %w", b.Time, err)
		}
	}
}

func (w *world) hasPut(s sighting) bool {
	_, known := w.puts[wire.RowRef{Place: s.place, Revision: s.Revision}]
	return known
}

func (r *restored) erasedAt(place memory.Hash, epoch uint64) (at memory.Time) {
	r.read(func(reader packed.Reader) {
		for found, evidence := range erase.AllEvidence(reader, place) {
			if found == epoch {
				at = evidence.Time
			}
		}
	})
	return at
}

// reports are the feed, and the receipts of its last entries that say purged.
type reports struct {
	feed   []wire.Erasure
	purged map[wire.ErasureID]wire.Purge
}

func (w *world) readReports() (all reports) {
	c := w.newClient("follower", w.fleet.version)
	defer c.Close(func() { c.dead = true })
	w.awaits = "the feed"
	for cursor, more := feed.Start(0, 0), w.StoreFloor >= memory.NotedReceipts; more; {
		if c.await(c.FetchMap).Err() != nil {
			w.sleep(pollEvery)
		} else if page := feed.NewPage(c.Map().Shards, cursor, wire.MaxLimit); w.fillPage(c, page) {
			var entries []wire.Erasure
			entries, cursor = page.Result()
			all.feed, more = append(all.feed, entries...), len(entries) == wire.MaxLimit
		}
	}
	all.purged = map[wire.ErasureID]wire.Purge{}
	for i := len(all.feed) - 1; i >= 0 && i >= len(all.feed)-64; i -= 4 {
		if report := w.receiptOf(all.feed[i].ID); report.At != 0 {
			all.purged[all.feed[i].ID] = report
		}
	}
	return all
}

func (w *world) receiptOf(id wire.ErasureID) (report wire.Purge) {
	for w.awaits = "a receipt"; ; {
		if resp := w.audit("", wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: id.Place, Revision: id.Epoch}, ErasedAt: id.Time}); resp != nil {
			_ = codec.Decode(resp.Results[0].Report, &report) // auditPurges checks that
			return report
		}
	}
}

// checkReportsKept lets an old disk take a purge back, since it has the bytes again.
func (w *world) checkReportsKept(before reports, oldDisk bool) {
	after := w.readReports()
	for _, e := range before.feed {
		if w.count(repairKeptFeed); !slices.Contains(after.feed, e) {
			w.fail("repair: the feed has lost %+v", e)
		}
		had, purged := before.purged[e.ID]
		if !purged || oldDisk || had.At <= w.floorRaisedAt {
			continue
		}
		if w.count(repairKeptPurge); w.receiptOf(e.ID).At != had.At {
			w.fail("repair: a receipt no longer says that it was purged at %s", had.At)
		}
	}
}

func (w *world) checkMovesKept(before, after reading, shown reports, repaired []repair.Shard) {
	erasedAt := func(place memory.Hash, epoch uint64) memory.Time {
		if i := slices.IndexFunc(shown.feed, func(e wire.Erasure) bool { return e.ID.Place == place && e.ID.Epoch == epoch }); i >= 0 {
			return shown.feed[i].ID.Time
		}
		return 0
	}
	for _, had := range before.records {
		missed := slices.ContainsFunc(repaired, func(s repair.Shard) bool { return s.Range.Contains(had.place) && had.writtenAt > s.Time })
		ofItsBatch := func(s sighting) bool {
			return s.place == had.place && s.writtenAt == had.writtenAt && s.renewedAt <= s.writtenAt
		}
		owed := w.precedesErase(had, erasedAt) || ofItsBatch(had) && slices.ContainsFunc(after.records, ofItsBatch)
		if !missed || had.ExpiresAt <= w.time()+clockError || !owed {
			continue
		}
		if w.count(repairedByEscort); !slices.ContainsFunc(after.records, func(s sighting) bool { return s.Row == had.Row }) {
			w.fail("repair: it keeps an erase, and loses revision %d of %s beside it", had.Revision, had.name)
		}
	}
}
