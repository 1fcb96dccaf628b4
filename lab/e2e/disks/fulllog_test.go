package disks

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/lab/harness"
)

// growLog appends so many megabytes to a voter's log, and has it trimmed as they are saved. crowd is called before each run.
func growLog(t *testing.T, disk *harness.FileSystem, spareBytes int64, megabytes int, crowd func()) {
	const runsPerMegabyte = 8
	log, err := chain.OpenLog(disk.Path("ledger/log"), chain.Mark{}, func(chain.Run) {})
	harness.Must(t, err)
	defer log.Close()
	log.Reserve()
	log.Spare.Want(spareBytes)
	log.Spare.Take(spareBytes)
	var head chain.Mark
	for i := range megabytes * runsPerMegabyte {
		entry := chain.Entry{Position: head.Position + 1, Term: 1, Command: harness.Noise("entry", (1<<20)/runsPerMegabyte)}
		head = head.Then(entry)
		err := log.Append(chain.Run{Entries: []chain.Entry{entry}, Head: head})
		if err != nil {
			t.Fatalf("after %d MB: %v", i/runsPerMegabyte, err)
		}
		harness.Must(t, log.Trim(head.Position))
		crowd()
	}
}

func TestAVotersLogGoesOnThoughAnotherProgramHasTakenEveryInode(t *testing.T) {
	t.Parallel()
	disk := harness.Mount(t, 16)
	growLog(t, disk, 0, 5, disk.TakeInodes)
}

func TestAVotersLogTakesManyTimesItsSpareRoomThoughAnotherProgramKeepsFillingTheDisk(t *testing.T) {
	t.Parallel()
	disk := harness.Mount(t, 16)
	growLog(t, disk, 6<<20, 30, disk.Fill)
}
