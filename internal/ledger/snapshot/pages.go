package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
)

// A fetched is what became of one question for a page.
type fetched struct {
	arrival
	err error
}

// fetchPages gets some of an offer's pages from one box, a window at a time. It waits for those under way before it switches to another.
func (s *Service) fetchPages(ctx context.Context, box roster.Box, o offer, pages []tables.Hash) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan fetched, maxWindow)
	for underWay := 0; len(pages)+underWay > 0; underWay-- {
		for ; len(pages) > 0 && underWay < s.pace.window && s.pace.prefer == s.preferred; underWay++ {
			page := pages[0]
			pages = pages[1:]
			asked := time.Now()
			asking.Go(func() { results <- s.fetchPage(ctx, box, o, page, asked) })
		}
		if underWay == 0 {
			return errSwitching
		}
		select {
		case result := <-results:
			if result.err != nil {
				return result.err
			}
			s.noteArrival(result.arrival)
			s.Receiving(o.position())
		case <-time.After(s.patience()):
			return errStalled
		}
	}
	return nil
}

func (s *Service) fetchPage(ctx context.Context, box roster.Box, o offer, page tables.Hash, asked time.Time) fetched {
	data, err := s.askForPage(ctx, box, page)
	if err != nil {
		return fetched{err: err}
	}
	came := arrival{source: box, bytes: len(data), asked: asked, came: time.Now()}
	defer s.progressed.Raise()
	return fetched{arrival: came, err: s.missed(o, s.store.Receive(page, data))}
}

func (s *Service) askForPage(ctx context.Context, box roster.Box, page tables.Hash) ([]byte, error) {
	a, err := s.ask(ctx, box, question{Page: page})
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(a.Page) != page {
		return nil, fmt.Errorf("page %x from %s does not match its hash", page[:8], box)
	}
	return a.Page, nil
}

// fetchFromAny gets a page of this box's own catalogue that has been damaged, or nil.
func (s *Service) fetchFromAny(ctx context.Context, page tables.Hash) []byte {
	for _, box := range s.sourcesAndSpares() {
		asking, cancel := context.WithTimeout(ctx, refetchTime)
		data, err := s.askForPage(asking, box, page)
		cancel()
		if err == nil {
			s.Log.Warn("a page of the catalogue was damaged, and has been fetched again", "from", box)
			return data
		}
	}
	return nil
}
