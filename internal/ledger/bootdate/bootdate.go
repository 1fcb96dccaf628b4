// Package bootdate carries the voters' date through a restart of the box's process, without the wall clock.
//
// The kernel's uptime runs on while the process is down, and nobody can set it. So it is enough to keep the
// date at which the kernel started. That says nothing once the machine has rebooted, and is never synced.
package bootdate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"time"
)

// precision is how far the file may be from the latest estimate, which varies with how long each date took to arrive.
const precision = time.Second

// Config says where the date is kept, and how the machine tells the time. With any of the first three fields unset, nothing is kept.
type Config struct {
	Path string
	// Boot names this run of the machine's kernel, and Uptime is how long that has lasted.
	Boot   string
	Uptime func() time.Duration
	// IsWallSet, which may be nil, reports whether a hardware clock, a hypervisor or NTP has set the wall clock in this boot.
	IsWallSet func() bool
}

// StoodStill reports whether the wall clock is known to have left out the time that the machine was off.
func (c Config) StoodStill() bool { return c.IsWallSet != nil && !c.IsWallSet() }

// A record is the file's content, before a checksum.
type record struct {
	Boot [sha256.Size]byte
	// BootUnixMs is the voters' date when the kernel started.
	BootUnixMs int64
	// UptimeMs is when this was written. A machine that is put back to a snapshot keeps its Boot, but not its uptime.
	UptimeMs int64
}

func (r record) bytes() []byte { return checked(r) }

// checked is a value and its checksum.
func checked(value any) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, value) // fails only for a type of no fixed size
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// A File is what one process found at its start, and keeps for the next.
type File struct {
	cfg Config
	// found is when the kernel started, according to an earlier process, or zero. saved is the same as last written.
	found, saved                 time.Time
	foundSlowness, savedSlowness time.Duration
}

// Open reads the file. One that is missing, damaged or from another boot says nothing.
func Open(cfg Config) *File {
	f := &File{cfg: cfg}
	if !f.usable() {
		return f
	}
	f.foundSlowness = readSlowness(cfg.slownessPath())
	f.savedSlowness = f.foundSlowness
	data, _ := os.ReadFile(cfg.Path)
	var r record
	_, err := binary.Decode(data, binary.BigEndian, &r)
	intact := err == nil && bytes.Equal(data, r.bytes())
	if intact && r.Boot == sha256.Sum256([]byte(cfg.Boot)) && r.UptimeMs <= cfg.Uptime().Milliseconds() {
		f.found = time.UnixMilli(r.BootUnixMs)
	}
	return f
}

func (f *File) usable() bool { return f.cfg.Path != "" && f.cfg.Boot != "" && f.cfg.Uptime != nil }

// Date is the date that an earlier process kept, carried on to now.
func (f *File) Date() (date time.Time, known bool) {
	if f.found.IsZero() {
		return time.Time{}, false
	}
	return f.found.Add(f.cfg.Uptime()), true
}

// Keep records that this is the date now. It seldom has anything to write. Call it from one goroutine.
func (f *File) Keep(date time.Time) error {
	if !f.usable() {
		return nil
	}
	uptime := f.cfg.Uptime()
	booted := date.Add(-uptime)
	if booted.Sub(f.saved).Abs() < precision {
		return nil
	}
	r := record{Boot: sha256.Sum256([]byte(f.cfg.Boot)), BootUnixMs: booted.UnixMilli(), UptimeMs: uptime.Milliseconds()}
	err := overwrite(f.cfg.Path, r.bytes())
	if err != nil {
		return fmt.Errorf("keep the date for the next start: %w", err)
	}
	f.saved = booted
	return nil
}

// overwrite doesn't truncate, so that a process that is killed meanwhile leaves the old record or the new.
func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
