package server

import (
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

// A home is the same in all copies of a store, until one of them starts.
type home struct {
	Store string `json:"store"` // a random name
	Dir   string `json:"dir"`   // the node's
}

func homeFile(dir string) string { return filepath.Join(StoreDir(dir), "home") }

// leftFile names the directory that has taken a store's place. It lasts until the node has dealt with it.
func leftFile(dir string) string { return filepath.Join(StoreDir(dir), "left") }

func readHome(dir string) (h home) {
	data, _ := os.ReadFile(homeFile(dir)) // what cannot be read is no sign
	_ = json.Unmarshal(data, &h)
	return h
}

// settleHome reports whether the store has been left. It comes before any write to it.
func settleHome(cfg Config) (left bool, err error) {
	here, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return false, err
	}
	last := readHome(here)
	switch {
	case last.Store == "":
		last.Store = rand.Text()
	case last.Dir == here, isSameFile(StoreDir(last.Dir), StoreDir(here)):
	case readHome(last.Dir).Store != last.Store:
		cfg.Node.Logger.Warn("the store has come from another directory; if that is still anywhere, delete it", "from", last.Dir)
	default:
		if err := succeed(cfg, last.Dir, here); err != nil {
			return false, err
		}
	}
	if last.Dir != here {
		data, _ := json.Marshal(home{last.Store, here})
		err = host.ReplaceFile(homeFile(here), data)
	}
	successor, missing := os.ReadFile(leftFile(here))
	if missing == nil {
		cfg.Node.Logger.Warn("this store has gone on in another directory", "there", string(successor))
	}
	return !errors.Is(missing, fs.ErrNotExist), err
}

// succeed marks the original as left, or else the copy.
func succeed(cfg Config, original, copied string) error {
	lock, err := host.LockDir(original)
	if err == nil {
		defer lock.Close()
	}
	successor, unmarked := os.ReadFile(leftFile(original))
	_, notBehind := os.Stat(behindFile(original))
	if errors.Is(err, host.ErrDirInUse) || unmarked == nil && string(successor) != copied || notBehind == nil || !hasCommitsOf(copied, original) {
		return host.ReplaceFile(leftFile(copied), []byte(original))
	}
	if err == nil {
		err = host.ReplaceFile(leftFile(original), []byte(copied))
	}
	if err != nil { // as on a disk that has failed, which is a reason to copy
		cfg.Node.Logger.Warn("the store is a copy, and its original cannot be marked as left; delete it", "original", original, "error", err)
	}
	return nil
}

// hasCommitsOf goes by the commit log, which every write and every start changes.
func hasCommitsOf(copied, original string) bool {
	logs, _ := fs.Glob(os.DirFS(StoreDir(original)), "commits-0*.log") // the pattern is sound
	for _, name := range logs {
		if theirs := digestOf(filepath.Join(StoreDir(original), name)); theirs == "" || theirs != digestOf(filepath.Join(StoreDir(copied), name)) {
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
func forgetLeft(dir string) error { return os.RemoveAll(leftFile(dir)) }
