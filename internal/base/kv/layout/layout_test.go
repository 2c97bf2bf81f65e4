package layout_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

const number, group = 0x0102030405060708, 0x1112

var (
	place  = memory.Hash{0xa0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 0xaf}
	hash   = memory.Hash{0xb0, 15: 0xbf}
	places = wire.Range{First: 0x10203040, Last: 0x50ffffff}
	fleet  = memory.Fleets[0]
)

// testdata/store-2.txt is what the constructors of the released store version 2
// returned for these arguments. Directories hold such keys, so it never changes.
func TestKeysAreThoseOfVersion2(t *testing.T) {
	var hasher memory.Hasher
	keys := map[string][]byte{
		"EraseState":   layout.EraseState(place),
		"Row":          layout.RowPart.Key(place, number),
		"Evidence":     layout.Evidence(place, number),
		"CascadeCount": layout.CascadeCount(place, number),
		"Name":         layout.Name(place, hasher.Name(memory.Name{Key: "k"})),
		"Namespace":    layout.Namespace(place, hasher.Namespace(place, memory.NewNamespace("n")), number),
		"Quarantine":   layout.QuarantinePart.Key(place, number),
		"Descendant":   layout.Descendant(place, erase.Scope(hasher, place, memory.NewNamespace(), ""), number),
		"Value":        layout.ValuePart.Key(place, number),
		"Embedding":    layout.EmbeddingPart.Key(place, number),

		"Pending": layout.Pending(place),
		"Expiry":  layout.Expiry(7, place, number),
		"Request": layout.Request(7, place, hash),

		"JournalNote": layout.JournalNote(group, number),
		"Purge":       layout.Purge(group, number),
		"ShardRules":  layout.ShardRules(group),
		"ShardTime":   layout.ShardTime(group),
		"ShardWork":   layout.ShardWork(group),
		"Calendar":    layout.Calendar(group, number),

		"LogHeader":  layout.LogHeader(group),
		"LogApplied": layout.LogApplied(group),
		"Entry":      layout.Entry(group, number),

		"NodeAPIKeys":      layout.NodeAPIKeys.Key(),
		"NodeIdentity":     layout.NodeIdentity.Key(),
		"NodeLastPurge":    layout.NodeLastPurge.Key(),
		"NodeSyncCount":    layout.NodeSyncCount.Key(),
		"NodeView":         layout.NodeView.Key(),
		"NodeMap.Head":     layout.NodeMap().Head(),
		"StagedChunk":      layout.StagedChunk(group, number),
		"SnapshotAccepted": layout.SnapshotAccepted(group),

		"ControlAudit":        layout.ControlAudit.Key(number),
		"ControlBinaries":     layout.ControlBinaries.Key(),
		"ControlClock":        layout.ControlClock.Key(),
		"LeaseEnd":            layout.LeaseEnd(fleet, number),
		"Floor":               layout.Floor(fleet),
		"ControlMigrations":   layout.ControlMigrations.Key(number),
		"APIKey":              layout.APIKey("id"),
		"ControlKeysRevision": layout.ControlKeysRevision.Key(),
		"ControlBackups":      layout.ControlBackups.Key(),
		"ControlLeases":       layout.ControlLeases.Key(number),
		"ControlMap.Head":     layout.ControlMap().Head(),
		"ControlMap.Member":   layout.ControlMap().Member(group),
		"ControlMap.Shard":    layout.ControlMap().Shard(places),
		"ControlProofs":       layout.ControlProofs.Key(number),
		"ControlCalls":        layout.ControlCalls.Key(number),
		"ControlReports":      layout.ControlReports.Key(number),
		"ControlViewVersion":  layout.ControlViewVersion.Key(),
		"ControlPolicies":     layout.ControlPolicies.Key(),
	}
	spans := map[string]kv.Span{
		"Owners":        layout.Owners(places),
		"PendingOwners": layout.PendingOwners(places),
		"Expiries":      layout.Expiries(7, places),
		"Shard":         layout.Shard(group),
		"LogHeaders":    layout.LogHeaders(),
	}
	got, want := map[string]string{}, map[string]string{}
	for name, key := range keys {
		got[name] = hex.EncodeToString(key)
	}
	for name, span := range spans {
		got[name] = fmt.Sprintf("%x..%x", span.Start, span.End)
	}
	golden, err := os.ReadFile("testdata/store-2.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(golden)) {
		name, bytes, _ := strings.Cut(strings.TrimSpace(line), " ")
		want[name] = bytes
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("keys (-version 2 +now):\n%s", diff)
	}
}

