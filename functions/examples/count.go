// The same as count.c, in Go, with a goroutine for each file.
//
//	GOOS=wasip1 GOARCH=wasm go build -o count.wasm count.go
//	{"argv": ["count", "/books/index", "/books/total"]}
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"strings"
)

func read(path string) []byte {
	content, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return content
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: count INDEX OUTPUT")
	}
	paths := strings.FieldsFunc(string(read(os.Args[1])), func(c rune) bool { return c == '\n' })
	counts := make([]chan int, len(paths))
	for i, path := range paths {
		counts[i] = make(chan int)
		go func(path string, count chan<- int) { count <- bytes.Count(read(path), []byte("\n")) }(path, counts[i])
	}
	total := 0
	for i, path := range paths {
		lines := <-counts[i]
		fmt.Println(lines, path)
		total += lines
	}
	if err := os.WriteFile(os.Args[2], fmt.Appendln(nil, total), 0o644); err != nil {
		log.Fatal(err)
	}
}
