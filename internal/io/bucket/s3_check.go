package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/lanternway/lethe/internal/backup"
)

func (s *s3) Check() error {
	if err := s.checkVersioning(); err != nil {
		return err
	}
	if err := persist(s.checkConditions); err != nil {
		return err
	}
	return s.checkRaces()
}

// TryWrite implements backup.Writable. Check's races can take longer than a trial lasts.
func (s *s3) TryWrite() error {
	if err := s.checkVersioning(); err != nil {
		return err
	}
	name := "probe-" + rand.Text()
	return cmp.Or(s.Put(name, []byte("tried")), s.Delete(name))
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
		return s.explain(err, askingVersioning, "")
	case config.Enabled():
		return errors.New("the bucket has versioning, which would keep erased bytes; suspend it, or use another bucket")
	case !config.Suspended():
		return nil
	}
	// Only the backups are listed: such a bucket keeps a marker for each delete, and each shipment of evidence makes one.
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + backup.BackupsPrefix, Recursive: true, WithVersions: true}) {
		if object.Err != nil {
			return s.explain(object.Err, listingVersions, backup.BackupsPrefix)
		}
		if name := strings.TrimPrefix(object.Key, s.prefix); !object.IsLatest && !object.IsDeleteMarker {
			return fmt.Errorf("the bucket's versioning is suspended, but it keeps an old version of %s; delete the old versions", name)
		}
	}
	return ctx.Err()
}

// checkConditions tries each write that must fail, since some stores ignore the headers, and one that must pass.
func (s *s3) checkConditions() error {
	ctx, name := context.Background(), "probe-"+rand.Text()
	refuses := func(etag string) error {
		switch _, err := s.putIf(ctx, name, etag, []byte("refused")); {
		case errors.Is(err, backup.ErrChanged):
			return nil
		case err != nil:
			return fmt.Errorf("a conditional write to the bucket failed: %w", err)
		}
		return errors.New("the store ignores If-Match or If-None-Match on a write, so it could not turn away a late one; use one that has conditional writes")
	}
	if _, err := s.putIf(ctx, name, "", []byte("taken")); errors.Is(err, backup.ErrPassing) {
		return cmp.Or(err, s.Delete(name)) // it may have been written
	} else if err != nil {
		return fmt.Errorf("a conditional write to the bucket failed: %w", err)
	}
	if err := cmp.Or(refuses(""), s.checkListed(name)); err != nil {
		return cmp.Or(err, s.Delete(name))
	}
	_, outdated, err := s.get(name)
	if err == nil {
		_, err = s.putIf(ctx, name, outdated.Get("ETag"), []byte("replaced"))
	}
	if errors.Is(err, backup.ErrChanged) {
		err = errors.New("the store refuses a write whose If-Match is the ETag that it has just given; use one that has conditional writes, and no proxy that changes ETags")
	}
	if err == nil {
		var current http.Header
		_, current, err = s.get(name)
		err = cmp.Or(err, refuses(outdated.Get("ETag")), s.Delete(name), refuses(current.Get("ETag")))
	}
	return cmp.Or(err, s.Delete(name))
}

// checkListed notices a store that cleans the name of an object, but not the prefix of a listing.
func (s *s3) checkListed(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + name}) {
		if object.Err != nil || object.Key == s.prefix+name {
			return s.explain(object.Err, listing, name)
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("the store does not list the object %s, which it has just taken; "+
		"use a prefix without `//`, `.` or `..`, and a store whose listings show every write", s.prefix+name))
}

var errRacy = errors.New("the store lets racing writes with one condition through, so it could lose a restore's claim or keep a deleted backup; " +
	"use one whose conditional writes are atomic, such as SeaweedFS from 4.18")

// checkRaces refuses a store only if both writers of a race have won. One that has ended in
// another failure shows nothing, and is left to the next check.
func (s *s3) checkRaces() error {
	if s.raced.Load() {
		return nil
	}
	err := s.raceBothConditions(overtaking)
	for round, began := 0, time.Now(); err == nil && round < roundsAbreast && time.Since(began) < abreastFor; round++ {
		err = s.raceBothConditions(abreast)
	}
	if s.raced.Store(err == nil); errors.Is(err, errRacy) {
		return err
	}
	return nil
}

const (
	headStart = 250 * time.Millisecond // for the store to test the first writer's condition
	holdFor   = 3 * time.Second        // a sound store may hold the second writer until the first has ended
	// Writers that come abreast may miss a short gap, so they try again. But SeaweedFS has each loser sleep for a second.
	roundsAbreast = 8
	abreastFor    = time.Second
)

// A racer sends the headers of a write, and its body once wait has returned.
type racer func(wait func())

// overtaking shows a store that tests the condition before it reads the body.
func overtaking(first, second racer) {
	began, overtaken := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	go func() {
		defer close(overtaken)
		<-began
		time.Sleep(headStart)
		second(func() {})
	}()
	first(func() { begin(); holdUntil(overtaken) })
	begin()
	<-overtaken
}

// abreast shows one whose gap comes after the body, as behind a proxy that buffers requests.
func abreast(first, second racer) {
	var ended sync.WaitGroup
	ready := []chan struct{}{make(chan struct{}), make(chan struct{})}
	for i, write := range []racer{first, second} {
		ended.Go(func() { write(sync.OnceFunc(func() { close(ready[i]); holdUntil(ready[1-i]) })) })
	}
	ended.Wait()
}

func holdUntil(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(holdFor):
	}
}

func (s *s3) raceBothConditions(stage func(first, second racer)) error {
	name := "probe-" + rand.Text()
	var created http.Header
	err := s.race(name, "", stage)
	if err == nil {
		_, created, err = s.get(name)
	}
	if err == nil {
		err = s.race(name, created.Get("ETag"), stage)
	}
	return cmp.Or(err, s.Delete(name))
}

// race sends two writes with the same condition.
func (s *s3) race(name, etag string, stage func(first, second racer)) error {
	writer := func(result *error) racer {
		return func(wait func()) { _, *result = s.putIf(beforeBody(wait), name, etag, []byte(rand.Text())) }
	}
	var first, second error
	switch stage(writer(&first), writer(&second)); {
	case first == nil && second == nil:
		return errRacy
	case errors.Is(first, backup.ErrChanged), isConflict(first):
		return second
	case errors.Is(second, backup.ErrChanged), isConflict(second):
		return first
	}
	return errors.Join(first, second)
}
