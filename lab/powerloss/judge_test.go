package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestTheJudgeSeesEachBrokenPromise(t *testing.T) {
	write := func(op, name string, version int64, sum string) event {
		return event{Op: op, Name: name, Version: version, Sum: sum, Status: 201, StartMs: version * 10, EndMs: version*10 + 5}
	}
	got := func(client, name string, version int64, sum string) event {
		e := event{Op: "GET", Client: client, Name: name, Version: version, Sum: sum, Status: 200, StartMs: 100}
		if sum == "" {
			e.Status = 404
		}
		return e
	}
	writes := []event{write("PUT", "a", 1, "x"), write("DELETE", "a", 2, ""), {Op: "PUT", Name: "a", Sum: "unsure"},
		write(opDeploy, "app/0", 3, "p"), write(opDeploy, "app/1", 3, "q"), write(opDeploy, "app/0", 4, "r")}
	for _, c := range []struct {
		want        string
		reads, last []event
	}{
		{want: "<nil>", reads: []event{got("etag", "a", 1, "x"), got("etag", "a", 2, "")}, last: []event{got("", "a", 9, "unsure")}},
		{want: "write is missing", last: []event{got("", "a", 1, "x")}},
		{want: "write is missing", last: []event{got("", "a", 0, "")}},
		{
			want:  "write is missing",
			reads: []event{{Op: "GET", Name: "a", Version: 1, Sum: "x", Status: 200, StartMs: 2 * visibleMs}},
		},
		{want: "not that version's", reads: []event{got("etag", "a", 1, "y")}},
		{want: "nobody wrote", reads: []event{got("etag", "a", 9, "y")}},
		{want: "backwards", reads: []event{got("etag", "a", 2, ""), got("etag", "a", 1, "x")}},
		{want: "backwards", reads: []event{got("cookie", "app/0", 4, "r"), got("cookie", "app/1", 3, "q")}},
		{want: "backwards", reads: []event{got("etag", "a", 9, "unsure")}, last: []event{got("", "a", 2, "")}},
		{want: "numbered twice", reads: []event{write("PUT", "b", 1, "z")}},
		{want: "refused", last: []event{{Op: "GET", Name: "a", Status: 503}}},
	} {
		if said := fmt.Sprint(errors.Join(violations(append(writes, c.reads...), c.last)...)); !strings.Contains(said, c.want) {
			t.Errorf("of %+v and %+v it said %q, want %q", c.reads, c.last, said, c.want)
		}
	}
}
