// Package openbug marks the test of a bug that is not fixed yet. Such a test asserts
// the right behaviour, and is expected to fail.
package openbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/verify/longtest"
)

// show, if it is set in the environment, has marked tests run and fail as any other would.
const show = "LETHE_SHOW_BUGS"

// Reproduces runs the calling test in a process of its own, since a bug may be a panic,
// and fails unless that fails with the given text. The caller returns if it reports true:
//
//	if openbug.Reproduces(t, "the put is lost") {
//		return
//	}
func Reproduces(t *testing.T, failure string) bool {
	t.Helper()
	longtest.Mark(t)
	if os.Getenv(show) != "" {
		return false
	}
	if complaint := rerun(t, failure); complaint != "" {
		t.Error(complaint)
	}
	return true
}

func rerun(t *testing.T, failure string) (complaint string) {
	exactly := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", exactly, "-test.timeout", "8m")
	cmd.Env = append(os.Environ(), show+"=1")
	switch output, err := cmd.CombinedOutput(); {
	case err == nil:
		return "the bug is gone: take out this test's mark, and its row in docs/known-issues.md"
	case !strings.Contains(string(output), failure):
		return "the test fails, but not with \"" + failure + "\":\n" + string(output)
	}
	return ""
}
