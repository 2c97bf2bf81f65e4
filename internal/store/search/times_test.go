package search_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

func TestFilterOnARecordsOwnTimes(t *testing.T) {
	midnight := memory.TimeOf(time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC))
	times := search.Times{Created: midnight, Updated: midnight.Add(9 * time.Hour)}
	for filter, want := range map[string]bool{
		`{"$created_at":{"$gte":"2030-01-31"}}`:                                   true,
		`{"$created_at":{"$gt":"2030-01-31"}}`:                                    false,
		`{"$updated_at":{"$gt":"2030-01-31"}}`:                                    true,
		`{"$updated_at":{"$lte":"2030-01-31T11:00+02:00"}}`:                       true,
		`{"$updated_at":{"$lt":{"$date":"2030-01-31 09:00"}}}`:                    false,
		`{"$updated_at":{"$lt":"2030-01-31T09:00:00.0000001Z"}}`:                  true,
		`{"$updated_at":{"$gt":"0001-01-01","$lt":"9999-12-31"}}`:                 true,
		`{"$updated_at":{"$gt":"2030-01-01","$lt":"2030-01-31"}}`:                 false,
		`{"$created_at":{"$lt":"2031-01-01"},"a":2}`:                              false,
		`{"$or":[{"$created_at":{"$lt":"2030-01-01"}},{"a":1}]}`:                  true,
		`{"$not":{"$or":[{"a":2},{"$created_at":{"$lt":"2031-01-01"}}]}}`:         false,
		`{"\u0024created_at":{"$gte":"2030-01-30T19:00:00-05:00"},"a":{"$gt":0}}`: true,
	} {
		f, err := search.ParseFilter([]byte(filter))
		if err != nil {
			t.Fatalf("%s gets %v", filter, err)
		}
		var value []byte
		if f.ReadsValues() {
			value = []byte(`{"a":1}`)
		}
		if f.MatchAt(nil, value, times) != want {
			t.Errorf("%s: want %t", filter, want)
		}
	}
}

func TestFilterOnDatesInValues(t *testing.T) {
	f, err := search.ParseFilter([]byte(`{"at":{"$gte":{"$date":"2030-01-31"},"$lt":{"$date":"2030-02-01T00:00"}}}`))
	if err != nil {
		t.Fatal(err)
	}
	for at, want := range map[string]bool{
		`"2030-01-31"`:                true,
		`"2030-01-30T19:00:00-05:00"`: true,
		`"2030-02-01 01:59+0200"`:     true,
		`"2030-01-31T23:59:59.9"`:     true,
		`"2030-01-31T01:00:00+02:00"`: false,
		`"2030-02-01"`:                false,
		`"2030-01-31 or thereabouts"`: false,
		`20300131`:                    false,
		`["2030-01-31"]`:              false,
	} {
		if f.Match([]byte(`{"at":`+at+`}`)) != want {
			t.Errorf("%s: want %t", at, want)
		}
	}
}
