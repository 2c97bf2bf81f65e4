package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/verify/check"
)

// A bug is a mistake that someone could make, and the promise that it breaks.
type bug struct {
	name    string
	promise check.Promise
	mistake string
	// Most mistakes are one edit. Where a second mechanism would cover for the
	// first, the bug takes that away too.
	edits []edit

	// The checker must find the promise broken, unless one of these is set.
	sign sign // a check of the simulator's own, which may end the run first
	test test // for a bug that no simulated run can show

	seeds uint64 // is added to each, for a bug that needs the faults of a later range, or that no early seed shows
}

// An edit replaces text that occurs exactly once in a file under internal/.
type edit struct{ file, old, new string }

// A sign is a part of the message with which the simulator ends a run.
type sign struct{ name, message string }

var (
	twoLeaders = sign{"a former leader served", "had won term"}
	diverged   = sign{"replicas differ", "state differs"}
	lostLog    = sign{"Raft found a log cut short", "Was the raft log corrupted, truncated, or lost?"}
	stuck      = sign{"no progress", "no progress"}
	earlyErase = sign{"an erase overtook a reply", "confirmed an erase"}
)

// A test is an ordinary one, in a package under internal/.
type test struct{ pkg, name string }

var bugs = slices.Concat(
	savedBugs, absenteeBugs, sidelineBugs, startBugs, admissionBugs, snapshotBugs, generationBugs, diskBugs, goneBugs, recallBugs, linearizableBugs, failoverBugs, sleeperBugs, fencedBugs, rollbackBugs, splitBugs,
	backupBugs, vaultBugs, incrementBugs, moveBugs, swapBugs, livenessBugs, purgeBugs, derivedBugs, accessBugs, readBugs, limitBugs,
	selectionBugs, refusalBugs, certificateBugs, shareBugs, packageBugs, pagingBugs, langGraphBugs, steadyEntryBugs, closingBugs, feedBugs, threadBugs, effectBugs,
	thriftBugs, progressBugs, inspectionBugs, bequestBugs, nodeGateBugs, controlBugs, batchBugs, confirmationBugs, callingBugs, loopBugs,
	gatewayBugs, doorBugs, nameBugs, sealBugs, importBugs, packedBugs, draftBugs,
	growthBugs, windowBugs, outageBugs, roundBugs, copyBugs, restoreBugs, questionBugs, repairBugs, escortBugs,
)

func named(name string) (*bug, error) {
	if i := slices.IndexFunc(bugs, func(b bug) bool { return b.name == name }); i >= 0 {
		return &bugs[i], nil
	}
	return nil, fmt.Errorf("there is no bug %q; see: go run ./internal/verify/planted list", name)
}

// mutate returns the edited text of each file, by its path.
func (b *bug) mutate(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, "internal", e.file)
		if _, ok := files[path]; !ok {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once; make the bug fit the code again", e.file, e.old, n)
		}
		files[path] = strings.Replace(files[path], e.old, e.new, 1)
	}
	return files, nil
}

// overlay writes the edited files into dir, and returns the flag that has the go
// command use them.
func (b *bug) overlay(root, dir string) (flag string, err error) {
	files, err := b.mutate(root)
	if err != nil {
		return "", err
	}
	return writeOverlay(files, dir)
}

func writeOverlay(files map[string]string, dir string) (flag string, err error) {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, index, 0o600)
}
