package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Each server of a shape with a memory limit runs in a control group of its own,
// which counts the kernel's cache of its files too.

// ownCgroup returns this process's group in the first version of that interface.
// The second allows no group to have both processes and limited children.
func ownCgroup() (string, error) {
	groups, err := os.ReadFile("/proc/self/cgroup")
	if found := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(groups); found != nil {
		return filepath.Join("/sys/fs/cgroup/memory", string(found[1])), nil
	}
	return "", errors.Join(err, errors.New("to limit memory, give --cgroup an empty control group whose children have the memory controller"))
}

// confined returns a command line that runs in a new group, if memory is to be limited.
func (s *servers) confined(name string, argv []string) (_ []string, err error) {
	if s.memoryMB == 0 {
		return argv, nil
	}
	if s.cgroup == "" {
		if s.cgroup, err = ownCgroup(); err != nil {
			return nil, err
		}
	}
	group, err := os.MkdirTemp(s.cgroup, "compare-"+name+"-")
	if err != nil {
		return nil, err
	}
	s.groups = append(s.groups, group)
	members := filepath.Join(group, "cgroup.procs")
	if s.user != nil {
		err = errors.Join(os.Chmod(group, 0o755), os.Chown(members, int(s.user.Uid), int(s.user.Gid)))
	}
	return append([]string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, members}, argv...), err
}

// limitMemory follows the load, which would otherwise take many times as long.
func (s *servers) limitMemory(ctx context.Context) error {
	for _, group := range s.groups {
		unix.Sync()
		limit := filepath.Join(group, "memory.max")
		if _, err := os.Stat(limit); err != nil {
			limit = filepath.Join(group, "memory.limit_in_bytes")
		}
		// It is refused while the processes that served the load are still ending.
		if err := s.await(ctx, func(context.Context) error { return os.WriteFile(limit, []byte(strconv.Itoa(s.memoryMB<<20)), 0) }); err != nil {
			return fmt.Errorf("a server does not fit in %d MiB: %w", s.memoryMB, err)
		}
	}
	return nil
}

func killedForMemory(group string) bool {
	events, err := os.ReadFile(filepath.Join(group, "memory.events"))
	if err != nil {
		events, _ = os.ReadFile(filepath.Join(group, "memory.oom_control"))
	}
	return regexp.MustCompile(`(?m)^oom_kill [1-9]`).Match(events)
}

func (s *servers) removeGroups() {
	for _, group := range s.groups {
		for try := 0; try < 100 && os.Remove(group) != nil; try++ { // until its last process has gone
			time.Sleep(20 * time.Millisecond)
		}
	}
}
