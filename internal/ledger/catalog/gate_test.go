package catalog

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// declaredOps reads the package's source, so that it finds an Op wherever that is declared.
func declaredOps(t *testing.T) map[string]Op {
	paths, _ := filepath.Glob("*.go")
	positions := token.NewFileSet()
	var files []*ast.File
	for _, path := range paths {
		file, err := parser.ParseFile(positions, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}} // no Op needs an import
	pkg, _ := config.Check("catalog", positions, files, nil)
	ops := map[string]Op{}
	for _, name := range pkg.Scope().Names() {
		c, isConstant := pkg.Scope().Lookup(name).(*types.Const)
		if isConstant && c.Type().String() == "catalog.Op" {
			number, _ := constant.Uint64Val(c.Val())
			ops[name] = Op(number)
		}
	}
	return ops
}

func TestEveryKindOfEntryHasAGateOrIsTheVotersOwn(t *testing.T) {
	votersOwn := []Op{OpFound, OpForm, OpSeat, OpUnseat, OpLead, OpTick, OpDate, OpName, OpAdopt, OpAlarm, OpSweep, OpAppoint}
	ops := declaredOps(t)
	if len(ops) < len(gates)+len(votersOwn) {
		t.Fatalf("only these kinds were found: %v", ops)
	}
	for name, op := range ops {
		g, hasGate := gates[op]
		if hasGate == slices.Contains(votersOwn, op) || hasGate != op.isRequest() {
			t.Errorf("%s must be a request with a row in gates, or else the voters' own", name)
		}
		if hasGate && (g.guard == 0 || g.guard >= ByFence != (g.lastChange != nil)) {
			t.Errorf("%s has guard %d, which does not go with its lastChange", name, g.guard)
		}
	}
}

func newSiteOf(t *testing.T, f Format) *site {
	s := &site{Catalog: open(t), t: t}
	s.order(Command{Op: OpFormat, Format: f})
	return s
}

func (s *site) write(key string, size int64) object.Version {
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/" + object.Name(key), Size: size, Deleted: size == 0}}).Position
}

func TestNoRequestTakesEffectAfterItsTokensRevocation(t *testing.T) {
	testRevocationIn(t, Format5)
	testRevocationIn(t, Format6)
}

func testRevocationIn(t *testing.T, f Format) {
	s := newSiteOf(t, f)
	s.order(Command{Op: OpSet, Key: object.TokenPrefix + "live", Value: wire.Encode(map[int]access.Grant{1: {}})})
	s.order(Command{Op: OpSet, Key: object.TokenPrefix + "ended", Value: wire.Encode(map[int]access.Grant{1: {Revoked: true}})})
	for op, g := range gates {
		want := object.Unauthenticated
		if f < g.since {
			want = object.Malformed
		}
		request := Command{Op: op, Key: "app", Record: object.Record{Name: "app/page", Version: s.write("page", 1)}, Tokens: []string{"live", "ended"}}
		if got := s.order(request); got.Refused != want || len(s.changes) > 0 {
			t.Errorf("a request of kind %d got %+v, and changed %v", op, got, s.changes)
		}
	}
	if got := s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/page"}, Tokens: []string{"live"}}); got.Refused != 0 {
		t.Errorf("a live token got %+v", got)
	}
}

// overtakenRequests each prepare a request, and give a later change that it would undo.
var overtakenRequests = map[string]func(*site) (request Command, later func()){
	"a deletion, by a deploy that leaves the file unchanged": func(s *site) (Command, func()) {
		script := s.stage("app.js", 1)
		s.deploy(script)
		return Command{Op: OpPublish, Record: object.Record{Name: "app/app.js", Deleted: true}}, func() { s.deploy(script, s.stage("page", 2)) }
	},
	"the release of a version, by such a deploy": func(s *site) (Command, func()) {
		script := s.stage("app.js", 1)
		link := object.Record{Name: "app/app.js", Version: s.deploy(script).Position}
		return Command{Op: OpErase, Record: link}, func() { s.deploy(script, s.stage("page", 2)) }
	},
	"a write, by a deletion that has been forgotten": func(s *site) (Command, func()) {
		return Command{Op: OpPublish, Record: object.Record{Name: "app/score", Size: 1}}, func() {
			s.write("score", 0)
			s.wait(48 * time.Hour)
			if _, isKnown := s.Newest("app/score"); isKnown {
				s.t.Fatal("the name has not been forgotten")
			}
		}
	},
	"a purge, by a takedown": func(s *site) (Command, func()) {
		s.configure(object.BucketChange{Origin: new("https://origin.example")})
		return Command{Op: OpPurge, Key: "app"}, func() { s.write("leak", 0) }
	},
	"a transaction's write, by a write": func(s *site) (Command, func()) {
		s.configure(object.BucketChange{Writable: &[]string{"s/"}})
		written := &object.Transaction{Files: []object.Version{s.stage("s/seat", 1)}}
		return Command{Op: OpTransact, Key: "app", Transaction: written}, func() { s.write("s/seat", 2) }
	},
	"a transaction's removal, by a write": func(s *site) (Command, func()) {
		s.configure(object.BucketChange{Writable: &[]string{"s/"}})
		return Command{Op: OpTransact, Key: "app", Transaction: &object.Transaction{Removed: []string{"s/seat"}}}, func() { s.write("s/seat", 2) }
	},
	"a write, by a change of the setting that it read": func(s *site) (Command, func()) {
		request := Command{Op: OpPublish, Record: object.Record{Name: "app/clip", Size: 1}, Basis: object.Basis{Setting: "tags"}}
		return request, func() {
			s.order(Command{Op: OpSet, Key: "tags", Value: []byte("new"), Fence: &object.Fence{Position: s.Position()}})
		}
	},
	"a setting, by a write in the bucket that it found empty": func(s *site) (Command, func()) {
		return Command{Op: OpSet, Key: "mark", Basis: object.Basis{Bucket: "app"}}, func() { s.write("clip", 1) }
	},
	"a setting, by a write of the name that it read": func(s *site) (Command, func()) {
		return Command{Op: OpSet, Key: "tags", Basis: object.Basis{Name: "app/clip"}}, func() { s.write("clip", 1) }
	},
}

