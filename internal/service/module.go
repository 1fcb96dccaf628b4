package service

import (
	"bytes"
	"context"
	"encoding/binary"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
)

const (
	// rememberedModules is far more .wasm versions than a box's readers fetch from private buckets.
	rememberedModules = 1024
	// headBytes holds the exports of any usual module, which come before its code.
	headBytes = 4 * object.ChunkBytes
)

// A moduleID is a stored file's number, and not the version's, which all the names of a release share.
// It has the hash too, since another ledger may have given that number to other bytes.
type moduleID struct {
	file object.Version
	root object.Hash
}

func idOf(rec object.Record) moduleID {
	return moduleID{file: rec.Variant(object.Plain), root: rec.Root}
}

// IsModule reports whether a version may be a service, and not a .wasm file for browsers. In doubt it says yes.
// asked finds the version if it is an origin's answer to a query.
func (s *Services) IsModule(ctx context.Context, rec object.Record, asked api.Spelling) (bool, error) {
	if !isService(rec.Name) || rec.Size > guest.MaxModuleBytes {
		return false, nil
	}
	if is, known := s.modules.Get(idOf(rec)); known {
		return is, nil
	}
	head := object.Span{Length: min(rec.Size, headBytes)}
	answer, err := s.Reader.Open(ctx, api.Query{Name: rec.Name, Version: rec.Version, Asked: asked, Span: func(object.Record) object.Span { return head }})
	if err != nil {
		return false, err
	}
	module, err := readAll(answer)
	if err != nil {
		return false, err
	}
	is := mayExportStart(module)
	s.modules.Add(idOf(rec), is)
	return is, nil
}

// mayExportStart looks in the head of a module for the entry point that every WASI command has.
func mayExportStart(head []byte) bool {
	const (
		exportSection = 7
		codeSection   = 10
	)
	rest, isWasm := bytes.CutPrefix(head, []byte("\x00asm\x01\x00\x00\x00"))
	for isWasm && len(rest) > 0 {
		size, n := binary.Uvarint(rest[1:])
		switch {
		case rest[0] == codeSection:
			return false
		case n <= 0 || size > uint64(len(rest)-1-n): // the section goes on beyond the head
			return true
		case rest[0] == exportSection:
			return bytes.Contains(rest[1+n:][:size], []byte("\x06_start"))
		}
		rest = rest[1+n+int(size):]
	}
	return isWasm && len(head) == headBytes
}
