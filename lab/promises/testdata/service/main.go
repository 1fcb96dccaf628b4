// The service that the outside check calls. It speaks CGI by hand, so that its module is small and soon compiled.
package main

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// stamp is overwritten in each published module, so that an answer says which of them ran.
var stamp = "STAMP-000000000"

func main() {
	switch os.Getenv("PATH_INFO") {
	case "/read":
		read("/objects/" + os.Getenv("QUERY_STRING"))
	case "/escape":
		escape(os.Getenv("QUERY_STRING"))
	case "/spin":
		for {
		}
	case "/flood":
		begin(200, 0)
		for block := make([]byte, 1<<20); ; {
			os.Stdout.Write(block)
		}
	case "/trap":
		begin(200, 0)
		panic("as asked")
	}
}

func begin(status int, version uint64) {
	fmt.Printf("Status: %d\nContent-Type: application/octet-stream\nX-Stamp: %s\nX-Object-Version: %d\n\n", status, stamp, version)
}

// read takes every error for a missing file, as a careless service would. The box must then refuse the call.
func read(path string) {
	file, err := os.Open(path)
	if err != nil {
		begin(410, 0)
		return
	}
	info, err := file.Stat()
	if err != nil {
		begin(410, 0)
		return
	}
	begin(200, info.Sys().(*syscall.Stat_t).Ino)
	io.Copy(os.Stdout, file)
}

// escape prints each path outside its bucket that it could open, and each one inside that it could write.
func escape(name string) {
	begin(200, 0)
	for _, path := range []string{"/objects/../" + name, "/objects/" + name, "/objects//" + name, "/" + name, "/etc/passwd", "/proc/self/environ"} {
		if _, err := os.Open(path); err == nil {
			fmt.Println("read", path)
		}
	}
	if os.WriteFile("/objects/written", []byte{1}, 0o644) == nil {
		fmt.Println("wrote /objects/written")
	}
}
