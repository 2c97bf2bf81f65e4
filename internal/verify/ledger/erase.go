package ledger

// An erasure lasts from an erase's first send to its acknowledgement.
type erasure struct{ sent, acknowledged Moment }

// BeginErase notes that the erase of a known record is about to be sent, and returns
// the function that notes its acknowledgement.
func (l *Ledger) BeginErase(id ID, sent Moment) (acknowledge func(Moment)) {
	r := l.find(id)
	r.erase.sent = min(r.erase.sent, sent)
	return func(at Moment) {
		r := l.find(id)
		r.erase.acknowledged = min(r.erase.acknowledged, at)
	}
}

// BeginWipe is BeginErase for all of the ledger's records.
func (l *Ledger) BeginWipe(sent Moment) (acknowledge func(Moment)) {
	wipe := len(l.wipes)
	l.wipes = append(l.wipes, erasure{sent, Never})
	return func(at Moment) { l.wipes[wipe].acknowledged = at }
}

// erasedAt returns when an erase that surely covered the record was acknowledged.
func (l *Ledger) erasedAt(r *record) Moment {
	at := r.erase.acknowledged
	for _, wipe := range l.wipes {
		if r.knownAt < wipe.sent {
			at = min(at, wipe.acknowledged)
		}
	}
	return at
}

// Erased counts the records that an acknowledged erase has surely covered.
func (l *Ledger) Erased() (count int) {
	for i := range l.records {
		if l.erasedAt(&l.records[i]) != Never {
			count++
		}
	}
	return count
}

// Pick returns a known record, dead or alive: the newest for an even number, and otherwise any.
func (l *Ledger) Pick(random uint64) ID {
	if random%2 == 0 {
		return l.records[len(l.records)-1].ID
	}
	return l.records[random/2%uint64(len(l.records))].ID
}
