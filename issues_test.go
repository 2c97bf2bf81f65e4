package lethe_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// openBugMarks find the name of a test that is expected to fail, by its file's extension.
var openBugMarks = map[string]*regexp.Regexp{
	".go": regexp.MustCompile(`func (Test\w+)\(t \*testing\.T\) \{\n(?:\tt\.Parallel\(\)\n)?\tif openbug\.Reproduces`),
	".py": regexp.MustCompile(`(?s)@(?:pytest\.mark\.xfail|open_bug|open_race).*?def (test_\w+)`),
	".js": regexp.MustCompile(`\bopenBug\(\s*"([^"]+)"`),
}

func markedTests(t *testing.T) (names []string) {
	err := filepath.WalkDir(".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && slices.Contains([]string{".git", ".venv", "bin", "node_modules"}, d.Name()) {
			return fs.SkipDir
		}
		mark := openBugMarks[filepath.Ext(path)]
		if err != nil || mark == nil {
			return err
		}
		source, err := os.ReadFile(path)
		for _, found := range mark.FindAllSubmatch(source, -1) {
			names = append(names, string(found[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	page := prose(t, "docs/known-issues.md")
	var listed []string
	for _, lastCell := range regexp.MustCompile("(?m)\\| `([^|]+)` \\|$").FindAllStringSubmatch(page, -1) {
		listed = append(listed, strings.Split(lastCell[1], "`, `")...)
	}
	marked := markedTests(t)
	for _, name := range marked {
		if !slices.Contains(listed, name) {
			t.Errorf("no row of the known issues ends with `%s`", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(marked, name) {
			t.Errorf("the known issues name %s, which is not marked as expected to fail", name)
		}
	}
}
