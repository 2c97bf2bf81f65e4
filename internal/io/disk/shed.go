package disk

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A start reads the whole commit log, so it keeps few files. The live entries of older ones move
// into Pebble, and those files then wait for its next flush, but no more than maxWaitingFiles of them.
//
// The log of tails is as long as write-back's round, and would otherwise take every row
// into Pebble a second time. So up to maxKeptFiles are kept for it, and likewise for the logs of groups
// that are busy, or in which a replica lags. A few entries of idle groups are cheaper to copy.
//
// In a flood of writes even those would all be copied, just before they die. So young files count
// only towards maxYoungFiles.
//
// A file can go only once its entries have been copied, so the log shrinks as the disk fills.
const (
	keptFiles       = 4
	maxKeptFiles    = 16
	maxYoungFiles   = 40
	maxWaitingFiles = 2
	youngFor        = 40 * time.Second // as long as a group keeps an entry that all its replicas have
	worthKeepingAt  = 32               // a file of which one part in so many is live
	freePerLogged   = 4                // bytes of free space, for each that the log keeps
	// Past this many, shedding has fallen behind, and writes wait for it.
	maxFiles = maxYoungFiles + 8
)

// ShedLog deletes every file of the commit log that has been written to, once
// Pebble's tables hold all that is live in them.
func (s *Store) ShedLog() error {
	return s.await(func() error { return cmp.Or(s.log.syncAndCut(1), s.shed(func([]logFile) int { return 1 }, 0)) })
}

func (s *Store) shedOldFiles() error {
	return s.await(func() error {
		affordable := s.filesAffordable()
		waiting := min(maxWaitingFiles, affordable/4)
		return s.shed(func(files []logFile) int { return min(s.filesToKeep(files), affordable-waiting) }, waiting)
	})
}

// filesAffordable counts the newest, which is always kept.
func (s *Store) filesAffordable() int {
	return int(min(max(s.Free()/freePerLogged/uint64(s.log.fileBytes), 1), maxFiles))
}

func (s *Store) filesToKeep(files []logFile) int {
	most := maxKeptFiles
	for most < min(len(files), maxYoungFiles) && time.Since(files[len(files)-most].listedAt) < youngFor {
		most++
	}
	oldest, found := s.entries.firstOf(layout.TailLog)
	kept := keptFiles
	for found && kept < min(len(files), most) && files[len(files)-kept].start >= oldest {
		kept++
	}
	for i := max(len(files)-most, 0); i < len(files)-kept; i++ {
		if s.entries.bytesBetween(files[i].start, files[i+1].start) > int(s.log.fileBytes/worthKeepingAt) {
			return len(files) - i
		}
	}
	return kept
}

func (s *Store) shed(keep func([]logFile) int, maxWaiting int) error {
	s.shedding.Lock()
	defer s.shedding.Unlock()
	if err := s.removeShed(); err != nil {
		return err
	}
	files := s.log.listed()
	kept := keep(files)
	for i := range len(files) - kept {
		if files[i].start >= s.pending.mark.first {
			if err := s.empty(files[i+1].start); err != nil {
				return err
			}
		}
	}
	if len(files)-kept <= maxWaiting {
		return nil
	}
	return cmp.Or(s.db.Flush(), s.removeShed(), syncDir(s.log.fs, s.log.dir))
}

// removeShed deletes the files that no recovery will need.
func (s *Store) removeShed() error {
	m, err := s.flushedMark()
	return cmp.Or(err, s.log.removeBefore(m.first))
}

// empty gives Pebble all that is live in the oldest file that is still needed. That is mostly a
// few entries of idle groups, so it reads only the stretches in which they lie.
func (s *Store) empty(end position) error {
	s.awaitCommit()
	s.drain() // or a delete that is older than an entry could follow it into Pebble
	var near stretch
	for refs := s.entries.before(end); len(refs) > 0; refs = refs[len(near.refs):] {
		if err := near.read(&s.log, refs); err != nil {
			return err
		}
		s.moveEntries(&near)
	}
	s.pending.handing.Lock()
	defer s.pending.handing.Unlock()
	s.pending.mark.first = end
	s.hand(s.db.NewBatch())
	return s.Err()
}

// awaitCommit lets the commit under way end. Its bytes may lie in a file that has been cut, though nothing knows of its writes yet.
func (s *Store) awaitCommit() {
	s.pending.mu.Lock()
	defer s.pending.mu.Unlock()
}

// moveEntries moves those of a stretch that are still live. Should one be deleted
// meanwhile, that write reaches Pebble after this one.
func (s *Store) moveEntries(near *stretch) {
	s.pending.handing.Lock()
	defer s.pending.handing.Unlock()
	b := s.newBatch(len(near.data))
	for _, ref := range near.refs {
		if now, _ := s.entries.find(ref.key[:]); now == ref {
			value := near.entry(ref)
			s.blow(cmp.Or(ref.check(value), b.Set(ref.key[:], value, nil)))
		}
	}
	s.hand(b)
	s.entries.forget(near.refs)
}
