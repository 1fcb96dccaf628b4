package engine

// mayGuess reports whether this box may bring in bytes that no reader has asked for. A metered site may not.
func (e *Engine) mayGuess() bool { return !e.Catalog.Roster().Venue(e.self.Site).Metered }
