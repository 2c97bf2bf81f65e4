package shard_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Each of these open bugs has a twin: a history that ends with the same bytes in the shard and
// in the line, and in which the line must be saved. So no rule can keep the one line out.

// twins runs a history both ways.
func twins(t *testing.T, history func(revives bool) (*site, wire.Op)) {
	t.Helper()
	wrong, revived := history(true)
	right, owed := history(false)
	if !reflect.DeepEqual(revived, owed) {
		t.Errorf("the lines differ:\n%+v\n%+v", revived.Line, owed.Line)
	}
	if fmt.Sprint(wrong.dump()) != fmt.Sprint(right.dump()) {
		t.Error("the shards differ")
	}
	right.takes([]wire.Op{owed}, "saved")
}

func TestATouchAndAReKeyOfVersion2LookLikeANewMemory(t *testing.T) {
	twins(t, func(revives bool) (*site, wire.Op) {
		a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
		a.ok("ana", put("notes/1", "1", forever))
		b.takes([]wire.Op{ofVersion2(a.file()[0])}, "saved")
		b.ok("ana", eraseNamespace("notes"))
		if revives {
			a.ok("ana", touchFor("notes/1", forever))
			a.rekey("notes", "archive", nil)
		} else {
			a.ok("ana", put("archive/1", "1", forever))
		}
		file := a.file()
		return b, ofVersion2(file[len(file)-1])
	})
}

func TestARenamedOwnerOfVersion3LooksLikeAnother(t *testing.T) {
	twins(t, func(revives bool) (*site, wire.Op) {
		a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
		began := a.now
		a.ok("ana", put("notes/1", "1", forever))
		a.now = began.Add(time.Minute)
		b.takes(a.file(), "saved")
		b.ok("ana", wire.Op{Kind: wire.EraseOwner})
		if a.now = began.Add(time.Hour); revives {
			a.ok("ana", touchFor("notes/1", forever))
			a.renameOwner("acme:ana")
		} else {
			a = newSite(t, 1, memory.StrictVersion) // another shard
			a.ok("acme:ana", put("notes/1", "0", forever))
			a.now = began.Add(time.Hour)
			a.ok("acme:ana", put("notes/1", "1", forever))
		}
		a.now, a.owner, b.owner = began.Add(2*time.Hour), "acme:ana", "acme:ana"
		return b, a.file()[0]
	})
}

// The twin is a first move of a file in which another memory has run out.
func TestAtFloor3AnExpiredReplacementLeavesNoTrace(t *testing.T) {
	for verdict, form := range map[string]func(wire.Op) wire.Op{"conflict": func(op wire.Op) wire.Op { return op }, "expired": ofVersion2} {
		twins(t, func(revives bool) (*site, wire.Op) {
			a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.StrictVersion)
			a.ok("ana", put("notes/1", "1", forever), put("turns/1", "1", forever))
			line := form(a.file()[0])
			a.ok("ana", put(map[bool]string{true: "notes/1", false: "turns/1"}[revives], "2", ttl(time.Second)))
			expired := form(a.file()[1])
			pass(time.Minute, a, b)
			b.takes([]wire.Op{expired}, verdict)
			return b, line
		})
	}
}

// The twin is a later export of a cluster that has merged two of another's memories.
func TestAnOlderWriteThatAThirdClusterTookLaterLooksLikeAnotherMemory(t *testing.T) {
	twins(t, func(revives bool) (*site, wire.Op) { return olderWriteRelayedLast(t, revives) })
}

// olderWriteRelayedLast has a third cluster import a write, and then an older one, as the released binary of version 3 does.
func olderWriteRelayedLast(t *testing.T, sameMemory bool) (*site, wire.Op) {
	a, b, c := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.StrictVersion)
	began := a.now
	second, kept, dropped := "archive/1", "archive/1", "notes/1"
	if sameMemory {
		second, kept, dropped = "other/1", "notes/1", "other/1"
	}
	a.ok("ana", put("notes/1", "1", forever), put(second, "1", forever))
	older := a.file()[0]
	if a.ok("ana", touchFor(kept, forever), on(wire.EraseKey, dropped)); sameMemory {
		a.rekey("notes", "archive", nil)
	}
	a.now, c.now = began.Add(time.Hour), began.Add(2*time.Hour)
	c.ok("ana", a.file()...)
	b.takes(c.file(), "saved")
	b.ok("ana", eraseNamespace("archive"))
	pass(time.Minute, b, c)
	c.ok("ana", older)
	return b, c.file()[1]
}

// The twin is a batch of two memories, whose files come in the wrong order.
func TestAnEditAndAReKeyAtFloor3LookLikeAnotherMemoryOfTheBatch(t *testing.T) {
	twins(t, func(revives bool) (*site, wire.Op) {
		a, b := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion)
		began, batch := a.now, []wire.Op{put("notes/1", "1", forever)}
		if !revives {
			batch = append(batch, put("archive/1", "2", forever))
		}
		a.ok("ana", batch...)
		older := a.file()[0]
		if revives {
			a.rekey("notes", "archive", nil)
			a.takes(edited(a.file(), "2"), "saved")
		}
		a.now = began.Add(time.Hour)
		file := a.file()
		b.takes(file[len(file)-1:], "saved")
		return b, older
	})
}

// The twin is another memory of the batch, which only the third cluster still has.
func TestAThirdClustersOlderWriteLooksLikeAnotherMemory(t *testing.T) {
	twins(t, func(revives bool) (*site, wire.Op) {
		a, b, c := newSite(t, 1, memory.StrictVersion), newSite(t, 2, memory.MendedVersion), newSite(t, 3, memory.StrictVersion)
		began := a.now
		second, kept, dropped := "archive/1", "archive/1", "notes/1"
		if revives {
			second, kept, dropped = "other/1", "notes/1", "other/1"
		}
		a.ok("ana", put("notes/1", "1", forever), put(second, "1", forever))
		c.takes(a.file()[:1], "saved")
		if a.ok("ana", touchFor(kept, forever), on(wire.EraseKey, dropped)); revives {
			a.rekey("notes", "archive", nil)
		}
		a.now = began.Add(time.Hour)
		b.takes(a.file(), "saved")
		b.ok("ana", eraseNamespace("archive"))
		pass(time.Minute, b, c)
		return b, c.file()[0]
	})
}
