package engine

import (
	"bytes"
	"context"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
)

const (
	// errnoFault is WASI's number for an address outside the guest's memory.
	errnoFault   = 21
	pointerBytes = 4
)

// provideWASI gives guests the engine's WASI, but for the two functions that read the environment. The engine copies all of its
// settings for each variable that it is given, which was half of a small call's time, and a Run's Env is in WASI's form already.
func (w *worker) provideWASI(ctx context.Context) error {
	builder := w.runtime.NewHostModuleBuilder(wasi_snapshot_preview1.ModuleName)
	wasi_snapshot_preview1.NewFunctionExporter().ExportFunctions(builder)
	replace := func(name string, write func(memory api.Memory, first, second uint32) bool) {
		call := func(_ context.Context, module api.Module, stack []uint64) {
			fits := write(module.Memory(), uint32(stack[0]), uint32(stack[1]))
			stack[0] = errnoFault
			if fits {
				stack[0] = 0
			}
		}
		const i32 = api.ValueTypeI32
		builder.NewFunctionBuilder().WithGoModuleFunction(api.GoModuleFunc(call), []api.ValueType{i32, i32}, []api.ValueType{i32}).Export(name)
	}
	replace("environ_sizes_get", w.environSizes)
	replace("environ_get", w.environ)
	_, err := builder.Instantiate(ctx)
	return err
}

func (w *worker) environSizes(memory api.Memory, count, size uint32) bool {
	return memory.WriteUint32Le(count, uint32(bytes.Count(w.env, []byte{0}))) && memory.WriteUint32Le(size, uint32(len(w.env)))
}

func (w *worker) environ(memory api.Memory, pointers, text uint32) bool {
	fits := memory.Write(text, w.env)
	for variable := range bytes.SplitAfterSeq(w.env, []byte{0}) {
		if bytes.HasSuffix(variable, []byte{0}) {
			fits = fits && memory.WriteUint32Le(pointers, text)
		}
		pointers += pointerBytes
		text += uint32(len(variable))
	}
	return fits
}
