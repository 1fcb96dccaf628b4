package ledger

import "harborline.example/tidewater/internal/roster"

// letterPrefix keeps a signature on a letter from being good for anything else.
const letterPrefix = "tidewater letter\x00"

// SignLetter signs a message with this box's own key, so that other boxes may carry it.
func (e *Evidence) SignLetter(text []byte) []byte {
	return e.config.Signer.SignAsBox(append([]byte(letterPrefix), text...))
}

// IsLetterFrom reports whether a box is in the roster, and signed a letter.
func (e *Evidence) IsLetterFrom(box roster.Box, text, signature []byte) bool {
	member, isEnrolled := e.view.Roster().Lookup(box)
	return isEnrolled && e.config.Signer.VerifyBox(member, append([]byte(letterPrefix), text...), signature)
}
