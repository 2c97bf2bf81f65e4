package shard_test

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// The archives have logs that the tests of each released store version made. A file's name ends in the hash of
// what a release made of it: every outcome, and the state. None may ever change, or replicas
// that replay a log after an upgrade would come to differ from those that applied it before.
func TestLogsOfReleasedVersionsApplyAsTheyDid(t *testing.T) {
	replayArchive(t, "testdata/released-logs.tar.zst") // versions 1 to 4
	replayArchive(t, "testdata/released-logs-5.tar.zst")
	replayArchive(t, "testdata/released-logs-6.tar.zst")
	replayArchive(t, "testdata/released-logs-7.tar.zst")
}

func replayArchive(t *testing.T, path string) {
	file := must(os.Open(path))
	defer file.Close()
	unpacked := must(zstd.NewReader(file))
	defer unpacked.Close()
	for archive := tar.NewReader(unpacked); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		name, want, _ := strings.Cut(must(header, err).Name, ".")
		log := must(io.ReadAll(archive))
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := hashOfReplay(t, log); got != want {
				t.Errorf("the log has another effect than it had; choose new behaviour by the shard's store fence")
			}
		})
	}
}

// hashOfReplay takes entries that each follow their length.
func hashOfReplay(t testing.TB, log []byte) string {
	r, hash := &replica{TB: t, store: newStore(), id: 1}, sha256.New()
	r.reload()
	hashState := func() {
		for _, p := range r.dump(allState...) {
			fmt.Fprintf(hash, "%q %q\n", p.Key, p.Value)
		}
	}
	for len(log) > 0 {
		size, skip := binary.Uvarint(log)
		var e wire.Entry
		must(0, codec.Decode(log[skip:][:size], &e))
		log = log[skip:][size:]

		outcome := r.apply(e.Time, &e)
		if fmt.Fprintln(hash, outcome.Hid, outcome.Note, outcome.Trim); outcome.Response != nil {
			hash.Write(codec.Append(nil, outcome.Response))
		}
		if r.index&(r.index-1) == 0 { // later entries may delete what these have stored
			hashState()
		}
	}
	hashState()
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}
