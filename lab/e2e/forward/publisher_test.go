package forward

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// writePatience outlasts any fault, and the election that follows it.
const writePatience = time.Minute

// A publisher writes to one bucket, and repeats each write until it is acknowledged. It may be used on any goroutine.
type publisher struct {
	t       *testing.T
	network *harness.Network
	binary  string
	bucket  string
}

func (p publisher) host() string { return p.bucket + ".test" }

func (p publisher) box() *harness.Box { return p.network.Boxes[0] }

func insist(try func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil || time.Since(began) > writePatience {
			return err
		}
	}
}

func request(status int, send func() harness.Answer) (a harness.Answer, err error) {
	err = insist(func() error {
		a = send()
		return a.Has(status)
	})
	return a, err
}

func (p publisher) command(args ...string) (output []byte, err error) {
	err = insist(func() error {
		var complaint strings.Builder
		cmd := exec.CommandContext(p.t.Context(), p.binary, append(args, "--dir", p.network.Dir, "--box", p.box().Name)...)
		cmd.Stderr = &complaint
		output, err = cmd.Output()
		if err != nil {
			return fmt.Errorf("tidewater %v: %w: %s", args, err, &complaint)
		}
		return nil
	})
	return output, err
}

func (p publisher) set(flags ...string) error {
	_, err := p.command(append([]string{"bucket", p.bucket}, flags...)...)
	return err
}

func (p publisher) put(key, text string) (version uint64, err error) {
	a, err := request(http.StatusCreated, func() harness.Answer { return p.box().Put(p.bucket+"/"+key, []byte(text)) })
	return a.Version(), err
}

func (p publisher) delete(key string) (version uint64, err error) {
	a, err := request(http.StatusNoContent, func() harness.Answer { return p.box().Delete(p.bucket + "/" + key) })
	return a.Version(), err
}

func (p publisher) deploy(files map[string][]byte) (release uint64, err error) {
	return releaseIn(p.command("deploy", harness.WriteFolder(p.t, files), p.bucket, "--json"))
}

func (p publisher) rollBack(idempotencyKey string) (release uint64, err error) {
	url := p.box().URL + "/-/rollback/" + p.bucket + "?restore-removed=true"
	a, err := request(http.StatusCreated, func() harness.Answer {
		return harness.Do(http.MethodPost, url, nil, "Authorization", "Bearer "+p.network.Token, "Idempotency-Key", idempotencyKey)
	})
	return releaseIn(a.Body, err)
}

func releaseIn(answer []byte, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	var outcome struct{ Release uint64 }
	err = json.Unmarshal(answer, &outcome)
	return outcome.Release, err
}
