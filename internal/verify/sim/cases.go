package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/verify/check"
)

// A Case is a hard situation that only the simulator can see. The checker
// counts those that show in the history.
type Case string

const (
	elected                Case = "elections won"
	deposedProbed          Case = "former leaders that refused a read just after an election"
	inspected              Case = "owners listed just after an election or a swing of the clocks"
	trapSprung             Case = "faults that waited for a turning point"
	snapshotInstalled      Case = "snapshots installed"
	largeSnapshotInstalled Case = "snapshots of several parts installed"
	digestsMatched         Case = "replicas whose state hash matched a peer's"
	writesDropped          Case = "deaths that dropped unsynced writes"
	forgetfulCaughtUp      Case = "old or empty disks that caught up"
	absenteeSpared         Case = "rejoins without one member's answer"
	stoppedByDisk          Case = "nodes stopped by a failed disk"
	stoppedAsLost          Case = "nodes stopped as lost"
	stoppedBelowFloor      Case = "nodes stopped below the store floor"
	readStalled            Case = "reads stalled inside a node"
	replyHeld              Case = "replies held by a paused client"
	replyDawdled           Case = "replies handed on as their validity ran out"
	replyLapsed            Case = "replies that lapsed and were read again"
	raiseWithdrawn         Case = "raises withdrawn"
	storeFloorRaised       Case = "store floors raised"
)

// required lists the cases that a good range of seeds meets.
func required() []Case {
	cases := []Case{
		elected, deposedProbed, inspected, trapSprung, snapshotInstalled, largeSnapshotInstalled, installResumed, digestsMatched, writesDropped,
		forgetfulCaughtUp, absenteeSpared, falseHangUp, stoppedByDisk, stoppedAsLost, stoppedBelowFloor, readStalled, replyHeld, replyDawdled, replyLapsed,
		nodeJoined, nodeRemoved, leaderZoneSet, certificatesBarred, barRefused, shardMoved, controlMoved, zonesJudged, moveOfDead, deadReplaced, replicaDeleted, replicaReturned,
		shardSplit, splitInRekey, splitBesideLaggard, splitReplayed, splitFollowed, parentProbed,
		purgeSearched, patternsSearched, purgeHeldUp, receiptForged, feedMetSplit, proofVerified,
		lateCopySent, floodQueued, eraseFollowedElection,
		adriftClient, raiseWithdrawn, storeFloorRaised, upgradedOffline, "re-keys committed", "re-keys rolled_back",
		reuseRefused, strangerRefused, strangerCollided, handOverRefused, handedOver,
		"leases released in a drain", "leases lapsed in a drain", "leases evicted in a drain",
	}
	cases = slices.Concat(cases, commandCases, tierCases, harshCases, incrementCases, plotCases(), repairCases)
	for _, f := range faults {
		cases = append(cases, f.name)
	}
	return append(cases, backupCases...)
}

func (w *world) count(c Case) { w.cases[c]++ }

// A Tally is what some seeds have tested. The zero Tally is empty.
type Tally struct {
	Report check.Report
	Cases  map[Case]int
}

// Add sums another tally into t.
func (t *Tally) Add(other *Tally) {
	if t.Report.Add(&other.Report); t.Cases == nil {
		t.Cases = map[Case]int{}
	}
	for c, n := range other.Cases {
		t.Cases[c] += n
	}
}

// Err names each violation, and each promise and hard case that was never met.
func (t *Tally) Err() error {
	all := []error{t.Report.Err(slices.Concat(check.Cases, check.TransferCases, check.ConversationCases, check.ClosingCases, check.FeedCases, check.MendingCases, check.NameCases)...)}
	for _, c := range required() {
		if t.Cases[c] == 0 {
			all = append(all, fmt.Errorf("there was no case of: %s", c))
		}
	}
	return errors.Join(all...)
}

func (t *Tally) String() string {
	var lines []string
	for _, c := range slices.Sorted(maps.Keys(t.Cases)) {
		lines = append(lines, fmt.Sprintf("%9d %s", t.Cases[c], c))
	}
	counts := t.Report
	counts.Violations = nil
	return counts.String() + "\n" + strings.Join(lines, "\n")
}
