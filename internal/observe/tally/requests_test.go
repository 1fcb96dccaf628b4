package tally

import (
	"fmt"
	"reflect"
	"sync"
	"testing"
)

func TestAScanOfMadeUpBucketsAddsNoName(t *testing.T) {
	c := NewRequests(func(bucket string) bool { return bucket == "menus" })
	for i := range 1000 {
		c.Add(fmt.Sprint("guess", i), 404, 1)
	}
	for _, status := range []int{200, 200, 503, 418, 302, 999, 101} {
		c.Add("menus", status, 10)
	}
	want := []BucketCounts{{
		Name:      OtherBucket,
		Answers:   map[int]uint64{404: 1000},
		BodyBytes: 1000,
	}, {
		Name:      "menus",
		Answers:   map[int]uint64{200: 3, 300: 1, 400: 1, 500: 1, 503: 1},
		BodyBytes: 70,
	}}
	if got := c.Read(); !reflect.DeepEqual(got, want) || got[1].Between(500, 599) != 2 {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestBucketsPastTheLimitAreStillCounted(t *testing.T) {
	c := NewRequests(func(string) bool { return true })
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for i := range 2 * MaxBuckets {
				c.Add(fmt.Sprint(i), 200, 0)
			}
		})
	}
	clients.Wait()
	var total uint64
	for _, b := range c.Read() {
		total += b.Answers[200]
	}
	if rows := len(c.Read()); rows != MaxBuckets+1 || total != 8*MaxBuckets {
		t.Errorf("%d answers in %d rows", total, rows)
	}
}

func TestCountingAHitAllocatesNothing(t *testing.T) {
	c := NewRequests(func(string) bool { return true })
	if n := testing.AllocsPerRun(100, func() { c.Add("menus", 200, 4) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkAdd(b *testing.B) {
	c := NewRequests(func(string) bool { return true })
	for i := range MaxBuckets - 1 {
		c.Add(fmt.Sprint(i), 200, 0)
	}
	for b.Loop() {
		c.Add("menus", 200, 4)
	}
}
