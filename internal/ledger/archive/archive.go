// Package archive is the ledger as a backup has it: the catalogue's pages, under a trusted box's signature, and signed runs of later entries.
package archive

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// maxFrameBytes is many times the largest page, or the list of the pages of a 100 GB catalogue.
const maxFrameBytes = 32 << 20

// A Digest is a page's SHA-256.
type Digest = [sha256.Size]byte

// A Manifest says which pages make up the catalogue that a history leads to.
type Manifest struct {
	Mark  chain.Mark `cbor:"1,keyasint"`
	Pages []Digest   `cbor:"2,keyasint"`
	Seal  chain.Seal `cbor:"3,keyasint"`
}

// Statement is what the Seal is on.
func (m Manifest) Statement() chain.Statement {
	digest := sha256.New()
	for _, page := range m.Pages {
		digest.Write(page[:])
	}
	digest.Write([]byte("backup")) // of a length that no earlier build's snapshot's claim ends in
	return chain.Summarised(m.Mark, Digest(digest.Sum(nil)))
}

// Write writes a catalogue as frames: its pages, an empty one, and the manifest.
func Write(to io.Writer, c *catalog.Catalog, signer chain.Signer) (err error) {
	w := bufio.NewWriter(to)
	frame := func(data []byte) error {
		_, _ = w.Write(binary.AppendUvarint(nil, uint64(len(data)))) // the next write reports a failure too
		_, err := w.Write(data)
		return err
	}
	var m Manifest
	m.Mark, err = c.Export(func(page []byte) error {
		m.Pages = append(m.Pages, sha256.Sum256(page))
		return frame(page)
	})
	if err == nil {
		m.Seal, err = signer.Sign(m.Statement())
	}
	if err != nil {
		return fmt.Errorf("export the catalogue: %w", err)
	}
	return errors.Join(frame(nil), frame(wire.Encode(m)), w.Flush())
}

// Read reads what Write wrote, and hands over each page. It checks those against the manifest, and leaves the Seal to a Signer.
func Read(from io.Reader, take func(page []byte) error) (Manifest, error) {
	r := bufio.NewReader(from)
	var pages []Digest
	for {
		page, err := readFrame(r)
		if err == nil && len(page) == 0 {
			break
		}
		if err == nil {
			err = take(page)
		}
		if err != nil {
			return Manifest{}, err
		}
		pages = append(pages, sha256.Sum256(page))
	}
	data, err := readFrame(r)
	if err != nil {
		return Manifest{}, err
	}
	m, err := wire.DecodeRow[Manifest](data)
	if err == nil && !slices.Equal(pages, m.Pages) {
		err = errors.New("the catalogue's pages don't match their hashes")
	}
	return m, err
}

func readFrame(r *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err == nil && length > maxFrameBytes {
		return nil, fmt.Errorf("read the catalogue: a page has %d bytes", length)
	}
	data := make([]byte, min(length, maxFrameBytes))
	if err == nil {
		_, err = io.ReadFull(r, data)
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("read the catalogue: %w", err)
	}
	return data, nil
}

// Build makes a catalogue in a new file, from the pages that fill adds. It must then be as the mark that fill returns.
func Build(path string, fill func(add func(page []byte) error) (chain.Mark, error)) (_ *catalog.Catalog, err error) {
	c, err := catalog.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	var mark chain.Mark
	err = c.Import(func(add func([]byte) error) (err error) {
		mark, err = fill(add)
		return err
	})
	if err == nil && c.Summary().Mark != mark {
		err = fmt.Errorf("the catalogue's pages are not those of position %d", mark.Position)
	}
	return c, err
}

// Apply carries out an encoded run that continues a catalogue, and returns it. It leaves the Seal to a Signer.
// changed sees the catalogue as the change's own entry left it.
func Apply(c *catalog.Catalog, encoded []byte, changed func(catalog.Change)) (chain.Run, error) {
	run, err := wire.DecodeRow[chain.Run](encoded)
	if err != nil {
		return run, err
	}
	news, err := run.Beyond(c.Summary().Mark)
	if err == nil {
		err = checkFormat(catalog.FormatBegunBy(news.Entries))
	}
	if err != nil {
		return news, err
	}
	for entry := range slices.Chunk(news.Entries, 1) {
		c.Apply(entry, changed)
	}
	return news, nil
}

func checkFormat(f catalog.Format) error {
	if f > catalog.NewestFormat {
		return fmt.Errorf("the ledger is in format %d, and this build knows only up to %d: upgrade tidewater", f, catalog.NewestFormat)
	}
	return nil
}
