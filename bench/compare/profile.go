package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

func (t *trial) profilePath(of string) string {
	return filepath.Join(t.Profiles, fmt.Sprintf("%s-%s-%s.pprof", t.shape.name, t.system.name, of))
}

// profileNode keeps the profile of a case's last full measurement. Failing to is no
// reason to lose the measurement.
func (t *trial) profileNode(ctx context.Context, length time.Duration) (wait func()) {
	if t.Profiles == "" || t.servers.profiler == "" {
		return func() {}
	}
	fetched := make(chan error)
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", t.servers.profiler, max(1, length/time.Second))
	go func() { fetched <- download(ctx, url, t.profilePath(t.current+"-node")) }()
	return func() {
		if err := <-fetched; err != nil {
			fmt.Println("      no profile:", err)
		}
	}
}

// profileThroughout is for a time of unknown length. It writes one file after another, which pprof can merge.
func (t *trial) profileThroughout(ctx context.Context, name string) (stop func()) {
	if t.Profiles == "" || t.servers.profiler == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var fetcher sync.WaitGroup
	fetcher.Go(func() {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=2", t.servers.profiler)
		for part := 1; ctx.Err() == nil; part++ {
			if err := download(context.WithoutCancel(ctx), url, t.profilePath(fmt.Sprint(name, "-node-", part))); err != nil {
				fmt.Println("      no profile:", err)
				return
			}
		}
	})
	return func() {
		cancel()
		fetcher.Wait()
	}
}

func download(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, body, 0o644)
}
