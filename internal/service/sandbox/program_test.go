package sandbox

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/servicetest"
)

func TestAWorkerThatIsKilledWhileIdleCostsNoCall(t *testing.T) {
	p, err := New(servicetest.Worker(t), t.TempDir()).Compile(t.Context(), servicetest.Probe(t))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	worker := p.idle[0].process.Process
	if err := worker.Kill(); err != nil {
		t.Fatal(err)
	}
	_, _ = worker.Wait() // it only has to be over
	outcome, err := p.Run(t.Context(), guest.Run{Env: []string{"REQUEST_METHOD=GET", "SERVER_PROTOCOL=HTTP/1.1", "PATH_INFO=/state"}}, nil)
	if err != nil || !strings.Contains(string(outcome.Stdout), "call 1") {
		t.Errorf("the next call gave %q, %v", outcome.Stdout, err)
	}
}
