// Package wire gives types to what boxes say to each other, as CBOR. It alone decodes what they say, so that no kind of
// message can take much more memory than it took bandwidth.
package wire

import (
	"context"
	"fmt"
	"io"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A message's lists and maps may take spareBytes in memory, and maxGrowth times its own size besides.
const (
	// maxGrowth is that of a list of small numbers, the densest thing that boxes send in bulk.
	maxGrowth = 8
	// spareBytes is for short lists of large structs, most of whose fields are empty.
	spareBytes = 256 << 10
	// uncountedBytes is less than a handler's stack, so the limit on handlers is limit enough.
	uncountedBytes = 2 << 10
)

// Encode returns v as CBOR. Our own types always encode, so a failure is a bug.
func Encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", v, err))
	}
	return data
}

// Decode reads a T that another box sent, and refuses anything else as Malformed. A handler uses Question instead.
func Decode[T any](data []byte) (T, error) {
	return decode[T](cbor.Unmarshal, peer.Message{Body: data})
}

// Read is Decode for a stream, whose length the caller must limit.
func Read[T any](r io.Reader) (T, error) {
	var data cbor.RawMessage
	if err := cbor.NewDecoder(r).Decode(&data); err != nil {
		var none T
		return none, err
	}
	return Decode[T](data)
}

// DecodeFinite is Decode, and also refuses NaN and the infinities.
func DecodeFinite[T any](data []byte) (T, error) {
	finite, _ := cbor.DecOptions{NaN: cbor.NaNDecodeForbidden, Inf: cbor.InfDecodeForbidden}.DecMode() // the options are valid
	return decode[T](finite.Unmarshal, peer.Message{Body: data})
}

// Question is Decode for a message that is being handled. What it grows to counts against its sender until the handler returns.
func Question[T any](m peer.Message) (T, error) {
	return decode[T](cbor.Unmarshal, m)
}

// DecodeOwn reads a T that this box stored or the ledger committed, however it grows: to refuse that would lose it.
// It decides which entries do nothing, so what it refuses must stay the same in every release.
func DecodeOwn[T any](data []byte) (T, error) {
	var v T
	if err := cbor.Unmarshal(data, &v); err != nil {
		return v, object.Refuse(object.Malformed, "not a %T: %v", v, err)
	}
	return v, nil
}

// rowDecoder's options are valid.
var rowDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

// DecodeRow reads back whatever Encode can write, which DecodeOwn does not: lists of any length, and strings that are not UTF-8.
func DecodeRow[T any](data []byte) (T, error) {
	var v T
	if err := rowDecoder.Unmarshal(data, &v); err != nil {
		return v, object.Refuse(object.Malformed, "not a %T: %v", v, err)
	}
	return v, nil
}

func decode[T any](unmarshal func([]byte, any) error, m peer.Message) (T, error) {
	var v T
	bytes, err := footprint(m.Body, reflect.TypeFor[T]())
	if err != nil {
		return v, object.Refuse(object.Malformed, "not a %T: %v", v, err)
	}
	if bytes > spareBytes+maxGrowth*len(m.Body) {
		return v, object.Refuse(object.Malformed, "not a likely %T: its %d bytes would grow to %d", v, len(m.Body), bytes)
	}
	if bytes > uncountedBytes && m.Account != nil && !m.Account.Hold(bytes) {
		return v, peer.ErrBusy
	}
	if err := unmarshal(m.Body, &v); err != nil {
		return v, object.Refuse(object.Malformed, "not a %T: %v", v, err)
	}
	return v, nil
}

// Ask sends a question to another box, and decodes its answer.
func Ask[Answer any](ctx context.Context, net peer.Network, to roster.Box, kind peer.Kind, class peer.Class, question any) (Answer, error) {
	reply, err := net.Call(ctx, to, peer.Message{Kind: kind, Class: class, Body: Encode(question)})
	if err != nil {
		var none Answer
		return none, err
	}
	return Decode[Answer](reply.Body)
}

// Handle has answer respond to one kind of question.
func Handle[Q, A any](net peer.Network, kind peer.Kind, answer func(context.Context, roster.Member, Q) (A, error)) {
	net.Handle(kind, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		q, err := Question[Q](m)
		if err != nil {
			return nil, err
		}
		a, err := answer(ctx, from, q)
		if err != nil {
			return nil, err
		}
		return Encode(a), nil
	})
}
