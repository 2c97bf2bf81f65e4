package openbug

import (
	"os"
	"strings"
	"testing"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for name, c := range map[string]struct {
		test      func(*testing.T)
		complaint string
	}{
		"fails":           {func(t *testing.T) { t.Error("the put is lost") }, ""},
		"panics":          {func(*testing.T) { panic("the put is lost") }, ""},
		"passes":          {func(*testing.T) {}, "the bug is gone"},
		"skips":           {func(t *testing.T) { t.Skip("the put is lost") }, "the bug is gone"},
		"fails otherwise": {func(t *testing.T) { t.Error("no port is free") }, "no port is free"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("IN_RERUN") != "" {
				c.test(t)
				return
			}
			t.Setenv("IN_RERUN", "1")
			if got := rerun(t, "the put is lost"); (got == "") != (c.complaint == "") || !strings.Contains(got, c.complaint) {
				t.Errorf("the complaint is %q, want %q", got, c.complaint)
			}
		})
	}
}
