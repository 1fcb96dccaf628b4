// Script is a service that carries out the steps in its query, which are parted by ";", and answers with a line for each.
// A step is a verb and its arguments, parted by ",". An absent file reads as "-". Any other error gives "error:" and its text.
package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var headers = "Content-Type: text/plain\n"

func main() {
	var lines []string
	for step := range strings.SplitSeq(os.Getenv("QUERY_STRING"), ";") {
		words := append(strings.Split(step, ","), "", "")
		for i := range words {
			words[i], _ = url.QueryUnescape(words[i])
		}
		line, err := do(words[0], words[1], words[2])
		if errors.Is(err, fs.ErrNotExist) {
			line = "-"
		} else if err != nil {
			line = "error: " + err.Error()
		}
		lines = append(lines, line)
	}
	fmt.Print(headers, "\n", strings.Join(lines, "\n"))
}

func do(verb, key, value string) (string, error) {
	path := key
	if !strings.HasPrefix(key, "/") {
		path = "/objects/" + key
	}
	switch verb {
	case "get":
		text, err := os.ReadFile(path)
		return string(text), err
	case "glance": // it answers alike, but looks at a second file only if the first exists
		_, err := os.Stat(path)
		if err == nil && value != "" {
			os.Stat("/objects/" + value)
		}
	case "within": // an open folder
		folder, err := os.OpenRoot(path)
		if err != nil {
			return "", err
		}
		text, err := folder.ReadFile(value)
		return string(text), err
	case "clear": // from an open folder: moves a file, removes it, and then its folder
		folder, err := os.OpenRoot(path)
		if err != nil {
			return "", err
		}
		above := value[:strings.LastIndex(value, "/")]
		return "ok", errors.Join(folder.Mkdir(above+"/d", 0o700), folder.Rename(value, value+"~"), folder.Remove(value+"~"), folder.Remove(above+"/d"))
	case "hold": // a file, unless it was written within the hour
		about, err := os.Stat(path)
		if err == nil && time.Since(about.ModTime()) < time.Hour {
			return fmt.Sprint("held by ", about.Sys().(*syscall.Stat_t).Ino), nil
		}
		return write(path, os.O_TRUNC, "")
	case "need":
		if _, err := os.Stat(path); err != nil {
			os.Exit(1)
		}
	case "open":
		_, err := os.OpenFile(path, os.O_RDWR, 0)
		return "ok", err
	case "put":
		return write(path, os.O_TRUNC, value)
	case "push":
		return write(path, os.O_APPEND, value+" ")
	case "create":
		return write(path, os.O_EXCL, value)
	case "append":
		return write("/outbox/"+key, os.O_APPEND, value+"\n")
	case "fill":
		return write(path, os.O_TRUNC, strings.Repeat("x", number(value)))
	case "add":
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		sum := strconv.Itoa(number(string(text)) + number(value))
		return sum, os.WriteFile(path, []byte(sum), 0o644)
	case "rm":
		return "ok", os.Remove(path)
	case "rmall":
		return "ok", os.RemoveAll(path)
	case "mkdir":
		return "ok", os.MkdirAll(path, 0o755)
	case "mv":
		return "ok", os.Rename(path, "/objects/"+value)
	case "ls":
		entries, err := os.ReadDir(path)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		return "[" + strings.Join(names, " ") + "]", err
	case "join": // a folder that has fewer than so many files
		entries, err := os.ReadDir(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) || len(entries) >= number(value) {
			return "full", err
		}
		return write(fmt.Sprint(path, "/", rand.Uint64()), os.O_TRUNC, "")
	case "fetch":
		file, err := os.OpenFile("/fetch", os.O_RDWR, 0)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(file, "%s %s HTTP/1.1\r\n\r\n", key, value)
		answer, err := io.ReadAll(file)
		head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
		return fmt.Sprintf("%.3s %.200s", strings.TrimPrefix(head, "HTTP/1.1 "), body), err
	case "log":
		text, err := os.ReadFile(path)
		fmt.Fprintf(os.Stderr, "it is %s\n", text)
		return "ok", err
	case "body":
		bytes, err := io.Copy(io.Discard, os.Stdin)
		return fmt.Sprint(bytes), err
	case "env":
		return os.Getenv(key), nil
	case "year":
		return fmt.Sprint(time.Now().UTC().Year()), nil
	case "nonce":
		return fmt.Sprint(rand.Uint64()), nil
	case "header":
		headers += key + ": " + value + "\n"
	case "sleep":
		time.Sleep(time.Duration(number(key)) * time.Millisecond)
	case "exit":
		os.Exit(1)
	}
	return "ok", nil
}

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func write(path string, flag int, text string) (string, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(text)
	return "ok", errors.Join(err, file.Close())
}
