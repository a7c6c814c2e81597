package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// shipped are the files that go out as they are. Those in deploy/ are named one by one, since a password may lie beside them.
var shipped = strings.Fields(`LICENSE README.md CHANGELOG.md SECURITY.md docs/*.md docs/images/*.png
	deploy/setup deploy/tallyline-node.service deploy/tallyline-mirror.service deploy/sysctl.conf deploy/Dockerfile deploy/compose.yml
	deploy/nginx.conf deploy/haproxy.cfg
	deploy/prometheus.yml deploy/alerts.yml deploy/alertmanager.yml deploy/dashboard.json`)

// documents reads the shipped files, by path.
func documents(source fs.FS) map[string][]byte {
	files := map[string][]byte{}
	for _, pattern := range shipped {
		for _, name := range must(fs.Glob(source, pattern)) {
			files[name] = must(fs.ReadFile(source, name))
		}
	}
	for name, text := range files {
		if path.Ext(name) == ".md" {
			files[name] = withoutDeadLinks(name, text, files)
		}
	}
	return files
}

// localLink matches a link to a file, and gives its words and its path.
var localLink = regexp.MustCompile(`!?\[([^\[\]]*)\]\(([^)#:\s]+)(?:#[^)\s]*)?\)`)

// withoutDeadLinks turns a page's links to what is not shipped into words that say where to look.
func withoutDeadLinks(page string, text []byte, files map[string][]byte) []byte {
	return localLink.ReplaceAllFunc(text, func(link []byte) []byte {
		parts := localLink.FindSubmatch(link)
		if target := path.Join(path.Dir(page), string(parts[2])); files[target] == nil {
			return fmt.Appendf(nil, "%s (`%s` in the source)", parts[1], target)
		}
		return link
	})
}

// pack makes a .tar.gz of one folder. It takes no order, date, owner or mode from the builder's disk.
func pack(folder string, files map[string][]byte) []byte {
	var archive bytes.Buffer
	zipped := gzip.NewWriter(&archive)
	w := tar.NewWriter(zipped)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		header := tar.Header{Name: folder + "/" + name, Size: int64(len(files[name])), Mode: 0o644, ModTime: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)}
		if strings.HasPrefix(name, "bin/") || name == "deploy/setup" {
			header.Mode = 0o755
		}
		check(w.WriteHeader(&header))
		must(w.Write(files[name]))
	}
	check(w.Close())
	check(zipped.Close())
	return archive.Bytes()
}
