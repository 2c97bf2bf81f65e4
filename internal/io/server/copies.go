package server

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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
	// Inode tells a store that was moved from one that was copied.
	Inode string `json:"inode,omitempty"`
	// Copy is new after each copying. The original is then a former disk, since no erase reaches it.
	Copy string `json:"copy,omitempty"`
}

// Files in a store's folder.
const (
	homeName = "home"
	// leftName names the store that has taken its place. It lasts until the node has dealt with it.
	leftName = "left"
)

func readHome(store string) (h home, err error) {
	text, _, err := readNote(filepath.Join(store, homeName))
	_ = json.Unmarshal([]byte(text), &h) // what makes no sense is no sign
	return h, err
}

func writeHome(store string, h home) error {
	data, _ := json.Marshal(h)
	return host.ReplaceFile(filepath.Join(store, homeName), data)
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// settleHome reports whether the store has been left. It comes before any write to it.
// A mark lasts, so none is made, or passed over, because a read has failed.
func settleHome(cfg Config, last home) (left bool, err error) {
	dir, dirErr := realPath(cfg.Dir)
	store, err := realPath(StoreDir(cfg.Dir))
	if err = cmp.Or(dirErr, err); err != nil {
		return false, err
	}
	inode, err := inodeOf(store)
	if err != nil {
		return false, err
	}
	here := home{cmp.Or(last.Name, rand.Text()), dir, store, inode, last.Copy}
	if last.Name != "" && last.Store != here.Store {
		if last.Inode != here.Inode {
			here.Copy = rand.Text()
		}
		if err := lookBack(cfg, last, here); errors.Is(err, errUnmarked) {
			return false, fmt.Errorf("%w\nIf the original were started, it would lack this copy's writes and erases. Make %s writable, or delete it. "+
				"If you can do neither, delete %s, and see to it that the original never starts", err, last.Store, filepath.Join(store, homeName))
		} else if err != nil {
			return false, fmt.Errorf("cannot tell whether the store has gone on in %s, where it last ran: %w\n"+
				"Start the node again. If that disk has failed for good, delete %s first", last.Store, err, filepath.Join(store, homeName))
		}
	}
	if last != here {
		err := writeHome(store, here)
		stays := last.Dir == here.Dir && last.Store == here.Store
		if err != nil && (!stays || !takesNoWrites(err)) { // a node must start to free a full disk
			return false, err
		}
	}
	successor, left, err := readNote(filepath.Join(store, leftName))
	if left {
		cfg.Node.Logger.Warn("this store has gone on in another directory", "there", successor)
	}
	return left, err
}

// lookBack deals with whatever is at the store's former path.
func lookBack(cfg Config, last, here home) error {
	there, err := readHome(last.Store)
	if err != nil && !errors.Is(err, fs.ErrPermission) { // another user's
		return err
	}
	if there.Name != last.Name {
		cfg.Node.Logger.Warn("the store has come from another directory; if that is still anywhere, delete it", "from", last.Store)
		return nil
	}
	if same, err := isSameFile(last.Store, here.Store); same || err != nil {
		return err
	}
	return succeed(last, here)
}

var errUnmarked = errors.New("the store is a copy, and cannot mark its original as left")

// succeed marks the original as left, or else the copy.
func succeed(original, copied home) error {
	mayRun, err := isSameFile(StoreDir(original.Dir), original.Store) // or else no node can be running on it there
	if err != nil {
		return err
	}
	var unmarked error
	if mayRun {
		var lock io.Closer
		if lock, unmarked = host.LockDir(original.Dir); unmarked == nil {
			defer lock.Close()
		}
	}
	overtaken := errors.Is(unmarked, host.ErrDirInUse)
	if !overtaken {
		if overtaken, err = hasOvertaken(original.Store, copied.Store); err != nil {
			return err
		}
	}
	if overtaken {
		return host.ReplaceFile(filepath.Join(copied.Store, leftName), []byte(original.Store))
	}
	if unmarked == nil {
		unmarked = markLeft(original.Store, copied.Store)
	}
	if takesNoWrites(unmarked) {
		return fmt.Errorf("%w: %w", errUnmarked, unmarked)
	}
	return unmarked // no later start would try again, once this one has recorded its home
}

// markLeft makes do with a link on a full disk, since that needs no block. Such a mark names no successor.
func markLeft(original, copied string) error {
	mark := filepath.Join(original, leftName)
	err := host.ReplaceFile(mark, []byte(copied))
	if takesNoWrites(err) && os.Link(filepath.Join(original, homeName), mark) == nil {
		return host.Sync(original)
	}
	return err
}

// giveWay follows a first start of a copy that has failed before the node could do anything.
// The original may then go on. The home goes back first, so that the copy's next start looks again.
func giveWay(cfg Config, original home) error {
	store, err := realPath(StoreDir(cfg.Dir))
	if err != nil || original.Name == "" || original.Store == store {
		return err
	}
	mark := filepath.Join(original.Store, leftName)
	if successor, _, _ := readNote(mark); successor != store { // what cannot be read stays
		return nil
	}
	if err := writeHome(store, original); err != nil {
		return err
	}
	return errors.Join(os.Remove(mark), host.Sync(original.Store))
}

// takesNoWrites reports a disk that is read-only, full or another user's, each of which is a reason to copy.
func takesNoWrites(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, fs.ErrPermission)
}

// hasOvertaken reports whether a stopped original has gone on since it was copied, there or in another copy.
func hasOvertaken(original, copied string) (bool, error) {
	successor, left, leftErr := readNote(filepath.Join(original, leftName))
	_, behind, behindErr := readNote(behindFile(original))
	current, err := hasCommitsOf(copied, original)
	return left && successor != copied || behind || !current, cmp.Or(leftErr, behindErr, err)
}

// hasCommitsOf goes by the commit log, which every write and every start changes.
func hasCommitsOf(copied, original string) (bool, error) {
	files, err := os.ReadDir(original)
	if err != nil {
		return false, err
	}
	for _, file := range files {
		if isLog, _ := filepath.Match("commits-0*.log", file.Name()); isLog { // the pattern is sound
			theirs, theirErr := digestOf(filepath.Join(original, file.Name()))
			ours, err := digestOf(filepath.Join(copied, file.Name()))
			if err = cmp.Or(theirErr, err); err != nil || theirs != ours {
				return false, err
			}
		}
	}
	return true, nil
}

// digestOf is empty for a file that is not there.
func digestOf(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", unlessAbsent(err)
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return string(sum.Sum(nil)), err
}

func inodeOf(path string) (string, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprint(stat.Dev, ":", stat.Ino), nil
}

func isSameFile(a, b string) (bool, error) {
	one, oneErr := os.Stat(a) // nil is the same as nothing
	other, err := os.Stat(b)
	return os.SameFile(one, other), cmp.Or(unlessAbsent(oneErr), unlessAbsent(err))
}

// forgetLeft follows a start that has begun to rejoin, or a refusal that has been recorded.
func forgetLeft(dir string) error { return os.RemoveAll(filepath.Join(StoreDir(dir), leftName)) }
