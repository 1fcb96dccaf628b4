package large

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestALargePutIsAcknowledgedOnlyWithTheFloorOfItsEarlyParts(t *testing.T) {
	const earlyParts = 12
	n := start(t, 3, 2)
	match := newFilm(filmBytes)
	body, client := io.Pipe()
	answered := make(chan int, 1)
	go func() { answered <- put(n.Boxes[0], "films/match", match.size, body) }()
	sent, _ := io.Copy(client, match.section(0, earlyParts*harness.SmallPartBytes+1000))
	n.expectFloor(earlyParts * harness.SmallPartBytes)
	n.awaitHolder(n.Boxes[1:]).Kill()
	io.Copy(client, match.section(sent, match.size))
	client.Close()
	if status := <-answered; status != http.StatusCreated {
		t.Fatalf("the put got %d", status)
	}
	whole, _ := io.ReadAll(match.whole())
	for part := range slices.Chunk(whole, harness.SmallPartBytes) {
		harness.Must(t, harness.OnFloor(n.Live(), harness.Object{Name: "a part", Bytes: part}))
	}
}
