package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/outbound"
)

const (
	// maxFetches bounds the requests that one run may make.
	maxFetches = 32
	// leastRedactedBytes is the shortest part of a secret that is hidden by itself. A shorter one would match by chance.
	leastRedactedBytes = 8
	redacted           = "[secret]"
)

// answerAtRoot is for all that a guest with powers sees beside /objects.
func (f *files) answerAtRoot(ctx context.Context, q guest.FileQuestion) guest.FileAnswer {
	if f.powers == nil {
		return guest.FileAnswer{Missing: true}
	}
	if q.Op == guest.Fetch {
		return f.fetch(ctx, q.Request)
	}
	switch q.Path {
	case "":
		return guest.FileAnswer{Dir: true, Entries: []string{"fetch", "objects/", "outbox/", "secrets/"}}
	case "fetch":
		return guest.FileAnswer{}
	case "objects", "outbox":
		return guest.FileAnswer{Dir: true}
	}
	folder := guest.FileAnswer{Dir: true}
	for _, secret := range f.powers.Secrets {
		if q.Path == "secrets/"+secret.Name {
			return f.openSecret(secret)
		}
		folder.Entries = append(folder.Entries, secret.Name)
	}
	if q.Path == "secrets" {
		return folder
	}
	return guest.FileAnswer{Missing: true}
}

func (f *files) openSecret(secret object.Secret) guest.FileAnswer {
	value, err := f.services.Key.Open(sealing.ForSecret(f.bucket, secret.Name), secret.Sealed)
	if err != nil {
		f.refusal = object.Refuse(object.ServiceFailed, "the secret %s can't be unsealed; set it again", secret.Name)
		return guest.FileAnswer{Failed: true}
	}
	if !slices.Contains(f.secrets, string(value)) {
		f.secrets = append(f.secrets, string(value))
	}
	return guest.FileAnswer{Size: int64(len(value)), Window: value}
}

// redact hides secrets in what a service has logged: each whole, each of its lines, and the start of one where the text was cut off.
func redact(text []byte, secrets []string) []byte {
	var parts []string
	for _, secret := range secrets {
		parts = append(parts, cmp.Or(strings.TrimSpace(secret), secret))
		for line := range strings.Lines(secret) {
			if line := strings.TrimSpace(line); len(line) >= leastRedactedBytes {
				parts = append(parts, line)
			}
		}
	}
	slices.SortFunc(parts, func(a, b string) int { return len(b) - len(a) }) // one may be within another
	isCut := len(text) >= guest.KeptStderrBytes
	for _, part := range parts {
		text = bytes.ReplaceAll(text, []byte(part), []byte(redacted))
		for length := len(part) - 1; isCut && length > 0; length-- {
			text = bytes.TrimSuffix(text, []byte(part[:length]))
		}
	}
	return text[:min(len(text), guest.KeptStderrBytes)]
}

// fetch makes a request for the guest, unless the run is already known to be of no use.
func (f *files) fetch(ctx context.Context, text []byte) guest.FileAnswer {
	request, refusal := outbound.Parse(text, f.powers.AllowFetch)
	if request == nil {
		return guest.FileAnswer{Window: refusal}
	}
	f.fetches++
	if f.fetches > maxFetches && f.refusal == nil {
		f.refusal = object.Refuse(object.ServiceFailed, "the service passed its limit of %d requests to /fetch", maxFetches)
	}
	if f.refusal == nil && !isSafe(request.Method) {
		f.refusal = f.prepareToSend(ctx)
	}
	if f.refusal != nil {
		return guest.FileAnswer{Failed: true}
	}
	return guest.FileAnswer{Window: f.services.outbound.Do(ctx, request)}
}

// prepareToSend comes before each request that may have an effect. What the call has read is then committed and current,
// an earlier try with its Idempotency-Key has not taken effect, and its caller still has the right.
func (f *files) prepareToSend(ctx context.Context) error {
	if f.transaction != nil {
		f.transaction.MayHandOver = false
		if err := f.transaction.PrepareToSend(ctx); err != nil {
			return err
		}
	}
	if err := f.checkRight(); err != nil {
		return err
	}
	f.noteSent()
	return nil
}

// checkRight comes before each effect. A link need only last until the first.
func (f *files) checkRight() error {
	if err := f.services.permit(f.call); err != nil || f.call.hasSent {
		return err
	}
	return f.services.Gate.CheckExpiry(f.call.Right)
}
