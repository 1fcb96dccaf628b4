package connlimit

// Strangers must not break off a read that a key or a signed link has allowed. But its reader sets its pace, so if none could
// be evicted, one key could lock the port. They are kept for as long as they have no more than half of it between them.

// Sign adds 1 or -1 to the signed reads in progress.
func (s *Slot) Sign(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gone {
		s.signLocked(change)
	}
}

func (s *Slot) signLocked(change int) {
	wasCounted := min(s.signed, 1)
	s.signed += change
	counted := int64(min(s.signed, 1) - wasCounted)
	s.limiter.signedOpen.Add(counted)
	s.limiter.signedHeld.Add(counted * s.held)
}

// isKeptAsSigned reports whether the connection has a signed read, and those are within their share.
func (s *Slot) isKeptAsSigned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.limiter
	return s.signed > 0 && c.signedOpen.Load() <= int64(c.limits.Connections+1)/2 && c.signedHeld.Load() <= c.limits.Bytes/2
}
