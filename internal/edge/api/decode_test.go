package api

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestDecodePackedEmbedding(t *testing.T) {
	var search Search
	if err := Decode([]byte(`{"embedding":"AACAPwAAAL8="}`), &search); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff([]float32{1, -0.5}, search.Embedding); diff != "" {
		t.Error(diff)
	}
}

func TestDecodeRefuses(t *testing.T) {
	for _, test := range []struct {
		body       any
		text, want string
	}{
		{new(Put), ` `, "the body is empty"},
		{new(Put), `null`, "the body must be a JSON object, not null"},
		{new(Put), `{"key":"a"} {}`, "after top-level value"},
		{new(Put), `{"key":"a"`, "unexpected end"},
		{new(Put), `{"ttl":5}`, `unknown field "ttl"; its fields are owner, namespace, key, value, ttl_seconds`},
		{new(Put), `{"Owner":"a"}`, `write it as "owner"`},
		{new(Put), `{"owner":"a","\u006fwner":"b"}`, `has the field "owner" twice`},
		{new(Put), `{"owner":null,"owner":"b"}`, "twice"},
		{new(Put), "{\"key\":\"\xff\"}", "not valid UTF-8"},
		{new(Put), `{"key":"\ud83d"}`, `key has \ud83d, which is half of a surrogate pair`},
		{new(Put), `{"key":"\uD83D\u0041"}`, "surrogate"},
		{new(Put), `{"key":"\ude00\ud83d"}`, "surrogate"},
		{new(Put), `{"key":"\ud83d\\\ude00"}`, "surrogate"},
		{new(Put), `{"key":7}`, "key must be a string, not 7"},
		{new(Put), `{"namespace":"a"}`, "namespace must be a list"},
		{new(Put), `{"namespace":["a",null]}`, "namespace[1] must be a string, not null"},
		{new(Put), `{"ttl_seconds":0}`, "ttl_seconds must be more than 0"},
		{new(Put), `{"ttl_seconds":-1}`, "ttl_seconds must be more than 0"},
		{new(Put), `{"ttl_seconds":1e18}`, "100 years"},
		{new(Put), `{"ttl_seconds":1e999}`, "range"},
		{new(Put), `{"ttl_seconds":"60"}`, "must be a number"},
		{new(Put), `{"ttl_seconds":1,"keep_until_erased":true}`, "exactly one"},
		{new(Touch), `{"expires_at":"2040-01-01T00:00:00Z","keep_until_erased":true}`, "exactly one"},
		{new(Put), `{"expires_at":"2040-01-01T00:00:00"}`, "with a zone"},
		{new(Put), `{"expires_at":"0001-01-01T00:00:00Z"}`, "has passed"},
		{new(Put), `{"keep_until_erased":1}`, "true or false"},
		{new(Put), `{"if_revision":-1}`, "whole number from 0"},
		{new(Put), `{"if_epoch":1.5}`, "whole number"},
		{new(Put), `{"embedding":[]}`, "embedding is empty"},
		{new(Put), `{"embedding":[1,null]}`, "embedding[1] must be a number"},
		{new(Put), `{"embedding":[1e39]}`, "32-bit float"},
		{new(Put), `{"embedding":""}`, "embedding is empty"},
		{new(Put), `{"embedding":"[1, 0]"}`, "base64"},
		{new(Put), `{"embedding":"AACAPwA="}`, "32-bit floats"},
		{new(Put), `{"embedding":"AADAfw=="}`, "finite"},
		{new(Put), `{"derived_from":[{"owner":"o","namespace":[],"key":"a"}]}`, "owner"},
		{new(List), `{"limit":0}`, "limit must be from 1 to 1000"},
		{new(Search), `{"limit":1001}`, "limit must be from 1 to 1000"},
		{new(ListNamespaces), `{"max_depth":0}`, "max_depth"},
		{new(Erase), `{"owner":"a"}`, "scope must be"},
		{new(Erase), `{"scope":"key","key":"k"}`, "needs namespace and key"},
		{new(Erase), `{"scope":"namespace","namespace":["n"],"key":""}`, "takes no key"},
		{new(Erase), `{"scope":"owner","namespace":["n"]}`, "takes no namespace"},
		{new(Batch), `{"operations":[]}`, "operations is missing"},
		{new(Batch), `{"operations":[{"get":{}},{}]}`, "operation 2: an operation has exactly one"},
		{new(Batch), `{"operations":[{"get":{},"put":{}}]}`, "exactly one of get"},
		{new(Batch), `{"operations":[{"put":{"owner":"b"}}]}`, "takes no owner"},
		{new(Batch), `{"operations":[{"put":{"ttl_seconds":0}}]}`, "more than 0"},
		{new(Batch), `{"operations":[{"erase":{"scope":"owner"}}]}`, "only keys"},
		{new(Batch), `{"operations":[{"get":{"keys":1}}]}`, `operations[0].get has an unknown field "keys"`},
		{new(Raise), `{"fleet":"apps","version":2}`, "fleet must be"},
		{new(Raise), `{"fleet":"app"}`, "version is missing"},
		{new(Raise), `{"fleet":"app","version":4294967298}`, "from 0 to 4294967295"},
		{new(StartMigration), `{"name":"m","version":2,"fields":{"a":"b","a":"c"}}`, `fields has the field "a" twice`},
		{new(SetPolicy), `{"max_ttl_seconds":5,"version":1}`, "namespace is missing"},
		{new(SetPolicy), `{"namespace":["a"],"version":1}`, "max_ttl_seconds"},
	} {
		if err := Decode([]byte(test.text), test.body); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%T %s: got %v, want %q", test.body, test.text, err, test.want)
		}
	}
}

