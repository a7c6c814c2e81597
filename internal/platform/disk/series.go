package disk

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Series is the files in one folder that are named for a height and share a suffix.
type Series struct {
	FS     FS
	Folder string
	Suffix string
}

// Path names the file for a height.
func (s Series) Path(height uint64) string {
	return s.FS.PathJoin(s.Folder, fmt.Sprintf("%012d%s", height, s.Suffix))
}

// Heights lists the files that exist, lowest first.
func (s Series) Heights() ([]uint64, error) {
	names, err := s.FS.List(s.Folder)
	var heights []uint64
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, s.Suffix)
		if height, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights, err
}
