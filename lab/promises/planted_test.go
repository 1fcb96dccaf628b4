//go:build linux

package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"go/build"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// The judge must find nothing in a small, blameless record, and for each
// plant below, which spoils that record in one way, it must fail the named rule and file it rightly.

// A planter makes records of six boxes, a0 to c1, in the sites a, b and c.
type planter struct{ Record }

func (p *planter) op(at float64, box string, op Op) *Op {
	op.ID = len(p.Ops) + 1
	op.Box = box
	op.T0 = at
	op.THead = at + 0.05
	op.Whole = op.Err == ""
	op.T1 = max(op.T1, at+0.1)
	p.Ops = append(p.Ops, &op)
	return &op
}

func (p *planter) get(at float64, box, name string, op Op) {
	op.Kind = "get"
	op.Name = name
	p.op(at, box, op)
}

func (p *planter) disk(at float64, what string, content int, boxes ...string) {
	for _, box := range boxes {
		p.Copies = append(p.Copies, &Copy{What: what, T: at, Box: box, File: fmt.Sprint(content), Content: content})
	}
}

func (p *planter) write(at float64, op Op, holders ...string) {
	op.Status = 201
	if op.Sent != 0 {
		p.disk(at, "made", op.Sent, holders...)
	}
	for _, content := range op.Files {
		p.disk(at, "made", content, holders...)
	}
	p.Copies = append(p.Copies, &Copy{What: "mark", T: at + 0.1, Op: p.op(at, "a0", op).ID})
}

func (p *planter) put(at float64, name string, number uint64, holders ...string) {
	p.write(at, Op{Kind: "put", Name: name, Version: number, Sent: int(number)}, holders...)
}

func (p *planter) fault(at float64, f Fault) {
	f.T0 = at
	f.T1 = at
	p.Faults = append(p.Faults, &f)
}

func (p *planter) cutOffC(at float64) { p.fault(at, Fault{Kind: "cut", Sites: []string{"c"}}) }

func (p *planter) restart(at float64, box string, skew int64) {
	p.fault(at, Fault{Kind: "kill", Box: box})
	p.fault(at+1, Fault{Kind: "up", Box: box, Skew: skew})
}

// served is an answer with a version whose content has the same number.
func served(number uint64) Op { return Op{Status: 200, Version: number, Got: int(number)} }

func (op Op) by(style string) Op {
	op.Client = style
	op.Style = style
	op.Noted = true
	return op
}
func (op Op) stale() Op {
	op.Stale = true
	return op
}
func (op Op) with(link string) Op {
	op.Link = link
	return op
}

var (
	usual       = []string{"a0", "b0", "c0"}
	outsideC    = []string{"a0", "a1", "b0"}
	unavailable = Op{Status: 503}
)

// blameless has main/x at 1 and 2; main/gone at 3, deleted at 4; paid/x at 5; and releases 10 and 11.
// Then site c is cut off from 100 s to 200 s, and meanwhile main/x gets version 20.
func blameless() *planter {
	p := &planter{Record{Setup: Setup{Sites: map[string]string{"a0": "a", "a1": "a", "b0": "b", "b1": "b", "c0": "c", "c1": "c"}}}}
	p.put(1, "main/x", 1, usual...)
	p.put(2, "main/x", 2, usual...)
	p.put(3, "main/gone", 3, usual...)
	p.write(4, Op{Kind: "delete", Name: "main/gone", Version: 4})
	p.put(5, "paid/x", 5, usual...)
	p.write(6, Op{Kind: "deploy", Version: 10, Files: map[string]int{appIndex: 10, "app/main.js": 110}}, usual...)
	p.write(7, Op{Kind: "deploy", Version: 11, Files: map[string]int{appIndex: 11, "app/main.js": 111}}, usual...)
	p.get(30, "c1", appIndex, served(11))
	p.cutOffC(100)
	p.put(110, "main/x", 20, outsideC...)
	p.get(130, "b1", "main/x", served(20).by("header"))
	p.get(131, "c1", "main/x", served(2).stale())
	p.get(132, "c1", "main/x", Op{Status: 503, Min: 20}.by("header"))
	p.fault(200, Fault{Kind: "cut"})
	p.disk(210, "made", 1, "b1")
	p.disk(220, "deleted", 1, "a0")
	p.op(500, "a0", Op{Kind: "versions", Name: appIndex, Status: 200, Listing: map[uint64]int{10: 10, 11: 11}})
	p.op(500, "a0", Op{Kind: "versions", Name: "app/main.js", Status: 200, Listing: map[uint64]int{10: 110, 11: 111}})
	p.fault(600, Fault{Kind: "end"})
	return p
}

