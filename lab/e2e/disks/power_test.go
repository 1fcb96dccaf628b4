package disks

import (
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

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
	b.StartInAnotherBoot()
	b.AwaitReady()
	harness.Must(t, b.Get(secret.Name).Has(http.StatusNotFound))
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
	b.StartInAnotherBoot()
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
