package lethe_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	keyParts  = regexp.MustCompile(`^(kv\.(In|Key|Under)|layout\.\w+Space)$`)
	entryKeys = regexp.MustCompile(`^layout\.(Entry\w*|Entries|IsEntry|Logs)$`)
	keyUsers  = regexp.MustCompile(`\.(Get|Set|Delete)$`)
)

func isLiteral(e ast.Expr) bool {
	text := types.ExprString(e)
	return strings.HasPrefix(text, "[]byte{") || strings.HasPrefix(text, "[]byte(")
}

// keyNames are the variables of a function that hold stored keys.
type keyNames map[string]bool

func (keys keyNames) learn(node ast.Node) {
	switch node := node.(type) {
	case *ast.FuncDecl:
		clear(keys)
	case *ast.Field:
		if types.ExprString(node.Type) == "[]byte" && slices.ContainsFunc(node.Names, func(id *ast.Ident) bool { return id.Name == "key" }) {
			keys["key"] = true
		}
	case *ast.RangeStmt:
		if node.Key != nil && strings.Contains(types.ExprString(node.X), ".Scan(") {
			keys[types.ExprString(node.Key)] = true
		}
	}
}

// handmadeKeys lists where a file builds or takes apart a stored key itself.
func handmadeKeys(file *ast.File) (found []string) {
	keys := keyNames{}
	isKey := func(e ast.Expr) bool {
		text := types.ExprString(e)
		return keys[text] || strings.HasPrefix(text, "layout.") || strings.HasSuffix(text, ".Start") || strings.HasSuffix(text, ".End")
	}
	for node := range ast.Preorder(file) {
		keys.learn(node)
		handmade := false
		switch node := node.(type) {
		case *ast.SelectorExpr:
			text := types.ExprString(node)
			// The simulator searches whole disks for erased bytes, entries included.
			handmade = keyParts.MatchString(text) || entryKeys.MatchString(text) && file.Name.Name != "sim"
		case *ast.IndexExpr:
			handmade = isKey(node.X)
		case *ast.SliceExpr:
			handmade = isKey(node.X) && !strings.HasSuffix(types.ExprString(node), "[:0]") // which only reuses a buffer
		case *ast.KeyValueExpr:
			handmade = slices.Contains([]string{"Start", "End"}, types.ExprString(node.Key)) && isLiteral(node.Value)
		case *ast.CallExpr:
			called := types.ExprString(node.Fun)
			handmade = len(node.Args) > 0 && (called == "append" && isKey(node.Args[0]) || keyUsers.MatchString(called) && isLiteral(node.Args[0]))
		}
		if handmade {
			if pair, ok := node.(*ast.KeyValueExpr); ok {
				node = pair.Value
			}
			found = append(found, types.ExprString(node.(ast.Expr)))
		}
	}
	return found
}

func TestOnlyLayoutKnowsStoredKeys(t *testing.T) {
	stores := []string{"layout", "disk", "memkv"}
	checked := 0
	eachSourceFile(t, func(path, _ string, file *ast.File) {
		usesStore := slices.ContainsFunc(imports(file), func(p string) bool {
			return strings.HasSuffix(p, "/kv") || strings.HasSuffix(p, "/kv/layout")
		})
		if usesStore && !slices.Contains(stores, file.Name.Name) {
			checked++
			for _, code := range handmadeKeys(file) {
				t.Errorf("%s: %s belongs in package layout", path, code)
			}
		}
	})
	if checked == 0 {
		t.Error("no file was checked")
	}
}

func TestHandmadeKeysAreFound(t *testing.T) {
	for _, code := range []string{
		`b.Set(kv.In('q'), nil)`,
		`b.Get([]byte("aq"))`,
		`_ = first == layout.OwnerSpace`,
		`_ = key[0]`,
		`_ = append(layout.EraseState(place), 1)`,
		`_ = kv.Span{Start: []byte{0}}`,
		`for k := range r.Scan(span) { _ = k[1:] }`,
		`b.Delete(layout.Entry(1, 2))`,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; func f(key []byte) { "+code+" }", 0)
		if err != nil || len(handmadeKeys(file)) != 1 {
			t.Errorf("%s is not found once: %v", code, err)
		}
	}
}
