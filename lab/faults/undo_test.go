//go:build faults

package faults

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// An undo is a publish and then an erasure, and a fault may come between them. No judge watches,
// since it knows of no version that a deletion makes.
func TestAnS3UndoThatIsTriedAgainThroughFaultsNeverLeavesItsNameEmpty(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, 4, 1)
	defer tr.stopLoad()
	harness.Must(t, tr.signed(http.MethodPut, tr.Boxes[0].S3URL+"/menus", nil, false).Has(http.StatusOK))
	var names, undone atomic.Int32
	undoers := tr.newWorkers()
	for range 4 {
		random := tr.newClient(judge.Nothing).random
		var path, mistake string
		ask := func(method, query, body string) harness.Answer {
			return tr.signed(method, tr.somewhere(random).S3URL+path+query, []byte(body), false)
		}
		undoers.every(writePause, func() {
			if mistake == "" {
				path = fmt.Sprint("/menus/", names.Add(1))
				if ask(http.MethodPut, "", "soup").Status == http.StatusOK {
					mistake = ask(http.MethodPut, "", "a mistake").Header.Get("X-Amz-Version-Id")
				}
				return
			}
			isUndone := ask(http.MethodDelete, "?versionId="+mistake, "").Status == http.StatusNoContent
			now := ask(http.MethodGet, "", "")
			isRead := now.Has(http.StatusOK) == nil
			if now.Status == http.StatusNotFound || isUndone && isRead && string(now.Body) != "soup" {
				t.Errorf("with its undo acknowledged %v, %s gives %d %q", isUndone, path, now.Status, now.Body)
			}
			if isUndone && isRead {
				undone.Add(1)
				mistake = ""
			}
		})
	}
	time.Sleep(5 * time.Second)
	tr.storm(60 * time.Second)
	t.Logf("%d undos were acknowledged and read", undone.Load())
	if undone.Load() == 0 {
		t.Error("no undo was acknowledged")
	}
}

func TestAnS3CopyThatWasAbandonedAtAPausedBoxPublishesNoLaterSource(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, 5, 1)
	other := tr.voters()[0]
	paused := without(tr.Boxes, other)[0]
	put := func(path, body string) {
		harness.Must(t, tr.signed(http.MethodPut, other.S3URL+path, []byte(body), false).Has(http.StatusOK))
	}
	put("/drafts", "")
	put("/press", "")
	put("/drafts/notice", "fit to print")

	tr.pause(paused)
	request, _ := http.NewRequest(http.MethodPut, paused.S3URL+"/press/notice", nil)
	request.Header.Set("X-Amz-Copy-Source", "drafts/notice")
	harness.Must(t, tr.signS3(request, nil))
	if answer := send(&http.Client{Timeout: time.Second}, request); answer.Status != 0 {
		t.Fatalf("a paused box answered %d", answer.Status)
	}
	put("/drafts/notice", "for the board only")
	tr.revive(paused)

	time.Sleep(10 * time.Second)
	answer := tr.signed(http.MethodGet, other.S3URL+"/press/notice", nil, false)
	if answer.Status != http.StatusNotFound && string(answer.Body) != "fit to print" {
		t.Errorf("the copy gives %d %q", answer.Status, answer.Body)
	}
}
