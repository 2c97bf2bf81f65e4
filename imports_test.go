// Package lethe_test holds the repository to docs/internals/architecture.md.
package lethe_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/lanternway/lethe/"

type entry struct {
	rank int
	pure bool
}

// documented reads the table of packages.
func documented(t *testing.T) map[string]entry {
	page, err := os.ReadFile("docs/internals/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	table, layer := map[string]entry{}, ""
	for rank, row := range regexp.MustCompile("(?m)^\\| ([\\w/]*) ?\\| `([a-z/]+)` \\|").FindAllStringSubmatch(string(page), -1) {
		if row[1] != "" {
			layer = row[1]
		}
		table[row[2]] = entry{rank, layer == "Words" || layer == "Core"}
	}
	return table
}

// row returns the table's name for a directory. One that is not listed goes with its
// parent, unless that is only a folder of packages.
func row(table map[string]entry, dir string) string {
	dir = strings.TrimPrefix(dir, "internal/")
	for name := dir; name != "."; name = filepath.Dir(name) {
		if _, listed := table[name]; listed {
			return name
		}
	}
	return dir
}

func eachSourceFile(t *testing.T, visit func(path, pkg string, file *ast.File)) {
	table := documented(t)
	err := filepath.WalkDir(".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && filepath.Dir(path) == "." && !slices.Contains([]string{".", "client", "cmd", "internal"}, path) {
			return fs.SkipDir // not of this module's packages
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err == nil {
			visit(path, row(table, filepath.Dir(path)), file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		path, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, path)
	}
	return paths
}

func inFolder(pkg, folder string) bool {
	return pkg == folder || strings.HasPrefix(pkg, folder+"/")
}

func TestImportsPointUpTheTable(t *testing.T) {
	table := documented(t)
	eachSourceFile(t, func(path, pkg string, file *ast.File) {
		if _, ok := table[pkg]; !ok {
			t.Errorf("%s: package %s is not in the table", path, pkg)
		}
		for _, imported := range imports(file) {
			dir, ours := strings.CutPrefix(imported, module)
			switch other := row(table, dir); {
			case !ours || other == pkg:
			case table[other].rank > table[pkg].rank, pkg == "cmd/lethe" && (other == "verify/sim" || other == "verify/planted"):
				t.Errorf("%s imports %s", path, dir)
			case other == "store/shard/query" && pkg != "store/shard":
				t.Errorf("%s imports %s, but a read must pass its shard's fences", path, dir)
			case (pkg == "client" || inFolder(pkg, "session")) && inFolder(other, "edge"):
				t.Errorf("%s imports %s, but the gateway is built on the client, not the client on the gateway", path, dir)
			case pkg == "verify/check" && other != "base/memory" && other != "wire":
				t.Errorf("%s imports %s, but the checker must share only words with the store", path, dir)
			}
		}
	})
}

func TestCoreIsDeterministic(t *testing.T) {
	table := documented(t)
	impure := map[string][]string{
		"time": {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"},
		"rand": {"N", "Int", "IntN", "Int64", "Int64N", "Uint32", "Uint64", "Uint64N", "Float64", "Perm", "Shuffle"},
	}
	eachSourceFile(t, func(path, pkg string, file *ast.File) {
		if !table[pkg].pure {
			return
		}
		for _, imported := range imports(file) {
			if slices.Contains([]string{"os", "net", "syscall", "crypto/rand"}, imported) {
				t.Errorf("%s imports %s", path, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", path)
			case *ast.SelectorExpr:
				if from, ok := node.X.(*ast.Ident); ok && slices.Contains(impure[from.Name], node.Sel.Name) {
					t.Errorf("%s uses %s.%s", path, from.Name, node.Sel.Name)
				}
			}
		}
	})
}
