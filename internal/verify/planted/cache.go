package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
)

// A cache is a directory for Go's build cache. A mutant adds about 25 MB to one that nothing
// reads again, so each builds in a fork, which goes with it. The empty cache is the user's own.
type cache string

// newCache fills dir with the clean builds that most mutants start from.
func newCache(ctx context.Context, root, dir string) (cache, error) {
	_, err := cache(dir).output(ctx, root, "go", "build", "./internal/verify/planted", "./cmd/lethe")
	return cache(dir), err
}

// fork makes a cache in dir that has all of c. Go never changes a cache's files, so the two share them.
func (c cache) fork(dir string) (cache, error) {
	if c == "" {
		return c, nil
	}
	return cache(dir), fs.WalkDir(os.DirFS(string(c)), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(dir, path), 0o700)
		}
		return os.Link(filepath.Join(string(c), path), filepath.Join(dir, path))
	})
}

// output runs a command whose builds go into c.
func (c cache) output(ctx context.Context, dir string, command ...string) ([]byte, error) {
	if c != "" {
		command = append([]string{"env", "GOCACHE=" + string(c)}, command...)
	}
	return output(ctx, dir, command[0], command[1:]...)
}
