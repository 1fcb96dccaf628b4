package peer

import (
	"context"
	"fmt"
)

// ErrNotTried is what a guess gets when it would need a dial, and its site is already being dialled for another. It says nothing of the box.
var ErrNotTried = fmt.Errorf("%w: it is not worth a dial just now", ErrUnreachable)

type guessKey struct{}

// Guessing marks the calls made under a context as guesses: questions to boxes that only might know of a copy.
// A guess takes any warm way, like another call, but in a large network it may fail with ErrNotTried.
func Guessing(ctx context.Context) context.Context { return context.WithValue(ctx, guessKey{}, true) }

// IsGuess reports whether ctx comes from Guessing.
func IsGuess(ctx context.Context) bool { return ctx.Value(guessKey{}) != nil }
