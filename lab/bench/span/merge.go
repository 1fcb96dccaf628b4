package span

import (
	"cmp"
	"container/heap"
	"fmt"
	"iter"
	"net/http"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// Merge returns the machines' records, ready to be judged.
func Merge(w *workload.Workload, folders []string) ([]history.Record, error) {
	records, err := open(folders)
	if err != nil {
		return nil, err
	}
	return unite(w.Sites, records)
}

// unite makes one run's records of the machines'.
func unite(sites []workload.Site, records []history.Record) ([]history.Record, error) {
	err := checkWhole(sites, records)
	if err != nil {
		return nil, err
	}
	firstAcks := map[string]time.Duration{}
	err = history.EachPut(func(row history.Row) {
		if at, ok := firstAcks[row.Object]; row.Outcome == history.OK && (!ok || row.End() < at) {
			firstAcks[row.Object] = row.End()
		}
	}, true, records...)
	for i, r := range records {
		records[i].Details = rescored(r.Details, firstAcks)
	}
	return records, err
}

// WriteHistory writes one history for the whole run in out.
func WriteHistory(out string, records []history.Record) error {
	var streams []iter.Seq2[history.Row, error]
	for _, r := range records {
		streams = append(streams, r.Details)
	}
	requests, err := history.Requests().Create(out)
	if err != nil {
		return err
	}
	return cmp.Or(interleave(streams, requests.Write), requests.Close())
}

func open(folders []string) ([]history.Record, error) {
	records := make([]history.Record, len(folders))
	return records, history.SideBySide(records, func(i int, _ history.Record) (err error) {
		records[i], err = history.Open(folders[i])
		return err
	})
}

// checkWhole insists on every box, once: a missing machine's floor copies would look lost.
func checkWhole(sites []workload.Site, records []history.Record) error {
	ran := map[string]int{}
	for _, record := range records {
		if !record.Started.Equal(records[0].Started) {
			return fmt.Errorf("%s and %s have different start times, so they are not of one run", records[0].Host, record.Host)
		}
		for _, box := range record.Boxes {
			ran[box]++
		}
	}
	for _, site := range sites {
		for _, box := range site.BoxNames() {
			if ran[box] != 1 {
				return fmt.Errorf("%s is in %d of the folders, and must be in one", box, ran[box])
			}
		}
	}
	return nil
}

// rescored fails the 404s that a machine left unscored only because another had made the publish.
func rescored(rows iter.Seq2[history.Row, error], firstAcks map[string]time.Duration) iter.Seq2[history.Row, error] {
	return func(yield func(history.Row, error) bool) {
		for row, err := range rows {
			if row.Outcome == history.Unscored && row.Status == http.StatusNotFound {
				if at, ok := firstAcks[row.Object]; ok && at <= row.Due {
					row.Outcome = history.Refused
					row.Note = "404 Not Found"
				}
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// interleave visits the rows of streams that are each in order of Due, in that order, holding one row of each.
func interleave(streams []iter.Seq2[history.Row, error], visit func(history.Row)) error {
	var waiting heads
	advance := func(h *head) error {
		row, err, more := h.next()
		h.row = row
		if more && err == nil {
			heap.Push(&waiting, h)
		}
		return err
	}
	for _, stream := range streams {
		next, stop := iter.Pull2(stream)
		defer stop()
		if err := advance(&head{next: next}); err != nil {
			return err
		}
	}
	for len(waiting) > 0 {
		h := heap.Pop(&waiting).(*head)
		visit(h.row)
		if err := advance(h); err != nil {
			return err
		}
	}
	return nil
}

type head struct {
	row  history.Row
	next func() (history.Row, error, bool)
}

type heads []*head

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return h[i].row.Due < h[j].row.Due }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(*head)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
