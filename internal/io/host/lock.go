package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// ErrDirInUse reports a directory that another process holds.
var ErrDirInUse = errors.New("in use")

// LockDir makes dir, for its owner only, if it is missing, and holds it until the
// lock is closed or the process ends.
func LockDir(dir string) (io.Closer, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		defer f.Close()
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", dir, err)
		}
		holder, _ := io.ReadAll(f)
		return nil, fmt.Errorf("%s is %w by process %s; stop that process, or choose another --dir", dir, ErrDirInUse, holder)
	}
	// The id is only for that message, so a full disk may leave it out.
	_ = f.Truncate(0)
	_, _ = f.WriteString(strconv.Itoa(os.Getpid()))
	return f, nil
}
