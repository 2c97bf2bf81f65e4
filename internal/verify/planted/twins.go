package main

import (
	"bytes"
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
)

// chosenBug is the environment variable that says which bug a combined build shows.
// `lethe dev` keeps those that begin with LETHE_ from the processes that it starts.
const chosenBug = "PLANTED_BUG"

// A twin is a function as one bug leaves it. In a combined build it stands beside
// the original, which hands each call over to it while that bug is chosen.
type twin struct {
	bug      string
	original *ast.FuncDecl
	body     string
}

// A source is a parsed Go file.
type source struct {
	text string
	file *ast.File
}

func parse(path, text string) (*source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return &source{text, file}, err
}

func (s *source) offset(p token.Pos) int { return int(p - s.file.FileStart) }

func (s *source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }

func (s *source) of(n ast.Node) string { return s.between(n.Pos(), n.End()) }

// combine returns the text of each edited file with the twins of all the bugs that
// fit, and those bugs. A bug fits if it changes nothing but the bodies of functions.
func combine(root string, bugs []*bug) (files map[string]string, fit []*bug) {
	sources := map[string]*source{}
	twins := map[string][]twin{}
	for _, b := range bugs {
		own, ok := b.twins(root, sources)
		if !ok {
			continue
		}
		fit = append(fit, b)
		for path := range own {
			twins[path] = append(twins[path], own[path]...)
		}
	}
	files = map[string]string{}
	for path := range twins {
		files[path] = sources[path].with(twins[path])
	}
	return files, fit
}

// twins returns the bug's twins by file. A bug with any trouble does not fit, and its own build reports that.
func (b *bug) twins(root string, sources map[string]*source) (twins map[string][]twin, fits bool) {
	edited, err := b.mutate(root)
	if err != nil {
		return nil, false
	}
	twins = map[string][]twin{}
	for path, text := range edited {
		if sources[path] == nil {
			original, err := os.ReadFile(path)
			if err != nil {
				return nil, false
			}
			parsed, err := parse(path, string(original))
			if err != nil {
				return nil, false
			}
			sources[path] = parsed
		}
		mutant, err := parse(path, text)
		if err != nil {
			return nil, false
		}
		twins[path] = sources[path].twinsIn(mutant, b.name)
		if len(twins[path]) == 0 {
			return nil, false
		}
	}
	return twins, true
}

// twinsIn returns the functions whose bodies differ in the mutant, or none if anything else differs.
func (s *source) twinsIn(mutant *source, bug string) (twins []twin) {
	if len(s.file.Decls) != len(mutant.file.Decls) {
		return nil
	}
	for i, decl := range s.file.Decls {
		if s.of(decl) == mutant.of(mutant.file.Decls[i]) {
			continue
		}
		before, wasFunc := decl.(*ast.FuncDecl)
		after, isFunc := mutant.file.Decls[i].(*ast.FuncDecl)
		if !wasFunc || !isFunc || before.Body == nil || after.Body == nil {
			return nil
		}
		body := mutant.of(after.Body)
		sameSignature := s.between(before.Pos(), before.Body.Pos()) == mutant.between(after.Pos(), after.Body.Pos())
		recovers := strings.Contains(body, "recover()") // which may not work one call deeper
		if !sameSignature || recovers {
			return nil
		}
		twins = append(twins, twin{bug, before, body})
	}
	return twins
}

// A splice replaces a part of a source.
type splice struct {
	from, to token.Pos
	text     string
}

// with returns the text with the twins at its end. Every line keeps its number.
func (s *source) with(twins []twin) string {
	splices := []splice{{s.file.Name.End(), s.file.Name.End(), `; import plantedos "os"`}}
	var added bytes.Buffer
	for _, t := range twins {
		f := t.original
		name := fmt.Sprintf("planted_%s_%s_%s", identifier(t.bug), identifier(s.receiverType(f)), f.Name.Name)
		// The compiler then names the bug in an error of its twin.
		fmt.Fprintf(&added, "\n//line %s%s:1\n", t.bug, twinSuffix)
		fmt.Fprintf(&added, "var %s_chosen = plantedos.Getenv(%q) == %q\n", name, chosenBug, t.bug)
		fmt.Fprintf(&added, "%s%s%s%s\n", s.between(f.Pos(), f.Name.Pos()), name, s.between(f.Name.End(), f.Body.Pos()), t.body)

		call, namings := s.callOf(f, name)
		handOver := "return " + call
		if f.Type.Results.NumFields() == 0 {
			handOver = call + "; return"
		}
		start := f.Body.Lbrace + 1
		splices = append(splices, splice{start, start, fmt.Sprintf(" if %s_chosen { %s }; ", name, handOver)})
		splices = append(splices, namings...)
	}
	slices.SortStableFunc(splices, func(a, b splice) int { return cmp.Compare(a.from, b.from) })
	var out strings.Builder
	done := s.file.FileStart
	for _, sp := range slices.Compact(splices) { // the twins of one function have the same namings
		out.WriteString(s.between(done, sp.from) + sp.text)
		done = sp.to
	}
	return out.String() + s.text[s.offset(done):] + added.String()
}

// twinSuffix ends the name of the file in which the compiler believes a twin to be.
const twinSuffix = ".twin"

func (s *source) receiverType(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return ""
	}
	return s.of(f.Recv.List[0].Type)
}

func identifier(text string) string {
	return strings.Map(func(r rune) rune {
		if token.IsIdentifier("_" + string(r)) {
			return r
		}
		return '_'
	}, text)
}

// callOf returns the call that hands f's arguments to its twin, and the splices that name those without a name.
func (s *source) callOf(f *ast.FuncDecl, twin string) (call string, namings []splice) {
	names := func(fields *ast.FieldList) string {
		var list []string
		for _, field := range fields.List {
			if len(field.Names) == 0 {
				name := fmt.Sprint("planted", field.Pos())
				namings = append(namings, splice{field.Pos(), field.Pos(), name + " "})
				list = append(list, name)
			}
			for _, ident := range field.Names {
				name := ident.Name
				if name == "_" {
					name = fmt.Sprint("planted", ident.Pos())
					namings = append(namings, splice{ident.Pos(), ident.End(), name})
				}
				list = append(list, name)
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				list[len(list)-1] += "..."
			}
		}
		return strings.Join(list, ", ")
	}
	if f.Recv != nil {
		twin = names(f.Recv) + "." + twin
	}
	if f.Type.TypeParams != nil {
		twin += "[" + names(f.Type.TypeParams) + "]"
	}
	call = twin + "(" + names(f.Type.Params) + ")"
	return call, namings
}
