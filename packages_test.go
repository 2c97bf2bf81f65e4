package lethe_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An upgrade with pip or npm keeps the old package unless its version has risen.
func TestThePackagesHaveTheStoreVersion(t *testing.T) {
	for path, form := range map[string]string{
		"sdk/python/pyproject.toml":        `(?m)^version = "0\.%d\.\d+"$`,
		"sdk/python/src/lethe/_session.py": `(?m)^_STORE_VERSION = %d\b`,
		"sdk/typescript/package.json":      `(?m)^  "version": "0\.%d\.\d+",$`,
		"sdk/typescript/package-lock.json": `(?m)^  "version": "0\.%d\.\d+",$`,
		"sdk/typescript/src/session.ts":    `(?m)^const STORE_VERSION = %d;`,
	} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if !regexp.MustCompile(fmt.Sprintf(form, memory.StoreVersion)).Match(text) {
			t.Errorf("%s does not have store version %d", path, memory.StoreVersion)
		}
	}
}
