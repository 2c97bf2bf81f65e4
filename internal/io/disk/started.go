package disk

// A startedSync is a frame that the kernel is writing, and that no goroutine waits for.
// Whoever next holds the log's syncing lock finishes it.
type startedSync struct {
	frame []byte
	end   position
	done  func(error) // nil if there is none
}

// StartSync is Sync without the wait, and calls done, which must not block, from any
// goroutine. As a rule it wakes none, and done comes from a later PollSync.
// Only one may be under way, and the two methods must not overlap.
func (s *Store) StartSync(done func(error)) {
	if !s.log.start(done) {
		go func() { done(s.log.sync()) }()
	}
}

// PollSync ends a sync that was started, if the disk is through with it. It never blocks.
func (s *Store) PollSync() {
	l := &s.log
	if !l.syncing.TryLock() {
		return // its holder has done so, or is about to
	}
	if l.started.done != nil && l.direct.hasEnded(false) {
		if taken, _ := l.direct.outcome(); !taken {
			go func() {
				defer l.syncing.Unlock()
				l.finishStarted()
			}()
			return
		}
		l.finishStarted()
	}
	l.syncing.Unlock()
}

// SyncSignal returns a descriptor that gets more to read whenever PollSync has work. It
// need not be read. If there is none, PollSync never has.
func (s *Store) SyncSignal() (fd int, ok bool) { return s.log.direct.signal() }

// start reports false if the sync needs more than a direct write.
func (l *commitLog) start(done func(error)) bool {
	if !l.syncing.TryLock() {
		return false
	}
	defer l.syncing.Unlock()
	l.mu.Lock()
	size := len(l.frame)
	if size == 0 || l.fuse.Err() != nil || !l.tail.takesDirectly(size) || l.next+position(size)-l.tail.start >= l.fileBytes {
		l.mu.Unlock()
		return false
	}
	frame, at, end := l.takeFrame()
	l.mu.Unlock()
	seal(frame, at)
	l.started = startedSync{frame, end, done}
	if !l.tail.submit(frame) {
		go func() { _ = l.sync() }() // no signal will come
	}
	return true
}

func (l *commitLog) finishStarted() {
	s := l.started
	if s.done == nil {
		return
	}
	l.started = startedSync{}
	err := l.tail.finish(s.frame)
	if err == nil {
		l.written.Store(uint64(s.end))
	}
	s.done(err)
}
