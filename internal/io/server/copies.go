package server

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lanternway/lethe/internal/io/host"
)

// Of a store and its copy, only one may go on, or each would lack the other's writes. A node's peers see
// to that, but a lone node has none. So a store records where it last ran. One that starts elsewhere looks
// there, and marks one of the two as left: the other if that is stopped and unchanged, and otherwise itself.

// A home is the same in all copies of a store, until one of them starts. Its paths go through
// no link, since that may lead to a copy the next time.
type home struct {
	Name  string `json:"name"` // random
	Dir   string `json:"dir"`  // the node's, which has the lock
	Store string `json:"store"`
}

// Files in a store's folder.
const (
	homeName = "home"
	// leftName names the store that has taken its place. It lasts until the node has dealt with it.
	leftName = "left"
)

func readHome(store string) (h home) {
	data, _ := os.ReadFile(filepath.Join(store, homeName)) // what cannot be read is no sign
	_ = json.Unmarshal(data, &h)
	return h
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// settleHome reports whether the store has been left. It comes before any write to it.
func settleHome(cfg Config) (left bool, err error) {
	dir, dirErr := realPath(cfg.Dir)
	store, err := realPath(StoreDir(cfg.Dir))
	if err = cmp.Or(dirErr, err); err != nil {
		return false, err
	}
	last := readHome(store)
	here := home{cmp.Or(last.Name, rand.Text()), dir, store}
	switch {
	case last.Name == "", isSameFile(last.Store, here.Store):
	case readHome(last.Store).Name != last.Name:
		cfg.Node.Logger.Warn("the store has come from another directory; if that is still anywhere, delete it", "from", last.Store)
	default:
		if err := succeed(cfg, last, here); err != nil {
			return false, err
		}
	}
	if last != here {
		data, _ := json.Marshal(here)
		err = host.ReplaceFile(filepath.Join(store, homeName), data)
	}
	successor, missing := os.ReadFile(filepath.Join(store, leftName))
	if missing == nil {
		cfg.Node.Logger.Warn("this store has gone on in another directory", "there", string(successor))
	}
	return !errors.Is(missing, fs.ErrNotExist), err
}

// succeed marks the original as left, or else the copy.
func succeed(cfg Config, original, copied home) (err error) {
	if isSameFile(StoreDir(original.Dir), original.Store) { // or else no node can be running on it there
		var lock io.Closer
		if lock, err = host.LockDir(original.Dir); err == nil {
			defer lock.Close()
		}
	}
	mark := filepath.Join(original.Store, leftName)
	successor, unmarked := os.ReadFile(mark)
	_, notBehind := os.Stat(filepath.Join(original.Store, behindName))
	if errors.Is(err, host.ErrDirInUse) || unmarked == nil && string(successor) != copied.Store || notBehind == nil || !hasCommitsOf(copied.Store, original.Store) {
		return host.ReplaceFile(filepath.Join(copied.Store, leftName), []byte(original.Store))
	}
	if err == nil {
		err = host.ReplaceFile(mark, []byte(copied.Store))
	}
	if err != nil { // as on a disk that has failed, which is a reason to copy
		cfg.Node.Logger.Warn("the store is a copy, and its original cannot be marked as left; delete it", "original", original.Store, "error", err)
	}
	return nil
}

// hasCommitsOf goes by the commit log, which every write and every start changes.
func hasCommitsOf(copied, original string) bool {
	logs, _ := fs.Glob(os.DirFS(original), "commits-0*.log") // the pattern is sound
	for _, name := range logs {
		if theirs := digestOf(filepath.Join(original, name)); theirs == "" || theirs != digestOf(filepath.Join(copied, name)) {
			return false
		}
	}
	return true
}

// digestOf is empty for a file that cannot be read.
func digestOf(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, f); err != nil {
		return ""
	}
	return string(sum.Sum(nil))
}

func isSameFile(a, b string) bool {
	one, _ := os.Stat(a) // nil is the same as nothing
	other, _ := os.Stat(b)
	return os.SameFile(one, other)
}

// forgetLeft follows a start that has begun to rejoin, or a refusal that has been recorded.
func forgetLeft(dir string) error { return os.RemoveAll(filepath.Join(StoreDir(dir), leftName)) }
