package hugepage

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHeapIsFoundAmongTheMappings(t *testing.T) {
	start, end := regionOf([]byte(`400000-500000 rw-p 00000000 fe:00 12 /usr/bin/tallyline-node
c000000-c400000 rw-p 00000000 00:00 0
c400000-c800000 rw-p 00000000 00:00 0
c800000-d000000 rw-p 00000000 00:00 0
d000000-e000000 ---p 00000000 00:00 0
e000000-f000000 rw-p 00000000 00:00 0
`), 0xc400010)
	require.Equal(t, []uintptr{0xc000000, 0xd000000}, []uintptr{start, end})
}

func TestWhatTheHeapGainsIsAskedForToo(t *testing.T) {
	if !allowed() {
		t.Skip("this kernel gives no huge pages")
	}
	var end uintptr
	var heap [][]byte
	for range 2 {
		heap = append(heap, make([]byte, 32<<20))
		back(&end)
		smaps, err := os.ReadFile("/proc/self/smaps")
		require.NoError(t, err)
		asked := 0
		for _, m := range regexp.MustCompile(`(?sm)^Size: +(\d+) kB.*?^VmFlags:[^\n]*?( hg|$)`).FindAllSubmatch(smaps, -1) {
			if size, _ := strconv.Atoi(string(m[1])); len(m[2]) > 0 {
				asked += size
			}
		}
		require.GreaterOrEqual(t, asked, len(heap)*32<<10)
	}
}
