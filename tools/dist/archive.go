package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"
)

// shipped are the files that go out as they are. Those in deploy/ are named one by one, since a password may lie beside them.
var shipped = strings.Fields(`LICENSE README.md CHANGELOG.md SECURITY.md docs/*.md docs/images/*.png
	deploy/setup deploy/tallyline-node.service deploy/sysctl.conf deploy/Dockerfile deploy/compose.yml
	deploy/prometheus.yml deploy/alerts.yml deploy/alertmanager.yml deploy/dashboard.json`)

// documents reads the shipped files, by path.
func documents(source fs.FS) map[string][]byte {
	files := map[string][]byte{}
	for _, pattern := range shipped {
		for _, name := range must(fs.Glob(source, pattern)) {
			files[name] = must(fs.ReadFile(source, name))
		}
	}
	return files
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
