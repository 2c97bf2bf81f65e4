package lethe_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	sourcePath  = regexp.MustCompile("`((?:internal|cmd|client|sdk|bench|deploy|\\.ci)/[\\w./-]+)`")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// prose returns a page without its blocks of code.
func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Error(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

func anchors(page string) (all []string) {
	for _, title := range heading.FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-"))
	}
	return all
}

func TestTheManualLeadsSomewhere(t *testing.T) {
	top, _ := filepath.Glob("docs/*.md")
	inFolders, _ := filepath.Glob("docs/*/*.md")
	manual := slices.Concat(top, inFolders)
	journal, _ := filepath.Glob("journal/*.md")
	bugs, _ := filepath.Glob("journal/bugs/*.md")
	contents := prose(t, "docs/README.md")
	for _, page := range manual {
		if page != "docs/README.md" && !strings.Contains(contents, "]("+strings.TrimPrefix(page, "docs/")+")") {
			t.Errorf("docs/README.md does not list %s", page)
		}
		for _, path := range sourcePath.FindAllStringSubmatch(prose(t, page), -1) {
			if _, err := os.Stat(path[1]); err != nil {
				t.Errorf("%s names %s, which is not there", page, path[1])
			}
		}
	}
	for _, page := range slices.Concat([]string{"README.md", "CHANGELOG.md"}, manual, journal, bugs) {
		for _, found := range link.FindAllStringSubmatch(prose(t, page), -1) {
			target, anchor := page, found[2]
			if found[1] != "" {
				target = filepath.Join(filepath.Dir(page), found[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.Contains(anchors(prose(t, target)), anchor) {
				t.Errorf("%s has a broken link, %s", page, found[0][1:])
			}
		}
	}
}

func TestTheReadmeStaysShort(t *testing.T) {
	const budget = 900
	if words := len(strings.Fields(prose(t, "README.md"))); words > budget {
		t.Errorf("README.md has %d words outside its examples; move some to the manual, to keep within %d", words, budget)
	}
}
