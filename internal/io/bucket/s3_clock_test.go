package bucket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAStoreTellsItsTimeUnlessItIsOnThisMachine(t *testing.T) {
	date := time.Date(2031, 2, 3, 4, 5, 6, 0, time.UTC)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("X-Amz-Request-Id", "1")
		w.Header().Set("Last-Modified", "Tue, 01 Jan 2030 00:00:00 GMT")
		w.Header().Set("Date", date.Format(http.TimeFormat))
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store, err := openS3("s3://backups?endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := store.replyDate(); err != nil || got != memory.TimeOf(date) {
		t.Errorf("its date is %v, %v", got, err)
	}
	if got, err := backup.TimeAt(store); err != nil || got != 0 {
		t.Errorf("a store on this machine bears out %v, %v", got, err)
	}
	if isThisMachine("192.0.2.77") { // an address is not looked up or dialled
		t.Error("every host is this machine")
	}
}
