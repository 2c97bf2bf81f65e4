package bucket

import (
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// identityFolder stands for a directory, whose own inode may be a file system's root, and so like any other's.
const identityFolder = "identity"

// Identity implements backup.Identifier. A copy that has dropped the empty folder gets a new one.
func (d *directory) Identity() (wire.TargetIdentity, error) {
	var id wire.TargetIdentity
	err := d.in(false, func(f files) error {
		if err := f.makeFolder(identityFolder); err != nil {
			return err
		}
		folder, err := f.root.Open(identityFolder)
		if err != nil {
			return err
		}
		defer folder.Close()
		id.Inode, id.Born, err = host.Identify(folder)
		return err
	})
	if err != nil {
		return wire.TargetIdentity{}, err // an abandoned call may still fill it in
	}
	return id, nil
}
