package box

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/build"
)

// maxVersionsNamed bounds what a check says of one lost file. The next check names the rest, once these have been erased.
const maxVersionsNamed = 10

// copies lists this box's copies of a name, newest first.
func (b *box) copies(name object.Name) (found []overview.Copy) {
	for rec, ok := b.ledger.Newest(name); ok; rec, ok = b.ledger.Before(name, rec.Version) {
		if rec.Deleted {
			continue
		}
		if rec.IsLarge() {
			found = append(found, b.copiesOfParts(rec)...)
			continue
		}
		stored, _ := b.ledger.Lookup(rec.Variant(object.Plain))
		if b.floor.Has(stored) {
			reason := "handed here since the publish, by a repair, a drain or a move toward its readers"
			label, _ := b.floor.Label(stored.Upload)
			if label.Version == 0 {
				reason = "placed here when it was published"
			}
			found = append(found, overview.Copy{Version: rec.Version, Kind: overview.Floor, Bytes: rec.Size, Reason: reason})
		} else if held := b.demandCopy(rec); held.Bytes > 0 {
			found = append(found, held)
		}
	}
	return found
}

// demandCopy adds up the demand copies of all of a version's variants.
func (b *box) demandCopy(rec object.Record) overview.Copy {
	held := overview.Copy{Version: rec.Version, Kind: overview.Demand}
	for _, e := range []object.Encoding{object.Gzip, object.Brotli, object.Plain} {
		if variant, ok := b.ledger.Lookup(rec.Variant(e)); ok {
			if bytes, reason := b.delivery.Engine.Explain(variant); bytes > 0 {
				held.Bytes += bytes
				held.Reason = reason
			}
		}
	}
	return held
}

// holders names the boxes that may have the floor copies of a name's newest version.
func (b *box) holders(_ context.Context, name object.Name) []roster.Box {
	newest, _ := b.ledger.Newest(name)
	if newest.IsLarge() {
		return b.holdersOfParts(newest)
	}
	rec, ok := b.ledger.Lookup(newest.Variant(object.Plain))
	if !ok || rec.Deleted {
		return nil
	}
	return b.ledger.FloorHolders(rec)
}

func (b *box) health() diagnosis.Health {
	ledger := b.ledger.Status()
	floor := b.repairer.Status()
	kept := b.trustedHolder.Status()
	disk := b.budget.Usage()
	minute, hour := b.history.Recent()
	lostFound, _ := b.ledger.Usage(object.LostFound)
	return diagnosis.Health{
		Version:           build.Version(),
		UptimeS:           int64(b.history.Uptime() / time.Second),
		LagMs:             b.liveness.Lag().Milliseconds(),
		Requests:          minute.Requests,
		Errors:            minute.Errors,
		Upstream:          minute.Upstream,
		Corrupt:           hour.Corrupt,
		Ready:             b.readyAt(ledger),
		Fresh:             ledger.Fresh,
		Position:          ledger.Position,
		VoteWithheld:      ledger.WaitingFor != "",
		ClockAheadS:       int64(ledger.ClockError / time.Second),
		ErasuresFrozen:    b.ledger.ErasuresFrozen(),
		Rival:             ledger.Rival,
		HaltedBy:          b.ledger.HaltedBy(),
		DiskBytes:         disk.Limit,
		BelievedBytes:     b.believedBytes(),
		FloorBytes:        disk.Floor,
		DemandBytes:       disk.Demand,
		KeptBytes:         disk.Kept,
		TrashBytes:        kept.TrashBytes,
		KeptRoomBytes:     kept.RoomBytes,
		KeptCapacityBytes: kept.CapacityBytes,
		Unkept:            kept.Unkept,
		Bare:              kept.Bare,
		Distrusted:        kept.Distrusted,
		HTTP3Fault:        b.describeHTTP3Fault(),
		HeldBack:          b.mesh.Stats().HeldBack,
		Undialable:        b.whereabouts.status().Undialable,
		NATRelays:         b.whereabouts.status().NATRelays,
		DiskFault:         b.describeDiskFault(),
		FloorCopies:       floor.Copies,
		Orphans:           floor.Orphans,
		BelowFloor:        floor.BelowFloor + floor.Rotten + floor.Missing + floor.Unreachable,
		Lost:              floor.Lost,
		Unreachable:       floor.Unreachable,

		Certified:        b.ports.certificates.Certified(),
		Host:             b.riderAddress().Host(),
		Upgrade:          b.upgrades.Status(),
		Steered:          b.steered(),
		Floats:           b.floats.Held(),
		NamesOverlap:     b.riders.Overlap(),
		CertificateFault: b.ports.certificates.Fault(),
		RenewalFault:     b.renewer.Fault(),
		FloatFault:       b.floats.Fault(),
		Expected:         b.expected.Share(),
		LostFoundBytes:   lostFound,
	}
}

// believedBytes is the disk that the roster gives this box, or zero if that is all of it.
func (b *box) believedBytes() int64 {
	listed, _ := b.ledger.Roster().Lookup(b.self.Box)
	if listed.Trusted || listed.DiskBytes >= b.self.DiskBytes {
		return 0
	}
	return listed.DiskBytes
}

func (b *box) check(ctx context.Context) (admin.CheckResult, error) {
	found, err := b.repairer.Check(ctx)
	result := admin.CheckResult{
		Copies: found.Copies, Corrupt: len(found.Rotten), BelowFloor: len(found.BelowFloor),
		Unconfirmed: len(found.Unconfirmed), Lost: found.Lost,
	}
	for _, rec := range found.FirstLost {
		rec.Name = rec.Name.Whole()
		for _, v := range b.versionsMadeOf(rec) {
			result.FirstLost = append(result.FirstLost, admin.LostVersion{Name: rec.Name, Version: v, Compressed: rec.Upload.IsEncoded()})
		}
	}
	return result, err
}

// versionsMadeOf gives the numbers by which a record's bytes can be erased. A deployed file, a part or a compressed
// variant, has a number of its own, but goes only with the last of its name's versions that refers to it.
func (b *box) versionsMadeOf(stored object.Record) (versions []object.Version) {
	rec, ok := b.ledger.Newest(stored.Name)
	for stored.Staged && ok && rec.Version > stored.Version && len(versions) < maxVersionsNamed {
		if rec.RefersTo(stored.Version) {
			versions = append(versions, rec.Version)
		}
		rec, ok = b.ledger.Before(stored.Name, rec.Version)
	}
	if len(versions) == 0 {
		return []object.Version{stored.Version}
	}
	return versions
}
