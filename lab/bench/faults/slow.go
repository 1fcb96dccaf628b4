package faults

import (
	"errors"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/slowdown"
	"harborline.example/tidewater/lab/bench/workload"
)

// slow applies a slowdown in place of any of its kind. One of a disk or processor does nothing to a box that is killed or paused.
func (in *Injector) slow(l *lane, e workload.Event) error {
	box := l.box.Name
	by, err := e.Slowdown()
	err = errors.Join(err, l.endSlowdown(e.Op))
	pids := in.System.PIDsOf(box)
	switch {
	case err != nil:
		return err
	case e.Op == workload.SlowLink:
		return in.System.Links().SetCable(box, links.Cable{Delay: by.Delay, Loss: by.Percent / 100})
	case len(pids) == 0 || l.isPaused:
	case e.Op == workload.SlowCPU:
		l.slowdowns[e.Op] = slowdown.CPU(by.Percent, func() error { return in.System.Pause(box) }, func() error { return in.System.Resume(box) })
	default:
		l.slowdowns[e.Op], err = slowdown.Disk(by.Delay, pids...)
	}
	return err
}

func (l *lane) endSlowdown(op workload.Op) error {
	end := l.slowdowns[op]
	delete(l.slowdowns, op)
	if end == nil {
		return nil
	}
	return end()
}

// freeProcess ends the slowdowns that act on the box's process.
func (l *lane) freeProcess() error {
	return errors.Join(l.endSlowdown(workload.SlowCPU), l.endSlowdown(workload.SlowDisk))
}
