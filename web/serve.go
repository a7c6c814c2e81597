package web

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"maps"
	"mime"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/andybalholm/brotli"
	"golang.org/x/sync/errgroup"
)

// Handler serves the site.
func (s *Site) Handler() http.Handler {
	mux := http.NewServeMux()
	for name, content := range s.files {
		file := s.fileHandler(name, content)
		mux.Handle("GET /"+name, file)
		if folder, base := path.Split(name); base == "index.html" {
			mux.Handle("GET /"+folder+"{$}", file)
		}
	}
	return mux
}

func (s *Site) fileHandler(name string, content []byte) http.HandlerFunc {
	tag := "W/" + strconv.Quote(integrity(content))
	gzipped := sync.OnceValue(func() []byte { return withGzip(content) })
	brotlied := sync.OnceValue(func() []byte { return withBrotli(content, quickBrotli) })
	return func(w http.ResponseWriter, r *http.Request) {
		for key, value := range s.headers() {
			w.Header().Set(key, value)
		}
		w.Header().Set("Content-Type", contentType(name))
		w.Header().Set("ETag", tag)
		w.Header().Set("Vary", "Accept-Encoding")
		body := content
		if accepted := r.Header.Get("Accept-Encoding"); strings.Contains(accepted, "br") {
			w.Header().Set("Content-Encoding", "br")
			body = brotlied()
		} else if strings.Contains(accepted, "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
			body = gzipped()
		}
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
	}
}

func contentType(name string) string {
	if path.Ext(name) == ".webmanifest" {
		return "application/manifest+json"
	}
	return mime.TypeByExtension(path.Ext(name))
}

// Handler uses a middling level, since its first visitor waits for it. Write takes half a minute to make the wallet a ninth smaller.
const quickBrotli, publishedBrotli = 6, 10

func withBrotli(content []byte, level int) []byte {
	var packed bytes.Buffer
	w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: level, LGWin: 24})
	w.Write(content)
	w.Close()
	return packed.Bytes()
}

func withGzip(content []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // a valid level, and a buffer: neither can fail
	w.Write(content)
	w.Close()
	return packed.Bytes()
}

// Write puts the site in a folder, for any static host. Beside each file are a .br and a .gz for hosts that
// serve files compressed in advance, and _headers lists the headers that the host should send.
func (s *Site) Write(dir string) error {
	write := func(name string, content []byte) error {
		file := filepath.Join(dir, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		return os.WriteFile(file, content, 0o644)
	}
	if err := write("_headers", s.headersFile()); err != nil {
		return err
	}
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.files))) { // wallet.wasm takes longest, so it starts early
		all.Go(func() error {
			content, level := s.files[name], publishedBrotli
			if strings.HasPrefix(name, "pieces/") || strings.HasPrefix(name, "console") { // few members fetch these
				level = quickBrotli
			}
			return cmp.Or(write(name, content), write(name+".br", withBrotli(content, level)), write(name+".gz", withGzip(content)))
		})
	}
	return all.Wait()
}

func (s *Site) headersFile() []byte {
	text, headers := []byte("/*\n"), s.headers()
	for _, key := range slices.Sorted(maps.Keys(headers)) {
		text = fmt.Appendf(text, "  %s: %s\n", key, headers[key])
	}
	return text
}
