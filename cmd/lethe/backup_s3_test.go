//go:build s3

package main

import (
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/io/bucket/buckettest"
)

// TestDisasterWithS3 needs SeaweedFS's weed on the path, and starts it on loopback.
func TestDisasterWithS3(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "lethe")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "lethe-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	weed, admin, endpoint := startSeaweed(t)
	location := "s3://backups/some/prefix?endpoint=http://" + endpoint

	t.Run("a listing takes several pages", func(t *testing.T) {
		b, _ := bucket.Open("s3://backups/pages?endpoint=http://" + endpoint)
		const objects = 1100
		for i := range objects {
			if err := b.Put(fmt.Sprint("many/", i), []byte{1}); err != nil {
				t.Fatal(err)
			}
		}
		if names, err := b.List("many/"); len(names) != objects || err != nil {
			t.Errorf("listed %d of %d: %v", len(names), objects, err)
		}
	})
	t.Run("a refusal is not taken for a missing object", func(t *testing.T) {
		noBucket, _ := bucket.Open("s3://absent?endpoint=http://" + endpoint)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		wrongKey, _ := bucket.Open(location)
		if _, err := noBucket.Get("lineage"); err == nil {
			t.Error("a bucket that does not exist reads as empty")
		}
		if _, err := wrongKey.Get("lineage"); err == nil {
			t.Error("a wrong key reads an empty bucket")
		}
	})
	t.Run("a swap is conditional", func(t *testing.T) {
		b, _ := bucket.Open("s3://backups/swaps?endpoint=http://" + endpoint)
		buckettest.Swaps(t, b)
	})
	t.Run("a bucket that keeps erased bytes is refused", func(t *testing.T) { refuseVersioning(t, admin, endpoint) })
	t.Run("an encrypted target that fails one request in twenty is restored, and shows no secret", func(t *testing.T) {
		flaky := httptest.NewServer(buckettest.Flaky(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: endpoint}), 0.05))
		defer flaky.Close()
		keepSecrets(t, "s3://backups/secret?endpoint="+flaky.URL, "s3://backups/secret?endpoint=http://"+endpoint)
	})
	t.Run("a cluster that is lost under load is restored to three times", func(t *testing.T) {
		drill := exec.CommandContext(t.Context(), devtest.Binary(t), "drill", "--records=400", "--lease=2s", "--processes=3", "--rate=200",
			"--dir", t.TempDir(), "--target", "s3://backups/drill?endpoint=http://"+endpoint)
		story, err := drill.CombinedOutput()
		if t.Log(string(story)); err != nil {
			t.Error(err)
		}
	})
	disaster(t, location, func() (heal func()) {
		_ = weed.Signal(syscall.SIGSTOP)
		return func() { _ = weed.Signal(syscall.SIGCONT) }
	})
}

func refuseVersioning(t *testing.T, admin *minio.Client, endpoint string) {
	ctx, location := t.Context(), "s3://versioned?endpoint=http://"+endpoint
	if err := errors.Join(admin.MakeBucket(ctx, "versioned", minio.MakeBucketOptions{}), admin.EnableVersioning(ctx, "versioned")); err != nil {
		t.Fatal(err)
	}
	newTerminal(t).expect(1, "lethe backup '"+location+"'", "the bucket has versioning")

	b, _ := bucket.Open(location)
	if err := b.Swap("backups/chunk", nil, []byte("placeholder")); err == nil {
		t.Error("a writer does not notice that versioning has been switched on")
	}
	if err := errors.Join(b.Delete("backups/chunk"), admin.SuspendVersioning(ctx, "versioned")); err != nil {
		t.Fatal(err)
	}
	if err := b.Check(); err == nil || !strings.Contains(err.Error(), "old version of backups/chunk") {
		t.Errorf("suspended, with an old version: %v", err)
	}
	clean, _ := bucket.Open("s3://versioned/clean?endpoint=http://" + endpoint)
	if err := clean.Check(); err != nil {
		t.Errorf("suspended, with none: %v", err)
	}
}

func startSeaweed(t *testing.T) (_ *os.Process, admin *minio.Client, endpoint string) {
	dir := t.TempDir()
	args := []string{
		"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=20",
		"-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(dir, "s3.sock"), "-filer.localSocket=" + filepath.Join(dir, "filer.sock"),
	}
	var reserved []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		reserved, endpoint = append(reserved, l), l.Addr().String()
		args = append(args, fmt.Sprintf("-%s=%d", flag, l.Addr().(*net.TCPAddr).Port))
	}
	for _, l := range reserved {
		l.Close()
	}
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir = dir
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = weed.Wait() })

	admin, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4("lethe", "lethe-secret", ""), Region: "us-east-1"})
	if err != nil {
		t.Fatal(err)
	}
	devtest.Eventually(t, func() error { return admin.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	return weed.Process, admin, endpoint
}
