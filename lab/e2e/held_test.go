package e2e

import (
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// getPatiently reads a name, and reports each interim answer that comes first.
func getPatiently(t *testing.T, url string, keepAlive bool, interims chan<- int) int {
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		select {
		case interims <- status:
		default:
		}
		return nil
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), http.MethodGet, url, nil)
	if err != nil {
		t.Error(err)
		return 0
	}
	request.Header.Set("Prefer", "wait=60, processing")
	request.Header.Set("Tidewater-Min-Version", "1") // or a name with no record is soon given up
	request.Close = !keepAlive                       // the fast path leaves such a request to net/http
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestAHeldReadsClientHearsThatTheBoxIsAtWork(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 2)
	n.Cut("s3")
	o := publishSoon(t, n.Box("s0-0"), "menus/new")

	statuses := make(chan int, 2)
	for _, keepAlive := range []bool{true, false} {
		interims := make(chan int, 1)
		go func() { statuses <- getPatiently(t, n.Box("s3-1").URL+"/"+o.Name, keepAlive, interims) }()
		for range 3 {
			select {
			case status := <-interims:
				if status != http.StatusProcessing {
					t.Errorf("the interim answer was %d", status)
				}
			case <-time.After(harness.VisibleIn):
				t.Fatal("the box is silent")
			}
		}
	}
	n.Heal()
	for range 2 {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("after the heal the answer was %d", status)
		}
	}
}
