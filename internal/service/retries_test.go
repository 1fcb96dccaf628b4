package service

import (
	"context"
	"testing"

	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/transact"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

type receiptedLedger struct{ transact.Ledger }

func (receiptedLedger) Receipt(object.ReceiptID) (object.Receipt, bool) {
	return object.Receipt{}, true
}
func (receiptedLedger) Save(context.Context, object.Version) error { return nil }

func TestARetryByALinkGetsTheAnswerThatFormat4Saved(t *testing.T) {
	const uri = "/-/run/shop/order.wasm?seat=7&sig=abc"
	keyAt := func(uri string) *transact.Key {
		c := call{Name: "shop/order.wasm", Env: []byte("REQUEST_METHOD=POST\x00HTTP_IDEMPOTENCY_KEY=k\x00REQUEST_URI=" + uri)}
		return c.idempotencyKey()
	}
	body := object.Sum(nil)
	asked := object.Sum(append(body[:], "POST\x00"+uri+"\x00\x00\x00"...))
	secret := sealing.Key(make([]byte, 32))
	manager := transact.New(transact.Config{Ledger: receiptedLedger{}, Key: secret, ReadStaged: func(context.Context, object.Version) ([]byte, error) {
		return secret.Seal("answers shop", wire.Encode([][]any{{keyAt(uri).ID, asked, []byte("sold")}}))
	}})
	if answer, _, err := manager.Replay(t.Context(), "shop", keyAt(uri)); string(answer) != "sold" {
		t.Errorf("the retry got %q, %v", answer, err)
	}
	if _, _, err := manager.Replay(t.Context(), "shop", keyAt("/-/run/shop/order.wasm?seat=8&sig=abc")); object.AsRefusal(err).Reason != object.KeyReused {
		t.Errorf("another request got %v", err)
	}
}
