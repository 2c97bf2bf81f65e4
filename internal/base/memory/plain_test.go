package memory

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
)

func aPlainRecord() *Record {
	return &Record{
		Name: Name{"ada", NewNamespace("notes"), "k"}, Value: []byte(strings.Repeat("1", 400)),
		Revision: 300, CreatedAt: 1, UpdatedAt: 2, ExpiresAt: UntilErased,
	}
}

func TestAUsualRecordIsPlain(t *testing.T) {
	form := codec.Append(nil, aPlainRecord())
	if size := new(Record).DecodePlain(form); size != len(form) {
		t.Fatalf("it took %d bytes of %d", size, len(form))
	}
}

func FuzzDecodePlainAgreesWithCode(f *testing.F) {
	for _, change := range []func(*Record){
		func(*Record) {},
		func(r *Record) { r.Name = Name{} },
		func(r *Record) { r.Key = strings.Repeat("k", 127) },
		func(r *Record) { r.Key = strings.Repeat("k", 128) },
		func(r *Record) { r.Value = nil },
		func(r *Record) { r.Unindexed = true },
		func(r *Record) { r.Score = 0.5 },
		func(r *Record) { r.Embedding = VectorOf([]float32{0, 0}) },
		func(r *Record) { r.Ancestors = []Source{{Key: "s"}} },
		func(r *Record) { r.ForExport = new(ForExport) },
	} {
		record := aPlainRecord()
		change(record)
		form := codec.Append(nil, record)
		f.Add(form[:len(form)-1])
		f.Add(codec.Append(form, record))
	}
	f.Fuzz(func(t *testing.T, form []byte) {
		got, want := Record{Unindexed: true, Embedding: Vector{1}, Score: 1}, Record{}
		size := got.DecodePlain(form)
		if size == 0 {
			return
		}
		if err := codec.Decode(form[:size], &want); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v (%v)", got, want, err)
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	form, r := codec.Append(nil, aPlainRecord()), new(Record)
	b.Run("code", func(b *testing.B) {
		for b.Loop() {
			c := codec.Decoder(form)
			r.Code(&c)
		}
	})
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			r.DecodePlain(form)
		}
	})
}
