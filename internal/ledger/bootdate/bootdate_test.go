package bootdate

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A machine has been up for an hour when a process keeps the date, which is noon.
type machine struct {
	Config
	uptime time.Duration
	noon   time.Time
}

func newMachine(t *testing.T) *machine {
	m := &machine{uptime: time.Hour, noon: time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)}
	m.Config = Config{Path: filepath.Join(t.TempDir(), "date"), Boot: "first", Uptime: func() time.Duration { return m.uptime }}
	first := Open(m.Config)
	for _, date := range []time.Time{m.noon.AddDate(1, 0, 0), m.noon} { // the voters' clocks are put right
		err := first.Keep(date)
		if err != nil {
			t.Fatal(err)
		}
	}
	return m
}

func TestTheDateRunsOnWhileTheProcessIsDown(t *testing.T) {
	m := newMachine(t)
	m.uptime += 48 * time.Hour
	second := Open(m.Config)
	m.uptime += time.Minute
	date, known := second.Date()
	if want := m.noon.Add(48*time.Hour + time.Minute); !known || !date.Equal(want) {
		t.Errorf("the date is %v (known: %v), want %v", date, known, want)
	}
}

func TestNoDateIsKnownWhenTheTimeSinceCannotBeTold(t *testing.T) {
	for name, mishap := range map[string]func(*machine){
		"after a reboot":            func(m *machine) { m.Boot = "second" },
		"when boots have no name":   func(m *machine) { m.Boot = "" },
		"when the uptime went back": func(m *machine) { m.uptime -= time.Minute },
		"when the file is gone":     func(m *machine) { os.Remove(m.Path) },
		"when the file has rotted": func(m *machine) {
			data, _ := os.ReadFile(m.Path)
			data[sha256.Size+4] ^= 1 // in the date
			os.WriteFile(m.Path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			mishap(m)
			if date, known := Open(m.Config).Date(); known {
				t.Errorf("the date is taken to be %v", date)
			}
		})
	}
}
