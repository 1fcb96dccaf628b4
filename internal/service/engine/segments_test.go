package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"

	"harborline.example/tidewater/internal/service/servicetest"
)

// withData is a module of one page of memory and this data section.
func withData(section []byte) []byte {
	return slices.Concat([]byte("\x00asm\x01\x00\x00\x00\x05\x03\x01\x00\x01\x0b"), binary.AppendUvarint(nil, uint64(len(section))), section)
}

// firstMemory is what a module's memory starts as, or nil if the engine refuses it.
func firstMemory(t *testing.T, module []byte) []byte {
	runtime := wazero.NewRuntimeWithConfig(t.Context(), wazero.NewRuntimeConfigInterpreter())
	defer runtime.Close(t.Context())
	instance, err := runtime.Instantiate(t.Context(), module)
	if err != nil {
		return nil
	}
	memory, _ := instance.Memory().Read(0, pageBytes)
	return slices.Clone(memory)
}

const scattered = "\x03" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x09\x0b\x01c" + "\x00\x41\x80\x20\x0b\x01d"

func TestNearSegmentsAreMerged(t *testing.T) {
	want := withData([]byte("\x02" + "\x00\x41\x01\x0b\x09ab\x00\x00\x00\x00\x00\x00c" + "\x00\x41\x80\x20\x0b\x01d"))
	if got := mergeSegments(withData([]byte(scattered))); !bytes.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAGoServiceIsOfThePlainKind(t *testing.T) {
	if module := servicetest.Probe(t); bytes.Equal(mergeSegments(module), module) {
		t.Error("its segments were left as they were")
	}
}

func FuzzMergingLeavesMemoryTheSame(f *testing.F) {
	f.Add([]byte(scattered))
	f.Add([]byte("\x02" + "\x00\x41\x05\x0b\x02ab" + "\x00\x41\x06\x0b\x01c")) // overlapping
	f.Add([]byte("\x02" + "\x00\x41\x05\x0b\x02ab" + "\x01\x01c"))             // passive
	f.Fuzz(func(t *testing.T, section []byte) {
		module := withData(section)
		merged := mergeSegments(slices.Clone(module))
		// Only what was rewritten goes to the engine, which allocates whatever a count tells it to.
		if !bytes.Equal(merged, module) {
			if before := firstMemory(t, module); before != nil && !bytes.Equal(firstMemory(t, merged), before) {
				t.Errorf("%q became %q", module, merged)
			}
		}
	})
}
