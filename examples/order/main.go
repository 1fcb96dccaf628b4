// Order sells one of an item while it lasts: POST /pie. It lowers the stock, takes the next number and tells the kitchen, all or none.
//
//	GOOS=wasip1 GOARCH=wasm go build -o order.wasm ./examples/order
//	tidewater bucket food --writable stock/ --writable orders/
package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"net/http/cgi"
	"net/url"
	"os"
	"strconv"
	"strings"
)

const lastNumber = "/objects/orders/last"

func main() {
	http.HandleFunc("POST /{item}", order)
	if err := cgi.Serve(nil); err != nil {
		log.Fatal(err)
	}
}

func order(w http.ResponseWriter, r *http.Request) {
	item := url.PathEscape(r.PathValue("item")) // so that it has no slash
	stock := "/objects/stock/" + item
	left := read(stock)
	if left <= 0 {
		http.Error(w, "sold out", http.StatusGone)
		return
	}
	number := read(lastNumber) + 1
	write(stock, left-1)
	write(lastNumber, number)
	write("/outbox/orders/"+os.Getenv("TIDEWATER_SITE"), number, item) // each venue's kitchen reads its own folder
	fmt.Fprintln(w, "order", number)
}

// read gives the number in a file, or zero if there is no such file.
func read(path string) (number int) {
	text, err := os.ReadFile(path)
	if err == nil {
		number, err = strconv.Atoi(strings.TrimSpace(string(text)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Fatal(err) // the caller gets 502, and nothing is written
	}
	return number
}

func write(path string, line ...any) {
	if err := os.WriteFile(path, fmt.Appendln(nil, line...), 0o644); err != nil {
		log.Fatal(err)
	}
}
