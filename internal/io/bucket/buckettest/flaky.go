package buckettest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
)

// Flaky fails a share of a store's requests, in the ways that S3 has: before or after they have taken effect.
func Flaky(store http.Handler, share float64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if rand.Float64() >= share {
			store.ServeHTTP(w, r)
			return
		}
		status, code := http.StatusServiceUnavailable, "SlowDown"
		switch way := rand.IntN(4); {
		case way == 0 && r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != "":
			status, code = http.StatusConflict, "ConditionalRequestConflict"
		case way == 1:
			store.ServeHTTP(httptest.NewRecorder(), r)
			status, code = http.StatusInternalServerError, "InternalError"
		case way == 2:
			store.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		Refuse(w, status, code)
	}
}

// Refuse answers as S3 does.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%[1]s</Code><Message>%[1]s</Message></Error>", code)
}
