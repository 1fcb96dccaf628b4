package services_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func exampleInC(t *testing.T, path string) []byte {
	built := filepath.Join(t.TempDir(), "service.wasm")
	out, err := exec.Command("clang", "--target=wasm32-wasi", "-O2", "-s", "-Wall", "-Werror", "-o", built, "../../../examples/"+path).CombinedOutput()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("needs the packages that examples/README.md lists: %v\n%s", err, out)
	}
	if err != nil {
		t.Fatalf("clang: %v\n%s", err, out)
	}
	module, err := os.ReadFile(built)
	harness.Must(t, err)
	return module
}

func TestTheExampleInCReadsItsBucket(t *testing.T) {
	t.Parallel()
	module := exampleInC(t, "fares/fares.c")
	n := harness.Start(t, 3, 1)
	far := n.Boxes[2]
	n.Boxes[0].Publish("transit/fares.csv", example(t, "fares/fares.csv"))
	n.Boxes[0].Publish("transit/fares.wasm", module)
	harness.Within(t, firstCompile, "the first call", func() error {
		return says(far.Get("-/run/transit/fares.wasm/airport"), `{"cents": 950}`)
	})
	harness.Must(t, far.Get("-/run/transit/fares.wasm/atlantis").Has(http.StatusNotFound))
}
