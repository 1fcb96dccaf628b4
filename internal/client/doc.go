// Package client is a generated copy of the Go client, for the commands and the lab. Edit the
// original in the top folder, and then run: go generate ./internal/client
//
// The original is a module of its own, so that apps get none of the server's dependencies. This
// module could reach it only by a replace line, which `go install` refuses.
package client

//go:generate sh copy.sh
