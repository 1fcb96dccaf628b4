package sim

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// sickenDisk has one box's floor files give an error of some kind, or its file system go read-only, or both.
func (s *sim) sickenDisk(random *rand.Rand) {
	const euclean = syscall.Errno(117)
	kind := pick(random, []syscall.Errno{syscall.EIO, euclean, syscall.EBADMSG, syscall.ELOOP, syscall.EACCES, syscall.EISDIR, syscall.ESTALE})
	b := s.victim(random)
	length := upTo(random, 30*time.Second)
	which := random.IntN(3)
	s.locked(func() {
		if which != 0 && s.noteDamage(b) {
			s.fault("floor files that give errors", b.Box, 0)
			b.disk.Spoil("floor/", kind)
		}
		if which != 1 && !b.dead {
			s.fault("read-only disks", b.Box, length)
			b.disk.RefuseChanges(syscall.EROFS)
			b.fullUntil = later(b.fullUntil, time.Now().Add(length)) // which is what fails the ledger's writes
		}
	})
}
