//go:build linux

package main

import "testing"

func (op Op) signed(signer, ranges string) Op {
	op.S3 = true
	op.Signer = signer
	op.Range = ranges
	return op
}

const laterPart = "bytes=500-599"

// overwrites has a name published at one time and again at 300 s, as 30 and 31. A read gets this answer some seconds after that.
func overwrites(name string, first, after float64, answer Op) func(*planter) {
	return func(p *planter) {
		p.put(first, name, 30, usual...)
		p.put(300, name, 31, usual...)
		p.get(300+after, "c1", name, answer)
	}
}

// abandons has a put of content 30 left at b0, which is paused, and 31 then acknowledged at a0. In the end, the name has these versions.
func abandons(sent Op, laterAt float64, listing map[uint64]int) func(*planter) {
	return func(p *planter) {
		sent.Sent = 30
		p.fault(299, Fault{Kind: "pause", Box: "b0"})
		p.fault(309, Fault{Kind: "up", Box: "b0", Note: "resumed"})
		p.ask(300, "b0", "put", "main/y", sent)
		p.write(laterAt, Op{Kind: "put", Name: "main/y", Version: 40, Sent: 31}, usual...)
		p.disk(310, "made", 30, usual...)
		p.ask(500, "a0", "versions", "main/y", Op{Status: 200, Listing: listing})
	}
}

// leavesRollback has a client hang up on a rollback, which becomes release 30. The deploy before that release begins at 7 s.
func leavesRollback(at float64) func(*planter) {
	return func(p *planter) {
		p.ask(at, "b0", "rollback", appBucket, Op{Hurried: true})
		for _, op := range p.Ops {
			if op.Kind == "versions" && isApp(op.Name) {
				op.Listing[30] = op.Listing[10]
			}
		}
	}
}

func dated(first, second int64) Op {
	return Op{Status: 200, S3: true, Listing: map[uint64]int{1: 1, 2: 2}, Dates: map[uint64]int64{1: first, 2: second}}
}

var (
	refusedRange = Op{Status: 412}.signed(byReadersKey, laterPart)
	servedRange  = served(31).signed(byReadersKey, laterPart)
)

var signedPlants = []plant{
	planted("confirmed", broken, "a publisher gets an old version in a cut, marked stale", answers(150, "main/x", served(2).stale().signed(byPublishersKey, ""))),
	planted("confirmed", broken, "or just after a publish", answers(2.2, "main/x", served(1).signed(byPublishersKey, ""))),
	planted("confirmed", broken, "or a listing without it", asksAt(2.2, "list", "main/x", Op{Status: 200, S3: true, Listing: map[uint64]int{1: 1}})),
	planted("visible", broken, "a publisher is refused with no fault", answers(50, "main/x", unavailable.signed(byPublishersKey, ""))),
	planted("visible", broken, "or with only an ordinary box down", func(p *planter) {
		p.fault(40, Fault{Kind: "kill", Box: "b1"})
		p.get(60, "c1", "main/x", unavailable.signed(byPublishersKey, ""))
	}),
	planted("old-served", broken, "a publisher gets 500 in a cut", answers(150, "main/x", Op{Status: 500}.signed(byPublishersKey, ""))),
	planted("old-served", broken, "a read-only key is refused in a cut", answers(150, "main/x", unavailable.signed(byReadersKey, ""))),
	planted("unspliced", broken, "a range is served long after an overwrite", overwrites("main/y", 299, 100, servedRange)),
	planted("unspliced", broken, "or just after, of the old version and unmarked", overwrites("main/y", 230, 1, served(30).signed(byReadersKey, laterPart))),
	planted("unspliced", broken, "or is refused of a name's only version", overwrites("main/y", 230, -5, refusedRange)),
	planted("unspliced", broken, "or by a bucket that doesn't pin ranges", overwrites(unpinnedNames[0], 230, 1, refusedRange)),
	planted("unspliced", knownRange, "or in a bucket where others expire", overwrites(liveBucket+"/y", 290, -5, refusedRange)),
	planted("visible", broken, "a first part is refused", overwrites("main/y", 230, 1, Op{Status: 412}.signed(byReadersKey, "bytes=0-99"))),
	planted("visible", broken, "or an unsigned range", overwrites("main/y", 230, 1, Op{Status: 412}.signed("", laterPart))),
	planted("old-served", broken, "or a first range in a cut", answers(150, "main/x", unavailable.signed("", "bytes=0-99"))),
	planted("dated", broken, "two versions share a date", asksAt(50, "list", "main/x", dated(5, 5))),
	planted("dated", broken, "a date changes", asksAt(50, "list", "main/x", dated(5, 6), dated(5, 7))),

	planted("fenced", broken, "an abandoned put undoes a later one", abandons(Op{Hurried: true}, 300.2, map[uint64]int{40: 31, 41: 30})),
	planted("fenced", broken, "or one that timed out does", abandons(Op{Err: "timeout"}, 302, map[uint64]int{40: 31, 41: 30})),
	planted("fenced", broken, "an abandoned rollback undoes a later deploy", leavesRollback(6.5)),
	planted("origin", broken, "an origin's cookie is passed on", asks("pull", "mirror/1", Op{Status: 200, Got: 40, Want: 40, Session: true})),
	planted("jar", broken, "cookies outgrow a proxy's header", answers(50, "main/x", Op{Status: 200, Version: 2, Got: 2, Cookies: 100, JarBytes: jarBytes + 1})),
	planted("old-served", broken, "139 cookies are refused in a cut", answers(150, "main/x", Op{Status: 503, Cookies: fullJar - 1}.by("cookie"))),
	planted("old-served", knownCookie, "or 140", answers(150, "main/x", Op{Status: 503, Cookies: fullJar}.by("cookie"))),
	planted("queried", broken, "another query's answer", asks("pull", "mirror/1", Op{Status: 200, Got: 41, Want: 40, Query: "stop=harbor"})),
	planted("queried", broken, "a query gets round a purge", asks("purged", "mirror/1", Op{Status: 200, Got: 40, Want: 41, Query: "stop=harbor"})),
}

func TestRightAnswersToSignedReadsAndAbandonedWritesAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"a publisher is refused in a cut":                answers(150, "main/x", unavailable.signed(byPublishersKey, "")),
		"a read-only key gets the old version there":     answers(150, "main/x", served(2).stale().signed(byReadersKey, "")),
		"a bare later range gets no old version there":   answers(150, "main/x", unavailable.signed("", laterPart)),
		"a range is refused after an overwrite":          overwrites("main/y", 299, 100, refusedRange),
		"but not by a bucket that doesn't pin ranges":    overwrites(unpinnedNames[0], 230, 1, servedRange),
		"an abandoned rollback is the last release":      leavesRollback(8),
		"dates rise, and stay":                           asksAt(50, "list", "main/x", dated(5, 6), dated(5, 6)),
		"an abandoned put comes first":                   abandons(Op{Hurried: true}, 300.2, map[uint64]int{39: 30, 40: 31}),
		"or last, if the other began before it was left": abandons(Op{Err: "timeout", T1: 305}, 302, map[uint64]int{40: 31, 41: 30}),
	})
}
