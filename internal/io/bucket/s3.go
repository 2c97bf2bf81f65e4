package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/lanternway/lethe/internal/backup"
)

// An s3 is a prefix in a bucket.
type s3 struct {
	client         minio.Core
	once           *minio.Client // sends no request twice
	bucket, prefix string
	region         string
	refused        atomic.Bool // it has refused the credentials since they were last fetched
	raced          atomic.Bool // it has passed checkRaces
}

const (
	listTimeout = 10 * time.Minute // for all pages
	tries       = 5                // of a request, within about 2 s
)

func openS3(location string) (*s3, error) {
	l, err := parseS3(location)
	if err != nil {
		return nil, err
	}
	s := &s3{bucket: l.bucket, prefix: l.prefix, region: l.region}
	creds, err := credentialsFromEnvironment(&s.refused)
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(l.endpoint.Scheme == "https")
	if err != nil {
		return nil, fmt.Errorf("the S3 target: %w", err)
	}
	options := minio.Options{Creds: creds, MaxRetries: tries, Transport: storeOnly{transport}}
	client, err := l.newClient(options)
	options.MaxRetries = 1
	once, onceErr := l.newClient(options)
	if err := cmp.Or(err, onceErr); err != nil {
		return nil, err
	}
	s.client, s.once = minio.Core{Client: client}, once
	return s, nil
}

func (s *s3) Put(name string, data []byte) error {
	_, err := s.put(context.Background(), s.client.Client, name, data, minio.PutObjectOptions{})
	return s.explain(err, writing, name)
}

func (s *s3) put(ctx context.Context, client *minio.Client, name string, data []byte, opts minio.PutObjectOptions) (minio.UploadInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	opts.DisableMultipart, opts.SendContentMd5 = true, true
	return client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), opts)
}

func (s *s3) Swap(name string, old, data []byte) error {
	version, err := s.swap(name, old, data)
	// Versioning may be switched on at any time. The first write that shows it is a
	// placeholder's, so no row follows.
	if err == nil && isVersion(version) && backup.HoldsRows(name) {
		return s.checkVersioning()
	}
	return err
}

// swap reads the object again after a write whose outcome is unclear. Of several writes with one ETag only one can
// succeed, so those are repeated. A creation is not, since it could succeed again once the object has been deleted.
func (s *s3) swap(name string, old, data []byte) (version string, _ error) {
	var failure error // of the last write
	unclear := false  // an earlier write may have happened, or may yet
	for try := 0; ; try++ {
		found, header, err := s.get(name)
		switch unchanged := bytes.Equal(found, old); {
		case err != nil:
			return "", err
		case unclear && bytes.Equal(found, data):
			return header.Get("X-Amz-Version-Id"), nil
		case !unchanged && !unclear:
			return "", backup.ErrChanged
		case !unchanged, unclear && header == nil, try == tries:
			return "", failure
		}
		written, err := s.putIf(context.Background(), name, header.Get("ETag"), data)
		if errors.Is(err, backup.ErrPassing) {
			failure, unclear = err, unclear || !isConflict(err)
		} else if !unclear || !errors.Is(err, backup.ErrChanged) {
			return written.VersionID, err
		}
	}
}

func isConflict(err error) bool {
	var answer minio.ErrorResponse
	return errors.As(err, &answer) && answer.Code == conflictCode
}

// putIf writes if the object has the ETag, as the store spells it, or is missing and the ETag is empty.
func (s *s3) putIf(ctx context.Context, name, etag string, data []byte) (minio.UploadInfo, error) {
	var opts minio.PutObjectOptions
	if etag == "" {
		opts.SetMatchETagExcept("*")
	} else {
		// The library adds quotes, which a store that gives none does not match. Header shares the value with the options.
		opts.SetMatchETag(etag)
		opts.Header()["If-Match"][0] = etag
	}
	written, err := s.put(ctx, s.once, name, data, opts)
	if refusal := minio.ToErrorResponse(err); refusal.StatusCode == http.StatusPreconditionFailed || refusal.Code == minio.NoSuchKey {
		return written, backup.ErrChanged
	}
	return written, s.explain(err, swapping, name)
}

func (s *s3) Get(names ...string) ([][]byte, error) {
	objects := make([][]byte, len(names))
	return objects, each(names, func(i int, name string) (err error) {
		objects[i], _, err = s.get(name)
		return err
	})
}

// get returns no header for a missing object.
func (s *s3) get(name string) (object []byte, _ http.Header, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	body, _, header, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, s.explain(err, reading, name)
	}
	defer body.Close()
	object, err = io.ReadAll(body)
	return object, header, err
}

func (s *s3) List(folder string) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder}) {
		exists, err := true, object.Err
		if err == nil && strings.HasSuffix(object.Key, "/") && !backup.MayListEmptyFolders(folder) {
			exists, err = s.holdsObjects(ctx, object.Key)
		}
		if err != nil {
			return nil, s.explain(err, listing, folder)
		}
		if exists && object.Key != s.prefix+folder {
			names = append(names, strings.TrimPrefix(object.Key, s.prefix))
		}
	}
	slices.Sort(names)
	return names, ctx.Err()
}

// holdsObjects is needed because some stores, SeaweedFS among them, go on listing
// a folder after its last object.
func (s *s3) holdsObjects(ctx context.Context, prefix string) (bool, error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: 2}) {
		if !strings.HasSuffix(object.Key, "/") {
			return true, object.Err
		}
	}
	return false, nil
}

func (s *s3) Delete(names ...string) error {
	return each(names, func(_ int, name string) error {
		if strings.HasSuffix(name, "/") {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		return s.explain(s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}), deleting, name)
	})
}

// Together implements backup.Concurrent.
func (s *s3) Together(calls ...func() error) error {
	failures := make([]error, len(calls))
	var ended sync.WaitGroup
	for i, call := range calls {
		ended.Go(func() { failures[i] = call() })
	}
	ended.Wait()
	return cmp.Or(failures...)
}