func TestARequestIsTurnedBackByALaterChangeThatItsNameDoesNotShow(t *testing.T) {
	for kind, prepare := range overtakenRequests {
		t.Run(kind, func(t *testing.T) {
			s := newSiteOf(t, Format5)
			request, later := prepare(s)
			request.Fence = &object.Fence{Position: s.Position()}
			later()
			if got := s.order(request); got != (Result{}) {
				t.Fatalf("it was not turned back, and got %+v", got)
			}
			request.Fence = &object.Fence{Position: s.Position()}
			if got := s.order(request); got.Position == 0 || got.Refused != 0 {
				t.Errorf("with a later fence it got %+v", got)
			}
		})
	}
}

func TestAnExpiryTurnsBackNoWriteThatBeganAfterTheExpiredOne(t *testing.T) {
	s := newSiteOf(t, Format5)
	s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
	s.write("1.ts", 1)
	next := Command{Op: OpPublish, Record: object.Record{Name: "app/2.ts", Size: 2}, Fence: &object.Fence{Position: s.Position()}}
	s.wait(time.Minute)
	s.order(next)
	s.serves(map[string]int64{"2.ts": 2})
}

func TestAnotherNamesExpiryDoesNotTurnBackAWriteThatWasHeldUp(t *testing.T) {
	s := newSiteOf(t, Format5)
	s.configure(object.BucketChange{ExpireAfterMs: new(int64(30_000))})
	slow := Command{Op: OpPublish, Record: object.Record{Name: "app/clip", Size: 2}, Fence: &object.Fence{Position: s.Position()}}
	s.write("1.ts", 1)
	s.wait(time.Minute)
	s.order(slow)
	s.serves(map[string]int64{"clip": 2})
}

func TestFromFormat5AFetchIsRefusedOnceItsOriginHasBeenTakenAwayOrReplaced(t *testing.T) {
	const asked = "https://old.example"
	for _, format := range []Format{Format4, Format5} {
		for _, present := range []string{asked, "https://new.example", ""} {
			s := newSiteOf(t, format)
			s.configure(object.BucketChange{Origin: &present})
			notFound := object.Record{Name: "app/page", Deleted: true, Origin: &object.Origin{Server: object.OriginServer(asked)}}
			isRefused := s.order(Command{Op: OpPublish, Record: notFound}).Refused != 0
			if isRefused != (format == Format5 && present != asked) {
				t.Errorf("in format %d, with the origin %q, refused is %v", format, present, isRefused)
			}
		}
	}
}

func TestARollbackKnowsOfATakedownWhateverWasPublishedInItsPlace(t *testing.T) {
	for kind, c := range map[string]struct {
		then      func(*site)
		isRemoved bool
	}{
		"a notice":          {then: func(s *site) { s.write("leak", 9) }, isRemoved: true},
		"a deployed notice": {then: func(s *site) { s.deploy(s.stage("leak", 9)) }, isRemoved: true},
		"a deployed notice, though it had been overwritten first": {isRemoved: true, then: func(s *site) {
			s.write("leak", 1)
			s.write("leak", 8)
			s.write("leak", 0)
			s.deploy(s.stage("leak", 9))
		}},
		"the same file": {then: func(s *site) { s.write("leak", 1) }},
	} {
		s := newSiteOf(t, Format5)
		leak := s.stage("leak", 1)
		s.deploy(leak, s.stage("page", 2))
		s.deploy(leak, s.stage("page", 3))
		s.write("leak", 0)
		c.then(s)
		earlier, err := s.Earlier("app")
		if err != nil || slices.Contains(earlier.Removed, "app/leak") != c.isRemoved {
			t.Errorf("after %s, the removed names are %v (%v)", kind, earlier.Removed, err)
		}
	}
}

func TestARollbackRemembersWhatItLeftOut(t *testing.T) {
	s := newSiteOf(t, Format5)
	page := s.stage("page", 1)
	s.deploy(page, s.stage("leak", 2))
	s.deploy(s.stage("page", 3))
	s.write("leak", 0)
	rollback := s.deploy(page).Position
	for _, f := range []Format{Format5, Format6} {
		s.order(Command{Op: OpFormat, Format: f})
		if keys := s.LeftOut("app", rollback); !slices.Equal(keys, []string{"leak"}) {
			t.Errorf("in format %d a repeat would name %v", f, keys)
		}
	}
}