const fullPut = `{"owner":"\ud83d\ude00 \ufffd \\ud83d","namespace":["","a\u0000\"b"],"key":"<k>",
	"value": {"a" : 1.50, "a":"\ud800<&>"} ,"ttl_seconds":null,"keep_until_erased":false,"expires_at":"2040-01-02 03:04:05.5z",
	"index":false,"if_revision":0,"if_epoch":2e1,"embedding":[0.1,-1e-40,3e38]}`

func TestDecodeTakesWhatIsMeant(t *testing.T) {
	var got Put
	if err := Decode([]byte("\uFEFF"+fullPut), &got); err != nil {
		t.Fatal(err)
	}
	want := Put{
		Name:       Name{"😀 \uFFFD \\ud83d", []string{"", "a\x00\"b"}, "<k>"},
		Value:      json.RawMessage(`{"a" : 1.50, "a":"\ud800<&>"}`),
		Lifetime:   Lifetime{ExpiresAt: new(time.Date(2040, 1, 2, 3, 4, 5, 5e8, time.UTC))},
		Index:      new(false),
		Conditions: Conditions{new(uint64(0)), new(uint64(20))},
		Embedding:  []float32{0.1, -1e-40, 3e38},
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

// FuzzDecode checks that whatever is taken survives a round trip, and that
// encoding/json reads the same name in it.
func TestSyntaxIsJudgedAsByEncodingJSON(t *testing.T) {
	pieces := strings.Split(`{|}|[|]|"|"a"|"a":|:|,| |\|\u|00e9|-|+|0|1|.|e|true|nul|l`+"|\n|\x00|\f|\x7f", "|")
	var extend func(text string, more int)
	extend = func(text string, more int) {
		for _, whole := range []string{text, "[" + text + "]", `{"k":` + text + "}", `"` + text + `"`} {
			if data := []byte(whole); gjson.ValidBytes(data) != json.Valid(data) {
				t.Fatalf("they differ on %q", whole)
			}
		}
		for i := 0; more > 0 && i < len(pieces); i++ {
			extend(text+pieces[i], more-1)
		}
	}
	extend("", 4)
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(fullPut))
	f.Add([]byte(`{"key":"k","value":null,"ttl_seconds":0.5,"origin":{"record":"000102030405060708090a0b0c0d0e0f","revision":3}}`))
	f.Add([]byte(`{"owner":"o","operations":[{"erase":{"namespace":[],"key":"k"}},{"list":{"filter":null}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, body := range []any{new(Batch), new(Erase), new(StartMigration), new(SetPolicy)} {
			if Decode(data, body) == nil && !json.Valid(Append(nil, body)) {
				t.Fatalf("%T is encoded as %s", body, Append(nil, body))
			}
		}
		var put, again Put
		if Decode(data, &put) != nil {
			return
		}
		var name Name
		if err := json.Unmarshal(data, &name); err == nil && !cmp.Equal(name, put.Name) {
			t.Fatalf("read %q, but encoding/json reads %q", put.Name, name)
		}
		if err := Decode(Append(nil, &put), &again); err != nil {
			t.Fatal(err)
		}
		put.Namespace = append([]string{}, put.Namespace...)
		if diff := cmp.Diff(put, again); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestOriginHoldsForOneNameInOneCluster(t *testing.T) {
	name := Name{"ana", []string{"a"}, "k"}
	origin := LineOf("here", &Memory{Name: name, Revision: 7, ForExport: new(ForExport)}).Origin
	is := func(cluster string, name Name) bool { return origin.Record == recordID(cluster, name) }
	if !is("here", name) || is("there", name) || is("here", Name{"bo", name.Namespace, name.Key}) || origin.Record == (memory.Hash{}) {
		t.Errorf("%+v", origin)
	}
}

func TestEachListHasItsOwnLimit(t *testing.T) {
	for field, list := range map[string]struct {
		item string
		most int
	}{
		"ancestors":       {`{"namespace":[],"key":"k"}`, memory.MaxAncestors},
		"based_on":        {`{"namespace":[],"key":"k","epoch":0}`, wire.MaxBases},
		"more_embeddings": {`[1]`, memory.MaxEmbeddings},
	} {
		decode := func(items int) *memory.Error {
			return Decode([]byte(`{"embedding":[1],"`+field+`":[`+strings.Repeat(list.item+",", items-1)+list.item+`]}`), new(Put))
		}
		if at, past := decode(list.most), decode(list.most+1); at != nil || past == nil || past.Code != memory.TooLarge {
			t.Errorf("%s at its limit got %v, and past it %v", field, at, past)
		}
	}
}

func TestAProofMayHaveAnyNumberOfShards(t *testing.T) {
	text, proof := wire.JSON(map[string]any{"shards": make([]struct{}, 1200)}), new(wire.DrainProof)
	if err := DecodeReport("the proof", text, proof); err != nil || len(proof.Shards) != 1200 {
		t.Errorf("it has %d: %v", len(proof.Shards), err)
	}
}

func TestTimesAreReadAsPythonAndSQLWriteThem(t *testing.T) {
	for _, text := range []string{"2040-01-02T03:04:05+0000", "2040-01-02 04:04:05+01", "2040-01-02 03:04:05+00:00"} {
		var put Put
		if err := Decode([]byte(`{"expires_at":"`+text+`"}`), &put); err != nil || !put.ExpiresAt.Equal(time.Date(2040, 1, 2, 3, 4, 5, 0, time.UTC)) {
			t.Errorf("%s is read as %v: %v", text, put.ExpiresAt, err)
		}
		if err := Decode([]byte(`{"origin":{"pedigree":{"written_at":"`+text+`"}}}`), &put); err != nil || !put.Origin.Pedigree.WrittenAt.UTC().Equal(*put.ExpiresAt) {
			t.Errorf("%s is read otherwise in a pedigree: %v", text, err)
		}
	}
}
