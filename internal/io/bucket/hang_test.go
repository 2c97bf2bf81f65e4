package bucket

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/lanternway/lethe/internal/backup"
)

// Opening a named pipe blocks, as any call to a hard mount does once its server is gone.
func TestACallToAHungDirectoryEnds(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, backup.LineageName)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	d := &directory{path: dir, watchdog: &watchdog{patience: time.Millisecond}}
	if _, err := d.Get(backup.LineageName); !errors.Is(err, backup.ErrSilent) || !strings.Contains(err.Error(), "has not answered") {
		t.Errorf("got %v", err)
	}
	if writer, err := os.OpenFile(pipe, os.O_WRONLY, 0); err != nil || writer.Close() != nil { // lets the call go
		t.Error(err)
	}
}

func TestCallsThatHangAreBoundedAndASlowOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, back, calls := &watchdog{patience: callTimeout}, make(chan struct{}), 0
		hang := func(func()) error { calls++; <-back; return nil }
		for range maxAbandoned + 10 {
			for range 3 {
				go func() { _ = w.run(hang) }()
				synctest.Wait()
			}
			time.Sleep(callTimeout + time.Second)
			synctest.Wait()
		}
		if calls != maxAbandoned {
			t.Errorf("%d calls hang", calls)
		}
		close(back)
		synctest.Wait()
		if err := w.run(func(progress func()) error {
			for range 10 {
				time.Sleep(callTimeout / 2)
				progress()
			}
			return nil
		}); err != nil {
			t.Error(err)
		}
	})
}

type stalled struct{}

func (stalled) RoundTrip(req *http.Request) (*http.Response, error) {
	<-req.Context().Done()
	return nil, errors.New("stalled")
}

func TestOnePageOfAListingHasTheLimitOfAnyCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		resp, err := storeOnly{stalled{}}.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?list-type=2", nil))
		if err == nil {
			resp.Body.Close()
		}
		if took := time.Since(began); err == nil || took != callTimeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// fallsSilent returns a store, in memory, that says no more to any request than its method's text.
func fallsSilent(t *testing.T, says map[string]string) *s3 {
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if req, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				_, _ = io.WriteString(far, says[req.Method])
				_, _ = io.Copy(io.Discard, far) // until the caller gives up
			}
		}()
		return near, nil
	}
	transport := storeOnly{&http.Transport{DialContext: dial, DisableKeepAlives: true}}
	client, err := minio.NewCore("store.test", &minio.Options{Region: "here", MaxRetries: tries, Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	return &s3{client: *client, once: client.Client, bucket: "backups"}
}

// A deletion begins with a Swap, and tries nothing more after ErrSilent.
func TestASwapSaysThatAnS3StoreIsSilent(t *testing.T) {
	const missing = "HTTP/1.1 404 Not Found\r\nContent-Length: 37\r\n\r\n<Error><Code>NoSuchKey</Code></Error>"
	for name, c := range map[string]struct {
		says   map[string]string
		silent bool
	}{
		"at the read":            {nil, true},
		"within the read's body": {map[string]string{"GET": "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{"}, true},
		"at the write":           {map[string]string{"GET": missing}, true},
		"never, but it is full":  {map[string]string{"GET": missing, "PUT": "HTTP/1.1 507 Insufficient Storage\r\nContent-Length: 0\r\n\r\n"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := fallsSilent(t, c.says).Swap("mark", nil, []byte("1"))
			if took := time.Since(began); err == nil || errors.Is(err, backup.ErrSilent) != c.silent || took > callTimeout {
				t.Errorf("%s, after %v: %v", name, took, err)
			}
		})
	}
}
