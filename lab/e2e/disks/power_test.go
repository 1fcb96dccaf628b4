package disks

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// startInAnotherBoot starts a dead box, and shows it another boot of the kernel.
func startInAnotherBoot(t *testing.T, b *harness.Box) {
	bootID := filepath.Join(t.TempDir(), "boot_id")
	harness.Must(t, os.WriteFile(bootID, []byte("00000000-0000-4000-8000-000000000001\n"), 0o644))
	const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
	b.Argv = append([]string{"unshare", "--mount", "sh", "-c", script, bootID}, b.Argv...)
	b.Start()
}

func TestABoxThatLosesPowerInACutServesNothingThatItKnewToBeDeleted(t *testing.T) {
	t.Parallel()
	n, b, disk := onSmallDisk(t)
	mate := n.Site(b.Site)[0]
	secret := n.Boxes[0].Publish("menus/secret", []byte("eel"))
	harness.AwaitVisible(t, []*harness.Box{b}, secret, time.Now())
	mate.Kill()                 // or it would remind the box
	time.Sleep(6 * time.Second) // for the publish to be synced, whatever else is
	harness.Within(t, repairedIn, "the name is deleted", func() error { return n.Boxes[0].Delete(secret.Name).Has(http.StatusNoContent) })
	harness.Within(t, harness.VisibleIn, "the box says so", func() error { return b.Get(secret.Name).Has(http.StatusNotFound) })

	b.Kill()
	disk.LosePower()
	n.Cut(b.Site)
	startInAnotherBoot(t, b)
	b.AwaitReady()
	harness.Must(t, b.Get(secret.Name).Has(http.StatusNotFound))
}

func TestABoxThatLosesPowerInACutStillServesTheVersionsThatItHadJustServed(t *testing.T) {
	t.Parallel()
	n, b, disk := onSmallDisk(t)
	b.Kill() // so that it gets no floor copy
	var served []harness.Object
	for i, size := range []int{900_000, 70_000, 5000, 10} {
		name := fmt.Sprint("boards/", i)
		n.Boxes[0].Publish(name, []byte("the version before"))
		served = append(served, n.Boxes[0].Publish(name, harness.Noise(name, size)))
	}
	n.Site(b.Site)[0].Kill() // so that it keeps every copy for its site
	b.Start()
	b.AwaitReady()
	for _, o := range served {
		harness.AwaitVisible(t, []*harness.Box{b}, o, time.Now())
	}

	b.Kill()
	disk.LosePower()
	n.Cut(b.Site)
	startInAnotherBoot(t, b)
	b.AwaitReady()
	for _, o := range served {
		harness.Must(t, b.Get(o.Name).Is(o))
	}
	if shows(b, `disk_used_bytes{kind="demand"} 0`) == nil {
		t.Error("none was a demand copy")
	}
}

func TestABoxWhoseFilesArePutBackServesNoDeletedNameAfterARebootInACut(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	b := n.Boxes[len(n.Boxes)-1]
	secret := n.Boxes[0].Publish("menus/secret", []byte("eel"))
	harness.AwaitVisible(t, []*harness.Box{b}, secret, time.Now())
	b.Kill()
	copies := map[string]string{b.DataDir: t.TempDir(), b.Credentials(): t.TempDir()}
	for dir, copied := range copies {
		harness.Must(t, exec.Command("cp", "-a", dir+"/.", copied).Run())
	}
	harness.Within(t, repairedIn, "the name is deleted", func() error { return n.Boxes[0].Delete(secret.Name).Has(http.StatusNoContent) })
	for dir, copied := range copies {
		harness.Must(t, os.RemoveAll(dir))
		harness.Must(t, exec.Command("cp", "-a", copied, dir).Run())
	}

	mate := n.Site(b.Site)[0]
	mate.Kill() // or it would remind the box
	n.Cut(b.Site)
	startInAnotherBoot(t, b)
	var answer harness.Answer
	harness.Within(t, repairedIn, "the box answers", func() error {
		answer = b.Get(secret.Name)
		return answer.Err
	})
	harness.Must(t, answer.Refuses(http.StatusServiceUnavailable))

	mate.Start()
	n.Heal()
	b.AwaitReady()
	harness.Must(t, b.Get(secret.Name).Has(http.StatusNotFound))
}
