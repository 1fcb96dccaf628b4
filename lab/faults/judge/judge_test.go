package judge

import (
	"testing"
	"time"
)

func at(from, to float64) Span {
	return Span{time.Duration(from * float64(time.Second)), time.Duration(to * float64(time.Second))}
}

func held(write int, box string, from float64) Holding {
	span := Span{at(from, 0).From, Forever}
	return Holding{Write: write, Box: box, Possible: span, Certain: span}
}

// blameless has two versions of a name, 5 and 9, and a client who reads each in turn.
func blameless() Record {
	return Record{
		Writes: []Write{
			{Kind: Put, Name: "a/b", Box: "s0-0", Span: at(1, 2), Status: 201, Version: 5},
			{Kind: Put, Name: "a/b", Box: "s0-0", Span: at(20, 21), Status: 201, Version: 9, IfMatch: 5},
		},
		Reads: []Read{
			{Client: 1, Memory: Cookies, Name: "a/b", Box: "s2-0", Span: at(15, 16), Status: 200, Version: 5, Content: 1},
			{Client: 1, Memory: Cookies, Name: "a/b", Box: "s2-0", Span: at(40, 41), Status: 200, Version: 9, Content: 2},
		},
		Holdings: []Holding{held(1, "s0-0", 1), held(1, "s0-1", 1), held(1, "s2-1", 1), held(2, "s0-0", 20), held(2, "s0-1", 20), held(2, "s1-0", 20)},
		End:      200 * time.Second,
	}
}