func TestKeysThatVersion3Added(t *testing.T) {
	owner, scope := "o"+string(place[:]), string(hash[:])
	for want, got := range map[string][]byte{
		owner + "x" + scope:                         layout.LastErase(place, hash),
		owner + "x\x00":                             layout.ErasesIndexed(place),
		owner + "t" + scope:                         layout.Lifetime(place, hash),
		owner + "y" + scope:                         layout.Imported(place, hash),
		owner + "y\x00":                             layout.Imports(place),
		owner + "g\x01\x02\x03\x04\x05\x06\x07\x08": layout.Audit(place, number),
		owner + "g\x01\x02\x03\x04\x05\x06\x07\x08" + scope: layout.Audited(place, number, hash),
		"aL": layout.NodeLossVote.Key(),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestParsersUndoConstructors(t *testing.T) {
	expiring, revision := layout.ExpiringRow(layout.Expiry(7, place, number))
	owned, isOwned := layout.PlaceOf(layout.Imports(place))
	_, pendingIsOwned := layout.PlaceOf(layout.Pending(place))
	for name, c := range map[string]struct{ got, want any }{
		"ExpiringRow":  {[]any{expiring, revision}, []any{place, uint64(number)}},
		"PlaceOf":      {[]any{owned, isOwned, pendingIsOwned}, []any{place, true, false}},
		"PlaceIn":      {layout.PlaceIn(layout.Pending(place)), place},
		"IsEraseState": {[]bool{layout.IsEraseState(layout.EraseState(place)), layout.IsEraseState(layout.Imports(place))}, []bool{true, false}},
		"RevisionIn":   {layout.RevisionIn(layout.Namespace(place, hash, number)), uint64(number)},
		"EpochIn":      {layout.EpochIn(layout.Evidence(place, number)), uint64(number)},
		"ScopeIn":      {layout.ScopeIn(layout.Imported(place, hash)), hash},
		"DueIn":        {layout.DueIn(layout.Calendar(group, number)), uint64(number)},
		"ShardIn":      {layout.ShardIn(layout.Purge(group, number)), wire.GroupID(group)},
		"ForShard":     {layout.ForShard(9, layout.Purge(group, number)), layout.Purge(9, number)},
		"GroupIn":      {layout.GroupIn(layout.LogHeader(group)), wire.GroupID(group)},
		"IsEntry":      {[]bool{layout.IsEntry(layout.Entry(group, 1)), layout.IsEntry(layout.LogApplied(group))}, []bool{true, false}},
	} {
		if !cmp.Equal(c.got, c.want) {
			t.Errorf("%s = %v, want %v", name, c.got, c.want)
		}
	}
}

func TestSpansHoldTheirKeysAndNoNeighbours(t *testing.T) {
	inRange, cluster := memory.Hash{0x50, 0xff, 0xff, 0xff, 0xff}, layout.ControlMap()
	for name, c := range map[string]struct {
		span    kv.Span
		in, out []byte
	}{
		"Replicated":   {layout.Replicated(), layout.ControlAudit.Key(0), layout.NodeView.Key()},
		"Owner":        {layout.Owner(place), layout.Imported(place, hash), layout.EraseState(hash)},
		"AllEvidence":  {layout.AllEvidence(place), layout.Evidence(place, number), layout.CascadeCount(place, 0)},
		"ImportedFrom": {layout.ImportedFrom(place, memory.Hash{}), layout.Imported(place, hash), layout.Imports(place)},
		"Requests":     {layout.Requests(7, places), layout.Request(7, inRange, hash), layout.Request(7, place, hash)},
		"PurgesFrom":   {layout.PurgesFrom(group, 5), layout.Purge(group, 5), layout.Purge(group, 4)},
		"StagedChunks": {layout.StagedChunks(group), layout.StagedChunk(group, number), layout.StagedChunk(group+1, 0)},
		"Entries":      {layout.Entries(group, 3, 5), layout.Entry(group, 3), layout.Entry(group, 5)},
		"ControlValue": {layout.ControlBinaries.Span(), layout.ControlBinaries.Key(), layout.ControlClock.Key()},
		"ControlList":  {layout.ControlLeases.Span(), layout.ControlLeases.Key(number), cluster.Head()},
		"Floors":       {layout.Floors(), layout.Floor(fleet), layout.LeaseEnd(fleet, 1)},
		"LeaseEnds":    {layout.LeaseEnds(fleet), layout.LeaseEnd(fleet, 1), layout.LeaseEnd(memory.Fleets[1], 1)},
		"APIKeys":      {layout.APIKeys(), layout.APIKey("id"), layout.ControlKeysRevision.Key()},
		"Map.Members":  {cluster.Members(), cluster.Member(group), cluster.Shard(places)},
		"Map.Shards":   {cluster.Shards(), cluster.Shard(places), layout.NodeMap().Shard(places)},
	} {
		if !c.span.Contains(c.in) || c.span.Contains(c.out) {
			t.Errorf("%s is %x, which must hold %x and not %x", name, c.span, c.in, c.out)
		}
	}
}

func TestTheKeyThatVersion4Added(t *testing.T) {
	if key := layout.FormerOwners(place); string(key) != "o"+string(place[:])+"z\x00" || layout.IsEraseState(key) {
		t.Errorf("the key is %q", key)
	}
}

func TestTheKeyOfAnArrival(t *testing.T) {
	key := layout.Arrival(group)
	if got := hex.EncodeToString(key); got != "61490000000000001112" || !layout.Arrivals().Contains(key) {
		t.Errorf("it is %s", got)
	}
}

func TestTheKeyOfOwnerTemplates(t *testing.T) {
	if key := layout.ControlTemplates.Key(); string(key) != "ct" {
		t.Errorf("the key is %q", key)
	}
}
