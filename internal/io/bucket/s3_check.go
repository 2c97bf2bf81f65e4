package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/lanternway/lethe/internal/backup"
)

func (s *s3) Check() error {
	if err := s.checkVersioning(); err != nil {
		return err
	}
	return s.checkConditions()
}

// isVersion reports whether a delete would leave an object with this version id behind.
func isVersion(id string) bool { return id != "" && id != "null" }

// checkVersioning lets a suspended bucket pass, since none can go back to having no
// versioning at all, but only without the versions that it kept before.
func (s *s3) checkVersioning() error {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	config, err := s.client.GetBucketVersioning(ctx, s.bucket)
	switch {
	case minio.ToErrorResponse(err).Code == minio.NotImplemented:
		return nil
	case err != nil:
		return fmt.Errorf("cannot tell whether the bucket has versioning, which takes s3:GetBucketVersioning: %w", err)
	case config.Enabled():
		return errors.New("the bucket has versioning, which would keep erased bytes; suspend it, or use another bucket")
	case !config.Suspended():
		return nil
	}
	// Only the backups are listed: such a bucket keeps a marker for each delete, and each shipment of evidence makes one.
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + backup.BackupsPrefix, Recursive: true, WithVersions: true}) {
		if object.Err != nil {
			return fmt.Errorf("cannot tell whether the bucket keeps old versions, which takes s3:ListBucketVersions: %w", object.Err)
		}
		if name := strings.TrimPrefix(object.Key, s.prefix); !object.IsLatest && !object.IsDeleteMarker {
			return fmt.Errorf("the bucket's versioning is suspended, but it keeps an old version of %s; delete the old versions", name)
		}
	}
	return ctx.Err()
}

// checkConditions tries each write that must fail, since some stores ignore the headers, and one that must pass.
func (s *s3) checkConditions() error {
	name := "probe-" + rand.Text()
	refuses := func(etag string) error {
		switch _, err := s.putIf(name, etag, []byte("refused")); {
		case errors.Is(err, backup.ErrChanged):
			return nil
		case err != nil:
			return fmt.Errorf("a conditional write to the bucket failed: %w", err)
		}
		return errors.New("the store ignores If-Match or If-None-Match on a write, so it could not turn away a late one; use one that has conditional writes")
	}
	if _, err := s.putIf(name, "", []byte("taken")); err != nil {
		return fmt.Errorf("a conditional write to the bucket failed: %w", err)
	}
	if err := refuses(""); err != nil {
		return errors.Join(err, s.Delete(name))
	}
	_, outdated, err := s.get(name)
	if err == nil {
		_, err = s.putIf(name, outdated.Get("ETag"), []byte("replaced"))
	}
	if errors.Is(err, backup.ErrChanged) {
		err = errors.New("the store refuses a write whose If-Match is the ETag that it has just given; use one that has conditional writes, and no proxy that changes ETags")
	}
	if err == nil {
		var current http.Header
		_, current, err = s.get(name)
		err = cmp.Or(err, refuses(outdated.Get("ETag")), s.Delete(name), refuses(current.Get("ETag")))
	}
	return errors.Join(err, s.Delete(name))
}
