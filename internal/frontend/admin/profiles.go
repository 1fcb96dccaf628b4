package admin

import (
	"net/http"
	"net/http/pprof"
)

// profiles serves Go's profiler. It leaves out the command line, which may hold a join token.
func profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
