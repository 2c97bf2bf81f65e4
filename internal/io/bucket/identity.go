package bucket

import (
	"errors"
	"io/fs"
	"net/http"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// The object identityName is never written again. A directory goes by its folder: the directory's own inode may be
// a file system's root, and so like any other's, and a copy by hard links shares the file's.
const (
	identityFolder = "identity"
	identityName   = identityFolder + "/about"
	identityText   = "This object and its folder tell the target from its copies. Leave them as they are.\n"
)

// Identity implements backup.Identifier.
func (d *directory) Identity() (wire.TargetIdentity, error) {
	var id wire.TargetIdentity
	err := d.in(false, func(f files) error {
		_, err := f.root.Stat(identityName)
		if errors.Is(err, fs.ErrNotExist) {
			err = f.put(identityName, []byte(identityText))
		}
		if err != nil {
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

// Identity implements backup.Identifier. A client that copies an object cannot keep its date.
func (s *s3) Identity() (wire.TargetIdentity, error) {
	_, header, err := s.get(identityName)
	if err == nil && header == nil {
		create := func() error { return s.Swap(identityName, nil, []byte(identityText)) }
		if err = persist(create); err == nil || errors.Is(err, backup.ErrChanged) {
			_, header, err = s.get(identityName)
		}
	}
	if err != nil {
		return wire.TargetIdentity{}, err
	}
	born, err := http.ParseTime(header.Get("Last-Modified"))
	return wire.TargetIdentity{Born: born.UnixMilli()}, err
}
