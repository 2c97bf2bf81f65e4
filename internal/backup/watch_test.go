package backup_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

func TestALateMarkBetweenTwoLeadersTidyingsIsNoLoss(t *testing.T) {
	b := membucket.Bucket{}
	shipment := func(note uint64) *backup.Shipment {
		j := backup.Journal{Stream: wire.Stream{ID: 7}, Last: backup.Position{Shard: 1, Note: note}, Shipped: note - 1}
		return &backup.Shipment{Watch: backup.Watch{Journal: j}, Notes: []json.RawMessage{wire.JSON(backup.Note{Time: 2, Epoch: note})}}
	}
	late, former, next := shipment(1), shipment(3), shipment(3)
	_, err := backup.Run(b, &wire.Task{Kind: wire.OwnTask, Stream: 7}, 1, 1)
	if err := errors.Join(err, shipment(1).Ship(b), shipment(2).Ship(b), former.Ship(b), next.Ship(b),
		next.Tidy(b), late.Ship(b), former.Tidy(b), shipment(4).Ship(b)); err != nil {
		t.Error(err)
	}
}
