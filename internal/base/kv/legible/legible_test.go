package legible_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternway/lethe/internal/base/kv/legible"
)

func TestEveryFrameOfASegmentIsRead(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	first, second := []byte(strings.Repeat("first ", 100)), []byte(strings.Repeat("second ", 100))
	cutShort := encoder.EncodeAll(first, nil)[:9]
	raw := slices.Concat([]byte("plain"), cutShort, make([]byte, 50), encoder.EncodeAll(first, nil), []byte("crc."), encoder.EncodeAll(second, nil))
	if bytes.Contains(raw, first) {
		t.Fatal("nothing was compressed")
	}
	for _, text := range [][]byte{[]byte("plain"), first, second} {
		if !bytes.Contains(legible.Segment(raw), text) {
			t.Errorf("%.12q is not found", text)
		}
	}
}
