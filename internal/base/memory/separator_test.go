package memory_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestATenantsPrefixEndsWithASeparatorInAnyScript(t *testing.T) {
	for _, prefix := range []string{"acme:", "acme/", "acme-", "acme_", "acme|", "acme ", "acme\x1f", "टाटा:", "公司："} {
		if err := memory.CheckTenantPrefix(prefix); err != nil {
			t.Errorf("%q is refused: %v", prefix, err)
		}
	}
	for _, prefix := range []string{"", "acme", "acme2", "टाटा", "ไทยดี", "cafe\u0301", "می\u200c", "公司", "acme²", "acme\xff"} {
		if memory.CheckTenantPrefix(prefix) == nil {
			t.Errorf("%q passes", prefix)
		}
	}
}
