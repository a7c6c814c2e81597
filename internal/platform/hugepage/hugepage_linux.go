package hugepage

import (
	"bytes"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageSize = 2 << 20

// allowed reports whether the operator has left huge pages on. MADV_COLLAPSE would not ask.
func allowed() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]"))
}

// back asks for the part of the heap beyond an address, and moves that on. If the kernel refuses, the pages stay small.
func back(from *uintptr) {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil || !allowed() {
		return
	}
	start, end := regionOf(maps, uintptr(unsafe.Pointer(unsafe.SliceData(maps))))
	for at := (max(start, *from) + pageSize - 1) &^ (pageSize - 1); at+pageSize <= end; at += pageSize {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageSize, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageSize, unix.MADV_COLLAPSE)
		*from = at + pageSize
	}
}

// regionOf returns the unbroken run of writable mappings that an address is in. Go grows its heap as one.
func regionOf(maps []byte, address uintptr) (start, end uintptr) {
	for line := range bytes.Lines(maps) {
		var low, high uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x rw-p", &low, &high); err != nil {
			continue
		} else if low != end && address < end {
			break
		} else if low != end {
			start = low
		}
		end = high
	}
	return start, end
}
