package shard_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// As in TestReleasedVersionsStoreTheSameBytes, the hash is the released binary's. It covers every
// reply and state of histories in which lines of all kinds meet overwrites, touches, erases and a re-key.
func TestVersion3ImportsTheSameBytes(t *testing.T) {
	longtest.Mark(t)
	sum, verdicts := sha256.New(), map[string]int{}
	for seed := range uint64(60) {
		rng, b, label := rand.New(rand.NewPCG(seed, 3)), newImporterAt(t, memory.StrictVersion), "notes"
		var lines []wire.Op
		for step := range uint64(100) {
			path := fmt.Sprint(label, "/", rng.IntN(3))
			lifetime := []memory.Lifetime{forever, ttl(10 * time.Second), ttl(time.Minute)}[rng.IntN(3)]
			op := put(path, fmt.Sprint(step), lifetime)
			switch draw := rng.IntN(40); {
			case draw < 4: // the put
			case draw < 8:
				op = touch(path)
				op.Lifetime = lifetime
			case draw < 9:
				op = on(wire.EraseKey, path)
			case draw < 10 && label == "notes":
				b.run(renaming("notes", "archive"), wire.Check, wire.Move, wire.Commit)
				label = "archive"
			case draw < 12:
				op = ofVersion2(b.foreign(path, step+1))
			case draw < 20:
				op = b.foreign(path, step+1)
				op.Line.UpdatedAt, op.Lifetime = b.now.Add(time.Duration(3-rng.IntN(20))*time.Second), lifetime
				op.Line.CreatedAt, op.Line.Clusters = dawn, []memory.Hash{{1}, wire.ClusterHash(hasher)}[:rng.IntN(3)]
			case draw < 24 && len(records(b.ok("ana", on(wire.Get, path)))) > 0:
				op = b.export(path)
			case len(lines) > 0:
				if op = lines[len(lines)-1-rng.IntN(min(len(lines), 4))]; draw%4 == 0 {
					op.Value = fmt.Append(nil, step)
				}
			}
			resp := b.send(b.request("ana", op))
			if op.Line != nil {
				if lines = append(lines, op); resp.Err == nil {
					verdicts[string(resp.Results[0].Report)]++
				}
			}
			get := on(wire.Get, path)
			get.WithEmbeddings = true
			sum.Write(codec.Append(codec.Append(nil, resp), withoutHints(b.send(b.request("ana", get)))))
			b.wait(3 * time.Second)
		}
		sum.Write(fmt.Append(nil, b.dump()))
	}
	if got, want := fmt.Sprintf("%.8x", sum.Sum(nil)), "12ec5cf00061dd9a"; got != want || len(verdicts) != 5 {
		t.Errorf("the hash is %s, want %s; the verdicts were %v", got, want, verdicts)
	}
}

// withoutHints returns a get's response as a reader of store version 3 got it.
func withoutHints(resp *wire.Response) *wire.Response {
	for i := range resp.Results {
		found := records(resp.Results[i])
		resp.Results[i].Records = wire.Records{}
		for _, record := range found {
			record.Derived, record.First = false, 0
			resp.Results[i].Records.Add(&record)
		}
	}
	return resp
}
