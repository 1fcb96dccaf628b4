// Package wire gives types to what boxes say to each other, as CBOR.
package wire

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Encode returns v as CBOR. Our own types always encode, so a failure is a bug.
func Encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", v, err))
	}
	return data
}

// Decode reads a T, and refuses anything else as Malformed.
func Decode[T any](data []byte) (T, error) {
	var v T
	if err := cbor.Unmarshal(data, &v); err != nil {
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
func Handle[Question, Answer any](net peer.Network, kind peer.Kind, answer func(context.Context, roster.Member, Question) (Answer, error)) {
	net.Handle(kind, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		q, err := Decode[Question](m.Body)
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
