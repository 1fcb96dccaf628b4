package catalog

// replaceHolders carries out a trusted box's own namings, which need no holder's signature. It asks for them when it has a
// version's bytes, and has found that named holders can't show them.
func (s *step) replaceHolders(c Command) Result {
	for _, n := range c.Namings {
		s.rename(n, c)
	}
	return Result{}
}