func goesBack(style string) func(*planter) {
	return func(p *planter) {
		p.get(140, "b1", "main/x", served(20).by(style))
		p.get(141, "c1", "main/x", served(2).stale().by(style))
	}
}

func answers(at float64, name string, op Op) func(*planter) {
	return func(p *planter) { p.get(at, "c1", name, op) }
}

// A plant spoils the blameless record, after which a rule must fail, and be filed under that.
type plant struct {
	rule, under, what string
	spoil             func(*planter)
}

func planted(rule, under, what string, spoil func(*planter)) plant {
	return plant{rule: rule, under: under, what: what, spoil: spoil}
}

var plants = []plant{
	planted("saved", broken, "acknowledged with two copies", func(p *planter) { p.put(300, "main/y", 30, "a0", "b0") }),
	planted("saved", broken, "acknowledged with three copies in one site", func(p *planter) {
		p.Setup.Sites["b1"] = "a"
		p.put(300, "main/y", 30, "a0", "a1", "b1")
	}),
	planted("floor", broken, "a move deletes a millisecond before it has copied", func(p *planter) {
		p.disk(300, "deleted", 2, "a0")
		p.disk(300.001, "made", 2, "a1")
	}),
	planted("floor", broken, "the same, after a release that went unanswered and took no effect", func(p *planter) {
		p.ask(290, "a0", "release", "main/x", Op{Exact: 2, Status: 503})
		p.disk(300, "deleted", 2, "a0")
		p.disk(301, "made", 2, "a1")
		p.ask(500, "a0", "versions", "main/x", Op{Status: 200, Listing: map[uint64]int{1: 1, 2: 2, 20: 20}})
	}),
	planted("floor", cantForesee, "a voucher's disk is lost a second before", func(p *planter) {
		p.disk(300, "made", 2, "a1")
		p.disk(310, "lost", 2, "b0")
		p.disk(311, "deleted", 2, "a0")
	}),
	planted("floor", broken, "a voucher's copy rots a second before", func(p *planter) {
		p.disk(300, "made", 2, "a1")
		p.disk(310, "rotted", 2, "b0")
		p.disk(311, "deleted", 2, "a0")
	}),
	planted("floor", broken, "a disk whose copy was rotten is lost a second before", func(p *planter) {
		p.disk(300, "made", 2, "a1")
		p.disk(305, "rotted", 2, "b0")
		p.disk(310, "lost", 2, "b0")
		p.disk(311, "deleted", 2, "a0")
	}),
	planted("floor", broken, "a disk is lost a second before, when the move had yet to copy", func(p *planter) {
		p.disk(310, "lost", 2, "b0")
		p.disk(310.5, "made", 2, "a1")
		p.disk(311, "deleted", 2, "a0")
	}),
	planted("floor", broken, "a voucher's disk is lost ten seconds before", func(p *planter) {
		p.disk(300, "made", 2, "a1")
		p.disk(310, "lost", 2, "b0")
		p.disk(320, "deleted", 2, "a0")
	}),
	planted("kept", broken, "an acknowledged version is not listed", func(p *planter) {
		p.op(500, "a0", Op{Kind: "versions", Name: "main/x", Status: 200, Listing: map[uint64]int{1: 1, 20: 20}})
	}),
	planted("kept", broken, "it can't be read at the end", answers(500, "main/x", Op{Status: 503, Exact: 1, Final: true})),
	planted("kept", broken, "a name is deleted by nobody", answers(300, "main/x", Op{Status: 404, Version: 30})),
	planted("refused", broken, "a put that got 412 is served", func(p *planter) {
		p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 412})
		p.get(301, "c1", "main/x", served(30))
	}),
	planted("refused", broken, "a torn upload is served", func(p *planter) {
		p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Torn: true})
		p.get(301, "c1", "main/x", served(30))
	}),
	planted("exact", broken, "wrong bytes", answers(50, "main/x", Op{Status: 200, Version: 2, Got: wrongBytes})),
	planted("exact", broken, "one version's bytes under another's number", answers(50, "main/x", Op{Status: 200, Version: 2, Got: 1})),
	planted("exact", broken, "another version than was asked for", answers(50, "main/x", Op{Status: 200, Version: 2, Got: 2, Exact: 1})),
	planted("exact", broken, "If-Range splices two versions", answers(50, "main/x", Op{Status: 206, Version: 2, Got: 2, Held: 1, IfRange: true})),
	planted("exact", broken, "304 for a version that has changed", answers(50, "main/x", Op{Status: 304, Version: 2, Held: 1})),
	planted("explicit", broken, "a malformed refusal", answers(50, "main/none", Op{Status: 404, Flaw: "not problem+json"})),
	planted("explicit", broken, "a read hangs", answers(50, "main/none", Op{Err: "timeout", T1: 80})),
	planted("explicit", broken, "a running box hangs up", answers(50, "main/none", Op{Err: "EOF"})),
	planted("whole", broken, "a transfer is broken off with a copy in reach", answers(50, "main/x", Op{Status: 200, Version: 2, Got: 2, Err: "EOF"})),
	planted("whole", broken, "or long after a cut began", answers(150, "main/x", Op{Status: 200, Version: 20, Got: 20, Min: 20, Exact: 20, Err: "EOF"})),
	planted("whole", cantFinish, "or by a cut", func(p *planter) {
		p.cutOffC(300)
		p.get(299.99, "c1", "main/x", Op{Status: 200, Version: 20, Got: 20, Err: "EOF"})
	}),
	planted("forward-header", broken, "backwards", goesBack("header")),
	planted("forward-header", broken, "404 from a box that is behind", answers(140, "main/x", Op{Status: 404, Min: 20}.by("header"))),
	planted("forward-etag", broken, "backwards", goesBack("etag")),
	planted("forward-etag", cantKnowOf404, "304 after a 404", func(p *planter) {
		p.get(4.2, "a0", "main/gone", Op{Status: 404, Version: 4, Held: 3}.by("browser"))
		p.get(4.4, "c1", "main/gone", Op{Status: 304, Version: 3, Held: 3}.by("browser"))
	}),
	planted("forward-cookie", broken, "backwards", goesBack("cookie")),
	planted("forward-plain", cantKnowClient, "backwards", goesBack("plain")),
	planted("visible", broken, "an old version, 10 s after a heal", answers(211, "main/x", served(2).stale())),
	planted("visible", broken, "a refusal with no fault", answers(50, "main/x", unavailable)),
	planted("visible", starved, "the same on a starved machine", func(p *planter) {
		p.Stalls = []*Stall{{Kind: "scheduler", T0: 45, T1: 48}}
		p.get(50, "c1", "main/x", unavailable)
	}),
	planted("visible", broken, "old, with the publisher dead but others in reach", func(p *planter) {
		p.fault(190, Fault{Kind: "kill", Box: "a0"})
		p.get(220, "c1", "main/x", served(2).stale())
	}),
	planted("old-served", broken, "a refusal in a cut, with a copy on a site-mate", answers(150, "main/x", unavailable)),
	planted("old-served", broken, "the same, past a released version", func(p *planter) {
		p.put(50, "main/x", 12, outsideC...)
		p.put(51, "main/x", 13, outsideC...)
		p.write(52, Op{Kind: "release", Name: "main/x", Exact: 12})
		p.get(150, "c1", "main/x", unavailable)
	}),
	planted("old-served", broken, "the same, past a deletion and a version that the box can't have heard of", func(p *planter) {
		p.write(120, Op{Kind: "delete", Name: "main/x", Version: 21})
		p.put(121, "main/x", 22, outsideC...)
		p.get(150, "c1", "main/x", unavailable)
	}),
	planted("caught-up", broken, "an old disk serves what the box knew to be deleted", func(p *planter) {
		p.restart(150, "c1", 0)
		p.fault(150.5, Fault{Kind: "old", Box: "c1"})
		p.get(152, "c1", "main/gone", served(3).stale())
	}),
	planted("recovers", broken, "a calm network refuses a put", func(p *planter) { p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503}) }),
	planted("recovers", broken, "or says that it is malformed", func(p *planter) { p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 400}) }),
	planted("recovers", broken, "or one with two voters dead, and a third restarted", func(p *planter) {
		for _, box := range []string{"a1", "b0", "b1", "c0"} {
			p.op(150, box, Op{Kind: "delete", Name: "main/x", Status: 401})
		}
		p.fault(280, Fault{Kind: "kill", Box: "b0"})
		p.fault(280, Fault{Kind: "kill", Box: "b1"})
		p.restart(281, "c0", 0)
		p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503})
	}),
	planted("recovers", broken, "a box never gets ready", func(p *planter) { p.fault(300, Fault{Kind: "stuck"}) }),
	planted("alive", broken, "a box dies", func(p *planter) { p.fault(300, Fault{Kind: "died", Box: "b1"}) }),
	planted("ordered", broken, "a number is given twice", func(p *planter) { p.write(300, Op{Kind: "put", Name: "main/y", Version: 20, Sent: 30}, usual...) }),
	planted("ordered", broken, "a later write gets a smaller number", func(p *planter) { p.put(300, "main/y", 15, usual...) }),
	planted("conditional", broken, "an outdated If-Match wins", func(p *planter) {
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, Held: 2}, usual...)
	}),
	planted("conditional", broken, "a current one loses", func(p *planter) { p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Held: 20, Status: 412}) }),
	planted("conditional", broken, "If-None-Match: * wins over a live name", func(p *planter) {
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, IfAbsent: true}, usual...)
	}),
	planted("candid", broken, "old and unmarked, in a cut", answers(150, "main/x", served(2))),
	planted("candid", broken, "an old deletion, unmarked", func(p *planter) {
		p.put(110, "main/gone", 21, outsideC...)
		p.get(150, "c1", "main/gone", Op{Status: 404, Version: 4})
	}),
	planted("fresh", broken, "the newest is marked stale", answers(50, "main/x", served(2).stale())),
	planted("exists", broken, "never published, just after the acknowledgement", answers(1.2, "main/x", Op{Status: 404})),
	planted("exists", broken, "no such version, in a cut", answers(150, "main/x", Op{Status: 404, Exact: 20})),
	planted("released", broken, "a released version is served", func(p *planter) {
		p.write(300, Op{Kind: "release", Name: "main/x", Exact: 1})
		p.get(320, "c1", "main/x", Op{Status: 200, Version: 1, Got: 1, Exact: 1})
	}),
	planted("repaired", broken, "a repair takes 70 s", func(p *planter) {
		p.restart(300, "b0", 0)
		p.disk(300.5, "lost", 2, "b0")
		p.disk(371, "made", 2, "b0")
	}),
	planted("repaired", broken, "or never comes", func(p *planter) { p.disk(300, "rotted", 2, "b0") }),
	planted("settled", broken, "a fourth copy stays", func(p *planter) { p.disk(300, "made", 2, "b1") }),
	planted("settled", broken, "a failed upload stays", func(p *planter) {
		p.op(150, "c0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503})
		p.disk(300, "made", 30, "c0")
	}),
	planted("private", broken, "served with no link", answers(50, "paid/x", served(5).with("none"))),
	planted("private", broken, "404 with no link", answers(50, "paid/y", Op{Status: 404, Link: "none"})),
	planted("private", broken, "an expired link works", answers(50, "paid/x", Op{Status: 200, Version: 5, Got: 5, Link: "brief", LinkEnds: 20})),
	planted("revoked", broken, "a cut-off box serves what came after a revocation", func(p *planter) {
		revocation := p.op(4, "a0", Op{Kind: "revoke", Status: 204})
		p.get(150, "c1", "paid/x", Op{Status: 200, Version: 5, Got: 5, Link: "revoked", Revoker: revocation.ID})
	}),
	planted("link", broken, "a good link gets 403", answers(150, "paid/x", Op{Status: 403, Link: "good"})),
	planted("link", broken, "or 503, at a box with a fast clock", func(p *planter) {
		p.restart(120, "c1", 20000)
		p.get(150, "c1", "paid/x", Op{Status: 503, Link: "good", Detail: "yet to learn the date"})
	}),
	planted("release", broken, "a release lacks one of its files", func(p *planter) { delete(p.Ops[len(p.Ops)-1].Listing, 11) }),
	planted("release", broken, "a rollback changes nothing", func(p *planter) {
		p.write(300, Op{Kind: "rollback", Version: 30})
		p.Ops[len(p.Ops)-3].Listing[30] = 11
	}),
	planted("forward-release", broken, "a new page, and then an old script", func(p *planter) {
		p.get(7.2, "a0", appIndex, served(11).by("cookie"))
		p.get(7.4, "c1", "app/main.js", Op{Status: 200, Version: 10, Got: 110}.by("cookie"))
	}),
}

