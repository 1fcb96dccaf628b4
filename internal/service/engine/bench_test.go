package engine

import (
	"testing"

	"harborline.example/tidewater/examples/greeter"
	"harborline.example/tidewater/internal/service/guest"
)

func BenchmarkATinyCall(b *testing.B) {
	w := &worker{}
	if err := w.load(guest.Load{Dir: b.TempDir()}, []byte(greeter.Module)); err != nil {
		b.Fatal(err)
	}
	run := guest.Run{}
	for letter := range byte(18) {
		run.Env = append(append(run.Env, 'A'+letter), "_VARIABLE=its value\x00"...)
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := w.run(&run); err != nil {
			b.Fatal(err)
		}
		w.memory.wipe()
	}
}
