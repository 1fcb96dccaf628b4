package fetch

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
)

func FuzzMessagesFromPeers(f *testing.F) {
	chunks := run{version: 1 << 45, first: 3, count: 4, priority: machine.Background, role: machine.Lead}
	f.Add(run{version: 7, first: machine.ChunkHashes, count: 1, near: 9}.append(chunks.append(nil)))
	f.Add(slices.Repeat(chunks.append(nil), maxRunChunks))
	f.Add(encodeBoxes([]roster.Box{"s0-1", "s4-0"}))
	f.Add(slices.Repeat([]byte("s0-1\n"), 2*maxBoxesInReply))
	f.Fuzz(func(t *testing.T, in []byte) {
		runs, _ := parseRuns(in)
		total := 0
		for _, r := range runs {
			if again, err := parseRuns(r.append(nil)); err != nil || !slices.Equal(again, []run{r}) {
				t.Errorf("%+v came back as %+v, %v", r, again, err)
			}
			_ = classOf(r.priority) // which must know every priority that is let in
			total += r.count
		}
		if total > maxRunChunks {
			t.Errorf("one request queues %d chunks", total)
		}
		if len(parseBoxes(in)) > maxBoxesInReply {
			t.Error("a refusal can add any number of boxes to a job")
		}
	})
}
