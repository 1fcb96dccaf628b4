package scent

import (
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
)

const (
	// maxHeardBooks is a large enough sample to set a price by.
	maxHeardBooks = 256
	// booksMemory is how long a box's books stand after its last news.
	booksMemory = 10 * time.Second
)

type heardBooks struct {
	placement.Books
	at time.Time
}

// TellBooks sets the books that go out with this box's news.
func (s *Scent) TellBooks(books placement.Books) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.books = books
}

// HeardBooks is the sum of the books that have lately come with other boxes' news.
func (s *Scent) HeardBooks() (sum placement.Books) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for box, heard := range s.heardBooks {
		if time.Since(heard.at) > booksMemory {
			delete(s.heardBooks, box)
		} else {
			sum = sum.Plus(heard.Books)
		}
	}
	return sum
}
