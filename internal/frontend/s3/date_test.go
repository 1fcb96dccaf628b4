package s3_test

import (
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// publishSignedAt sends an empty object, signed by a clock that says signedAt, and gives the answer's status.
func (r rig) publishSignedAt(signedAt time.Time) int {
	const payloadHash = "UNSIGNED-PAYLOAD"
	request := must(http.NewRequestWithContext(r.ctx, http.MethodPut, r.server.URL+"/"+*r.bucket+"/goal", nil))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	keys := must(r.Options().Credentials.Retrieve(r.ctx))
	if err := v4.NewSigner().SignHTTP(r.ctx, keys, request, payloadHash, "s3", r.Options().Region, signedAt); err != nil {
		r.t.Fatal(err)
	}
	answer := must(r.server.Client().Do(request))
	answer.Body.Close()
	return answer.StatusCode
}

// In a storm, a box that had just started with a fast clock gave a good publish a 403, which nobody retries.
func TestABoxThatHasNotHeardTheDateDoesNotBlameTheClientsClock(t *testing.T) {
	for undated, want := range map[bool]int{false: http.StatusForbidden, true: http.StatusServiceUnavailable} {
		r := newRig(t)
		r.box.Undated = undated
		if got := r.publishSignedAt(time.Now().AddDate(-2, 0, 0)); got != want {
			t.Errorf("undated: %v; want %d, and got %d", undated, want, got)
		}
		if got := r.publishSignedAt(time.Now()); got != http.StatusOK {
			t.Errorf("undated: %v; the same publish, signed on time, got %d", undated, got)
		}
	}
}

func TestABoxThatIsUnsureOfTheTimeRefusesAPresignedURLThatMayHaveExpired(t *testing.T) {
	for lag, want := range map[time.Duration]int{0: http.StatusOK, 2 * time.Hour: http.StatusServiceUnavailable} {
		r := newRig(t)
		r.box.Lag = lag
		request := must(http.NewRequestWithContext(r.ctx, http.MethodPut, r.server.URL+"/"+*r.bucket+"/goal?X-Amz-Expires=3600", nil))
		keys := must(r.Options().Credentials.Retrieve(r.ctx))
		url, _, err := v4.NewSigner().PresignHTTP(r.ctx, keys, request, "UNSIGNED-PAYLOAD", "s3", r.Options().Region, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		answer := must(r.server.Client().Do(must(http.NewRequestWithContext(r.ctx, http.MethodPut, url, nil))))
		answer.Body.Close()
		if answer.StatusCode != want {
			t.Errorf("at a box that may be %v behind, a URL for an hour got %d", lag, answer.StatusCode)
		}
	}
}

func TestAnAnswersDateIsTheOneThatSignaturesAreTestedBy(t *testing.T) {
	r := newRig(t)
	r.box.Pass(time.Hour)
	answer := must(r.server.Client().Get(r.server.URL + "/" + *r.bucket + "/goal"))
	answer.Body.Close()
	if got := r.publishSignedAt(must(http.ParseTime(answer.Header.Get("Date")))); got != http.StatusOK {
		t.Errorf("a publish that was signed at the box's own date got %d", got)
	}
}
