package tables

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const stockedRows = 1000

// stocked is an open Store whose rows were flushed twice, so that old ones lie in its free pages.
func stocked(t *testing.T, path string) *Store {
	s, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, age := range []string{"old ", "new "} {
		s.Update(func(e *Edit) {
			for i := range stockedRows {
				e.Put('R', fmt.Sprint(i), fmt.Append(nil, age, i))
			}
		})
		s.Flush()
	}
	return s
}

// spoil changes the file under a Store.
func spoil(path string, change func(content []byte)) {
	content, _ := os.ReadFile(path)
	change(content)
	file, _ := os.OpenFile(path, os.O_WRONLY, 0)
	defer file.Close()
	file.Write(content)
}

func eachPage(kind int, change func(page)) func([]byte) {
	return func(content []byte) {
		for p := range slices.Chunk(content, os.Getpagesize()) {
			if page(p).kind() == kind && page(p).count() > 2 {
				change(p)
			}
		}
	}
}

func TestRotUnderARunningStoreStopsItAndNeverMisleadsIt(t *testing.T) {
	const (
		firstChild  = headerBytes + 8
		secondChild = headerBytes + elementBytes + 8
	)
	rots := map[string]func([]byte){
		"fewer rows":     eachPage(leafPage, func(p page) { p[10]-- }),
		"fewer children": eachPage(branchPage, func(p page) { p[10]-- }),
		"another child":  eachPage(branchPage, func(p page) { copy(p[firstChild:][:8], p[secondChild:]) }),
		"a wrong key": eachPage(branchPage, func(p page) {
			e := p[headerBytes+elementBytes:]
			e[e.u32(0)+1]++
		}),
		"a wrong kind":   eachPage(leafPage, func(p page) { p[8] = 0x40 }),
		"the older meta": func(content []byte) { content[os.Getpagesize()+headerBytes+20]++ },
	}
	certain := maps.Clone(rots)
	random := rand.New(rand.NewPCG(2, 2))
	for i := range 60 {
		at := random.IntN(16)*os.Getpagesize() + random.IntN(16<<random.IntN(9))
		bit := byte(1) << random.IntN(8)
		rots[fmt.Sprint("a flip, ", i)] = func(content []byte) { content[at] ^= bit }
	}
	for name, rot := range rots {
		path := filepath.Join(t.TempDir(), "tables.db")
		s := stocked(t, path)
		ended := make(chan string, 1)
		s.halt = func(why string) { ended <- why }
		spoil(path, rot)
		go func() {
			debug.SetPanicOnFault(true) // or the fault would end the process, which is as good
			s.View(func(v *View) {
				rows := 0
				for i := range stockedRows {
					if got := v.Get('R', fmt.Sprint(i)); string(got) != fmt.Sprint("new ", i) {
						t.Errorf("with %s, row %d is %q", name, i, got)
						return
					}
				}
				v.Ascend('R', "", func(string, []byte) bool {
					rows++
					return true
				})
				if rows != stockedRows {
					t.Errorf("with %s, there are %d rows", name, rows)
				}
			})
			s.Close()
			ended <- ""
		}()
		why := <-ended
		if _, err := os.Stat(path); why == "" && certain[name] != nil || (why == "") != (err == nil) {
			t.Errorf("with %s, it stopped for %q, and the file gives %v", name, why, err)
		}
	}
}

// These end a real process: a panic must get past a server's recover, and a loop must be seen from outside.
func TestRotEndsTheProcess(t *testing.T) {
	rots := map[string]func([]byte){
		"row":  func(content []byte) { copy(content, bytes.ReplaceAll(content, []byte("new 0"), []byte("new ?"))) },
		"loop": eachPage(branchPage, func(p page) { copy(p[headerBytes+8:], p[:8]) }),
	}
	for name, rot := range rots {
		if path := os.Getenv("TABLES_ROT_" + name); path != "" {
			s := stocked(t, path)
			spoil(path, rot)
			go func() {
				defer func() { _ = recover() }()
				s.View(func(v *View) { v.Ascend('R', "", func(string, []byte) bool { return true }) })
			}()
			for range 10_000 {
				time.Sleep(time.Millisecond)
				s.CheckStuck()
			}
			return
		}
	}
	for name := range rots {
		path := filepath.Join(t.TempDir(), "tables.db")
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), "TABLES_ROT_"+name+"="+path)
		said, err := child.CombinedOutput()
		if _, aside := os.Stat(path + ".damaged"); err == nil || aside != nil || !strings.Contains(string(said), "start the box again") {
			t.Errorf("with a rotten %s the process gave %v, and said %.300s", name, err, said)
		}
	}
}

// A false alarm would cost a box its catalogue.
func TestASoundStoreIsNeverStopped(t *testing.T) {
	dir := t.TempDir()
	random := rand.New(rand.NewPCG(3, 3))
	want := map[string]string{}
	s, _ := Open(filepath.Join(dir, "tables.db"))
	defer s.Close()
	var others sync.WaitGroup
	defer others.Wait()
	done := make(chan struct{})
	defer close(done)
	for _, meddle := range []func(){
		func() { s.View(func(v *View) { v.Get('n', fmt.Sprint(rand.IntN(3000))) }) },
		func() {
			if !s.file.Load().formsATree() {
				t.Error("CheckStuck would have stopped it")
			}
		},
	} {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(50 * time.Microsecond):
					meddle()
				}
			}
		})
	}
	for round := range 120 {
		s.Update(func(e *Edit) {
			table := Table("Rn\xff"[random.IntN(3)])
			from := random.IntN(3000)
			deleting := random.IntN(2) == 0
			for i := range 1 << random.IntN(12) { // in runs, which empty whole pages and tables
				key := fmt.Sprintf("%04d", (from+i)%2000)
				if deleting {
					e.Delete(table, key)
					delete(want, table.row(key))
				} else {
					want[table.row(key)] = strings.Repeat("x", 1+random.IntN(1<<random.IntN(13)))
					e.Put(table, key, []byte(want[table.row(key)]))
				}
			}
		})
		s.Flush()
		if round%30 == 29 {
			next, _ := OpenArriving(filepath.Join(dir, "next.db"))
			next.Update(func(e *Edit) {
				for row, value := range want {
					e.Put(Table(row[0]), row[1:], []byte(value))
				}
			})
			s.Replace(next, func(*View) {})
		}
		s.View(func(v *View) {
			for range 300 {
				table := Table("Rn\xffq"[random.IntN(4)])
				key := fmt.Sprintf("%04d", random.IntN(2010)-5)
				if string(v.Get(table, key)) != want[table.row(key)] {
					t.Fatalf("in round %d, row %s of %c is wrong", round, key, table)
				}
			}
		})
	}
}