func TestEachPlantedViolationIsFound(t *testing.T) {
	old := func(r *Read) {
		r.Version = 5
		r.Content = 1
	}
	refuse := func(r *Read) {
		r.Memory = Nothing
		r.Status = 503
		r.Version = 0
		r.Content = 0
	}
	cut := func(r *Record) { r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(18, 100)}} }
	end := func(h *Holding, t float64) {
		h.Possible.To = at(t, 0).From
		h.Certain.To = at(t, 0).From
	}
	destroy := func(h *Holding) {
		end(h, 50)
		h.Destroyed = true
		h.Exposed = 55 * time.Second
	}
	// changes has the second version come to its three holders, and then has more happen.
	changes := func(more ...Change) func(*Record) {
		return func(r *Record) {
			for _, c := range append([]Change{{Box: "s0-0", Came: true}, {Box: "s0-1", Came: true}, {Box: "s1-0", Came: true}}, more...) {
				c.Write = 2
				c.At += 50 * time.Second
				r.Changes = append(r.Changes, c)
			}
		}
	}
	// forgetful has the publisher's box come back on an old disk, and serve the first version of a name that it deleted.
	forgetful := func(more ...Outage) func(*Record) {
		return func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/b", Box: "s0-0", Span: at(42, 43), Status: 204, Version: 11})
			r.Outages = append(more, Outage{What: "old disk", Box: "s0-0", LosesDisk: true, Span: at(60, 62)})
			for i, box := range []string{"s0-1", "s1-0", "s1-1"} {
				r.Reads = append(r.Reads, Read{Client: 2 + i, Name: "a/b", Box: box, Span: at(15, 16), Status: 200, Version: 5, Content: 1})
			}
			r.Reads = append(r.Reads, Read{Client: 9, Name: "a/b", Box: "s0-0", Span: at(80, 81), Status: 200, Version: 5, Content: 1, Stale: true})
		}
	}
	refusing := func(scene func(*Record)) func(*Record) {
		return func(r *Record) {
			scene(r)
			r.Reads[len(r.Reads)-1] = Read{Client: 9, Name: "a/b", Box: "s0-0", Span: at(80, 81), Status: 503, Note: "an old or empty disk"}
		}
	}
	headless := func(scene func(*Record), before ...Read) func(*Record) {
		return func(r *Record) {
			scene(r)
			r.Reads = append(append(r.Reads[:len(r.Reads)-1], before...), Read{Client: 9, Name: "a/b", Box: "s0-0", Span: at(80, 81), Method: "HEAD", Status: 503})
		}
	}
	served := Read{Client: 8, Name: "a/b", Box: "s0-0", Span: at(78, 79), Status: 404, Version: 11}
	apart := Outage{What: "cut", Sites: []string{"s0"}, Span: at(59, 100)}
	deadMate := Outage{What: "kill", Box: "s0-1", Span: at(59, 100)}
	stolen := func(box string, entrusted uint64, scene func(*Record)) func(*Record) {
		return func(r *Record) {
			scene(r)
			r.Theft = Theft{Box: box, Span: at(10, 100), Entrusted: []uint64{entrusted}}
		}
	}
	oldAnswer := func(r *Record) { old(&r.Reads[1]) }
	markedOldAnswer := func(r *Record) {
		oldAnswer(r)
		r.Reads[1].Stale = true
	}
	// cutWith has the second read's site cut off with a thief's and a holder's, and changes that read.
	cutWith := func(change func(*Read)) func(*Record) {
		return stolen("s3-0", 0, func(r *Record) {
			r.Outages = []Outage{{What: "cut", Sites: []string{"s0", "s2", "s3"}, Span: at(18, 100)}}
			change(&r.Reads[1])
		})
	}
	unanswered := func(seconds float64) func(*Read) {
		return func(r *Read) {
			refuse(r)
			r.Status = 0
			r.Span = at(40, 40+seconds)
		}
	}
	recipient := Change{Box: "s2-0", Came: true}
	lost := Change{Box: "s0-1", Destroyed: true}
	for name, scene := range map[string]struct {
		want  Promise
		plant func(*Record)
	}{
		"nothing wrong":           {"", func(r *Record) {}},
		"bytes from nowhere":      {Exact, func(r *Record) { r.Reads[1].Content = Foreign }},
		"another version's bytes": {Exact, func(r *Record) { r.Reads[1].Content = 1 }},
		"a refused publish is read": {Exact, func(r *Record) {
			r.Writes[1].Status = 507
			r.Writes[1].Version = 0
		}},
		"a publish in doubt is read": {"", func(r *Record) {
			r.Writes[1].Status = 503
			r.Writes[1].Version = 0
		}},
		"a step backwards": {Forward, func(r *Record) {
			r.Reads[0], r.Reads[1] = r.Reads[1], r.Reads[0]
			r.Reads[0].Span = at(22, 23)
			r.Reads[1].Span = at(24, 25)
		}},
		"late news": {Visible, func(r *Record) {
			old(&r.Reads[1])
			r.Reads[1].Stale = true
		}},
		"a refusal for no reason": {Visible, func(r *Record) { refuse(&r.Reads[1]) }},
		"stale behind a cut": {"", func(r *Record) {
			cut(r)
			old(&r.Reads[1])
			r.Reads[1].Stale = true
		}},
		"stale and not saying so": {Candid, func(r *Record) {
			cut(r)
			old(&r.Reads[1])
		}},
		"saying so for no reason": {Candid, func(r *Record) { r.Reads[1].Stale = true }},
		"the old refused behind a cut": {Visible, func(r *Record) {
			cut(r)
			refuse(&r.Reads[1])
		}},
		"acknowledged too soon": {Saved, func(r *Record) { r.Holdings[5] = held(2, "s1-0", 22) }},
		"saved in one site":     {Saved, func(r *Record) { r.Holdings[5].Box = "s0-2" }},
		"a move that lets go first": {Placement, func(r *Record) {
			end(&r.Holdings[5], 50)
			r.Holdings = append(r.Holdings, held(2, "s1-1", 51))
		}},
		"a proper move": {"", func(r *Record) {
			end(&r.Holdings[5], 50)
			r.Holdings = append(r.Holdings, held(2, "s1-1", 49))
		}},
		"a slow repair": {Repaired, func(r *Record) {
			destroy(&r.Holdings[5])
			r.Holdings = append(r.Holdings, held(2, "s1-1", 116))
		}},
		"a repair in time": {"", func(r *Record) {
			destroy(&r.Holdings[5])
			r.Holdings = append(r.Holdings, held(2, "s1-1", 114))
		}},

		"a publisher that forgot":                {Visible, forgetful()},
		"a publisher that its mate could remind": {Visible, forgetful(apart)},
		"a publisher that nobody could remind":   {CaughtUp, forgetful(apart, deadMate)},
		"a refusal until it can be reminded":     {"", refusing(forgetful(apart, deadMate))},
		"a HEAD refused until then":              {"", headless(forgetful(apart))},
		"a HEAD refused after it had caught up":  {Visible, headless(forgetful(apart), served)},
		"a refusal long after it could be":       {Visible, refusing(forgetful())},

		"a dip between two looks":        {Dipless, changes(Change{Box: "s0-0"}, recipient)},
		"a move between two looks":       {"", changes(recipient, Change{Box: "s0-0"})},
		"a move that leaves one site":    {Dipless, changes(Change{Box: "s0-2", Came: true}, Change{Box: "s1-0"})},
		"a witness that was just lost":   {"", changes(recipient, lost, Change{Box: "s0-0", At: 19 * time.Second})},
		"a witness that was lost before": {Dipless, changes(recipient, lost, Change{Box: "s0-0", At: 21 * time.Second})},

		"a copy that was given to a thief":   {"", stolen("s3-0", 9, changes(Change{Box: "s0-0"}))},
		"a copy that a thief displaced":      {Dipless, stolen("s3-0", 5, changes(Change{Box: "s0-0"}))},
		"two copies that a thief cost":       {Dipless, stolen("s3-0", 9, changes(Change{Box: "s0-0"}, Change{Box: "s0-1"}))},
		"an old answer beside a thief":       {Candid, stolen("s2-1", 0, oldAnswer)},
		"a marked answer beside a thief":     {"", stolen("s2-1", 0, markedOldAnswer)},
		"an old answer far from a thief":     {Visible, stolen("s3-0", 0, oldAnswer)},
		"a refusal far from a thief":         {Visible, stolen("s3-0", 0, func(r *Record) { refuse(&r.Reads[1]) })},
		"wrong bytes, though beside a thief": {Exact, stolen("s2-1", 0, func(r *Record) { r.Reads[1].Content = Foreign })},

		"a refusal in a cut with a thief":     {"", cutWith(refuse)},
		"a hung read in a cut with a thief":   {Visible, cutWith(unanswered(20))},
		"a broken read in a cut with a thief": {Visible, cutWith(unanswered(1))},
		"an old answer in a cut with a thief": {Candid, cutWith(old)},

		"a number given twice": {Ordered, func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/c", Span: at(20, 21), Status: 204, Version: 9})
		}},
		"a number out of order": {Ordered, func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/c", Span: at(30, 31), Status: 204, Version: 7})
		}},
		"a lost update": {Ordered, func(r *Record) {
			r.Writes = append(r.Writes, Write{Kind: Delete, Name: "a/b", Span: at(19, 22), Status: 204, Version: 7})
		}},
		"a false 412": {Ordered, func(r *Record) {
			r.Writes[1].Status = 412
			r.Writes[1].Version = 0
			r.Reads = nil
		}},
		"absent, though it was present": {Ordered, func(r *Record) {
			r.Writes[1].IfMatch = 0
			r.Writes[1].IfAbsent = true
		}},
	} {
		record := blameless()
		scene.plant(&record)
		violations := Judge(record).Violations
		found := scene.want == "" && len(violations) == 0
		for _, v := range violations {
			found = found || v.Promise == scene.want
		}
		if !found {
			t.Errorf("%s: want %q, got %v", name, scene.want, violations)
		}
	}
}
