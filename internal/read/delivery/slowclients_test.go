package delivery_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// stall begins a read whose client takes no more than the first bytes.
func (r *rig) stall(at roster.Box, name object.Name) api.Answer {
	answer, err := r.boxes[at].Reader.Open(r.t.Context(), api.Query{Name: name})
	if err != nil {
		r.t.Fatal(err)
	}
	return answer
}

// fillDisk leaves a box no room for demand copies.
func (r *rig) fillDisk(at roster.Box) {
	for r.boxes[at].budget.ReserveFloor(object.ChunkBytes) == nil {
	}
}

// timeToRead is simulated.
func (r *rig) timeToRead(at roster.Box, name object.Name) time.Duration {
	began := time.Now()
	r.get(at, name)
	return time.Since(began)
}

func TestSlowClientsTakeNoWindowFromAFastOne(t *testing.T) {
	for where, holder := range map[string]roster.Box{"on the box": "c0", "far away": "a0"} {
		t.Run(where, func(t *testing.T) {
			scenario(t, line(3, 1), func(r *rig) {
				first := r.publish("b/first", 8*mb, "a0")
				second := r.publish("b/second", 8*mb, "a0")
				clip := r.publish("b/clip", 3*mb, holder)
				r.fillDisk("c0")
				alone := r.timeToRead("c0", first.Name)
				for range 100 {
					defer r.stall("c0", clip.Name).Rest.Close()
				}
				time.Sleep(time.Second)
				if beside := r.timeToRead("c0", second.Name); beside > 2*alone {
					t.Errorf("a download took %v alone, and %v beside slow clients", alone, beside)
				}
			})
		})
	}
}

func TestSlowClientsLoseWhatWasReadAheadAndStillGetEveryByte(t *testing.T) {
	const (
		clients = 400
		clips   = 8
	)
	scenario(t, line(2, 1), func(r *rig) {
		for i := range clips {
			r.publish(object.Name(fmt.Sprint("b/", i)), mb, "a0")
		}
		r.fillDisk("b0")
		var answers []api.Answer
		for i := range clients {
			answers = append(answers, r.stall("b0", object.Name(fmt.Sprint("b/", i%clips))))
			time.Sleep(50 * time.Millisecond)
		}
		if held := r.boxes["b0"].Fetcher.ReadAheadBytes(); held > 36*mb {
			t.Errorf("%d slow clients hold %d MB that was read ahead", clients, held/mb)
		}
		for i, answer := range answers {
			if i%50 == 0 {
				r.finish(answer)
			}
			answer.Rest.Close()
		}
		if held := r.boxes["b0"].Fetcher.ReadAheadBytes(); held != 0 {
			t.Errorf("%d bytes are counted after the last read", held)
		}
	})
}

// finish reads the rest of a whole version, and checks it.
func (r *rig) finish(answer api.Answer) {
	got := slices.Clone(answer.First)
	data, err := answer.Rest.Next()
	for ; err == nil; data, err = answer.Rest.Next() {
		got = append(got, data...)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != io.EOF || !bytes.Equal(got, r.bodies[answer.Record.Version]) {
		r.t.Errorf("a read of %s ended with %v, after %d bytes", answer.Record.Name, err, len(got))
	}
}
