package box

import (
	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/large"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/sys/lap"
)

// wireCopies opens the disk, and the read path and custody that stand on it.
func (b *box) wireCopies() (err error) {
	b.volume, err = store.OpenDir(b.cfg.DataDir)
	if err != nil {
		return err
	}
	b.closers = append(b.closers, b.volume)
	b.liveness.Disk.Test = b.diskDelay
	disk := store.Watch(b.volume)
	b.budget = store.NewBlockBudget(b.cfg.DiskBytes, store.BlockBytes)
	b.add("disk", b.watchDisk)
	copies, err := core.Assemble(core.Config{
		Net:       b.mesh,
		Ledger:    b.ledger,
		Liveness:  &b.liveness,
		Disk:      disk,
		Notes:     disk,
		Budget:    b.budget,
		IdleAfter: b.cfg.IdleAfter,
		Log:       b.log,
	}, b.add)
	if err != nil {
		return err
	}
	b.floor = copies.Floor
	b.closers = append(b.closers, b.floor)
	b.delivery = copies.Delivery
	round, err := lap.New()
	if err != nil {
		return err
	}
	b.closers = append(b.closers, round)
	b.delivery.Reader.Gate.AwaitRound = round.Pass
	b.trustedHolder = copies.TrustedHolder
	b.publisher = copies.Publisher
	b.census = copies.Census
	b.versionCensus = large.Census{Lookup: b.ledger.Lookup, Files: copies.Census, TrustedHolders: copies.TrustedHolder}
	b.repairer = copies.Repairer
	b.drainer = copies.Drainer
	b.expected = copies.Expected
	b.fitBudget()
	return nil
}
