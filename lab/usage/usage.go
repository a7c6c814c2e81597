// Package usage measures a process's CPU time and memory, and a folder's size.
// Where there is no /proc, a process seems to use nothing.
package usage

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// A Process is what a running process has used.
type Process struct {
	CPU     time.Duration
	PeakRSS int64
	Private int64 // its resident memory now, less files such as the program, which others share
}

// Of measures a process.
func Of(pid int) Process {
	status := read(fmt.Sprintf("/proc/%d/status", pid))
	p := Process{PeakRSS: bytesOf(status, "VmHWM:"), Private: bytesOf(status, "RssAnon:")}
	// After the program's name, the 12th and 13th fields are its user and system time, in hundredths of a second.
	stat := read(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(stat[strings.LastIndex(stat, ")")+1:]); len(fields) > 12 {
		p.CPU = time.Duration(number(fields[11])+number(fields[12])) * 10 * time.Millisecond
	}
	return p
}

// Children lists the processes that a process has started.
func Children(pid int) (children []int) {
	all, _ := os.ReadDir("/proc")
	for _, entry := range all {
		// After the program's name, the second field is its parent.
		stat := read("/proc/" + entry.Name() + "/stat")
		if fields := strings.Fields(stat[strings.LastIndex(stat, ")")+1:]); len(fields) > 1 && number(fields[1]) == int64(pid) && number(entry.Name()) > 0 {
			children = append(children, int(number(entry.Name())))
		}
	}
	return children
}

// Starved is how long a process's threads have been ready to run with no processor free, in all.
func Starved(pid int) (total time.Duration) {
	tasks := fmt.Sprintf("/proc/%d/task/", pid)
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		if fields := strings.Fields(read(tasks + thread.Name() + "/schedstat")); len(fields) > 1 {
			total += time.Duration(number(fields[1]))
		}
	}
	return total
}

// Memory is the machine's memory in bytes, or a modest guess.
func Memory() int64 { return cmp.Or(bytesOf(read("/proc/meminfo"), "MemTotal:"), 16<<30) }

// Ports is how many connections one of the machine's addresses can have to one port of another, or a modest guess.
func Ports() int64 {
	if ends := strings.Fields(read("/proc/sys/net/ipv4/ip_local_port_range")); len(ends) == 2 {
		return number(ends[1]) - number(ends[0])
	}
	return 16_000
}

// These read /proc by hand, because a library for it would cost each device's process memory.

func read(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func bytesOf(text, label string) int64 {
	_, rest, _ := strings.Cut(text, label)
	kib, _, _ := strings.Cut(rest, "kB")
	return number(strings.TrimSpace(kib)) << 10
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// ResetPeak makes a process's PeakRSS count from now. If that is not allowed
// it goes on counting from the start, which errs on the high side.
func ResetPeak(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0)
}

// Disk adds up the sizes of the files under dir. Files may come and go meanwhile.
func Disk(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
