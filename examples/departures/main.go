// Departures is a departure board: a Tidewater service that reads a timetable object.
// It is an ordinary CGI program, and imports nothing from Tidewater.
//
//	GOOS=wasip1 GOARCH=wasm go build -o departures.wasm ./examples/departures
package main

import (
	"encoding/csv"
	"encoding/json"
	"log"
	"net/http"
	"net/http/cgi"
	"os"
	"time"
)

// boardRows is how many departures fit on the board.
const boardRows = 5

type departure struct {
	Time        string `json:"time"`
	Destination string `json:"destination"`
	Platform    string `json:"platform"`
}

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("/{station}", board)
	err := cgi.Serve(mux)
	if err != nil {
		log.Fatal(err)
	}
}

// board answers /STATION?after=HH:MM with the next departures from that station.
func board(w http.ResponseWriter, r *http.Request) {
	station := r.PathValue("station")
	after := r.URL.Query().Get("after")
	if after == "" {
		after = time.Now().UTC().Format("15:04")
	}
	rows, err := timetable()
	if err != nil {
		log.Print(err) // the publisher can read this at /-/stderr/…
		http.Error(w, "there is no timetable", http.StatusInternalServerError)
		return
	}
	known := false
	next := []departure{}
	for _, row := range rows {
		known = known || row[0] == station
		if row[0] == station && row[1] >= after && len(next) < boardRows {
			next = append(next, departure{Time: row[1], Destination: row[2], Platform: row[3]})
		}
	}
	if !known {
		http.Error(w, "no such station", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if err := json.NewEncoder(w).Encode(next); err != nil {
		log.Print(err)
	}
}

// timetable reads the object timetable.csv in this service's own bucket. Its
// rows are station, time, destination and platform, in order of time.
func timetable() ([][]string, error) {
	file, err := os.Open("/objects/timetable.csv")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.Comment = '#'
	reader.FieldsPerRecord = 4
	return reader.ReadAll()
}
