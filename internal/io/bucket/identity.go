package bucket

import (
	"errors"
	"net/http"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// identityName is an empty folder in a directory, whose own inode may be a file system's root, and so like
// any other's. In a bucket it is an object that is never written again.
const identityName = "identity"

// Identity implements backup.Identifier. A copy that has dropped the empty folder gets a new one.
func (d *directory) Identity() (wire.TargetIdentity, error) {
	var id wire.TargetIdentity
	err := d.in(false, func(f files) error {
		if err := f.makeFolder(identityName); err != nil {
			return err
		}
		folder, err := f.root.Open(identityName)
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

// Identity implements backup.Identifier. A client that copies an object cannot keep its date.
func (s *s3) Identity() (wire.TargetIdentity, error) {
	_, header, err := s.get(identityName)
	if err == nil && header == nil {
		if _, err = s.putIf(identityName, "", []byte("The date of this object tells the target from its copies.\n")); err == nil || errors.Is(err, backup.ErrChanged) {
			_, header, err = s.get(identityName)
		}
	}
	if err != nil {
		return wire.TargetIdentity{}, err
	}
	born, err := http.ParseTime(header.Get("Last-Modified"))
	return wire.TargetIdentity{Born: born.UnixMilli()}, err
}
