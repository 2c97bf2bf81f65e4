package wire_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAReferenceHoldsNoOwnersNameInAnyScript(t *testing.T) {
	for _, c := range []struct {
		reference, owner string
		refused          bool
	}{
		{"erase Ana-Lima now", "ana.lima", true},
		{"删除张伟的数据", "张伟", true},
		{"删除ana的数据", "ana", true},
		{"ลบสมชายด่วน", "สมชาย", true},
		{"टाटा को मिटाओ", "टाटा", true},
		{"ana\u200e", "ana", true},
		{"ticket\x1fana", "ana", true},
		{"ticket\u200bana", "ana", true},
		{"banana-7", "ana", false},
		{"删除张三的数据", "张伟", false},
		{"टाटास्टील", "टाटा", false},
	} {
		if err := wire.CheckReference(c.reference, c.owner); (err != nil) != c.refused {
			t.Errorf("%q for the owner %q gets %v", c.reference, c.owner, err)
		}
	}
}
