package session

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// benchmarkRead times all that a read does with the cookies of riders who have read 200 to 215 names, one at a time.
func benchmarkRead(b *testing.B, newer object.Version) {
	n := network
	n.History = steady{}
	var headers []string
	bytes := 0
	c := &client{history: n.History}
	for i := range 216 {
		c.ask(object.Name(fmt.Sprint("b/", i%20, "/", i)), object.Version(1e6+i))()
		if i >= 200 {
			c.ask("b/menu", object.Version(2e6+i))()
			headers = append(headers, c.header())
			bytes += len(c.header())
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		jar := n.ParseCookies(headers[i%len(headers)])
		q := api.Query{Name: "b/menu"}
		jar.Bound(&q)
		jar.Shown.Note(q.Name, max(jar.Host(), q.MinPosition)+newer)
		jar.SetCookies()
	}
	b.ReportMetric(float64(bytes/len(headers)), "cookie-bytes")
}

// A steady ledger has had one leader, and says so at no cost.
type steady struct{ ledger }

func (steady) Position() object.Version { return 3e6 }

func (steady) HistoryID(object.Version) (object.Version, uint64) { return 1, 0x1234_5678_9abc_def1 }

func BenchmarkAReadOfWhatTheClientHasSeen(b *testing.B) { benchmarkRead(b, 0) }

func BenchmarkAReadOfANewVersion(b *testing.B) { benchmarkRead(b, 1) }

func BenchmarkAReadByAClientThatKeepsNoCookies(b *testing.B) {
	n := network
	n.History = steady{}
	var jar Jar
	b.ReportAllocs()
	for b.Loop() {
		jar.Refill(n, "")
		jar.Shown.Note("b/menu", 2e6)
		jar.SetCookies()
	}
}
