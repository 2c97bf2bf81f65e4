package client

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// setAside moves each result's records to a caller that takes them packed, so that no Memory is made of them.
func setAside(results []wire.Result, packed *[]wire.Records) error {
	*packed = (*packed)[:0]
	for i := range results {
		if err := checkRecords(&results[i].Records); err != nil {
			return err
		}
		*packed = append(*packed, results[i].Records)
	}
	for i := range results {
		results[i].Records = wire.Records{}
	}
	return nil
}

// putBack follows setAside. The session needs the records if their reply has lapsed.
func putBack(results []wire.Result, packed []wire.Records) {
	for i := range results {
		results[i].Records = packed[i]
	}
}

func checkRecords(records *wire.Records) error {
	var record memory.Record
	reader := records.Reader()
	for more := true; more; {
		more = reader.Next(&record)
	}
	return reader.Finish()
}