func requireNoBlame(t *testing.T, plays map[string]func(*planter)) {
	t.Helper()
	for what, play := range plays {
		p := blameless()
		play(p)
		for _, v := range judgeRecord(&p.Record).violations {
			t.Errorf("%s: %s: %s", what, v.rule, v.what)
		}
	}
}

func TestABlamelessRecordIsNotBlamed(t *testing.T) {
	for _, v := range judgeRecord(&blameless().Record).violations {
		t.Errorf("%s: %s", v.rule, v.what)
	}
}

func TestEachPlantedViolationIsFoundAndEachRuleHasOne(t *testing.T) {
	covered := map[string]bool{}
	for _, plant := range slices.Concat(plants, featurePlants, toolPlants, uploadPlants, sitePlants, openingPlants, signedPlants, custodyPlants, livePlants, venuePlants, faultPlants, largePlants) {
		p := blameless()
		plant.spoil(p)
		found := judgeRecord(&p.Record).violations
		if !slices.ContainsFunc(found, func(v violation) bool { return v.rule == plant.rule && v.under == plant.under }) {
			t.Errorf("the judge missed a planted violation of %s (%s), and found %v", plant.rule, plant.what, found)
		}
		covered[plant.rule] = true
	}
	for _, r := range rules {
		if !covered[r.name] {
			t.Errorf("the rule %s has no planted violation", r.name)
		}
	}
}

