package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os/exec"
)

// A producer that dies and one that finishes leave a pipe with the same end. So put needs some other sign that it has all of it.

var errUnverifiable = errors.New("a pipe doesn't show whether its writer finished or died, so nothing was published; " +
	"have put run the writer, as in: tidewater put BUCKET/KEY -- COMMAND, or give --sha256, --size or --trust-eof")

// An expectation is what the user has said of the bytes.
type expectation struct {
	sha256             []byte
	size               uint64
	hasSize, trustsEOF bool
}

func (e expectation) validate() error {
	if e.sha256 != nil && len(e.sha256) != sha256.Size {
		return fmt.Errorf("--sha256 takes %d hex digits, as sha256sum prints them", 2*sha256.Size)
	}
	return nil
}

func (e expectation) allowsPipe() bool { return e.sha256 != nil || e.hasSize || e.trustsEOF }

// check refuses a body that is not as expected.
func (e expectation) check(body *io.SectionReader) error {
	if e.hasSize && uint64(body.Size()) != e.size {
		return fmt.Errorf("the input has %d bytes, and --size says %d, so nothing was published", body.Size(), e.size)
	}
	if e.sha256 == nil {
		return nil
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(body, 0, body.Size())); err != nil {
		return err
	}
	if sum := hash.Sum(nil); !bytes.Equal(sum, e.sha256) {
		return fmt.Errorf("the input's %d bytes have the SHA-256 %x, and not that of --sha256, so nothing was published", body.Size(), sum)
	}
	return nil
}

// outputOf runs a program, and gives what it wrote as a body if it exits 0.
func outputOf(ctx context.Context, argv []string, stdin io.Reader, stderr io.Writer) (*io.SectionReader, func(), error) {
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	producer := exec.CommandContext(ctx, argv[0], argv[1:]...)
	producer.Stdin = stdin
	producer.Stderr = stderr
	output, err := producer.StdoutPipe()
	if err == nil {
		err = producer.Start()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("can't run %s, so nothing was published: %w", argv[0], err)
	}
	context.AfterFunc(ctx, func() { output.Close() }) // a child of the producer may outlive it, and keep the pipe open
	body, discard, err := spool(output, func() error { return cmp.Or(producer.Wait(), context.Cause(ctx)) })
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		kill()
		_ = producer.Wait() // in case its output was not read to the end
		return nil, nil, fmt.Errorf("%s did not finish, so nothing was published: %w", argv[0], err)
	}
	return body, discard, nil
}
