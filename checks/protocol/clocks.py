#!/usr/bin/env python3
"""Builds the commands so that each process's date can be set from outside: clocks.py SOURCE BIN puts them in BIN/clocks.

Go asks the kernel for the date without any library, so nothing can be preloaded. In this build, and in no other way does it differ,
time.Now adds the seconds that are in the file $WRONG_CLOCK. The monotonic clock is left alone, as when a real clock is set."""
import json
import mmap
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

# WRONG_CLOCK lets the check set one process's date. It exists only in this build, so that no shipped program obeys it,
# and the check sets it itself. It has no gain to measure; journal/outside-checks.md has the runs with wrong clocks.
READING = "sec, nsec, mono := runtimeNow()\n"
ADDED = """package time

import (
	"syscall"
	"unsafe"
)

var wrongBy = new(int64)

func init() {
	path, _ := syscall.Getenv("WRONG_CLOCK")
	if file, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
		shared, _ := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		wrongBy = (*int64)(unsafe.Pointer(&shared[0]))
	}
}
"""


class Clock:
    """The date of the processes that are started with `env`, even while they run."""

    def __init__(self, path):
        path.write_bytes(bytes(8))
        with open(path, "r+b") as file:
            self.shared, self.env, self.ahead = mmap.mmap(file.fileno(), 8), {"WRONG_CLOCK": str(path)}, 0

    def set(self, seconds):
        self.ahead, self.shared[:] = seconds, struct.pack("=q", seconds)


def build(source, bin):
    package = Path(subprocess.check_output(["go", "env", "GOROOT"], cwd=source, text=True).strip()) / "src/time"
    before, after = (package / "time.go").read_text().split(READING)
    with tempfile.TemporaryDirectory() as folder:
        files = {"time.go": before + READING + "sec += *wrongBy\n" + after, "wrong.go": ADDED}
        for name, content in files.items():
            Path(folder, name).write_text(content)
        (overlay := Path(folder, "overlay.json")).write_text(json.dumps({"Replace": {str(package / x): f"{folder}/{x}" for x in files}}))
        subprocess.run(["env", "CGO_ENABLED=0", "go", "build", "-tags", "grpcnotrace", "-overlay", overlay, "-o", f"{bin.resolve()}/clocks/", "./cmd/..."],
                       cwd=source, check=True)


if __name__ == "__main__":
    build(Path(sys.argv[1]), Path(sys.argv[2]))
