//go:build !linux

package player

import (
	"context"
	"time"
)

func nap(d time.Duration) { time.Sleep(d) }

func keepPrompt(context.Context) {}
