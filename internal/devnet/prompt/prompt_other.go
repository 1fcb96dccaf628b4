//go:build !linux

package prompt

func hasten([]int, Urgency) {}

func relax([]int) {}

// Background does nothing here.
func Background() {}
