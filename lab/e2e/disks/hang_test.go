package disks

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/lab/harness"
)

// holdFileCalls has strace hold every read, write and sync that a box makes of any file, until it is erased.
func holdFileCalls(t *testing.T, b *harness.Box) (release func()) {
	return holdCalls(t, b, "fsync,fdatasync,pread64,pwrite64")
}

func holdCalls(t *testing.T, b *harness.Box, calls string) (release func()) {
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(b.PID), "-e", "trace="+calls, "-e", "inject="+calls+":delay_enter=600s")
	err := tracer.Start()
	if err != nil {
		t.Skip("this needs strace:", err)
	}
	release = func() {
		_ = tracer.Process.Kill()
		_ = tracer.Wait()
	}
	time.Sleep(3 * time.Second) // to attach, and to catch whatever the runtime reads once a second
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.PID))
	if !strings.Contains(string(status), fmt.Sprintf("TracerPid:\t%d\n", tracer.Process.Pid)) {
		release()
		t.Skip("strace did not attach")
	}
	return release
}

func TestABoxAnswersThoughMoreCallsHangThanItHasCores(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	hung := n.Boxes[1]
	hung.Kill()
	hung.Argv = append([]string{"env", "-u", "GOMAXPROCS"}, hung.Argv...) // as an operator starts it
	hung.Start()
	hung.AwaitReady()

	var publishes sync.WaitGroup
	defer publishes.Wait()
	defer holdFileCalls(t, hung)()
	for i := range 2 * runtime.NumCPU() {
		publishes.Go(func() { n.Boxes[0].Put(fmt.Sprint("films/", i), harness.Noise("film", 2000)) }) // each hangs in a write there
	}
	time.Sleep(2 * time.Second)
	harness.Must(t, harness.Do(http.MethodGet, hung.AdminURL+"/healthz", nil).Has(http.StatusOK))
}

// voterAndSpare gives a box that votes, and the one of six that doesn't.
func voterAndSpare(t *testing.T, n *harness.Network) (voter, spare *harness.Box) {
	var status struct{ Voters []string }
	harness.Within(t, time.Minute, "five voters", func() error {
		err := n.Boxes[0].Admin("/v1/status", &status)
		if err == nil && len(status.Voters) != 5 {
			return fmt.Errorf("the voters are %v", status.Voters)
		}
		return err
	})
	return n.Box(status.Voters[0]), n.Where(func(b *harness.Box) bool { return !slices.Contains(status.Voters, b.Name) })[0]
}

func TestKnownIssueABoxWhoseSyncsHangServesEveryNameAsItNowIs(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	publisher, hung := voterAndSpare(t, n)
	unchanged := publisher.Publish("menus/always", []byte("bread"))
	replaced := publisher.Publish("menus/today", []byte("chowder"))
	deleted := publisher.Publish("menus/secret", []byte("eel"))
	harness.AwaitVisible(t, []*harness.Box{hung}, deleted, time.Now())

	defer holdCalls(t, hung, "fsync,fdatasync")()
	harness.Within(t, time.Minute, "a publish", func() error { return publisher.Put(replaced.Name, []byte("bisque")).Has(http.StatusCreated) })
	harness.Within(t, time.Minute, "a deletion", func() error { return publisher.Delete(deleted.Name).Has(http.StatusNoContent) })
	harness.Within(t, time.Minute, "it takes its disk for hung", func() error {
		return hung.Get("-/list/menus/", "Authorization", "Bearer "+hung.Token).Refuses(http.StatusServiceUnavailable)
	})

	var symptom error
	for name, status := range map[string]int{replaced.Name: http.StatusOK, deleted.Name: http.StatusNotFound, "menus/unknown": http.StatusNotFound} {
		answer := hung.Get(name)
		if answer.Refuses(http.StatusServiceUnavailable) == nil {
			symptom = fmt.Errorf("%s got 503 at a box that is in touch", name)
			continue
		}
		harness.Must(t, answer.Has(status))
		if status == http.StatusOK && string(answer.Body) != "bisque" {
			t.Fatalf("%s is %q", name, answer.Body)
		}
	}
	harness.Must(t, hung.Get(unchanged.Name).Is(unchanged))
	knownbug.Expect(t, "hung-sync-refuses-changed-names", symptom)
}

func TestABoxWithASlowDiskServesAClientTheVersionThatItHasJustSeenElsewhere(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	publisher, slow := voterAndSpare(t, n)
	harness.AwaitVisible(t, []*harness.Box{slow}, publisher.Publish("menus/today", []byte("chowder")), time.Now())
	release := sync.OnceFunc(holdCalls(t, slow, "fsync,fdatasync"))
	defer release()

	deletion := publisher.Delete("menus/today") // unlike a put, this waits for no holder's disk
	harness.Must(t, deletion.Has(http.StatusNoContent))
	time.AfterFunc(2*time.Second, release)
	harness.Must(t, slow.Get("menus/today", "Tidewater-Min-Version", fmt.Sprint(deletion.Version())).Has(http.StatusNotFound))
}
