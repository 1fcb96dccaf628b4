package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// publishSoon publishes as soon as there is a leader.
func publishSoon(t *testing.T, b *harness.Box, name string) (o harness.Object) {
	t.Helper()
	harness.Within(t, 2*electedIn, "publishing "+name, func() error {
		answer := b.Put(name, []byte(name))
		o = answer.Published(name, []byte(name))
		return answer.Has(http.StatusCreated)
	})
	return o
}

// Three voters save a record. Two of them die, and the third, the leader, comes back on a disk from
// before. It and the two that never heard are a majority, and must not carry on without the record.
func TestALeaderOnAnOldDiskCannotUndoAPublish(t *testing.T) {
	t.Parallel()
	t.Run("it can tell", func(t *testing.T) { returnOnAnOldDisk(t, false) })
	t.Run("its record of its progress is lost too", func(t *testing.T) { returnOnAnOldDisk(t, true) })
}

func returnOnAnOldDisk(t *testing.T, unawares bool) {
	t.Parallel()
	n := harness.Start(t, 5, 1)
	voters := fiveVoters(t, n)
	leader := voters[0]
	witnesses := voters[1:3]
	ignorant := voters[3:]
	backup := filepath.Join(t.TempDir(), "backup")
	leader.Pause()
	harness.Must(t, os.CopyFS(backup, os.DirFS(leader.DataDir)))
	leader.Resume()

	n.Cut(ignorant[0].Site, ignorant[1].Site)
	precious := publishSoon(t, leader, "kept/precious")
	for _, b := range n.Boxes {
		b.Kill() // all of them, so that the relay holds nothing back for the ignorant
	}
	leader.Wipe()
	harness.Must(t, os.CopyFS(leader.DataDir, os.DirFS(backup)))
	if unawares {
		harness.Must(t, os.Remove(filepath.Join(leader.Credentials(), "progress")))
	}
	n.Heal()
	for _, b := range without(n.Boxes, witnesses...) {
		b.Start()
	}
	for _, b := range ignorant {
		b.AwaitReady()
	}
	if unawares {
		leader.AwaitReady()
	}
	for _, b := range []*harness.Box{leader, leader, ignorant[0]} {
		harness.Must(t, b.Put("kept/usurper", []byte("no")).Refuses(http.StatusServiceUnavailable))
	}

	witnesses[0].Start()
	next := publishSoon(t, leader, "kept/next")
	if next.Version <= precious.Version {
		t.Fatalf("version %d came after %d", next.Version, precious.Version)
	}
	harness.AwaitVisible(t, n.Live(), precious, time.Now())
}

func TestAnOperatorRecoversFromTheLossOfMostVoters(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 2)
	voters := fiveVoters(t, n)
	lost := voters[:3]
	survivor := voters[3]
	var kept []harness.Object
	for i := 0; len(kept) < 3; i++ {
		o := survivor.Publish(fmt.Sprint("kept/", i), harness.Noise(fmt.Sprint(i), 1000))
		if len(harness.Holders(without(n.Boxes, lost...), o)) > 0 {
			kept = append(kept, o)
		}
	}
	for _, b := range lost {
		b.Kill()
	}
	command := []string{"recover"}
	for i, arg := range survivor.Argv {
		if arg == "--credentials" || arg == "--data" {
			command = append(command, arg, survivor.Argv[i+1])
		}
	}
	if output, err := harness.Run(t, append(command, "--force")...); err == nil || !strings.Contains(output, "already running") {
		t.Fatalf("recovering a box that is running: %s", output)
	}
	survivor.Stop()
	harness.MustRun(t, append(command, "--force")...)
	survivor.Start()

	next := publishSoon(t, voters[4], "kept/next")
	if next.Version < 1<<40 {
		t.Fatalf("version %d is not of a new epoch", next.Version)
	}
	lost[0].Start() // it was not lost after all
	lost[0].AwaitReady()
	for _, o := range append(kept, next) {
		harness.AwaitVisible(t, n.Live(), o, time.Now())
	}
}

// revokeLostVoters recovers without three voters, which alone have a late publish, and revokes them. The first of the rest leads.
func revokeLostVoters(t *testing.T, n *harness.Network) (lost, rest []*harness.Box, late harness.Object) {
	lost = fiveVoters(t, n)[:3]
	rest = without(n.Boxes, lost...)
	survivor := rest[0]
	for _, b := range rest {
		b.Kill()
	}
	late = publishSoon(t, lost[0], "maps/late")
	for _, b := range lost {
		b.Stop()
	}
	recoverOn(t, survivor)
	for _, b := range rest {
		b.Start()
	}
	harness.AwaitVisible(t, rest, publishSoon(t, survivor, "maps/meanwhile"), time.Now())
	for _, b := range lost {
		harness.MustRun(t, "revoke", b.Name, "--force", "--admin-url", survivor.AdminURL, "--token", n.Token)
	}
	return lost, rest, late
}

// No box follows one that it knows to be revoked, which may have been stolen. So another box takes the history from its disk.
func TestAnOperatorGoesBackToTheLedgerOfAVoterThatWasRevoked(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 6, 1)
	lost, rest, late := revokeLostVoters(t, n)
	survivor := rest[0]
	survivor.Stop()
	if said := recoverOn(t, survivor, "--from", lost[0].DataDir, "--give-up"); !strings.Contains(said, "another history") || !strings.Contains(said, "Epoch 2") {
		t.Errorf("it must name the history that it gives up, and pass its epoch: %s", said)
	}
	survivor.Start()
	harness.AwaitVisible(t, rest, publishSoon(t, survivor, "maps/next"), time.Now())
	for _, b := range lost {
		b.Start()
	}
	for _, b := range lost {
		b.AwaitReady()
	}
	harness.AwaitVisible(t, n.Boxes, late, time.Now())
}
