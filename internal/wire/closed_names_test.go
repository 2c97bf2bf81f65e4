package wire_test

import (
	"reflect"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAWriteKeepsItsPastWithAGuardAndWithout(t *testing.T) {
	for _, guard := range []*wire.Guard{nil, {}, {Epoch: 3}} {
		for _, past := range []wire.Past{{}, {GivenBy: 1}, {GivenBy: 200, Closed: true}} {
			var got wire.Request
			sent := wire.Request{Ops: []wire.Op{{Kind: wire.Put}}, Guard: guard, Past: past}
			if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || got.Past != past || !reflect.DeepEqual(got.Guard, guard) {
				t.Errorf("%+v and %+v come back as %+v and %+v: %v", guard, past, got.Guard, got.Past, err)
			}
		}
	}
}
