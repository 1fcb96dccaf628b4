package service_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/servicetest"
)

const board = "app/script.wasm?get,lines/a;get,lines/b;get,lines/c"

// newBoard has answered one call that read three files. Each read of those then waits for a function.
func newBoard(t *testing.T, wait func(context.Context, object.Name)) *network {
	n := newNetwork(t, time.Hour, "north-0")
	for _, line := range []string{"a", "b", "c"} {
		n.publish(object.Name("app/lines/"+line), []byte(line))
	}
	n.publish("app/script.wasm", servicetest.Script(t))
	for began := time.Now(); n.get("north-0", board).status != http.StatusOK; { // while it compiles
		if time.Since(began) > 5*time.Minute {
			t.Fatal("the service does not answer")
		}
	}
	n.beforeRead.Store(new(func(ctx context.Context, name object.Name) {
		if strings.HasPrefix(name.Key(), "lines/") {
			wait(ctx, name)
		}
	}))
	return n
}

func TestACallWhoseFilesEachWaitForSilentHoldersIsAnswered(t *testing.T) {
	var silences sync.Map
	n := newBoard(t, func(_ context.Context, name object.Name) {
		end, _ := silences.LoadOrStore(name, time.Now().Add(5100*time.Millisecond))
		time.Sleep(time.Until(end.(time.Time)))
	})
	n.expect(n.get("north-0", board), http.StatusOK, "a\nb\nc")
}

func TestACallThatRunsOutOfTimeWaitingForAFileIsNotBlamed(t *testing.T) {
	n := newBoard(t, func(ctx context.Context, _ object.Name) { <-ctx.Done() })
	n.expect(n.get("north-0", board), http.StatusServiceUnavailable, "")
}
