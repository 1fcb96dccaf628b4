package ledger

import "harborline.example/tidewater/internal/roster"

// letterPrefix keeps a signature on a letter from being good for anything else.
const letterPrefix = "tidewater letter\x00"

// SignLetter signs a message with this box's own key, so that other boxes may carry it.
func (l *Ledger) SignLetter(text []byte) []byte {
	return l.config.Signer.SignAsBox(append([]byte(letterPrefix), text...))
}

// IsLetterFrom reports whether a box is in the roster, and signed a letter.
func (l *Ledger) IsLetterFrom(box roster.Box, text, signature []byte) bool {
	member, isEnrolled := l.Roster().Lookup(box)
	return isEnrolled && l.config.Signer.VerifyBox(member, append([]byte(letterPrefix), text...), signature)
}
