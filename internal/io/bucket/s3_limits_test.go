package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/io/bucket/buckettest"
)

func TestAPassingErrorIsTriedAgainAtEachKindOfRequest(t *testing.T) {
	for code, status := range map[string]int{
		"KMS.ThrottlingException": http.StatusBadRequest, "OperationAborted": http.StatusConflict, "Unknown": http.StatusRequestTimeout,
	} {
		var refused atomic.Value // the method of the next request that fails
		store := racyHandler(`"%x"`, `"%x"`, "None", false)
		b := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if refused.CompareAndSwap(r.Method, "") {
				buckettest.Refuse(w, status, code)
			} else {
				store(w, r)
			}
		})
		for _, step := range []struct {
			method string
			call   func() error
		}{
			{http.MethodPut, func() error { return b.Put("a", []byte("1")) }},
			{http.MethodPut, func() error { return b.Swap("a", []byte("1"), []byte("2")) }},
			{http.MethodGet, func() error { _, err := b.Get("a"); return err }},
			{http.MethodGet, func() error { _, err := b.List("b/"); return err }},
			{http.MethodDelete, func() error { return b.Delete("a") }},
		} {
			refused.Store(step.method)
			if err := step.call(); err != nil {
				t.Errorf("after %s: %v", code, err)
			}
		}
		refused.Store(http.MethodPut)
		if err := b.Swap("a", nil, []byte("1")); !errors.Is(err, backup.ErrPassing) {
			t.Errorf("after %s a creation gives %v", code, err)
		}
	}
}

func TestAPrefixThatTheStoreCleansIsRefused(t *testing.T) {
	store := racyHandler(`"%x"`, `"%x"`, "None", false)
	cleaning := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = path.Clean(r.URL.Path)
		store(w, r)
	}))
	defer cleaning.Close()
	onlyCredentials(t, "AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret")
	if err := open(t, "s3://backups/prod//lethe?endpoint="+cleaning.URL).Check(); !strings.Contains(fmt.Sprint(err), "does not list") {
		t.Errorf("the check gives %v", err)
	}
}

func TestTheIncrementsOfAThousandShardsTakeOneListing(t *testing.T) {
	const folder = backup.BackupsPrefix + "1/increments-1/"
	var requests atomic.Int64
	b := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		fmt.Fprint(w, "<ListBucketResult>")
		for i := range 1000 {
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%srange-%d/</Prefix></CommonPrefixes>", folder, i)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})
	if names, err := b.List(folder); err != nil || len(names) != 1000 || requests.Load() != 1 {
		t.Errorf("%d names took %d requests: %v", len(names), requests.Load(), err)
	}
}