// The standard library has no HTTP/3 client.
func TestTheCheckImportsOnlyTheStandardLibraryAndAnHTTP3Client(t *testing.T) {
	check, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range check.Imports {
		if host, _, _ := strings.Cut(path, "/"); strings.Contains(host, ".") && path != "github.com/quic-go/quic-go" && path != "github.com/quic-go/quic-go/http3" {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestTheRecorderTellsWrongBytesFromRightInAPlainAnswerARangeAndAGzippedOne(t *testing.T) {
	run := &trial{library: newLibrary()}
	c := run.library.make("main/x.txt", 5000)
	for _, want := range []int{c.id, wrongBytes} {
		body := slices.Clone(c.data)
		if want == wrongBytes {
			body[4000] ^= 1
		}
		var zipped bytes.Buffer
		zip := gzip.NewWriter(&zipped)
		zip.Write(body)
		zip.Close()
		for _, answer := range []struct {
			op     Op
			status int
			body   []byte
		}{{op: Op{}, status: 200, body: body}, {op: Op{Range: "bytes=-1000"}, status: 206, body: body[4000:]}, {op: Op{Accept: "gzip"}, status: 200, body: zipped.Bytes()}} {
			op := answer.op
			op.Kind = "get"
			op.Name = c.name
			header := http.Header{"Tidewater-Version": {"1"}, "Etag": {`"1"`}, "Content-Range": {"bytes 4000-4999/5000"}, "Content-Encoding": {op.Accept}}
			run.examine(&op, &http.Response{StatusCode: answer.status, Header: header, ContentLength: int64(len(answer.body))}, answer.body)
			if op.Got != want || op.Flaw != "" {
				t.Errorf("the recorder took content %d for %d: %+v", want, op.Got, op)
			}
		}
	}
}
