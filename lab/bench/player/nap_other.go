//go:build !linux

package player

import "time"

type alarm struct{}

func newAlarm() (alarm, error) { return alarm{}, nil }

func (alarm) nap(d time.Duration) { time.Sleep(d) }

func (alarm) Close() error { return nil }
