package server_test

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// What store version 4 keeps of imports: a pedigree in a row, and a sequel to the evidence.
const mover = "gil"

var (
	movedAt   = time.Date(2019, 1, 1, 0, 0, 0, 0, time.UTC)
	elsewhere = memory.Hash{7}
)

// importCopy imports a line of another cluster, and checks its verdict.
func (d diary) importCopy(path string, expiresAt, renewedAt time.Time, want client.Verdict) {
	d.Helper()
	put := noteOf(mover, path)
	put.Lifetime = client.Lifetime{ExpiresAt: expiresAt}
	record := wire.RecordID(elsewhere.String(), memory.Name{Owner: mover, Namespace: memory.NewNamespace(put.Namespace...), Key: put.Key})
	trail := client.Trail{Pedigree: &memory.Pedigree{Record: record, WrittenAt: memory.TimeOf(movedAt), Been: []memory.Hash{elsewhere}}}
	line := client.Line{PutRequest: put, Origin: client.Origin{Record: record, Revision: 1, Trail: trail}, UpdatedAt: movedAt, RenewedAt: renewedAt, SameNames: true}
	line.MayRevive = d.storeFloor() >= memory.ImportsAsk
	if results, err := d.Import(d.Context(), mover, []client.Line{line}); err != nil || results[0].Verdict != want {
		d.Fatalf("the line of %s got %+v, %v; want %s", path, results, err, want)
	}
}

func (d diary) writePedigrees() {
	for _, path := range []string{"copies/touched", "copies/renewed", "copies/shortened"} {
		d.importCopy(path, movedAt.AddDate(2, 0, 0), time.Time{}, client.LineSaved)
	}
	for key, lifetime := range map[string]client.Lifetime{"touched": {UntilErased: true}, "shortened": {TTL: time.Hour}} {
		d.ok(d.Touch(d.Context(), client.TouchRequest{Owner: mover, Namespace: []string{"copies"}, Key: key, Lifetime: lifetime}))
	}
}

func (d diary) readPedigrees() {
	got, err := d.Get(d.Context(), client.GetRequest{Owner: mover, Namespace: []string{"copies"}, Key: "touched", WithEmbedding: true})
	d.ok(got, err)
	if p := got.Memory.ForExport.Trail.Pedigree; p == nil || p.WrittenAt != memory.TimeOf(movedAt) || !slices.Contains(p.Been, elsewhere) {
		d.Fatalf("the touched copy has the pedigree %+v", p)
	}
	d.importCopy("copies/renewed", movedAt.Add(century), movedAt.AddDate(2, 0, 0), client.LineSaved)
	d.importCopy("copies/shortened", movedAt.Add(century), movedAt.AddDate(2, 0, 0), client.LineChanged)
}
