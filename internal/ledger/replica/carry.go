package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/sys/blocking"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The log and the progress file are synced side by side, so a power cut may keep only the progress.
// A position alone would then make a sound disk look old. So the progress file carries the run
// itself, and the next start gives that to the log.
//
// Two slots follow the progress record, and take turns: a torn write leaves the last run whole.
// The record is moved on after both syncs, and reaches the disk with the next run.

const (
	// recordBytes is the sector that has the progress record.
	recordBytes = 512
	// slotBytes holds about 50 publishes. A longer run is a batch or a catch-up, which can wait for
	// two syncs in turn, and is not worth writing twice.
	slotBytes = 8<<10 - recordBytes
	slotCount = 2
	// A slot begins with the length of its content, and a checksum.
	slotHeaderBytes = 4 + crc32.Size
)

// A carriedRun is a slot's content.
type carriedRun struct {
	_       struct{} `cbor:",toarray"`
	Origin  uint64
	Entries []chain.Entry
	Head    chain.Mark
	Seal    chain.Seal
}

func slotOffset(slot int) int { return recordBytes + slot*slotBytes }

// encodeSlot gives nil for a run that doesn't fit.
func encodeSlot(origin uint64, run chain.Run) []byte {
	if run.PlainBytes() > slotBytes {
		return nil
	}
	content := wire.Encode(carriedRun{Origin: origin, Entries: run.Entries, Head: run.Head, Seal: run.Seal})
	if slotHeaderBytes+len(content) > slotBytes {
		return nil
	}
	slot := binary.BigEndian.AppendUint32(nil, uint32(len(content)))
	slot = binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(content))
	return append(slot, content...)
}

// furthestCarried finds the last whole run of a ledger in a progress file. It is zero if there is none.
func furthestCarried(file []byte, origin uint64) (furthest chain.Run) {
	for i := range slotCount {
		slot := file[min(slotOffset(i), len(file)):]
		if len(slot) < slotHeaderBytes {
			continue
		}
		content := slot[slotHeaderBytes:]
		content = content[:min(int64(binary.BigEndian.Uint32(slot)), int64(len(content)))]
		if crc32.ChecksumIEEE(content) != binary.BigEndian.Uint32(slot[slotHeaderBytes-crc32.Size:]) {
			continue
		}
		c, err := wire.DecodeOwn[carriedRun](content)
		if err == nil && c.Origin == origin && c.Head.Position > furthest.Head.Position {
			furthest = chain.Run{Entries: c.Entries, Head: c.Head, Seal: c.Seal}
		}
	}
	return furthest
}

// recordBeside calls write, which syncs a run to the log, and returns its error. It records the run
// durably meanwhile if it can, and reports whether it has.
func (f *progressFile) recordBeside(origin uint64, run chain.Run, write func(chain.Run) error) (isRecorded bool, _ error) {
	f.mu.Lock()
	mayCarry := f.mayCarry && origin != 0 && origin == f.record.Origin
	offset := int64(slotOffset(f.nextSlot))
	f.mu.Unlock()
	slot := encodeSlot(origin, run)
	if !mayCarry || slot == nil {
		return false, write(run)
	}
	carried := make(chan error, 1)
	go func() { carried <- f.syncAt(slot, offset) }()
	err := write(run)
	carryErr := <-carried
	if err != nil {
		// A start on a disk that is still full could not take the run, and would pass for an old one.
		_ = f.syncAt(make([]byte, slotHeaderBytes), offset)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mayCarry = errors.Join(err, carryErr) == nil
	if f.mayCarry {
		f.nextSlot = (f.nextSlot + 1) % slotCount
		f.mayCarry = f.writeRecordLocked(origin, run.Head.Position) == nil
	}
	return f.mayCarry, err
}

func (f *progressFile) syncAt(data []byte, offset int64) error {
	if err := f.writeAt(data, offset); err != nil {
		return err
	}
	return blocking.SyncData(f.file)
}

// finishCarried gives the log a run that a crash left only in the progress file. A log that is
// short of the record too has been put back, and is left to be known for an old one.
func (r *Replica) finishCarried() {
	if r.Position() >= r.progress.recordedAtStart {
		_ = r.Extend(r.progress.carriedAtStart) // a failure is a miss, and is tried again
	}
}
