package rig

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/lab/workload"
)

// maxTear is the most that a torn tail loses: about one page.
const maxTear = 4096

// damage does to a stopped node's disk whatever the fault says.
func (s *seat) damage(w *witness, random *rand.Rand) (err error) {
	node, _ := s.holder()
	for _, a := range w.fault.Do {
		switch a {
		case workload.Wipe:
			w.note("bytes_wiped", usage.Disk(node.DataDir()))
			err = node.Wipe()
		case workload.OldDisk:
			w.note("bytes_replaced", usage.Disk(node.DataDir()))
			err = errors.Join(node.Wipe(), os.CopyFS(node.DataDir(), os.DirFS(oldDisk(node.Dir))))
		case workload.TornTail:
			err = tearTail(w, filesIn(filepath.Join(node.StoreDir(), "archive")), random)
		case workload.FlippedBit:
			err = flipBit(w, filesIn(node.DataDir()), random)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func oldDisk(nodeDir string) string { return filepath.Join(nodeDir, "old-data") }

// keepDisk copies a running node's data, as a snapshot of its disk would.
func (s *seat) keepDisk() error {
	node, _ := s.holder()
	node.Pause()
	defer node.Resume()
	time.Sleep(100 * time.Millisecond) // for its threads to come out of the calls they are in
	return os.CopyFS(oldDisk(node.Dir), os.DirFS(node.DataDir()))
}

type file struct {
	path string
	fs.FileInfo
}

// filesIn lists the files under dir that are not empty.
func filesIn(dir string) (files []file) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, file{path, info})
		}
		return nil
	})
	return files
}

// tearTail cuts the end off the file that was written last.
func tearTail(w *witness, files []file, random *rand.Rand) error {
	files = slices.DeleteFunc(files, func(f file) bool { return f.Name() == "INTACT" || f.Name() == "END" }) // They follow the blocks, and do not grow.
	if len(files) == 0 {
		return nil
	}
	last := slices.MaxFunc(files, func(a, b file) int { return a.ModTime().Compare(b.ModTime()) })
	torn := 1 + random.Int64N(min(last.Size(), maxTear))
	w.note("bytes_torn_off_"+last.Name(), torn)
	return os.Truncate(last.path, last.Size()-torn)
}

// flipBit flips one bit of one file. Every file is as likely, however small.
func flipBit(w *witness, files []file, random *rand.Rand) error {
	if len(files) == 0 {
		return nil
	}
	victim := files[random.IntN(len(files))]
	data, err := os.ReadFile(victim.path)
	if err != nil {
		return err
	}
	data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	w.note("bits_flipped_in_"+filepath.Join(filepath.Base(filepath.Dir(victim.path)), victim.Name()), 1)
	return os.WriteFile(victim.path, data, 0)
}
