// Package disktest lets tests search the files of a store that is in use.
package disktest

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/disk/rawfiles"
)

// Read takes in every file under a directory, and tries until they hold still.
func Read(t testing.TB, dir string) rawfiles.Files {
	t.Helper()
	var err error
	for range 3000 {
		var files rawfiles.Files
		if files, err = rawfiles.Read(dir); err == nil {
			return files
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal(err)
	return nil
}
