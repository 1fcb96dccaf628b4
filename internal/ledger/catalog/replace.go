package catalog

// replaceHolders carries out a trusted box's own namings, which need no holder's signature. It asks for them when it has a
// version's bytes, and has found that named holders can't show them.
func (s *step) replaceHolders(c Command) Result {
	for _, n := range c.Namings {
		s.rename(n, c)
	}
	return Result{}
}

// markReleasesByRule has the changes from first on say that a bucket's rule or expiry made them.
func (s *step) markReleasesByRule(first int) {
	for i := first; i < len(s.changes); i++ {
		s.changes[i].ByRule = s.changes[i].Released
	}
}
